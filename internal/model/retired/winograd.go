package retired

import "github.com/sketchmix/sketchmix/internal/model/gan/plane"

// Winograd's F(4×4, 3×3) computes a tile of 4×4 pixels from 6×6 points. It is kept for its rounding, not for its speed.
const tileSize, pointSize = 4, 6

type (
	pointRow  [pointSize]float32
	pointTile [pointSize]pointRow
)

// winogradConvolution is a 3×3 convolution with as many outputs as inputs.
type winogradConvolution struct {
	filters []pointTile // By input and then by output.
	biases  []float32
}

// newWinogradConvolution takes weights of the shape [input][tap][output].
func newWinogradConvolution(weights, biases []float32) winogradConvolution {
	matrix := [pointSize][3]float32{
		{1. / 4, 0, 0}, {-1. / 6, -1. / 6, -1. / 6}, {-1. / 6, 1. / 6, -1. / 6},
		{1. / 24, 1. / 12, 1. / 6}, {1. / 24, -1. / 12, 1. / 6}, {0, 0, 1},
	}
	width := len(biases)
	filters := make([]pointTile, width*width)
	for index := range filters {
		for point := range pointSize * pointSize {
			y, x := point/pointSize, point%pointSize
			for tap := range tapCount {
				weight := weights[(index/width*tapCount+tap)*width+index%width]
				filters[index][y][x] = multiplyAdd(weight, matrix[y][tap/3]*matrix[x][tap%3], filters[index][y][x])
			}
		}
	}
	return winogradConvolution{filters, biases}
}

func transformInput(d pointRow) pointRow {
	even1, odd1, even2, odd2 := d[4]-4*d[2], d[3]-4*d[1], d[4]-d[2], d[3]-d[1]
	first := multiplyAdd(-5, d[2], d[4]+4*d[0])
	return pointRow{first, even1 + odd1, even1 - odd1, even2 + 2*odd2, even2 - 2*odd2, d[5] - d[3] - 4*odd2}
}

func transformOutput(d pointRow) pointRow {
	sum1, difference1, sum2, difference2 := d[1]+d[2], d[1]-d[2], d[3]+d[4], d[3]-d[4]
	return pointRow{d[0] + sum1 + sum2, difference1 + 2*difference2, sum1 + 4*sum2, difference1 + 8*difference2 + d[5]}
}

func (t *pointTile) transformColumns(transform func(pointRow) pointRow) {
	for x := range pointSize {
		for y, value := range transform(pointRow{t[0][x], t[1][x], t[2][x], t[3][x], t[4][x], t[5][x]}) {
			t[y][x] = value
		}
	}
}

func (c winogradConvolution) convolvePlanes(inputs []plane.Plane) []plane.Plane {
	size := inputs[0].Width
	outputs := plane.MapChannels(inputs, func(plane.Plane) plane.Plane { return plane.New(size, size) })
	for tile := range size * size / (tileSize * tileSize) {
		top, left := tile*tileSize/size*tileSize, tile*tileSize%size
		for output, sums := range c.multiplyPoints(inputs, top, left) {
			sums.transformColumns(transformOutput)
			for y, row := range sums[:tileSize] {
				row[1] += c.biases[output] // Point 1 has a weight of 1 in every pixel of the row.
				pixels := transformOutput(row)
				copy(outputs[output].GetRow(top + y)[left:], pixels[:tileSize])
			}
		}
	}
	return outputs
}

// multiplyPoints returns each output's points for the tile whose first pixel is (left, top).
func (c winogradConvolution) multiplyPoints(inputs []plane.Plane, top, left int) []pointTile {
	sums := make([]pointTile, len(inputs))
	for index, input := range inputs {
		var points pointTile
		for point := range pointSize * pointSize {
			points[point/pointSize][point%pointSize] = getPixelOrZero(input, left+point%pointSize-1, top+point/pointSize-1)
		}
		points.transformColumns(transformInput)
		for y, row := range points {
			for x, value := range transformInput(row) {
				for output := range sums {
					sums[output][y][x] = multiplyAdd(value, c.filters[index*len(inputs)+output][y][x], sums[output][y][x])
				}
			}
		}
	}
	return sums
}
