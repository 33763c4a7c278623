package fidelity

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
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
	nn.CombineValues(result.x.Values[1:len(image.Values)-1], image.Values[2:], 0.5, image.Values, -0.5)
	for y := range image.Height {
		nn.CombineValues(result.y.GetRow(y), image.GetRow(min(y+1, image.Height-1)), 0.5, image.GetRow(max(y-1, 0)), -0.5)
		for _, x := range [...]int{0, image.Width - 1} {
			result.x.GetRow(y)[x], _ = image.ComputeGradient(x, y)
		}
	}
	return result
}

func shrinkToGrid(image plane.Plane) plane.Plane { return image.Resize(gridSize, gridSize) }

// listContrasts returns the absolute slope across each direction.
func (s slopes) listContrasts(scaleName string) (features []feature) {
	contrast := plane.New(s.x.Width, s.x.Height)
	for _, direction := range directions {
		nn.CombineValues(contrast.Values, s.x.Values, direction.x, s.y.Values, direction.y)
		kernel.ApplyFlat(kernel.LeakyReLU, kernel.Constants{-1}, contrast.Values, contrast.Values)
		features = append(features, feature{scaleName + " " + direction.name + " pattern", shrinkToGrid(contrast)})
		if contrast.Width == gridSize { // shrinkToGrid has returned contrast itself.
			contrast = plane.New(gridSize, gridSize)
		}
	}
	return features
}

// measureBreaks returns the slope along the local stroke: the root of the structure tensor's smaller eigenvalue. It is near 0 on
// an unbroken line, and large at dots, dashes and crossings. sigma widens the tensor's window, in cells of the grid.
func (s slopes) measureBreaks(name string, sigma float64) feature {
	averageProducts := func(first, second plane.Plane) plane.Plane {
		return shrinkToGrid(first.MultiplyValues(second)).Blur(sigma)
	}
	xx, xy, yy := averageProducts(s.x, s.x), averageProducts(s.x, s.y), averageProducts(s.y, s.y)
	for index, product := range xy.Values {
		first, second := float64(xx.Values[index]), float64(yy.Values[index])
		xy.Values[index] = float32(math.Sqrt(max(0, first+second-math.Hypot(first-second, 2*float64(product))) / 2))
	}
	return feature{name, xy}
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
		across := plane.New(size, size)
		nn.CombineValues(across.Values, s.x.Values, direction.x, s.y.Values, direction.y)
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

// measureMarks returns the range of the ink around each position of mask, which a mark of either polarity raises.
func measureMarks(sketch, mask plane.Plane) feature {
	const radius = 3
	blurred := sketch.Blur(0.8)
	spreadMaxima := func(image plane.Plane) plane.Plane {
		image, spare := image.MultiplyValues(mask), plane.New(image.Width, image.Height)
		for range radius {
			image.ReduceNeighborhoods(kernel.Maximum, spare.Values)
			image, spare = spare, image
		}
		return image
	}
	ranges := spreadMaxima(blurred).CombineValues(spreadMaxima(blurred.Invert()), func(ink, paper float32) float32 { return max(0, ink+paper-1) })
	return feature{"contrast", shrinkToGrid(ranges)}
}

// measureBoldInk returns the fourth power of the ink under mask. A few dark marks outweigh many thin or gray seams in it.
func measureBoldInk(sketch, mask plane.Plane) feature {
	return feature{"bold ink", shrinkToGrid(blurInside(sketch, mask, 0.5).MapValues(func(ink float32) float32 { return ink * ink * ink * ink }))}
}

// measureRegularity returns the amplitude of the strongest wave under mask, as a share of that of all frequencies.
func measureRegularity(sketch, mask plane.Plane) float64 {
	// A lower frequency than minCycleCount is a tone's change across the garment. faintEnergy is that of a pattern too faint to see.
	const minCycleCount, faintEnergy = 4, 0.003
	size, window := sketch.Width, mask.Blur(1.5).MultiplyValues(mask)
	mean, _ := sketch.ComputeWeightedMoments(window)
	spectrum := sketch.CombineValues(window, func(ink, weight float32) float32 { return (ink - mean) * weight })
	nn.NewHartley(size).TransformImage(spectrum.Values, spectrum.Values)
	powers := plane.Generate(size, size, func(x, y int) float32 {
		x, y = x-size/2, y-size/2
		value, opposite := spectrum.GetPixel((size+x)%size, (size+y)%size), spectrum.GetPixel((size-x)%size, (size-y)%size)
		return plane.Clamp(float32(x*x+y*y)/(minCycleCount*minCycleCount)-0.5, 0, 1) * (value*value + opposite*opposite) / 2
	})
	peak := slices.Max(powers.Blur(1).Values) * 4 * math.Pi // the sum around a frequency and its opposite
	return float64(peak / (float32(size*size) * (powers.ComputeMean() + faintEnergy*window.ComputeMean() + 1e-9)))
}
