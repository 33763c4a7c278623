package fidelity

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// gridSize is the resolution at which features are summed over regions.
const gridSize = 64

// feature is a non-negative quantity at each position of a sketch.
type feature struct {
	// name completes "too little" and "too much".
	name   string
	values plane.Plane
}

// directions holds the unit vectors across the lines of each direction.
var directions = []struct {
	name string
	x, y float32
}{{"vertical", 1, 0}, {"horizontal", 0, 1}, {"diagonal", 0.707, 0.707}, {"diagonal", 0.707, -0.707}}

// slopes holds the gradient of a blurred sketch.
type slopes struct{ x, y plane.Plane }

func computeSlopes(image plane.Plane) slopes {
	result := slopes{plane.New(image.Width, image.Height), plane.New(image.Width, image.Height)}
	for y := range image.Height {
		for x := range image.Width {
			result.x.Values[y*image.Width+x], result.y.Values[y*image.Width+x] = image.ComputeGradient(x, y)
		}
	}
	return result
}

func shrinkToGrid(image plane.Plane) plane.Plane { return image.Resize(gridSize, gridSize) }

// listContrasts returns the absolute slope across each direction.
func (s slopes) listContrasts(scaleName string) (features []feature) {
	for _, direction := range directions {
		contrast := s.x.CombineValues(s.y, func(x, y float32) float32 { return float32(math.Abs(float64(x*direction.x + y*direction.y))) })
		features = append(features, feature{scaleName + " " + direction.name + " pattern", shrinkToGrid(contrast)})
	}
	return features
}

// measureBreaks returns the slope along the local stroke: the root of the structure tensor's smaller eigenvalue. It is near 0 on
// an unbroken line, and large at dots, dashes and crossings.
func (s slopes) measureBreaks() feature {
	xx, xy, yy := shrinkToGrid(s.x.MultiplyValues(s.x)), shrinkToGrid(s.x.MultiplyValues(s.y)), shrinkToGrid(s.y.MultiplyValues(s.y))
	for index, product := range xy.Values {
		first, second := float64(xx.Values[index]), float64(yy.Values[index])
		xy.Values[index] = float32(math.Sqrt(max(0, first+second-math.Hypot(first-second, 2*float64(product))) / 2))
	}
	return feature{"dotting or dashing", xy}
}

// blurInside blurs the part of sketch under mask, so that the outline does not count as a pattern of the interior.
func blurInside(sketch, mask plane.Plane, sigma float64) plane.Plane {
	return sketch.MultiplyValues(mask).Blur(sigma).CombineValues(mask.Blur(sigma), func(sum, weight float32) float32 {
		return sum / (weight + 1e-6)
	})
}

// computeEnergy returns the squared slope, plus that of a pattern that is too faint to see.
func (s slopes) computeEnergy() plane.Plane {
	const floor = 0.0005
	return shrinkToGrid(s.x.CombineValues(s.y, func(x, y float32) float32 { return x*x + y*y + floor }))
}

// listLongLines returns the square of the slope across each direction, after averaging along it.
func (s slopes) listLongLines() (features []feature) {
	const maxRadius = 6.5 // A diagonal has longer steps, and gets half as many.
	size := s.x.Width
	for _, direction := range directions {
		across := s.x.CombineValues(s.y, func(x, y float32) float32 { return x*direction.x + y*direction.y })
		step := int(math.Round(float64(direction.x)))*size - int(math.Round(float64(direction.y)))
		radius := int(maxRadius * max(direction.x*direction.x, direction.y*direction.y))
		mean, margin := plane.New(size, size), radius*(size+1)
		for offset := -radius; offset <= radius; offset++ {
			inner := mean.Values[margin : len(mean.Values)-margin]
			nn.AddScaledValues(inner, across.Values[margin+offset*step:][:len(inner)], 1/float32(2*radius+1))
		}
		features = append(features, feature{"long " + direction.name + " line work", shrinkToGrid(mean.MultiplyValues(mean))})
	}
	return features
}
