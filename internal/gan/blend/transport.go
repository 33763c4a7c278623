package blend

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// movablePixel is a pixel on which the layers disagree.
type movablePixel struct {
	index int
	// capacity is the ink that the pixel can gain or lose, and coverage the fraction of it that the cross-fade has.
	capacity, coverage float32
	// The pixel gains ink where priority exceeds threshold. Both are logits.
	priority, threshold float32
}

// TransportInk moves each pixel of the cross-fade toward the layers' minimum or maximum, and conserves the local sum of
// ink. Pixels with darker neighbors gain ink first, so a thin and a thick line become one medium line. strokeScale is the
// width of a thin line in pixels, at least 1.
func TransportInk(layers []Layer, strokeScale float32) plane.Plane {
	// Ink moves about transportSigma line widths. The other constants are those of the solver, which converges in 16 steps.
	const transportSigma, neighborSigma, neighborGain, thresholdRate, stepCount = 2.5, 0.6, 20, 4, 16
	tape := network.AcquireTape()
	defer network.ReleaseTape(tape)
	mean, taps := CrossFade(layers), nn.NewGaussianTaps(float64(transportSigma*strokeScale))
	pixels, scratch := findMovablePixels(layers, mean), plane.New(mean.Width, mean.Height)
	// sumNeighbors leaves the capacity times computeValue in scratch, and returns its local sums.
	sumNeighbors := func(computeValue func(*movablePixel) float32) []float32 {
		for i := range pixels {
			scratch.Values[pixels[i].index] = pixels[i].capacity * computeValue(&pixels[i])
		}
		return tape.Blur(wrapPlane(tape, scratch), taps).Values
	}
	darkness := tape.Blur(wrapPlane(tape, mean), nn.NewGaussianTaps(float64(neighborSigma*strokeScale))).Values
	capacities := sumNeighbors(func(*movablePixel) float32 { return 1 })
	priorities := sumNeighbors(func(pixel *movablePixel) float32 { return darkness[pixel.index] })
	for i, pixel := range pixels {
		capacities[pixel.index] += 1e-3
		coverage := float64(plane.Clamp(pixel.coverage, 1e-4, 1-1e-4))
		pixels[i].priority = neighborGain*strokeScale*(darkness[pixel.index]-priorities[pixel.index]/capacities[pixel.index]) +
			float32(math.Log(coverage/(1-coverage)))
	}
	for step := 1; step <= stepCount; step++ {
		sharpness := 1 + float32(step)/(2*stepCount)
		surpluses := sumNeighbors(func(pixel *movablePixel) float32 {
			return 1/(1+float32(math.Exp(float64(pixel.threshold-sharpness*pixel.priority)))) - pixel.coverage
		})
		for i, pixel := range pixels {
			pixels[i].threshold += thresholdRate * strokeScale * surpluses[pixel.index] / capacities[pixel.index]
		}
	}
	nn.AddScaledValues(mean.Values, scratch.Values, 1)
	return mean
}

// findMovablePixels omits the regions in which the layers differ by less than half of full ink, such as gray washes and
// pencil lines. The cross-fade is right for those.
func findMovablePixels(layers []Layer, mean plane.Plane) (pixels []movablePixel) {
	low, high := layers[0].Ink, layers[0].Ink
	for _, layer := range layers[1:] {
		low = low.CombineValues(layer.Ink, func(first, second float32) float32 { return min(first, second) })
		high = high.CombineValues(layer.Ink, func(first, second float32) float32 { return max(first, second) })
	}
	spreads := high.CombineValues(low, func(first, second float32) float32 { return first - second })
	for index, spread := range spreads.Values {
		if spread == 0 {
			continue
		}
		var localSpread float32
		for tap := range 9 {
			localSpread = max(localSpread, spreads.GetPixel(index%mean.Width+tap%3-1, index/mean.Width+tap/3-1))
		}
		if capacity := spread * plane.Clamp(4*localSpread-2, 0, 1); capacity > 0 {
			coverage := (mean.Values[index] - low.Values[index]) / (spread + 1e-4)
			pixels = append(pixels, movablePixel{index: index, capacity: capacity, coverage: coverage})
		}
	}
	return pixels
}
