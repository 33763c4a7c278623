package registration

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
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
	grid           grid
	source, target plane.Plane // target has mean 0 and norm 1
	warped         plane.Plane
	// fields holds each pixel's source position, until sampleSource replaces it with the source's slope there.
	fields [2]plane.Plane
}

func newObjective(source, target plane.Plane, size int, sigma float64) *objective {
	o := &objective{
		grid: newGrid(size), source: source.Resize(size, size).Blur(sigma), target: target.Resize(size, size).Blur(sigma),
		warped: plane.New(size, size), fields: [2]plane.Plane{plane.New(size, size), plane.New(size, size)},
	}
	standardizeValues(o.target)
	return o
}

// standardizeValues gives image mean 0 and norm 1, and returns the factor by which it scaled the values.
func standardizeValues(image plane.Plane) float32 {
	mean, squareSum := image.ComputeMean(), float32(1e-8)
	for _, value := range image.Values {
		squareSum += (value - mean) * (value - mean)
	}
	scale := 1 / float32(math.Sqrt(float64(squareSum)))
	for index, value := range image.Values {
		image.Values[index] = (value - mean) * scale
	}
	return scale
}

func (o *objective) sampleSource() {
	size, source, fieldX, fieldY := o.source.Width, o.source.Values, o.fields[0].Values, o.fields[1].Values
	limit := float32(size) - 1.001
	for index := range o.warped.Values {
		x, y := plane.Clamp(fieldX[index], 0, limit), plane.Clamp(fieldY[index], 0, limit)
		isInside := x == fieldX[index] && y == fieldY[index]
		left, top := int(x), int(y)
		x, y = x-float32(left), y-float32(top)
		corners := source[top*size+left:][:size+2]
		upperSlope, lowerSlope := corners[1]-corners[0], corners[size+1]-corners[size]
		upper, lower := corners[0]+x*upperSlope, corners[size]+x*lowerSlope
		o.warped.Values[index] = upper + y*(lower-upper)
		fieldX[index], fieldY[index] = 0, 0
		if isInside {
			fieldX[index], fieldY[index] = upperSlope+y*(lowerSlope-upperSlope), lower-upper
		}
	}
}

// computeCorrelation returns the correlation under warp, and its gradient with respect to the control points' positions.
func (o *objective) computeCorrelation(warp *Warp) (correlation float32, gradient nodeValues) {
	nodes := warp.locateNodes(o.source.Width)
	for axis := range nodes {
		o.grid.interpolateNodes(o.fields[axis], &nodes[axis])
	}
	o.sampleSource()
	scale := standardizeValues(o.warped) * float32(o.source.Width) / 2
	for index, value := range o.warped.Values {
		correlation += value * o.target.Values[index]
	}
	for index, value := range o.warped.Values {
		o.warped.Values[index] = scale * (o.target.Values[index] - correlation*value)
	}
	for axis := range gradient {
		o.grid.accumulateNodes(&gradient[axis], o.fields[axis], o.warped)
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
		for axis := range warp {
			for index, gradient := range s.computeAscent(warp, axis, &nodeGradients) {
				mean, square, rate := &means[axis][index], &squares[axis][index], s.gridRate
				if index < affineCount {
					rate = s.affineRate
				}
				*mean += (1 - meanDecay) * (gradient - *mean)
				*square += (1 - squareDecay) * (gradient*gradient + 1e-16 - *square)
				warp[axis][index] += rate * decay * *mean / float32(math.Sqrt(float64(*square/squareCorrection)))
			}
		}
	}
	return correlation
}
