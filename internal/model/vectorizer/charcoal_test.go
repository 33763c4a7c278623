package vectorizer

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func TestWideDarkGrayOutlineKeepsItsGray(t *testing.T) {
	t.Parallel()
	const ink = 225
	outline, seam := buildSkirt(6, ink), buildShape(2, 255, 130, 60, 130, 150)
	for name, pixels := range map[string][]uint8{"alone": rasterizeShapes(outline), "beside a black seam": rasterizeShapes(outline, seam)} {
		require.InDelta(t, ink, vectorizeLayers(t, pixels)[OutlineLayer][0].Ink, 8, name)
	}
	require.EqualValues(t, 255, vectorizeLayers(t, rasterizeShapes(buildSkirt(6, 245)))[OutlineLayer][0].Ink)
}

// checkGrain returns an error if a skirt whose shading varies by amplitude times blurred noise is traced with lines.
func checkGrain(amplitude float32) error {
	const noiseSigma, maxLineCount = 1.3, 20
	random := rand.New(rand.NewPCG(1, 2))
	noise := plane.Generate(testSize, testSize, func(int, int) float32 { return float32(random.NormFloat64()) }).Blur(noiseSigma)
	pixels := rasterizeShapes(buildSkirt(5, 225))
	for index, coverage := range rasterizeShapes(buildSkirt(0, 255)) {
		tone := 0.1 + 0.25*float32(index/testSize)/testSize
		pixels[index] = max(pixels[index], uint8(float32(coverage)*plane.Clamp(tone*(1+amplitude*noise.Values[index]), 0, 1)))
	}
	shapeCounts := map[string]int{}
	for _, layer := range Vectorize(pixels, testSize, 0) {
		shapeCounts[layer.Name] = len(layer.Shapes)
	}
	if shapeCounts[ShadingLayer] == 0 || shapeCounts[LineLayer] > maxLineCount {
		return fmt.Errorf("the layers have the shape counts %v, expected shading and at most %d lines", shapeCounts, maxLineCount)
	}
	return nil
}

func TestCharcoalGrainIsNotTracedAsLines(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkGrain(1.2))
}

func TestFaintGrainIsNotTracedAsLines(t *testing.T) {
	t.Parallel()
	for _, amplitude := range []float32{0.5, 0.7, 0.9} {
		require.NoError(t, checkGrain(amplitude), "amplitude %g", amplitude)
	}
}

func TestFaintTopstitchingOnAWashIsNotGrain(t *testing.T) {
	t.Parallel()
	const dashCount = 30
	shapes := []curve.Shape{buildSkirt(0, 60), buildSkirt(2, 255)}
	for index := range dashCount / 2 {
		left := 75 + 7*float64(index)
		shapes = append(shapes, buildShape(1.5, 105, left, 185.5, left+3, 185.5), buildShape(1.5, 105, left, 205.5, left+3, 205.5))
	}
	require.Len(t, vectorizeLayers(t, rasterizeShapes(shapes...))[LineLayer], dashCount)
}

func TestSmoothShadingWithSpecksIsNotGrain(t *testing.T) {
	t.Parallel()
	const speckCount, speckInk, maxNodeCount = 60, 45, 950 // As grain, the shading has over 1,100 nodes.
	random := rand.New(rand.NewPCG(1, 2))
	pixels := buildTonedSkirt(80, func(x, y int) uint8 { return uint8(80 + 40*math.Sin(float64(x)/7)*math.Sin(float64(y-185)/7)) })
	for range speckCount {
		index := (60+random.IntN(140))*testSize + 100 + random.IntN(55)
		for _, offset := range []int{0, 1, testSize, testSize + 1} {
			pixels[index+offset] += speckInk
		}
	}
	layers := vectorizeLayers(t, pixels)
	require.NotEmpty(t, layers[LineLayer])
	require.Less(t, countNodes(layers[ShadingLayer]), maxNodeCount)
}
