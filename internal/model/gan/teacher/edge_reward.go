package teacher

import (
	"cmp"
	"context"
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
	// A horizontal seam crosses a whole row of cells, so chance gives a few such seams up to 0.11. These limits replace the former
	// in a -v3 style without a hatch. A hatch's faint seams have only 0.16, and it needs their reward.
	unhatchedUnrelatedCorrelation, unhatchedTracingCorrelation = 0.13, 0.15
	// The edge reward's band-pass filter in pixels, and the factor of its weight, for thin lines that trace the photo's edges.
	thinFineSigma, thinCoarseSigma, thinEdgeFactor = 0.6, 1.5, 3
	// In a -v3 model, tracingTest alone decides: lines measure 0.39 or more, and folds and hatches up to 0.33.
	textureCellCorrelation, lineCellCorrelation = 0.33, 0.4
	// lineEdgeWeight is the reward for those lines at size 128. With a third of it, dense seams become dots and smudges.
	lineEdgeWeight = 1.35
	// hatchedEdgeFactor lowers that reward in a style with a hatch, whose lines it would erase between the seams.
	hatchedEdgeFactor = 0.35
	// hatchedTextureFactor lowers the reward for the faint seams of such a style, which it would draw darker than the hatch.
	hatchedTextureFactor = 0.5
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

// tracingMeasurement is what measureTracing takes from one pair.
type tracingMeasurement struct {
	// The tones of a wash hide its lines from inkCells, and the merged lines of a thick pen are missing in lineCells.
	inkCells, lineCells, valleyCells tracingCells
	// The remaining fields are set only for a -v2 model.
	energy, blurredEnergy float64
	inks, edges           []float64
}

func (r *run) measurePairTracing(index int) (m tracingMeasurement) {
	const blurShare, outlineShare = 1.0 / 64, 0.04
	sigma, sketch, photo := blurShare*float64(r.pairs.Size), r.decodeSketch(index), r.prepared[index]
	mask, tone, chroma := photo.decodeChannel(0), photo.decodeChannel(1), photo.decodeChannel(3)
	// The training refines r.warps, so with those a resumed run would not measure the same.
	warp := registration.Register(r.decodeRegion(index), mask)
	registered := warp.Apply(sketch)[0]
	ink, edge := registered.Blur(sigma), plane.ComputeEdges(tone, chroma).Blur(sigma)
	interior := mask.SelectAbove(0.5).Erode(outlineShare * float32(r.pairs.Size))
	if m.inkCells = measureCells(ink, edge, interior); r.options.HasLayout {
		lines := extractLines(registered).Blur(sigma)
		m.lineCells, m.valleyCells = measureCells(lines, edge, interior), measureCells(lines, r.computeValleys(tone).Blur(sigma), interior)
		return m
	}
	blurred := sketch.Blur(1)
	m.energy, m.blurredEnergy = float64(sketch.MultiplyValues(sketch).ComputeMean()), float64(blurred.MultiplyValues(blurred).ComputeMean())
	for pixel, share := range interior.Values {
		if share > 0 {
			m.inks, m.edges = append(m.inks, float64(ink.Values[pixel])), append(m.edges, float64(edge.Values[pixel]))
		}
	}
	return m
}

// measureTracing sets r.tracing.
func (r *run) measureTracing(ctx context.Context) error {
	measurements, err := measurePairs(ctx, r.pairs.GetCount(), alignmentSampleCount, r.measurePairTracing)
	if err == nil {
		r.tracing = r.summarizeTracing(measurements)
	}
	return err
}

func (r *run) summarizeTracing(measurements []tracingMeasurement) tracing {
	var energy, blurredEnergy float64
	var inks, edges []float64
	var test, lineTest, valleyTest tracingTest
	for _, m := range measurements {
		test.addPair(m.inkCells)
		lineTest.addPair(m.lineCells)
		valleyTest.addPair(m.valleyCells)
		energy, blurredEnergy, inks, edges = energy+m.energy, blurredEnergy+m.blurredEnergy, append(inks, m.inks...), append(edges, m.edges...)
	}
	result := tracing{share: computeRamp(test.computeCorrelation(), unrelatedCellCorrelation, tracingCellCorrelation)}
	if r.options.HasLayout {
		if !r.hasHatch {
			result.share = computeRamp(test.computeCorrelation(), unhatchedUnrelatedCorrelation, unhatchedTracingCorrelation)
		}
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
	traced := r.tracing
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
			lineWeight, r.edgeWeight = hatchedEdgeFactor*lineWeight, hatchedTextureFactor*r.edgeWeight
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
func (s *shard) computeEdgeRewards(photos *nn.Tensor) *nn.Tensor {
	const step = finder.ChannelCount
	tape := s.tape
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
	return tape.Combine(tape.Blur(edges, s.fineTaps), 1, tape.Blur(edges, s.ridgeTaps), -1)
}

// addEdgeReward moves ink inside the garment onto the photo's edges, without changing its amount. Registration leaves the
// interior lines of freehand sketches too far from their seams for the tone loss to place them.
func (s *shard) addEdgeReward(photos, fakes, targets, interior *nn.Tensor) {
	tape, computeRewards := s.tape, s.computeEdgeRewards
	if s.tracing.fillsFolds {
		computeRewards = s.computeValleyRewards
	}
	rewards := tape.Multiply(computeRewards(photos), interior).Values
	s.limitRewards(rewards, fakes, targets, interior)
	if excess := s.inkMeans[1]/(s.inkMeans[0]+1e-3) - 1; s.options.HasLayout && excess > 0 { // The teacher also traces faint edges.
		const strength = 4
		reduced := tape.ApplyAffine(tape.WrapValues(fakes.Shape, rewards), 1/(1+strength*excess), 0)
		kernel.ApplyFlat(kernel.Minimum, kernel.Constants{}, rewards, rewards, reduced.Values)
	}
	nn.AddScaledValues(tape.GetGradients(fakes), rewards, -s.edgeWeight*s.toneWeight/float32(len(rewards)))
}

// limitRewards removes the reward for a line that is already as dark as any nearby ink of targets, so that gray seams stay gray.
// In a -v3 model, the limit is at most the style's typical line, because a dark cuff or outline is near many seams. The penalty
// beside a line also ends at the tone of a wash.
func (s *shard) limitRewards(rewards []float32, fakes, targets, interior *nn.Tensor) {
	const cellSize, minInk = 8, 0.1
	side, cellCount := fakes.Width, fakes.Width/cellSize
	maxima, limits := make([]float32, len(rewards)/(cellSize*cellSize)), make([]float32, len(rewards)/(cellSize*cellSize))
	minima, lows, highs, inner := make([]float32, len(maxima)), make([]float32, side), make([]float32, side), make([]float32, side)
	for cellRow := range len(maxima) / cellCount {
		copy(lows, targets.Values[cellRow*cellSize*side:])
		clear(highs)
		for start := cellRow * cellSize * side; start < (cellRow+1)*cellSize*side; start += side {
			kernel.ApplyFlat(kernel.Multiply, kernel.Constants{}, inner, targets.Values[start:], interior.Values[start:])
			kernel.ApplyFlat(kernel.Maximum, kernel.Constants{}, highs, highs, inner)
			kernel.ApplyFlat(kernel.Minimum, kernel.Constants{}, lows, lows, targets.Values[start:])
		}
		for x := range cellCount {
			minima[cellRow*cellCount+x], maxima[cellRow*cellCount+x] = slices.Min(lows[x*cellSize:][:cellSize]), slices.Max(highs[x*cellSize:][:cellSize])
		}
	}
	for start := 0; start < len(maxima); start += cellCount * cellCount {
		image := plane.Plane{Width: cellCount, Height: cellCount, Values: maxima[start:][:cellCount*cellCount]}
		image.ReduceNeighborhoods(kernel.Maximum, limits[start:][:cellCount*cellCount])
	}
	lineInk := float32(1)
	if s.lineInks = slices.DeleteFunc(maxima, func(ink float32) bool { return ink <= minInk }); s.options.HasLayout {
		lineInk = s.typicalLineInk[0]
	}
	for cell, limit := range limits {
		maxInk, minInkOfWash := lineInk, float32(0)
		if limit > minInk {
			maxInk = min(maxInk, limit)
		}
		if s.options.HasLayout && minima[cell] > minInk {
			minInkOfWash = minima[cell]
		}
		for y := range cellSize {
			start := (cell/cellCount*cellSize+y)*side + cell%cellCount*cellSize
			row := rewards[start:][:cellSize]
			for x, ink := range fakes.Values[start:][:cellSize] {
				if ink > maxInk && row[x] > 0 || ink < minInkOfWash && row[x] < 0 {
					row[x] = 0
				}
			}
		}
	}
}

// mergeLineInks moves typicalLineInk towards the median of the darkest inks of the cells that limitRewards has seen.
func (s *shard) mergeLineInks() {
	const stepLength = 0.001
	for _, ink := range s.lineInks {
		s.typicalLineInk[0] += stepLength * float32(cmp.Compare(ink, s.typicalLineInk[0]))
	}
	s.lineInks = nil
}

// tracingGridSize is the number of cells on each axis of a garment's bounding box.
const tracingGridSize = 5

// tracingTest measures whether garments with more edges in a cell get more ink there. A cell is larger than the error of the
// registration, and marks that every garment has do not count.
type tracingTest struct {
	inks, edges [tracingGridSize * tracingGridSize][]float64
}

// tracingCells holds one pair's means in each cell. hasArea is false for a cell with too little of the garment.
type tracingCells [tracingGridSize * tracingGridSize]struct {
	ink, edge float64
	hasArea   bool
}

func measureCells(ink, edge, interior plane.Plane) (cells tracingCells) {
	const minAreaShare = 0.004
	box := interior.FindBounds()
	getStart := func(cell, length int) int { return (cell*length + tracingGridSize - 1) / tracingGridSize }
	for index := range cells {
		var inkSum, edgeSum, area float32
		column, row := index%tracingGridSize, index/tracingGridSize
		left, right := box.Min.X+getStart(column, box.Dx()), box.Min.X+getStart(column+1, box.Dx())
		for y := box.Min.Y + getStart(row, box.Dy()); y < box.Min.Y+getStart(row+1, box.Dy()); y++ {
			inks, edges := ink.GetRow(y)[left:right], edge.GetRow(y)[left:right]
			for x, share := range interior.GetRow(y)[left:right] {
				inkSum, edgeSum, area = inkSum+share*inks[x], edgeSum+share*edges[x], area+share
			}
		}
		cell := &cells[index]
		cell.ink, cell.edge, cell.hasArea = float64(inkSum/area), float64(edgeSum/area), area > minAreaShare*float32(len(interior.Values))
	}
	return cells
}

func (t *tracingTest) addPair(cells tracingCells) {
	for index, cell := range cells {
		if cell.hasArea {
			t.inks[index], t.edges[index] = append(t.inks[index], cell.ink), append(t.edges[index], cell.edge)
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
