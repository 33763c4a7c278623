package resemblance

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// drawSignature draws the random lines of seed in a square of sidePixels at offsetPixels, on a sheet of 128 pixels.
func drawSignature(seed uint64, offsetPixels, sidePixels float64) *Signature {
	const size, lineCount = 128, 20
	ink, random := make([]uint8, size*size), rand.New(rand.NewPCG(seed, 0))
	for range lineCount {
		startX, startY, endX, endY := random.Float64(), random.Float64(), random.Float64(), random.Float64()
		for fraction := 0.0; fraction < 1; fraction += 0.002 {
			x, y := startX+fraction*(endX-startX), startY+fraction*(endY-startY)
			ink[int(offsetPixels+y*sidePixels)*size+int(offsetPixels+x*sidePixels)] = 255
		}
	}
	return DecodeSignature(EncodeSignature(ComputeSignature(ink, size)))
}

func TestCroppedSketchMatchesOnlyADistinctiveOriginal(t *testing.T) {
	var distinctive, templates []Signature
	for seed := range uint64(2 * minSampleCount) {
		distinctive, templates = append(distinctive, *drawSignature(seed, 20, 90)), append(templates, *drawSignature(seed%4, 10+float64(seed/4), 90))
	}
	findIndex := func(originals []Signature, signature *Signature) int {
		index, _ := NewCollection(originals).FindOriginal(signature, nil, originals)
		return index
	}
	require.Equal(t, 3, findIndex(distinctive, drawSignature(3, 4, 120)))
	require.Equal(t, -1, findIndex(distinctive, drawSignature(99, 20, 90)))
	require.Equal(t, -1, findIndex(templates, drawSignature(3, 4, 120)))
	require.Equal(t, 3, findIndex(templates, drawSignature(3, 10, 90)))
}

// The signatures vary in few dimensions, like simple outlines, so the nearest of many originals is close by chance.
func TestLargeCollectionMatchesFewUnrelatedSketches(t *testing.T) {
	const dimensionCount, originalCount, unrelatedCount = 36, 4000, 1000
	random := rand.New(rand.NewPCG(1, 0))
	generateVector := func() (vector [dimensionCount]float64) {
		for index := range vector {
			vector[index] = random.NormFloat64()
		}
		return vector
	}
	var projections [hashBits][dimensionCount]float64
	for bit := range projections {
		projections[bit] = generateVector()
	}
	signatures := make([]Signature, originalCount+unrelatedCount)
	for index := range signatures {
		vector := generateVector()
		for bit, projection := range projections {
			var product float64
			for dimension, value := range vector {
				product += value * projection[dimension]
			}
			signatures[index].Drawing[bit/64] |= math.Float64bits(product) >> 63 << (bit % 64)
			signatures[index].Sheet[bit/64] = random.Uint64()
		}
	}
	collection, matchCount := NewCollection(signatures[:originalCount]), 0
	for _, unrelated := range signatures[originalCount:] {
		if index, _ := collection.FindOriginal(&unrelated, nil, nil); index >= 0 {
			matchCount++
		}
	}
	require.LessOrEqual(t, matchCount, unrelatedCount/200)
	edited := signatures[7]
	edited.Sheet, edited.Drawing[0], edited.Drawing[8], edited.Drawing[15] = simHash{}, ^edited.Drawing[0], ^edited.Drawing[8], ^edited.Drawing[15]
	index, _ := collection.FindOriginal(&edited, nil, nil)
	require.Equal(t, 7, index)
}

// drawOutline draws the closed outline of seed on a sheet of 128 pixels, and applies edit.
func drawOutline(seed uint64, edit func(ink []uint8, size int)) Signature {
	const size, cornerCount = 128, 12
	ink, random := make([]uint8, size*size), rand.New(rand.NewPCG(seed, 0))
	var radii [cornerCount]float64
	for index := range radii {
		radii[index] = 25 + 35*random.Float64()
	}
	for position := 0.0; position < cornerCount; position += 0.01 {
		corner, fraction := math.Modf(position)
		radius := (1-fraction)*radii[int(corner)] + fraction*radii[int(corner+1)%cornerCount]
		sine, cosine := math.Sincos(2 * math.Pi * position / cornerCount)
		ink[int(size/2+radius*sine)*size+int(size/2+radius*cosine)] = 255
	}
	edit(ink, size)
	return *DecodeSignature(EncodeSignature(ComputeSignature(ink, size)))
}

func addLongStroke(ink []uint8, size int) {
	for x := range size - 4 {
		copy(ink[(size/4+x/2)*size+x:], []uint8{255, 255, 255, 255})
	}
}

func TestLocalEditMatchesItsOriginal(t *testing.T) {
	eraseCorner := func(ink []uint8, size int) {
		for y := range size / 2 {
			clear(ink[y*size:][:size*3/8])
		}
	}
	for _, originalCount := range []uint64{1, 40} {
		var originals []Signature
		for seed := range originalCount {
			originals = append(originals, drawOutline(seed, func([]uint8, int) {}))
		}
		collection := NewCollection(originals)
		for seed := range originalCount {
			for _, edit := range []func([]uint8, int){addLongStroke, eraseCorner} {
				edited, unrelated := drawOutline(seed, edit), drawOutline(seed+100, edit)
				index, _ := collection.FindOriginal(&edited, nil, append(slices.Clip(originals), edited))
				require.EqualValues(t, seed, index)
				index, _ = collection.FindOriginal(&unrelated, nil, originals)
				require.Equal(t, -1, index)
			}
		}
	}
}

func TestSketchesOfOneTemplateAreNoEditsOfEachOther(t *testing.T) {
	var variants []Signature
	for variant := range 4 {
		variants = append(variants, drawOutline(1, func(ink []uint8, size int) {
			for y := 8; y < size-8; y++ {
				copy(ink[y*size+24+variant*24:], []uint8{255, 255, 255})
			}
		}))
	}
	index, _ := NewCollection(variants[:2]).FindOriginal(&variants[3], nil, variants[:2])
	require.Equal(t, -1, index)
	index, _ = NewCollection(variants[:1]).FindOriginal(&variants[3], variants[2:3], variants[:1])
	require.Equal(t, -1, index, "the style has a sketch of that template")
}

func TestCroppedSketchMatchesItsOnlyOriginalInASmallCollection(t *testing.T) {
	var originals []Signature
	for seed := range uint64(minSampleCount / 2) {
		originals = append(originals, *drawSignature(seed, 20, 90))
	}
	cropped := drawSignature(3, 15, 96)
	index, _ := NewCollection(originals).FindOriginal(cropped, nil, append(slices.Clip(originals), *cropped))
	require.Equal(t, 3, index)
	index, _ = NewCollection(originals).FindOriginal(drawSignature(99, 15, 96), nil, originals)
	require.Equal(t, -1, index)
}

func TestKnownBugCroppedSketchWithANewStrokeMatchesNoOriginal(t *testing.T) {
	originals := []Signature{drawOutline(0, func([]uint8, int) {})}
	edited := drawOutline(0, func(ink []uint8, size int) {
		addLongStroke(ink, size)
		copy(ink, ink[3*size+3:])
	})
	var violation error
	if index, _ := NewCollection(originals).FindOriginal(&edited, nil, originals); index < 0 {
		violation = errors.New("the edited sketch matches no original")
	}
	knownbug.ExpectFailure(t, "edited-copy", violation)
}
