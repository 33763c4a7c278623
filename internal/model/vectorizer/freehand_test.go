package vectorizer

import (
	"fmt"
	"image"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// checkCrossingStrokes returns an error unless the curves of strokeCount random gray strokes on a wash are close to their pixels.
func checkCrossingStrokes(strokeCount int, washInk uint8) error {
	const maxWrongPixelCount = 30 // The limit is that of the hatch's tests.
	random := rand.New(rand.NewPCG(1, 2))
	strokes := make([]struct{ angle, offset, ink float64 }, strokeCount)
	for index := range strokes {
		strokes[index].angle, strokes[index].offset, strokes[index].ink = random.Float64()*math.Pi, 120*random.Float64()-60, 40+120*random.Float64()
	}
	pixels := buildTonedSkirt(washInk, func(x, y int) uint8 {
		ink := float64(washInk)
		for _, stroke := range strokes {
			sine, cosine := math.Sincos(stroke.angle)
			distance := float64(x-testSize/2)*cosine + float64(y-testSize/2)*sine - stroke.offset
			ink += stroke.ink * math.Exp(-distance*distance)
		}
		return uint8(min(ink, math.MaxUint8))
	})
	wrongCount := countWrongPixels(pixels, Vectorize(pixels, testSize, 0).Rasterize(image.Pt(testSize, testSize)).Pix)
	if wrongCount > maxWrongPixelCount {
		return fmt.Errorf("the curves have %d wrong pixels, expected at most %d", wrongCount, maxWrongPixelCount)
	}
	return nil
}

func TestCurvesOfCrossingStrokesOnAWashMatchThePixels(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkCrossingStrokes(60, 70))
	require.NoError(t, checkCrossingStrokes(60, 20))
}

func TestKnownBugCurvesOfCrossingStrokesOnPaperDifferFromThePixels(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "freehand-curves", checkCrossingStrokes(90, 0))
}
