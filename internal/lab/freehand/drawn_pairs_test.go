package freehand

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func TestPublicFinderFindsDrawnGarments(t *testing.T) {
	t.Parallel()
	public, err := finder.LoadPublic()
	require.NoError(t, err)
	for seed := range uint64(4) {
		g := drawGarment(rand.New(rand.NewPCG(seed, 0)))
		resize := func(channel plane.Plane) plane.Plane { return channel.Resize(finder.Size, finder.Size) }
		found := public.FindMask(plane.MapChannels(g.photo, resize))
		require.Greater(t, plane.ComputeOverlap(found.SelectAbove(0.5), resize(g.mask).SelectAbove(0.5)), float32(0.9), seed)
	}
}

func TestEachDirectoryGetsDrawnPairsInItsStyle(t *testing.T) {
	t.Parallel()
	thin, filled := t.TempDir(), t.TempDir()
	require.NoError(t, WriteDrawnPairs(t.Context(), map[string]string{thin: "fineliner", filled: "wash"}, 1, 64, 1))
	measurePaper := func(directory string) float32 {
		require.FileExists(t, filepath.Join(directory, "photos", "garment-01.jpg"))
		sketch, err := readImage(filepath.Join(directory, "sketches", "garment-01.png"), 64)
		require.NoError(t, err)
		return sketch[0].ComputeMean()
	}
	require.Less(t, measurePaper(filled), measurePaper(thin)-0.02)
}

func TestDrawnPhotosAreAnInputOfWritePairs(t *testing.T) {
	t.Parallel()
	photos := t.TempDir()
	require.NoError(t, WriteDrawnPhotos(t.Context(), photos, 3))
	require.ErrorContains(t, WriteDrawnPhotos(t.Context(), photos, 3), "not empty")
	pairCount, err := WritePairs(t.Context(), photos, t.TempDir(), PairOptions{Styles: []string{"wash"}})
	require.NoError(t, err)
	require.Positive(t, pairCount)
}
