package blend

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// movablePixels lists the pixels on which the layers disagree.
type movablePixels struct {
	indexes, cells []int32
	// A capacity is the ink that a pixel can gain or lose, and a coverage the fraction of it that the cross-fade has.
	capacities, coverages []float32
}

// TransportOptions configures TransportInk.
type TransportOptions struct {
	// StrokeScale is the width of a thin line in pixels, at least 1.
	StrokeScale int
	// DetailWeight is that of the nearest neighbors, which keep dense lines from merging.
	DetailWeight float32
	// ExcludesFills cross-fades the dark regions that are wider than a pen. It needs a StrokeScale of at least 2.
	ExcludesFills bool
}

// TransportInk moves each pixel of the cross-fade toward the layers' minimum or maximum, and conserves the local sum of
// ink. Pixels with darker neighbors gain ink first, so a thin and a thick line become one medium line.
func TransportInk(layers []Layer, options TransportOptions) plane.Plane {
	// Ink moves about transportSigma line widths.
	const transportSigma, neighborSigma, detailSigma, neighborGain = 2.5, 0.6, 0.19, 20
	strokeScale := options.StrokeScale
	thresholdRate, stepCount := planSolver(strokeScale)
	tape := nn.AcquireTape()
	defer nn.ReleaseTape(tape)
	mean, taps, scale := CrossFade(layers), nn.NewGaussianTaps(transportSigma), float32(strokeScale)
	// Local sums are smooth, so they are computed for cells of one line width.
	pixels, cells := findMovablePixels(tape, layers, mean, options), plane.New(mean.Width/strokeScale, mean.Height/strokeScale)
	sumNeighbors := func(values []float32) []float32 {
		clear(cells.Values)
		for i, cell := range pixels.cells {
			cells.Values[cell] += pixels.capacities[i] * values[i]
		}
		return tape.Blur(wrapPlane(tape, cells), taps).Values
	}
	capacities := sumNeighbors(slices.Repeat([]float32{1}, len(pixels.cells)))
	averageNeighbors := func(values []float32) []float32 {
		means := sumNeighbors(values)
		for cell, capacity := range capacities {
			means[cell] /= capacity + 1e-3
		}
		return means
	}
	// A pixel gains ink where its priority exceeds its cell's threshold. Both are logits. changes are fractions of the capacities.
	priorities, changes := allocateValues(tape, len(pixels.cells)), allocateValues(tape, len(pixels.cells))
	thresholds := make([]float32, len(cells.Values))
	darkness := tape.Blur(wrapPlane(tape, mean), nn.NewGaussianTaps(float64(neighborSigma*scale))).Values
	nn.AddScaledValues(darkness, tape.Blur(wrapPlane(tape, mean), nn.NewGaussianTaps(float64(detailSigma*scale))).Values, options.DetailWeight)
	for i, index := range pixels.indexes {
		priorities[i] = darkness[index]
	}
	meanDarkness := averageNeighbors(priorities)
	for i, cell := range pixels.cells {
		coverage := float64(plane.Clamp(pixels.coverages[i], 1e-4, 1-1e-4))
		priorities[i] = neighborGain*scale*(priorities[i]-meanDarkness[cell]) + float32(math.Log(coverage/(1-coverage)))
	}
	for step := 1; step <= stepCount; step++ {
		for i, cell := range pixels.cells {
			changes[i] = thresholds[cell]
		}
		sharpness := 1 + float32(step)/float32(2*stepCount)
		nn.CombineValues(changes, priorities, sharpness, changes, -1)
		nn.ComputeLogistic(changes, changes)
		nn.AddScaledValues(changes, pixels.coverages, -1)
		nn.AddScaledValues(thresholds, averageNeighbors(changes), thresholdRate)
	}
	for i, index := range pixels.indexes {
		mean.Values[index] += pixels.capacities[i] * changes[i]
	}
	return mean
}

// planSolver returns the thresholds' change per step and unit of excess ink, and the number of steps. The logistic's slope is up
// to 1/4, so the thresholds oscillate at a rate above 8. The priorities grow with strokeScale, and so must the sum of the steps.
func planSolver(strokeScale int) (thresholdRate float32, stepCount int) {
	if strokeScale <= 2 {
		return 4 * float32(strokeScale), 16
	}
	return 6, 8 * strokeScale
}

func allocateValues(tape *nn.Tape, count int) []float32 {
	return tape.NewInput(nn.NewShape(1, 1, count, 1)).Values
}

// findMovablePixels omits the regions in which the layers differ by less than two thirds of full ink, such as gray washes
// and pencil lines, and the fills. The cross-fade is right for those.
func findMovablePixels(tape *nn.Tape, layers []Layer, mean plane.Plane, options TransportOptions) movablePixels {
	const minSpread, fullSpread = 0.65, 0.85
	count := len(mean.Values)
	low, spreads := computeInkRanges(tape, layers, mean)
	localSpreads := allocateValues(tape, count)
	spreadPlane := plane.Plane{Width: mean.Width, Height: mean.Height, Values: spreads}
	spreadPlane.ReduceNeighborhoods(kernel.Maximum, localSpreads)
	fills := plane.New(mean.Width, mean.Height)
	if options.ExcludesFills {
		fills = measureFills(tape, layers, spreadPlane, options.StrokeScale)
	}
	pixels := movablePixels{capacities: allocateValues(tape, count)[:0], coverages: allocateValues(tape, count)[:0]}
	for index, localSpread := range localSpreads {
		if spread := spreads[index]; localSpread > minSpread && spread > 0 && fills.Values[index] < fullFillInk {
			strokeShare := min((fullFillInk-fills.Values[index])/(fullFillInk-minFillInk), 1)
			index, width, cellSize := int32(index), int32(mean.Width), int32(options.StrokeScale)
			pixels.indexes = append(pixels.indexes, index)
			pixels.cells = append(pixels.cells, index/width/cellSize*(width/cellSize)+index%width/cellSize)
			pixels.capacities = append(pixels.capacities, strokeShare*spread*min((localSpread-minSpread)/(fullSpread-minSpread), 1))
			pixels.coverages = append(pixels.coverages, (mean.Values[index]-low[index])/(spread+1e-4))
		}
	}
	return pixels
}

// computeReach returns the fraction of the distance from the cross-fade to the layer's ink that a pixel may move. It is below 1
// for a small weight. Otherwise 1% of a black brush turns the gray lines beneath it black.
func (l Layer) computeReach() float32 {
	const fullWeight = 0.2
	return min(1, l.Weight/fullWeight)
}

// computeInkRanges returns the least ink that each pixel may have, and its distance from the most.
func computeInkRanges(tape *nn.Tape, layers []Layer, mean plane.Plane) (low, spreads []float32) {
	count := len(mean.Values)
	low, high, limit := allocateValues(tape, count), allocateValues(tape, count), allocateValues(tape, count)
	copy(low, mean.Values)
	copy(high, mean.Values)
	// A stroke of the blend is as dark as the layers' strokes are on average, so a pencil and a pen give a dark gray line.
	var darkness float32
	for _, layer := range layers {
		nn.CombineValues(limit, layer.Ink.Values, 1, mean.Values, -1)
		nn.CombineValues(limit, limit, layer.computeReach(), mean.Values, 1)
		kernel.ApplyFlat(kernel.Minimum, kernel.Constants{}, low, low, limit)
		kernel.ApplyFlat(kernel.Maximum, kernel.Constants{}, high, high, limit)
		maxima := slices.Clone(layer.Ink.GetRow(0))
		for y := range mean.Height {
			kernel.ApplyFlat(kernel.Maximum, kernel.Constants{}, maxima, maxima, layer.Ink.GetRow(y))
		}
		darkness += layer.Weight * slices.Max(maxima)
	}
	kernel.ApplyFlat(kernel.Clamp, kernel.Constants{0, darkness}, high, high)
	nn.AddScaledValues(high, low, -1)
	return low, high
}
