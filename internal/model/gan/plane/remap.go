package plane

import "encoding/binary"

// Remap returns channels sampled at (sourceX, sourceY) with Catmull-Rom interpolation, which blurs less than bilinear
// interpolation. Border pixels are replicated.
func Remap(channels []Plane, sourceX, sourceY Plane) []Plane {
	results := MapChannels(channels, func(Plane) Plane { return New(sourceX.Width, sourceX.Height) })
	width, height := channels[0].Width, channels[0].Height
	var columns, rows cubicTaps
	for index := range sourceX.Values {
		columns.setPosition(sourceX.Values[index], width)
		rows.setPosition(sourceY.Values[index], height)
		for channel := range channels {
			results[channel].Values[index] = interpolateCubic(channels[channel].Values, width, &columns, &rows)
		}
	}
	return results
}

// RemapInk is Remap for a square image of one 8-bit channel. It is several times faster if most of the image is 0.
func RemapInk(ink []uint8, size int, sourceX, sourceY Plane) []uint8 {
	result := make([]uint8, len(sourceX.Values))
	var columns, rows cubicTaps
	for index, x := range sourceX.Values {
		y := sourceY.Values[index]
		if left, top := int(x)-1, int(y)-1; min(left, top) >= 0 && max(left, top) <= size-4 {
			loadRow := func(row int) uint32 { return binary.LittleEndian.Uint32(ink[(top+row)*size+left:]) }
			if loadRow(0)|loadRow(1)|loadRow(2)|loadRow(3) == 0 {
				continue
			}
		}
		columns.setPosition(x, size)
		rows.setPosition(y, size)
		result[index] = roundToByte(interpolateCubic(ink, size, &columns, &rows))
	}
	return result
}

func interpolateCubic[T float32 | uint8](pixels []T, width int, columns, rows *cubicTaps) (sum float32) {
	for tap := range rows.indices {
		row := pixels[rows.indices[tap]*width:]
		sum += rows.weights[tap] * (columns.weights[0]*float32(row[columns.indices[0]]) + columns.weights[1]*float32(row[columns.indices[1]]) +
			columns.weights[2]*float32(row[columns.indices[2]]) + columns.weights[3]*float32(row[columns.indices[3]]))
	}
	return sum
}

type cubicTaps struct {
	indices [4]int
	weights [4]float32
}

func (c *cubicTaps) setPosition(position float32, length int) {
	position = Clamp(position, 0, float32(length-1))
	index := int(position)
	t := position - float32(index)
	c.indices[0], c.indices[1] = max(index-1, 0), index
	c.indices[2], c.indices[3] = min(index+1, length-1), min(index+2, length-1)
	c.weights[0], c.weights[1] = t*(t*(1-0.5*t)-0.5), 1+t*t*(1.5*t-2.5)
	c.weights[2], c.weights[3] = t*(0.5+t*(2-1.5*t)), t*t*(0.5*t-0.5)
}
