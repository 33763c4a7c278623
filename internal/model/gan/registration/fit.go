package registration

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// shearPenalty multiplies the squared off-diagonal affine coefficients: people rescale a garment, but rarely rotate it.
const shearPenalty = 0.2

// stage is one run of Adam at one resolution.
type stage struct {
	size      int
	sigma     float64 // blur of both images, in pixels at size
	stepCount int
	// The learning rates decay linearly to 0. gridRate 0 fits the affine map alone.
	affineRate, gridRate float32
	// strainPenalty multiplies the mean squared difference between neighboring control points.
	strainPenalty float32
}

// objective is the correlation of a warped source with a target.
type objective struct {
	grid grid
	// cells holds the bilinear function between each pixel of the source and the next ones. The source has a margin of 1 pixel that
	// repeats its border, so a position beyond the border has no slope across it.
	cells          []bilinearCell
	target, warped plane.Plane // target has mean 0 and norm 1
	// fields holds each pixel's source position, until sampleSource replaces it with the source's slope there.
	fields [2]plane.Plane
}

// bilinearCell is the function value + x*slopeX + y*slopeY + x*y*twist.
type bilinearCell struct{ value, slopeX, slopeY, twist float32 }

func newObjective(source, target plane.Plane, size int, sigma float64) *objective {
	o := &objective{
		grid: newGrid(size, 1), cells: make([]bilinearCell, 0, (size+1)*(size+1)), target: target.Resize(size, size).Blur(sigma),
		warped: plane.New(size, size), fields: [2]plane.Plane{plane.New(size, size), plane.New(size, size)},
	}
	source = source.Resize(size, size).Blur(sigma)
	for y := -1; y < size; y++ {
		upper, lower := source.GetRow(max(y, 0)), source.GetRow(min(y+1, size-1))
		for x := -1; x < size; x++ {
			left, right := max(x, 0), min(x+1, size-1)
			slopeX := upper[right] - upper[left]
			o.cells = append(o.cells, bilinearCell{upper[left], slopeX, lower[left] - upper[left], lower[right] - lower[left] - slopeX})
		}
	}
	standardizeValues(o.target.Values)
	return o
}

// standardizeValues gives values mean 0 and norm 1, and returns the factor by which it scaled them.
func standardizeValues(values []float32) float32 {
	var sum [1]float32
	nn.AddChannelSums(sum[:], values)
	kernel.ApplyFlat(kernel.Combine, kernel.Constants{1, 0, -sum[0] / float32(len(values))}, values, values, values)
	scale := 1 / float32(math.Sqrt(float64(nn.ComputeDotProduct(values, values)+1e-8)))
	kernel.ApplyFlat(kernel.Scale, kernel.Constants{scale}, values, values)
	return scale
}

func (o *objective) sampleSource() {
	size, warped, cells := o.warped.Width, o.warped.Values, o.cells
	fieldX, fieldY := o.fields[0].Values[:len(warped)], o.fields[1].Values[:len(warped)]
	for _, field := range o.fields {
		kernel.ApplyFlat(kernel.Clamp, kernel.Constants{0, float32(size)}, field.Values, field.Values)
	}
	for index := range warped {
		left, top := int(fieldX[index]), int(fieldY[index])
		x, y, cell := fieldX[index]-float32(left), fieldY[index]-float32(top), &cells[top*(size+1)+left]
		slopeX := cell.slopeX + y*cell.twist
		warped[index], fieldX[index], fieldY[index] = cell.value+y*cell.slopeY+x*slopeX, slopeX, cell.slopeY+x*cell.twist
	}
}

// computeCorrelation returns the correlation under warp, and its gradient with respect to the control points' positions.
func (o *objective) computeCorrelation(warp *Warp) (correlation float32, gradient nodeValues) {
	nodes, warped := warp.locateNodes(o.warped.Width), o.warped.Values
	for axis := range nodes {
		for node, position := range nodes[axis] {
			nodes[axis][node] = position + 1 // the margin
		}
		o.grid.interpolateNodes(o.fields[axis], &nodes[axis])
	}
	o.sampleSource()
	scale := standardizeValues(warped) * float32(o.warped.Width) / 2
	correlation = nn.ComputeDotProduct(warped, o.target.Values)
	nn.CombineValues(warped, o.target.Values, scale, warped, -scale*correlation)
	for axis, slopes := range o.fields {
		kernel.ApplyFlat(kernel.Multiply, kernel.Constants{}, slopes.Values, slopes.Values, warped)
		o.grid.accumulateNodes(&gradient[axis], slopes)
	}
	return correlation, gradient
}

// computeAscent returns the gradient of the penalized correlation with respect to the parameters of one axis.
func (s stage) computeAscent(warp *Warp, axis int, nodeGradients *nodeValues) (ascent axisWarp) {
	offsets, offsetAscent := warp[axis][affineCount:], ascent[affineCount:]
	addStrain := func(node, neighbor int) {
		force := 2 * s.strainPenalty / (2 * gridSize * (gridSize - 1)) * (offsets[neighbor] - offsets[node])
		offsetAscent[node] += force
		offsetAscent[neighbor] -= force
	}
	for node, gradient := range nodeGradients[axis] {
		x, y := getNodePosition(node)
		ascent[0], ascent[1], ascent[2] = ascent[0]+gradient*x, ascent[1]+gradient*y, ascent[2]+gradient
		offsetAscent[node] += gradient
		if node%gridSize > 0 {
			addStrain(node, node-1)
		}
		if node >= gridSize {
			addStrain(node, node-gridSize)
		}
	}
	ascent[1-axis] -= 2 * shearPenalty * warp[axis][1-axis]
	return ascent
}

// fitWarp improves warp so that the warped source correlates with target. It returns the correlation before the last step.
func (s stage) fitWarp(warp *Warp, source, target plane.Plane) (correlation float32) {
	const meanDecay, squareDecay = 0.8, 0.99
	o := newObjective(source, target, min(s.size, target.Width), s.sigma)
	var means, squares Warp
	var meanCorrection, squareCorrection float32
	for step := range s.stepCount {
		var nodeGradients nodeValues
		correlation, nodeGradients = o.computeCorrelation(warp)
		meanCorrection += (1 - meanDecay) * (1 - meanCorrection)
		squareCorrection += (1 - squareDecay) * (1 - squareCorrection)
		decay := (1 - float32(step)/float32(s.stepCount)) / meanCorrection
		decay *= float32(math.Sqrt(float64(squareCorrection)))
		for axis := range warp {
			ascent := s.computeAscent(warp, axis, &nodeGradients)
			applyAdam := func(rate float32, start, end int) {
				kernel.ApplyFlat(kernel.Adam, kernel.Constants{1 - meanDecay, 1 - squareDecay, -rate * decay, 1e-16},
					warp[axis][start:end], means[axis][start:], squares[axis][start:], ascent[start:])
			}
			applyAdam(s.affineRate, 0, affineCount)
			applyAdam(s.gridRate, affineCount, len(ascent))
		}
	}
	return correlation
}
