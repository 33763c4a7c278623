package teacher

import (
	"math"

	"gonum.org/v1/gonum/stat"

	"github.com/sketchmix/sketchmix/internal/gan/finder"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/gan/registration"
	"github.com/sketchmix/sketchmix/internal/nn"
	"github.com/sketchmix/sketchmix/internal/nn/kernel"
)

const (
	// A blur of one pixel leaves 0.67 of a fineliner's energy, and 0.8 or more of a brush's at 256 pixels.
	thinPenEnergy, thickPenEnergy = 0.72, 0.8
	// The ink of a style that traces seams and prints has a correlation of 0.5 with the photo's edges. Textures, and faint inner
	// lines that a stronger reward would darken, have up to 0.36.
	textureCorrelation, tracingCorrelation = 0.37, 0.46
	// The lines of a thick pen merge where seams are dense, which lowers the correlation to 0.43.
	thickTracingCorrelation = 0.42
	// tracingTest measures up to 0.07 for styles that ignore the photo's edges, and 0.15 or more for the others.
	unrelatedCellCorrelation, tracingCellCorrelation = 0.07, 0.13
	// The edge reward's band-pass filter in pixels, and the factor of its weight, for thin lines that trace the photo's edges.
	thinFineSigma, thinCoarseSigma, thinEdgeFactor = 0.6, 1.5, 3
	// thickEdgeFactor replaces thinEdgeFactor for a thick pen in a -v3 model. With less, its seams become smudges.
	thickEdgeFactor = 6
)

// tracing describes how a style follows the photo's seams and prints. Each value is from 0 to 1.
type tracing struct {
	// share is 0 for a style that ignores them.
	share float64
	// lineShare is 1 if it draws them as lines, and 0 for a texture. thinPenShare is 0 for a thick pen.
	lineShare, thinPenShare float64
}

func (r *run) measureTracing() tracing {
	const blurShare, outlineShare = 1.0 / 64, 0.04
	size := r.pairs.Size
	var energy, blurredEnergy float64
	var inks, edges []float64
	var test tracingTest
	for _, index := range spreadIndices(r.pairs.GetCount(), alignmentSampleCount) {
		sketch, photo := r.decodeSketch(index), plane.DecodeBytes(r.prepared[index].pixels, size)
		blurred := sketch.Blur(1)
		energy += float64(sketch.MultiplyValues(sketch).ComputeMean())
		blurredEnergy += float64(blurred.MultiplyValues(blurred).ComputeMean())
		ink := registerOutline(sketch, photo[0]).Blur(blurShare * float64(size))
		edge := plane.ComputeEdges(photo[1], photo[3]).Blur(blurShare * float64(size)) // the tone and the chroma
		interior := photo[0].SelectAbove(0.5).Erode(outlineShare * float32(size))
		test.addPair(ink, edge, interior)
		for pixel, share := range interior.Values {
			if share > 0 {
				inks, edges = append(inks, float64(ink.Values[pixel])), append(edges, float64(edge.Values[pixel]))
			}
		}
	}
	correlation := stat.Correlation(inks, edges, nil)
	result := tracing{
		share:        computeRamp(test.computeCorrelation(), unrelatedCellCorrelation, tracingCellCorrelation),
		thinPenShare: computeRamp(blurredEnergy/energy, thickPenEnergy, thinPenEnergy),
	}
	result.lineShare = result.thinPenShare * computeRamp(correlation, textureCorrelation, tracingCorrelation)
	if r.options.HasLayout {
		result.lineShare += (1 - result.thinPenShare) * computeRamp(correlation, textureCorrelation, thickTracingCorrelation)
	}
	return result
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
	traced, lineFactor := r.getTracing(), float64(thinEdgeFactor)
	if r.options.HasLayout {
		lineFactor += (1 - traced.thinPenShare) * (thickEdgeFactor - thinEdgeFactor)
	}
	interpolate := func(start, end float64) float64 { return start + traced.lineShare*(end-start) }
	r.fineTaps = nn.NewGaussianTaps(interpolate(edgeFineSigma*r.getScale(), thinFineSigma))
	r.ridgeTaps = nn.NewGaussianTaps(interpolate(edgeCoarseSigma*r.getScale(), thinCoarseSigma))
	r.edgeWeight *= float32(traced.share * interpolate(1, lineFactor))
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

// addEdgeReward moves ink inside the garment onto the photo's edges, without changing its amount. Registration leaves the
// interior lines of freehand sketches too far from their seams for the tone loss to place them.
func (r *run) addEdgeReward(photos, fakes, targets, interior *nn.Tensor) {
	const step = finder.ChannelCount
	tape := &r.tape
	edges := tape.NewInput(fakes.Shape)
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
	rewards := tape.Multiply(tape.Combine(tape.Blur(edges, r.fineTaps), 1, tape.Blur(edges, r.ridgeTaps), -1), interior).Values
	limitRewards(rewards, fakes, targets, interior)
	nn.AddScaledValues(tape.GetGradients(fakes), rewards, -r.edgeWeight*r.toneWeight/float32(len(rewards)))
}

// limitRewards removes the reward for a line that is already as dark as any nearby ink of targets, so that gray seams stay gray.
func limitRewards(rewards []float32, fakes, targets, interior *nn.Tensor) {
	const cellSize = 8
	side := fakes.Width
	for image := range fakes.BatchSize {
		start, maxima := image*side*side, plane.New(side/cellSize, side/cellSize)
		getCell := func(pixel int) int { return pixel/side/cellSize*maxima.Width + pixel%side/cellSize }
		for pixel, ink := range targets.Values[start:][:side*side] {
			maxima.Values[getCell(pixel)] = max(maxima.Values[getCell(pixel)], ink*interior.Values[start+pixel])
		}
		limits := make([]float32, len(maxima.Values))
		maxima.ReduceNeighborhoods(kernel.Maximum, limits)
		for pixel, ink := range fakes.Values[start:][:side*side] {
			if limit := limits[getCell(pixel)]; ink > limit && limit > 0.1 {
				rewards[start+pixel] = min(rewards[start+pixel], 0)
			}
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
