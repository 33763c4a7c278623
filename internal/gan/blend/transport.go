package blend

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// movablePixel is a pixel on which the layers disagree.
type movablePixel struct {
	index, cell int
	// capacity is the ink that the pixel can gain or lose, and coverage the fraction of it that the cross-fade has.
	// change is the fraction that it gains.
	capacity, coverage, change float32
	// The pixel gains ink where priority exceeds threshold. Both are logits.
	priority, threshold float32
}

// TransportInk moves each pixel of the cross-fade toward the layers' minimum or maximum, and conserves the local sum of
// ink. Pixels with darker neighbors gain ink first, so a thin and a thick line become one medium line. strokeScale is the
// width of a thin line in pixels, at least 1.
func TransportInk(layers []Layer, strokeScale int) plane.Plane {
	// Ink moves about transportSigma line widths. The other constants are those of the solver, which converges in 16 steps.
	const transportSigma, neighborSigma, neighborGain, thresholdRate, stepCount = 2.5, 0.6, 20, 4, 16
	tape := network.AcquireTape()
	defer network.ReleaseTape(tape)
	mean, taps, scale := CrossFade(layers), nn.NewGaussianTaps(transportSigma), float32(strokeScale)
	// Local sums are smooth, so they are computed for cells of one line width.
	pixels, cells := findMovablePixels(layers, mean), plane.New(mean.Width/strokeScale, mean.Height/strokeScale)
	for i, pixel := range pixels {
		pixels[i].cell = pixel.index/mean.Width/strokeScale*cells.Width + pixel.index%mean.Width/strokeScale
	}
	sumNeighbors := func(computeValue func(*movablePixel) float32) []float32 {
		clear(cells.Values)
		for i := range pixels {
			cells.Values[pixels[i].cell] += pixels[i].capacity * computeValue(&pixels[i])
		}
		return tape.Blur(wrapPlane(tape, cells), taps).Values
	}
	darkness := tape.Blur(wrapPlane(tape, mean), nn.NewGaussianTaps(float64(neighborSigma*scale))).Values
	capacities := sumNeighbors(func(*movablePixel) float32 { return 1 })
	getMean := func(sums []float32, pixel *movablePixel) float32 {
		return sums[pixel.cell] / (capacities[pixel.cell] + 1e-3)
	}
	darknessSums := sumNeighbors(func(pixel *movablePixel) float32 { return darkness[pixel.index] })
	for i, pixel := range pixels {
		coverage := float64(plane.Clamp(pixel.coverage, 1e-4, 1-1e-4))
		contrast := darkness[pixel.index] - getMean(darknessSums, &pixel)
		pixels[i].priority = neighborGain*scale*contrast + float32(math.Log(coverage/(1-coverage)))
	}
	for step := 1; step <= stepCount; step++ {
		sharpness := 1 + float32(step)/(2*stepCount)
		surpluses := sumNeighbors(func(pixel *movablePixel) float32 {
			pixel.change = 1/(1+float32(math.Exp(float64(pixel.threshold-sharpness*pixel.priority)))) - pixel.coverage
			return pixel.change
		})
		for i := range pixels {
			pixels[i].threshold += thresholdRate * scale * getMean(surpluses, &pixels[i])
		}
	}
	for _, pixel := range pixels {
		mean.Values[pixel.index] += pixel.capacity * pixel.change
	}
	return mean
}

// findMovablePixels omits the regions in which the layers differ by less than two thirds of full ink, such as gray washes
// and pencil lines. The cross-fade is right for those.
func findMovablePixels(layers []Layer, mean plane.Plane) (pixels []movablePixel) {
	const minSpread, fullSpread = 0.65, 0.85
	// A layer with less than fullWeight has less reach. Otherwise 1% of a black brush turns the gray lines beneath it black.
	const fullWeight = 0.2
	low, high := mean, mean
	for _, layer := range layers {
		reach := min(1, layer.Weight/fullWeight)
		limit := mean.CombineValues(layer.Ink, func(blended, ink float32) float32 { return blended + reach*(ink-blended) })
		low = low.CombineValues(limit, func(first, second float32) float32 { return min(first, second) })
		high = high.CombineValues(limit, func(first, second float32) float32 { return max(first, second) })
	}
	// A stroke of the blend is as dark as the layers' strokes are on average, so a pencil and a pen give a dark gray line.
	var darkness float32
	for _, layer := range layers {
		darkness += layer.Weight * slices.Max(layer.Ink.Values)
	}
	high = high.MapValues(func(value float32) float32 { return min(value, darkness) })
	spreads := high.CombineValues(low, func(first, second float32) float32 { return first - second })
	for index, spread := range spreads.Values {
		if spread <= 0 {
			continue
		}
		var localSpread float32
		for tap := range 9 {
			localSpread = max(localSpread, spreads.GetPixel(index%mean.Width+tap%3-1, index/mean.Width+tap/3-1))
		}
		if capacity := spread * plane.Clamp((localSpread-minSpread)/(fullSpread-minSpread), 0, 1); capacity > 0 {
			coverage := (mean.Values[index] - low.Values[index]) / (spread + 1e-4)
			pixels = append(pixels, movablePixel{index: index, capacity: capacity, coverage: coverage})
		}
	}
	return pixels
}
