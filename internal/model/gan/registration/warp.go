// Package registration finds the smooth warp between a photo and a sketch that was drawn freehand from it.
// journal/teacher.md has the measurements behind the constants.
package registration

import (
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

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
	// lines is a buffer with one row of pixels for each row of control points, so that the passes over all pixels are vectorized.
	lines plane.Plane
}

// newGrid returns the grid of those rows and columns of a size×size image whose index is a multiple of stride.
func newGrid(size, stride int) grid {
	g := grid{make([]int, size/stride), make([]float32, size/stride), plane.New(size/stride, gridSize)}
	for index := range g.cells {
		position := (float32(index*stride) + 0.5) / float32(size) * (gridSize - 1)
		g.cells[index] = int(position)
		g.fractions[index] = position - float32(g.cells[index])
	}
	return g
}

// interpolateNodes writes the bilinear interpolation of nodes to destination.
func (g grid) interpolateNodes(destination plane.Plane, nodes *[gridSize * gridSize]float32) {
	for nodeY := range gridSize {
		row, line := nodes[nodeY*gridSize:][:gridSize], g.lines.GetRow(nodeY)
		for x, cell := range g.cells {
			line[x] = row[cell] + g.fractions[x]*(row[cell+1]-row[cell])
		}
	}
	for y, cell := range g.cells {
		nn.CombineValues(destination.GetRow(y), g.lines.GetRow(cell), 1-g.fractions[y], g.lines.GetRow(cell+1), g.fractions[y])
	}
}

// accumulateNodes is the transpose of interpolateNodes.
func (g grid) accumulateNodes(nodes *[gridSize * gridSize]float32, source plane.Plane) {
	clear(g.lines.Values)
	for y, cell := range g.cells {
		nn.AddScaledValues(g.lines.GetRow(cell), source.GetRow(y), 1-g.fractions[y])
		nn.AddScaledValues(g.lines.GetRow(cell+1), source.GetRow(y), g.fractions[y])
	}
	for x, cell := range g.cells {
		for nodeY := range gridSize {
			value := g.lines.Values[nodeY*g.lines.Width+x]
			nodes[nodeY*gridSize+cell] += (1 - g.fractions[x]) * value
			nodes[nodeY*gridSize+cell+1] += g.fractions[x] * value
		}
	}
}

// Apply returns the square planes of the source in the frame of the target.
func (w *Warp) Apply(channels ...plane.Plane) []plane.Plane {
	if *w == NewIdentity() {
		return channels
	}
	sourceX, sourceY := w.LocatePixels(channels[0].Width, 1)
	return plane.Remap(channels, sourceX, sourceY)
}

// ApplyToInk is Apply for a sketch of size×size bytes.
func (w *Warp) ApplyToInk(ink []uint8, size int) []uint8 {
	sourceX, sourceY := w.LocatePixels(size, 1)
	return plane.RemapInk(ink, size, sourceX, sourceY)
}

// LocatePixels returns the source positions for those rows and columns of a size×size target whose index is a multiple of stride.
func (w *Warp) LocatePixels(size, stride int) (sourceX, sourceY plane.Plane) {
	nodes, g := w.locateNodes(size), newGrid(size, stride)
	sourceX, sourceY = plane.New(size/stride, size/stride), plane.New(size/stride, size/stride)
	g.interpolateNodes(sourceX, &nodes[0])
	g.interpolateNodes(sourceY, &nodes[1])
	return sourceX, sourceY
}
