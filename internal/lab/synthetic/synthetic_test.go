package synthetic

import (
	"bytes"
	"compress/gzip"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// measureDifference returns the mean absolute difference of two images, in [0, 1].
func measureDifference(left, right []uint8) (mean float64) {
	for index, value := range left {
		mean += math.Abs(float64(value)-float64(right[index])) / 255 / float64(len(left))
	}
	return mean
}

// reduceByFour area-averages concatenated 64×64 images to 16×16.
func reduceByFour(images []uint8) []uint8 {
	sums, reduced := make([]int, len(images)/16), make([]uint8, len(images)/16)
	for index, value := range images {
		sums[index/64/4*16+index%64/4] += int(value)
	}
	for index, sum := range sums {
		reduced[index] = uint8(sum / 16)
	}
	return reduced
}

func TestPairsDependOnlyOnSeedStudioAndIndex(t *testing.T) {
	pairs := NewStudio(1, 3).RenderPairs(50, 16)
	require.Equal(t, 50, pairs.CountDistinctSketches())
	prefix := NewStudio(1, 3).RenderPairs(10, 16)
	require.Equal(t, pairs.Photos[:10*256], prefix.Photos)
	require.Equal(t, pairs.Sketches[:10*256], prefix.Sketches)
	require.NotEqual(t, prefix.Photos, NewStudio(2, 3).RenderPairs(10, 16).Photos)
	require.NotEqual(t, prefix.Photos, NewStudio(1, 4).RenderPairs(10, 16).Photos)
}

func TestFortyFiveStudiosHaveDistinctStyles(t *testing.T) {
	var sketches [][]uint8
	for studioIndex := range 45 {
		studio := Studio{Style: NewStudio(7, studioIndex).Style}
		current := studio.RenderPairs(4, 16).Sketches
		for otherIndex, other := range sketches {
			require.Greater(t, measureDifference(current, other), 0.02, "studios %d and %d", otherIndex, studioIndex)
		}
		sketches = append(sketches, current)
	}
}

func TestCategoriesFollowTheirWeights(t *testing.T) {
	studio, random := Studio{CategoryWeights: [CategoryCount]float64{0, 3, 0, 1, 0}}, newRandom(1, 1)
	var frequencies [CategoryCount]float64
	for range 4000 {
		frequencies[studio.sampleCategory(random)] += 1.0 / 4000
	}
	require.InDeltaSlice(t, []float64{0, 0.75, 0, 0.25, 0}, frequencies[:], 0.02)
}

func TestInterpolationIsTheWeightedMean(t *testing.T) {
	blend := InterpolateStyles([]Style{{StrokeWidth: 1, Tone: 1, layers: fillInside(1, drawFlat)}, {StrokeWidth: 2, Shadow: 1}},
		[]float64{1, 3})
	require.Equal(t, []float64{1.75, 0.25, 0.75, 0.25},
		[]float64{blend.StrokeWidth, blend.Tone, blend.Shadow, blend.layers[0].strength})
}

func TestAThirdOfTheFamiliesIsHeldOut(t *testing.T) {
	for _, photos := range []*FashionMNIST{nil, {}} {
		heldOutCount := len(TestBed{IsHeldOut: true, FashionMNIST: photos}.ListFamilies())
		require.GreaterOrEqual(t, heldOutCount, 5)
		require.Len(t, TestBed{FashionMNIST: photos}.ListFamilies(), 2*heldOutCount)
	}
}

func TestEveryFamilyIsVisibleAndIndependentOfResolution(t *testing.T) {
	for _, family := range slices.Concat(TestBed{}.ListFamilies(), TestBed{IsHeldOut: true}.ListFamilies(), filterFamilies) {
		studio := Studio{Style: family.SampleStyle(newRandom(1, 1)), Camera: Camera{PrintProbability: 1}}
		small, large := studio.RenderPairs(3, 16).Sketches, reduceByFour(studio.RenderPairs(3, 64).Sketches)
		studio.Style.layers = nil
		effect := measureDifference(small, studio.RenderPairs(3, 16).Sketches)
		require.Greater(t, effect, 0.004, family.Name)
		require.Less(t, measureDifference(small, large), 0.05, family.Name)
	}
}

func TestPhotoVariationChangesOnlyTheCameras(t *testing.T) {
	plain, cluttered := TestBed{}.SampleMix(6), TestBed{Photos: ClutteredPhotos}.SampleMix(6)
	require.Len(t, plain.Studios, 6)
	require.Equal(t, plain.Weights, cluttered.Weights)
	lightBackdropCount := 0
	for index, studio := range cluttered.Studios {
		expected, actual := plain.Studios[index].RenderPairs(2, 16), studio.RenderPairs(2, 16)
		require.Equal(t, expected.Sketches, actual.Sketches)
		require.NotEqual(t, expected.Photos, actual.Photos)
		if actual.Photos[0] > 100 {
			lightBackdropCount++
		}
	}
	require.True(t, lightBackdropCount > 0 && lightBackdropCount < 6, "%d of 6 backdrops are light", lightBackdropCount)
}

func writeGzip(t *testing.T, path string, content []byte) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(path, compressed.Bytes(), 0o600))
}

func TestFashionMNISTKeepsItsTestSplitForEvaluation(t *testing.T) {
	directory := t.TempDir()
	imagesHeader := []byte{0, 0, 8, 3, 0, 0, 0, 5, 0, 0, 0, 28, 0, 0, 0, 28}
	for split, value := range map[string]byte{"train": 255, "t10k": 51} {
		writeGzip(t, filepath.Join(directory, split+"-labels-idx1-ubyte.gz"), []byte{0, 0, 8, 1, 0, 0, 0, 5, 0, 1, 3, 5, 8})
		writeGzip(t, filepath.Join(directory, split+"-images-idx3-ubyte.gz"),
			slices.Concat(imagesHeader, bytes.Repeat([]byte{value}, 5*28*28)))
	}
	photos, err := LoadFashionMNIST(directory)
	require.NoError(t, err)
	studio := TestBed{FashionMNIST: photos}.SampleMix(0).Studios[0]
	require.Greater(t, studio.RenderPairs(1, 16).Photos[8*16+8], uint8(200))
	garment := studio.RenderEvaluationGarments(1, 16)[0]
	require.InDelta(t, 0.2, garment.Tone[8*16+8], 1e-9)
	require.InDeltaSlice(t, []float64{0.5, -0.5, -1.5}, garment.Distance[8*16:8*16+3], 1e-9)
	require.InDeltaSlice(t, []float64{-1.5, -0.5, 0.5}, garment.Distance[9*16-3:9*16], 1e-9)

	for _, content := range [][]byte{nil, imagesHeader[:7], slices.Concat(imagesHeader, make([]byte, 5*28*28-1))} {
		writeGzip(t, filepath.Join(directory, "train-images-idx3-ubyte.gz"), content)
		_, err = LoadFashionMNIST(directory)
		require.ErrorContains(t, err, "not a complete IDX file")
	}
}

func BenchmarkRenderPairs(b *testing.B) {
	studio := NewStudio(1, 4)
	for b.Loop() {
		studio.RenderPairs(1000, 16)
	}
}
