package freehand

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// writePhotos writes two shirts and one photo without a garment.
func writePhotos(t *testing.T) string {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
	for index, side := range []float64{0.7, 0.7, 0.01} {
		shirt := phototest.SampleShirt(random)
		shirt.Width, shirt.Height = side, side
		photo := plane.MapChannels(shirt.DrawPhoto(256), func(channel plane.Plane) plane.Plane {
			return channel.Resize(128, 256)
		})
		require.NoError(t, writeImage(filepath.Join(directory, fmt.Sprint(index, ".png")), photo...))
	}
	return directory
}

func TestWritePairsWritesStudiosAndReferences(t *testing.T) {
	t.Parallel()
	photoDirectory, outputDirectory := writePhotos(t), t.TempDir()
	options := PairOptions{Styles: []string{"hatch", "marker"}, Strength: 1}
	photoCount, err := WritePairs(t.Context(), photoDirectory, outputDirectory, options)
	require.NoError(t, err)
	require.Equal(t, 2, photoCount)
	for _, path := range []string{"held-out/00000.png", "references/hatch/00000.png", "studios/marker/photos/00001.jpg"} {
		require.FileExists(t, filepath.Join(outputDirectory, path))
	}
	sketches, err := ReadSketches(filepath.Join(outputDirectory, "studios/marker/sketches"))
	require.NoError(t, err)
	require.InDelta(t, 0.06, computeMeanInk(sketches["00001"]), 0.03)

	_, err = WritePairs(t.Context(), photoDirectory, outputDirectory, options)
	require.ErrorContains(t, err, "is not empty")
	_, err = WritePairs(t.Context(), photoDirectory, t.TempDir(), PairOptions{Styles: []string{"oil"}})
	require.ErrorContains(t, err, `unknown style "oil"`)
	require.NoError(t, os.WriteFile(filepath.Join(photoDirectory, "0.png"), []byte("text"), 0o600))
	_, err = WritePairs(t.Context(), photoDirectory, t.TempDir(), options)
	require.ErrorContains(t, err, "0.png")
}

func TestPublicFinderLearnsFromComposites(t *testing.T) {
	t.Parallel()
	_, overlap, err := TrainPublicFinder(t.Context(), writePhotos(t), 16)
	require.NoError(t, err)
	require.Greater(t, overlap, float32(0.6))
}

func TestScoresSeparateContentFromStyle(t *testing.T) {
	t.Parallel()
	drawSketches := func(seed uint64, penRadius, ink float32) Sketches {
		sketches, random := Sketches{}, rand.New(rand.NewPCG(seed, 0))
		for index := range 4 {
			outline := phototest.SampleShirt(random).DrawOutline(ScoreSize, penRadius)
			sketches[fmt.Sprint(index)] = []plane.Plane{plane.Generate(ScoreSize, ScoreSize, func(x, y int) float32 {
				if index >= 2 { // Another shape, which fitting the bounding box does not undo.
					x, y = y, x
				}
				return ink * outline.GetPixel(x, y)
			})}
		}
		return sketches
	}
	scoreGenerated := func(generated Sketches) Scores {
		scores, err := ScoreSketches(generated, drawSketches(1, 1, 1))
		require.NoError(t, err)
		return scores
	}
	same, thick := scoreGenerated(drawSketches(1, 1, 1)), scoreGenerated(drawSketches(1, 3, 1))
	require.Zero(t, same.StyleDistance+same.PixelError)
	require.Greater(t, min(same.Margin, thick.Margin), 0.3)
	require.Greater(t, thick.StyleDistance, 3*scoreGenerated(drawSketches(2, 1, 1)).StyleDistance)
	blank := scoreGenerated(drawSketches(1, 1, 0))
	require.InDeltaSlice(t, []float64{0, 1, 1, 1},
		[]float64{blank.Margin, blank.StyleDistance, blank.GrayShare, blank.PixelError}, 1e-6)
	_, err := ScoreSketches(Sketches{}, drawSketches(1, 1, 1))
	require.ErrorContains(t, err, "has no generated sketch")
}
