// Package registration finds the smooth warp between a photo and a sketch that was drawn freehand from it.
// journal/teacher.md has the measurements behind the constants.
package registration

import "github.com/sketchmix/sketchmix/internal/model/gan/plane"

// gridSize is the number of control points on each axis.
const gridSize = 17

// axisWarp gives one source coordinate: the coefficients of x, y and 1, then the offset at each control point.
type axisWarp [affineCount + gridSize*gridSize]float32

const affineCount = 3

// Warp maps a position in the target to a position in the source, both in [-1, 1]: an affine map plus a bilinear grid.
type Warp [2]axisWarp

// NewIdentity returns the warp that moves nothing.
func NewIdentity() Warp { return Warp{{1, 0, 0}, {0, 1, 0}} }

// nodeValues holds one value per axis and control point.
type nodeValues [2][gridSize * gridSize]float32

func getNodePosition(node int) (x, y float32) {
	return 2*float32(node%gridSize)/(gridSize-1) - 1, 2*float32(node/gridSize)/(gridSize-1) - 1
}

// locateNodes returns the source position of each control point, in pixels of an image of the given size.
func (w *Warp) locateNodes(size int) (nodes nodeValues) {
	for axis := range nodes {
		for node := range nodes[axis] {
			x, y := getNodePosition(node)
			position := w[axis][0]*x + w[axis][1]*y + w[axis][2] + w[axis][affineCount+node]
			nodes[axis][node] = (position+1)*float32(size)/2 - 0.5
		}
	}
	return nodes
}

// grid holds, for each row or column of pixels, the control point before it and the interpolation weight of the next one.
type grid struct {
	cells     []int
	fractions []float32
}

func newGrid(size int) grid {
	g := grid{make([]int, size), make([]float32, size)}
	for index := range size {
		position := (float32(index) + 0.5) / float32(size) * (gridSize - 1)
		g.cells[index] = int(position)
		g.fractions[index] = position - float32(g.cells[index])
	}
	return g
}

// interpolateNodes writes the bilinear interpolation of nodes to destination.
func (g grid) interpolateNodes(destination plane.Plane, nodes *[gridSize * gridSize]float32) {
	for y, cellY := range g.cells {
		var line [gridSize]float32
		for x := range line {
			upper := nodes[cellY*gridSize+x]
			line[x] = upper + g.fractions[y]*(nodes[(cellY+1)*gridSize+x]-upper)
		}
		row := destination.GetRow(y)
		for x, cell := range g.cells {
			row[x] = line[cell] + g.fractions[x]*(line[cell+1]-line[cell])
		}
	}
}

// accumulateNodes is the transpose of interpolateNodes, applied to the product of source and weights.
func (g grid) accumulateNodes(nodes *[gridSize * gridSize]float32, source, weights plane.Plane) {
	for y, cellY := range g.cells {
		var line [gridSize]float32
		row, weightRow := source.GetRow(y), weights.GetRow(y)
		for x := 0; x < len(row); {
			var sum, nextSum float32
			cell := g.cells[x]
			for ; x < len(row) && g.cells[x] == cell; x++ {
				value := row[x] * weightRow[x]
				sum, nextSum = sum+value, nextSum+value*g.fractions[x]
			}
			line[cell] += sum - nextSum
			line[cell+1] += nextSum
		}
		for x, value := range line {
			nodes[cellY*gridSize+x] += (1 - g.fractions[y]) * value
			nodes[(cellY+1)*gridSize+x] += g.fractions[y] * value
		}
	}
}

// Apply returns the square planes of the source in the frame of the target.
func (w *Warp) Apply(channels ...plane.Plane) []plane.Plane {
	if *w == NewIdentity() {
		return channels
	}
	return w.ApplyWithStride(1, channels...)
}

// ApplyWithStride returns only those rows and columns of the result of Apply whose index is a multiple of stride.
func (w *Warp) ApplyWithStride(stride int, channels ...plane.Plane) []plane.Plane {
	size := channels[0].Width
	nodes, g := w.locateNodes(size), newGrid(size)
	for index := range size / stride {
		g.cells[index], g.fractions[index] = g.cells[index*stride], g.fractions[index*stride]
	}
	g = grid{g.cells[:size/stride], g.fractions[:size/stride]}
	sourceX, sourceY := plane.New(size/stride, size/stride), plane.New(size/stride, size/stride)
	g.interpolateNodes(sourceX, &nodes[0])
	g.interpolateNodes(sourceY, &nodes[1])
	return plane.Remap(channels, sourceX, sourceY)
}
