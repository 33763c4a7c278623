package gan

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// strokeAligner draws the styles of one photo so that their random strokes coincide where they can. Two members with the same
// hatch in opposite phases would otherwise blend into flat gray.
type strokeAligner struct {
	size int
	// photos holds the prepared photo, shifted by 0 or 1 pixels along each axis. A network works on blocks of 2×2 pixels, so
	// only a shift of the photo can move a hatch with a period of 2 pixels.
	photos [4][]uint8
	// strokes is the sum of the fine detail of the sketches so far.
	strokes []float32
}

// shiftImage moves a square image right and down, and repeats its border.
func shiftImage(pixels []uint8, size, right, down int) []uint8 {
	shifted, channelCount := make([]uint8, len(pixels)), len(pixels)/(size*size)
	rowBytes := size * channelCount
	for y := range size {
		source, row := pixels[min(max(y-down, 0), size-1)*rowBytes:][:rowBytes], shifted[y*rowBytes:][:rowBytes]
		copy(row, source)
		copy(row[max(right, 0)*channelCount:], source[max(-right, 0)*channelCount:])
	}
	return shifted
}

func newStrokeAligner(prepared []uint8, size int) *strokeAligner {
	aligner := &strokeAligner{size: size}
	for parity := range aligner.photos {
		aligner.photos[parity] = shiftImage(prepared, size, parity%2, parity/2)
	}
	return aligner
}

// drawVariants returns one sketch of photo per seed.
func drawVariants(style drawer, photo []uint8, seeds []uint64) (sketches [][]uint8) {
	if generator, isGenerator := style.(*network.Generator); isGenerator {
		return generator.DrawVariants(photo, seeds...)
	}
	for _, seed := range seeds {
		sketches = append(sketches, style.Draw(photo, seed))
	}
	return sketches
}

// drawStyle returns the one of candidateCount sketches that is most similar to the sketches so far. candidateCount is the
// same in every call.
func (a *strokeAligner) drawStyle(style drawer, seed uint64, candidateCount int) (best []uint8) {
	if candidateCount == 1 {
		return style.Draw(a.photos[0], seed)
	}
	if a.strokes == nil {
		a.strokes, candidateCount = make([]float32, a.size*a.size), 1
	}
	var candidates [len(a.photos)][][]uint8
	for parity := range min(len(a.photos), candidateCount) {
		var seeds []uint64
		for candidate := parity; candidate < candidateCount; candidate += len(a.photos) {
			seeds = append(seeds, seed+uint64(candidate))
		}
		candidates[parity] = drawVariants(style, a.photos[parity], seeds)
	}
	var unshifted []uint8
	var bestStrokes []float32
	bestSimilarity := math.Inf(-1)
	for candidate := range candidateCount {
		parity := candidate % len(a.photos)
		sketch := shiftImage(candidates[parity][candidate/len(a.photos)], a.size, -(parity % 2), -(parity / 2))
		if parity == 0 {
			unshifted = sketch
		}
		for i := range a.size { // A shifted photo has lost its last row and column.
			row, column := len(sketch)-1-i, (i+1)*a.size-1
			sketch[row], sketch[column] = unshifted[row], unshifted[column]
		}
		ink := plane.DecodeBytes(sketch, a.size)[0]
		nn.AddScaledValues(ink.Values, ink.Blur(1).Values, -1)
		norm := math.Sqrt(float64(nn.ComputeDotProduct(ink.Values, ink.Values)) + 1e-6)
		if similarity := float64(nn.ComputeDotProduct(ink.Values, a.strokes)) / norm; similarity > bestSimilarity {
			best, bestStrokes, bestSimilarity = sketch, ink.Values, similarity
		}
	}
	nn.AddScaledValues(a.strokes, bestStrokes, 1)
	return best
}
