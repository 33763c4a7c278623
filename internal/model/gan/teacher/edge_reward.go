package teacher

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/stat"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

const (
	// A blur of one pixel leaves 0.67 of a fineliner's energy, and 0.8 or more of a brush's at 256 pixels.
	thinPenEnergy, thickPenEnergy = 0.72, 0.8
	// The ink of a style that traces seams and prints has a correlation of 0.5 with the photo's edges. Textures, and faint inner
	// lines that a stronger reward would darken, have up to 0.36.
	textureCorrelation, tracingCorrelation = 0.37, 0.46
	// tracingTest measures up to 0.07 for styles that ignore the photo's edges, and 0.15 or more for the others.
	unrelatedCellCorrelation, tracingCellCorrelation = 0.07, 0.13
	// The edge reward's band-pass filter in pixels, and the factor of its weight, for thin lines that trace the photo's edges.
	thinFineSigma, thinCoarseSigma, thinEdgeFactor = 0.6, 1.5, 3
	// In a -v3 model, tracingTest alone decides: lines measure 0.39 or more, and folds and hatches up to 0.33.
	textureCellCorrelation, lineCellCorrelation = 0.33, 0.4
	// lineEdgeWeight is the reward for those lines at size 128. With a third of it, dense seams become dots and smudges.
	lineEdgeWeight = 1.35
	// hatchedEdgeFactor lowers that reward in a style with a hatch, whose lines it would erase between the seams.
	hatchedEdgeFactor = 0.35
	// thinPenToneWeight is the toneWeight of a fineliner. More ink lowers it, and with it the reward relative to the critic's loss.
	thinPenToneWeight = 50
)

// tracing describes how a style follows the photo's seams and prints. Each share is from 0 to 1.
type tracing struct {
	// share is 0 for a style that ignores them.
	share float64
	// lineShare is 1 if it draws them as lines, and 0 for a texture.
	lineShare float64
	// fillsFolds is set for a brush, which follows the valleys instead.
	fillsFolds bool
}

func (r *run) measureTracing() tracing {
	const blurShare, outlineShare = 1.0 / 64, 0.04
	size := r.pairs.Size
	var energy, blurredEnergy float64
	var inks, edges []float64
	// The tones of a wash hide its lines from test, and the merged lines of a thick pen are missing in lineTest.
	var test, lineTest, valleyTest tracingTest
	for _, index := range spreadIndices(r.pairs.GetCount(), alignmentSampleCount) {
		sketch, photo := r.decodeSketch(index), plane.DecodeBytes(r.prepared[index].pixels, size)
		blurred := sketch.Blur(1)
		energy += float64(sketch.MultiplyValues(sketch).ComputeMean())
		blurredEnergy += float64(blurred.MultiplyValues(blurred).ComputeMean())
		registered := registerOutline(sketch, photo[0])
		ink := registered.Blur(blurShare * float64(size))
		edge := plane.ComputeEdges(photo[1], photo[3]).Blur(blurShare * float64(size)) // the tone and the chroma
		interior := photo[0].SelectAbove(0.5).Erode(outlineShare * float32(size))
		test.addPair(ink, edge, interior)
		lines := extractLines(registered).Blur(blurShare * float64(size))
		lineTest.addPair(lines, edge, interior)
		valleyTest.addPair(lines, r.computeValleys(photo[1]).Blur(blurShare*float64(size)), interior)
		for pixel, share := range interior.Values {
			if share > 0 {
				inks, edges = append(inks, float64(ink.Values[pixel])), append(edges, float64(edge.Values[pixel]))
			}
		}
	}
	result := tracing{share: computeRamp(test.computeCorrelation(), unrelatedCellCorrelation, tracingCellCorrelation)}
	if r.options.HasLayout {
		for _, correlation := range []float64{test.computeCorrelation(), lineTest.computeCorrelation()} {
			result.lineShare = max(result.lineShare, computeRamp(correlation, textureCellCorrelation, lineCellCorrelation))
		}
		result.share = max(result.share, result.lineShare)
		result.fillsFolds = r.fillsFolds(valleyTest.computeCorrelation(), max(test.computeCorrelation(), lineTest.computeCorrelation()))
		return result
	}
	thinPenShare := computeRamp(blurredEnergy/energy, thickPenEnergy, thinPenEnergy)
	result.lineShare = thinPenShare * computeRamp(stat.Correlation(inks, edges, nil), textureCorrelation, tracingCorrelation)
	return result
}

// openSketch removes the strokes that are narrower than a square of the given radius.
func openSketch(sketch plane.Plane, radius int) plane.Plane {
	for _, function := range []kernel.Function{kernel.Minimum, kernel.Maximum} {
		for range radius {
			reduced := plane.New(sketch.Width, sketch.Height)
			sketch.ReduceNeighborhoods(function, reduced.Values)
			sketch = reduced
		}
	}
	return sketch
}

// extractLines subtracts the regions that are wider than a pen from sketch.
func extractLines(sketch plane.Plane) plane.Plane {
	return sketch.CombineValues(openSketch(sketch, 3), func(ink, tone float32) float32 { return ink - tone })
}

// registerOutline does not use r.warps, which the training refines, so a resumed run measures the same.
func registerOutline(sketch, mask plane.Plane) plane.Plane {
	warp := registration.Register(registration.FindRegion(sketch), mask)
	return warp.Apply(sketch)[0]
}

// computeRamp returns 0 up to start, and 1 from end. It returns 0 for NaN, which blank sketches and plain garments give.
func computeRamp(value, start, end float64) float64 {
	return float64(plane.Clamp(float32((value-start)/(end-start)), 0, 1))
}

// sharpenEdgeReward narrows and raises the edge reward for traced lines. Their displaced copies average to a band of gray, and a
// reward as wide as that band lets the teacher fill it with dots instead of drawing one line. It removes the reward from
// a style that does not draw seams.
func (r *run) sharpenEdgeReward() {
	if len(r.warps) == 0 {
		return
	}
	traced := r.getTracing()
	if traced.fillsFolds {
		r.fineTaps, r.ridgeTaps = nn.NewGaussianTaps(valleyFineSigma*r.getScale()), nn.NewGaussianTaps(valleyCoarseSigma*r.getScale())
		r.edgeWeight = valleyWeight
		return
	}
	interpolate := func(start, end float64) float64 { return start + traced.lineShare*(end-start) }
	r.fineTaps = nn.NewGaussianTaps(interpolate(edgeFineSigma*r.getScale(), thinFineSigma))
	r.ridgeTaps = nn.NewGaussianTaps(interpolate(edgeCoarseSigma*r.getScale(), thinCoarseSigma))
	if r.options.HasLayout {
		lineWeight := lineEdgeWeight * math.Sqrt(r.getScale()*max(1, thinPenToneWeight/float64(r.toneWeight)))
		if r.hasHatch {
			lineWeight *= hatchedEdgeFactor
		}
		r.edgeWeight = float32(traced.share * interpolate(float64(r.edgeWeight), lineWeight))
	} else {
		r.edgeWeight *= float32(traced.share * interpolate(1, thinEdgeFactor))
	}
}

// scaleEdgeReward gives the full reward to line drawings, which have a quarter of their ink inside the outline. It gives none
// to bare silhouettes, and little to filled styles, whose hatch it would tear.
func (r *run) scaleEdgeReward() {
	indices, interiorShare := spreadIndices(r.pairs.GetCount(), alignmentSampleCount/2), float32(0)
	for _, index := range indices {
		sketch := r.decodeSketch(index)
		share, _ := registration.ComputeHull(sketch).Erode(hullTolerance * float32(sketch.Width)).ComputeWeightedMoments(sketch)
		interiorShare += share / float32(len(indices))
	}
	const outlineExponent, peakScale = 3, 256.0 / 27
	strength := peakScale * float64(interiorShare) * math.Pow(float64(1-interiorShare), outlineExponent)
	r.edgeWeight = maxEdgeWeight * float32(strength*math.Sqrt(r.getScale()))
}

// computeEdgeRewards returns the band-pass filtered edges of photos.
func (r *run) computeEdgeRewards(photos *nn.Tensor) *nn.Tensor {
	const step = finder.ChannelCount
	tape := &r.tape
	edges := tape.NewInput(photos.WithChannels(1))
	clear(edges.Values)
	for image := range photos.BatchSize {
		for y := 1; y < photos.Height-1; y++ {
			for x := 1; x < photos.Width-1; x++ {
				pixel, squareSum := edges.GetOffset(image, y, x), float32(0)
				for index := step*pixel + 1; index < step*(pixel+1); index += 2 { // the tone and the chroma
					slopeX := photos.Values[index+step] - photos.Values[index-step]
					slopeY := photos.Values[index+step*photos.Width] - photos.Values[index-step*photos.Width]
					squareSum += slopeX*slopeX + slopeY*slopeY
				}
				edges.Values[pixel] = float32(math.Sqrt(float64(squareSum)))
			}
		}
	}
	return tape.Combine(tape.Blur(edges, r.fineTaps), 1, tape.Blur(edges, r.ridgeTaps), -1)
}

// addEdgeReward moves ink inside the garment onto the photo's edges, without changing its amount. Registration leaves the
// interior lines of freehand sketches too far from their seams for the tone loss to place them.
func (r *run) addEdgeReward(photos, fakes, targets, interior *nn.Tensor) {
	tape, computeRewards := &r.tape, r.computeEdgeRewards
	if r.getTracing().fillsFolds {
		computeRewards = r.computeValleyRewards
	}
	rewards := tape.Multiply(computeRewards(photos), interior).Values
	r.limitRewards(rewards, fakes, targets, interior)
	if excess := r.inkMeans[1]/(r.inkMeans[0]+1e-3) - 1; r.options.HasLayout && excess > 0 { // The teacher also traces faint edges.
		const strength = 4
		for index, reward := range rewards {
			rewards[index] = min(reward, reward/(1+strength*excess))
		}
	}
	nn.AddScaledValues(tape.GetGradients(fakes), rewards, -r.edgeWeight*r.toneWeight/float32(len(rewards)))
}

// limitRewards removes the reward for a line that is already as dark as any nearby ink of targets, so that gray seams stay gray.
// In a -v3 model, the limit is at most the batch's typical line, because a dark cuff or outline is near many seams. The penalty
// beside a line also ends at the tone of a wash.
func (r *run) limitRewards(rewards []float32, fakes, targets, interior *nn.Tensor) {
	const cellSize, minInk = 8, 0.1
	side, cellCount := fakes.Width, fakes.Width/cellSize
	getCell := func(pixel int) int { return pixel/side/cellSize*cellCount + pixel%side/cellSize }
	maxima, limits := make([]float32, len(rewards)/(cellSize*cellSize)), make([]float32, len(rewards)/(cellSize*cellSize))
	minima := slices.Repeat([]float32{1}, len(maxima))
	for pixel, ink := range targets.Values {
		cell := getCell(pixel)
		minima[cell], maxima[cell] = min(minima[cell], ink), max(maxima[cell], ink*interior.Values[pixel])
	}
	for start := 0; start < len(maxima); start += cellCount * cellCount {
		image := plane.Plane{Width: cellCount, Height: cellCount, Values: maxima[start:][:cellCount*cellCount]}
		image.ReduceNeighborhoods(kernel.Maximum, limits[start:][:cellCount*cellCount])
	}
	lineInk := float32(1)
	if inks := slices.DeleteFunc(maxima, func(ink float32) bool { return ink <= minInk }); r.options.HasLayout && len(inks) > 0 {
		lineInk = plane.ComputeQuantile(inks, 0.5)
	}
	for pixel, ink := range fakes.Values {
		cell := getCell(pixel)
		if ink > lineInk || ink > limits[cell] && limits[cell] > minInk {
			rewards[pixel] = min(rewards[pixel], 0)
		}
		if r.options.HasLayout && ink < minima[cell] && minima[cell] > minInk {
			rewards[pixel] = max(rewards[pixel], 0)
		}
	}
}

// tracingGridSize is the number of cells on each axis of a garment's bounding box.
const tracingGridSize = 5

// tracingTest measures whether garments with more edges in a cell get more ink there. A cell is larger than the error of the
// registration, and marks that every garment has do not count.
type tracingTest struct {
	inks, edges [tracingGridSize * tracingGridSize][]float64
}

func (t *tracingTest) addPair(ink, edge, interior plane.Plane) {
	const minAreaShare = 0.004
	var sums [len(t.inks)]struct{ ink, edge, area float64 }
	box := interior.FindBounds()
	for pixel, share := range interior.Values {
		if share > 0 {
			x, y := pixel%interior.Width-box.Min.X, pixel/interior.Width-box.Min.Y
			sum := &sums[y*tracingGridSize/box.Dy()*tracingGridSize+x*tracingGridSize/box.Dx()]
			sum.ink, sum.edge, sum.area = sum.ink+float64(ink.Values[pixel]), sum.edge+float64(edge.Values[pixel]), sum.area+1
		}
	}
	for cell, sum := range sums {
		if sum.area > minAreaShare*float64(len(interior.Values)) {
			t.inks[cell], t.edges[cell] = append(t.inks[cell], sum.ink/sum.area), append(t.edges[cell], sum.edge/sum.area)
		}
	}
}

func (t *tracingTest) computeCorrelation() float64 {
	listDeviations := func(cells [][]float64) (deviations []float64) {
		for _, values := range cells {
			mean := stat.Mean(values, nil)
			for _, value := range values {
				deviations = append(deviations, value-mean)
			}
		}
		return deviations
	}
	return stat.Correlation(listDeviations(t.inks[:]), listDeviations(t.edges[:]), nil)
}
