package teacher

import (
	"image"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

const (
	// tilePeriod is the side of the tile in pixels.
	tilePeriod = tileSize * unet.BlockSize
	// maxWaveCount is the number of the tile's planes.
	maxWaveCount = tileChannelCount / blockArea
	// minProminence is the power of a hatch's frequency relative to the lower and higher frequencies in its direction.
	minProminence = 1.5
	// minDistinctProminence is above the peaks of double outlines and stipple, which have up to 4.
	minDistinctProminence = 5
	// minStripeProminence is above any peak of outlines. Regular stripes have about 100.
	minStripeProminence = 10
	// minOutlineInk is the ink from which a pixel counts for a garment's bounds.
	minOutlineInk = 0.2
)

// wave is a periodic pattern, in cycles per tile.
type wave struct{ cyclesX, cyclesY int }

// getPhase returns the wave's phase at a pixel, in units of 1/tilePeriod of a cycle.
func (w wave) getPhase(x, y int) int {
	return ((w.cyclesX+tilePeriod)*x + (w.cyclesY+tilePeriod)*y) % tilePeriod
}

func (w wave) countCycles() float64 { return math.Hypot(float64(w.cyclesX), float64(w.cyclesY)) }

// crossesWave reports whether the lines of w and other meet at over 30 degrees.
func (w wave) crossesWave(other wave) bool {
	return 2*math.Abs(float64(w.cyclesX*other.cyclesY-w.cyclesY*other.cyclesX)) > w.countCycles()*other.countCycles()
}

func computePhasor(phase int) complex128 { return cmplx.Rect(1, 2*math.Pi*float64(phase)/tilePeriod) }

// locateCenter returns the top left corner of the square of tilePeriod pixels at the center of sketch.
func locateCenter(sketch plane.Plane) image.Point {
	return image.Pt(sketch.Width-tilePeriod, sketch.Height-tilePeriod).Div(2)
}

func locateTop(sketch plane.Plane) image.Point {
	return image.Pt(locateCenter(sketch).X, sketch.SelectAbove(minOutlineInk).FindBounds().Min.Y)
}

func locateBottom(sketch plane.Plane) image.Point {
	return image.Pt(locateCenter(sketch).X, sketch.SelectAbove(minOutlineInk).FindBounds().Max.Y-tilePeriod)
}

// findMiddleColumns returns the first column of the middle row of sketch that has ink, and the column after the last.
func findMiddleColumns(sketch plane.Plane) (start, end int) {
	row := plane.Plane{Width: sketch.Width, Height: 1, Values: sketch.GetRow(sketch.Height / 2)}
	bounds := row.SelectAbove(minOutlineInk).FindBounds()
	return bounds.Min.X, bounds.Max.X
}

func locateLeft(sketch plane.Plane) image.Point {
	start, _ := findMiddleColumns(sketch)
	return image.Pt(start, locateCenter(sketch).Y)
}

func locateRight(sketch plane.Plane) image.Point {
	_, end := findMiddleColumns(sketch)
	return image.Pt(end-tilePeriod, locateCenter(sketch).Y)
}

// selectSpectrum returns the power spectrum of the centers of the sketches. For a -v3 teacher, it returns that of the garments' tops
// or bottoms instead if it has a much clearer pattern, as a hatched yoke or a ribbed hem does.
func (r *run) selectSpectrum() []float64 {
	const minRatio = 2
	powers := r.measureSpectrum(locateCenter)
	if !r.options.HasLayout {
		return powers
	}
	for _, other := range [][]float64{
		r.measureSpectrum(locateTop), r.measureSpectrum(locateBottom),
	} {
		if slices.Max(computeProminences(other)) > max(minDistinctProminence, minRatio*slices.Max(computeProminences(powers))) {
			powers = other
		}
	}
	return powers
}

// findWaves returns the periodic patterns of the sketches, at most one for each plane of the tile.
func (r *run) findWaves() (waves []wave, isDistinct bool) {
	powers := r.selectSpectrum()
	prominences := computeProminences(powers)
	isDistinct = slices.Max(prominences) > minDistinctProminence
	// The harmonics of wide stripes are more prominent than their fundamental, so unmistakable peaks are ordered by their power.
	// A -v3 teacher orders all peaks so, because a faint alias can be more prominent than a fundamental between two frequencies.
	minOrderedProminence := float64(minStripeProminence)
	if r.options.HasLayout {
		minOrderedProminence = minProminence
	}
	for index, prominence := range prominences {
		if prominence >= minOrderedProminence {
			prominences[index] += powers[index]
		}
	}
	for len(waves) < maxWaveCount && slices.Max(prominences) >= minProminence {
		found := getWave(slices.Index(prominences, slices.Max(prominences)))
		for neighbor := range 9 {
			x, y := found.cyclesX+neighbor%3-1, found.cyclesY+neighbor/3-1
			prominences[getFrequencyIndex(x, y)], prominences[getFrequencyIndex(-x, -y)] = 0, 0
		}
		waves = append(waves, found)
	}
	if r.options.HasLayout {
		alignHarmonics(waves)
		if isDistinct && !slices.ContainsFunc(waves, waves[0].crossesWave) {
			if crossing, isFound := r.findCrossingWave(waves[0]); isFound {
				waves = append(waves[:min(len(waves), maxWaveCount-1)], crossing)
			}
		}
	}
	return waves, isDistinct
}

// findCrossingWave returns the strongest distinct wave that crosses hatch at a side of the garments, as a shadow's second direction
// does. A teacher whose tile lacks it draws blots there.
func (r *run) findCrossingWave(hatch wave) (crossing wave, isFound bool) {
	maxRatio := 0.15 // of the hatch's power at that side
	for _, locateSide := range []func(plane.Plane) image.Point{locateLeft, locateRight, locateTop, locateBottom} {
		powers := r.measureSpectrum(locateSide)
		for index, prominence := range computeProminences(powers) {
			ratio := powers[index] / powers[getFrequencyIndex(hatch.cyclesX, hatch.cyclesY)]
			if prominence > minDistinctProminence && ratio > maxRatio && hatch.crossesWave(getWave(index)) {
				crossing, isFound, maxRatio = getWave(index), true, ratio
			}
		}
	}
	return crossing, isFound
}

// alignHarmonics moves each wave that is near a multiple of another one onto that multiple. Rounded separately, the harmonics of
// a hatch would cancel its lines in one band of the tile.
func alignHarmonics(waves []wave) {
	for _, fundamental := range slices.Clone(waves) {
		x, y := float64(fundamental.cyclesX), float64(fundamental.cyclesY)
		for index, other := range waves {
			order := math.Round((x*float64(other.cyclesX) + y*float64(other.cyclesY)) / (x*x + y*y))
			// The fundamental's rounding error of half a cycle grows with the order.
			if max(math.Abs(order*x-float64(other.cyclesX)), math.Abs(order*y-float64(other.cyclesY))) <= math.Abs(order)/2 {
				waves[index] = wave{int(order * x), int(order * y)}
			}
		}
	}
}

// initializeTile starts each plane of the tile as a wave. Gradient descent from noise forms only short, crooked stripes.
func (r *run) initializeTile(random *rand.Rand) {
	tile := r.live.tile
	nn.FillNormal(tile.Values, 0.1, random)
	for planeIndex, pattern := range r.waves {
		for pixel := range tilePeriod * tilePeriod {
			x, y := pixel%tilePeriod, pixel/tilePeriod
			channel := planeIndex*blockArea + y%unet.BlockSize*unet.BlockSize + x%unet.BlockSize
			value := real(computePhasor(pattern.getPhase(x, y)))
			tile.Values[tile.GetOffset(0, y/unet.BlockSize, x/unet.BlockSize)+channel] = 0.6 * float32(value)
		}
	}
}

// matchTileOffsets returns for each of targets an offset at which the tile's wide waves have its phases, or nil if no wave is
// wide. The tone loss sees wide stripes through its blur, so it turns them gray if their phase is random.
func (r *run) matchTileOffsets(targets *nn.Tensor, random *rand.Rand) (offsets []int) {
	const maxCycleCount, candidateCount = 4.5, 32 // A period of 10.7 pixels, and several candidates per phase of one wave
	wide := slices.DeleteFunc(slices.Clone(r.waves), func(w wave) bool { return w.countCycles() > maxCycleCount })
	for image := 0; image < targets.BatchSize && len(wide) > 0; image++ {
		var candidates [candidateCount]int
		var correlations [candidateCount]float64
		for index := range candidates {
			candidates[index] = random.IntN(tileSize * tileSize)
		}
		for _, pattern := range wide {
			var inkByPhase [tilePeriod]float32
			for pixel, ink := range targets.Values[targets.GetOffset(image, 0, 0):][:targets.Width*targets.Height] {
				inkByPhase[pattern.getPhase(pixel%targets.Width, pixel/targets.Width)] += ink
			}
			var coefficient complex128
			for phase, ink := range inkByPhase {
				coefficient += complex(float64(ink), 0) * computePhasor(phase)
			}
			for index, offset := range candidates {
				shift := pattern.getPhase(offset%tileSize*unet.BlockSize, offset/tileSize*unet.BlockSize)
				correlations[index] += real(coefficient * computePhasor(shift))
			}
		}
		offsets = append(offsets, candidates[slices.Index(correlations[:], slices.Max(correlations[:]))])
	}
	return offsets
}

func getFrequencyIndex(cyclesX, cyclesY int) int {
	return (cyclesY+2*tilePeriod)%tilePeriod*tilePeriod + (cyclesX+2*tilePeriod)%tilePeriod
}

// getWave is the inverse of getFrequencyIndex.
func getWave(index int) wave {
	const half = tilePeriod / 2
	return wave{(index+half)%tilePeriod - half, (index/tilePeriod+half)%tilePeriod - half}
}

// measureSpectrum returns the summed power spectrum of one square in each of a sample of the sketches. locateSquare returns its
// top left corner.
func (r *run) measureSpectrum(locateSquare func(sketch plane.Plane) image.Point) []float64 {
	powers, transform := make([]float64, tilePeriod*tilePeriod), fourier.NewCmplxFFT(tilePeriod)
	for _, index := range spreadIndices(r.pairs.GetCount(), 2*alignmentSampleCount) {
		var columns [tilePeriod][tilePeriod]complex128
		var line [tilePeriod]complex128
		sketch := r.decodeSketch(index)
		corner := locateSquare(sketch)
		for y := range tilePeriod {
			for x := range line {
				line[x] = complex(float64(sketch.GetPixel(corner.X+x, corner.Y+y)), 0)
			}
			for x, coefficient := range transform.Coefficients(line[:], line[:]) {
				columns[x][y] = coefficient
			}
		}
		for x := range columns {
			for y, coefficient := range transform.Coefficients(line[:], columns[x][:]) {
				powers[getFrequencyIndex(x, y)] += real(coefficient * cmplx.Conj(coefficient))
			}
		}
	}
	return powers
}

// computeProminences compares each frequency with its neighbors in the same direction, because straight outlines raise the
// power of a whole direction.
func computeProminences(powers []float64) []float64 {
	const minCycleCount = 2 // A period of 24 pixels
	prominences := make([]float64, len(powers))
	for y := -tilePeriod / 2; y < tilePeriod/2; y++ {
		for x := -tilePeriod / 2; x < tilePeriod/2; x++ {
			if radius := math.Hypot(float64(x), float64(y)); radius >= minCycleCount {
				neighborDistance := min(2, math.Floor(radius)-1) // The lower neighbor must not be the mean tone.
				stepX := int(math.Round(neighborDistance * float64(x) / radius))
				stepY := int(math.Round(neighborDistance * float64(y) / radius))
				neighbors := max(powers[getFrequencyIndex(x-stepX, y-stepY)], powers[getFrequencyIndex(x+stepX, y+stepY)])
				prominences[getFrequencyIndex(x, y)] = powers[getFrequencyIndex(x, y)] / (neighbors + 1)
			}
		}
	}
	return prominences
}

// hasFixedTile reports whether the tile stays as initializeTile has set it, because training would break the lines of a hatch. A
// finer wave may be an artifact of resampling, in a style that needs a trained tile. On a fill, a trained tile repeats one fold
// in every period.
func (r *run) hasFixedTile() bool {
	const maxCycleCount = 12
	return r.options.HasLayout && (slices.ContainsFunc(r.waves, func(w wave) bool { return w.countCycles() <= maxCycleCount }) ||
		r.measureBlankShare() < filledBlankShare)
}

// removeWaves filters the wide hatches of freehand sketches out of residuals. Registration bends and stretches them, so no offset
// of the tile matches their phase, and the tone loss would prefer gray or blank paper to lines.
func (s *shard) removeWaves(residuals *nn.Tensor) *nn.Tensor {
	// The tone loss does not see a finer hatch. The window also removes periods that differ by a third.
	const maxCycleCount, windowPeriods = 7, 0.45
	if len(s.warps) == 0 || !s.options.HasLayout {
		return residuals
	}
	tape, cosines := s.tape, [tilePeriod]float32{}
	for phase := range cosines {
		cosines[phase] = float32(real(computePhasor(phase)))
	}
	for _, pattern := range s.waves {
		if pattern.countCycles() > maxCycleCount {
			continue
		}
		taps, filtered := nn.NewGaussianTaps(windowPeriods*tilePeriod/pattern.countCycles()), residuals
		for _, shift := range []int{0, tilePeriod / 4} {
			carrier := tape.NewInput(residuals.Shape)
			for pixel := range carrier.Values {
				carrier.Values[pixel] = cosines[(pattern.getPhase(pixel%carrier.Width, pixel/carrier.Width)+shift)%tilePeriod]
			}
			filtered = tape.Combine(filtered, 1, tape.Multiply(tape.Blur(tape.Multiply(residuals, carrier), taps), carrier), -2)
		}
		residuals = filtered
	}
	return residuals
}
