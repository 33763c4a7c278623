package pairfiles

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
)

func TestImporterGivesTheLocalResults(t *testing.T) {
	t.Parallel()
	directory := writeMarkedPairs(t, map[string]uint8{"%s/a.png": 1, "%s/damaged.png": 2, "%s/dark.png": 3})
	writeFile(t, directory, "photos/damaged.png", []byte("\x89PNG"))
	writeFile(t, directory, "sketches/dark.png", datasettest.EncodePNG(t, datasettest.DrawGray(4, 4, func(int, int) uint8 { return 0 })))
	style, options := scanListing(t, directory).Styles[0], LoadOptions{Size: 4, ChannelCount: 1}
	expected, err := style.Import(t.Context(), options)
	require.NoError(t, err)
	var callCount atomic.Int64
	actual, err := style.Import(importing.WithImporter(t.Context(), func(ctx context.Context, request []byte, content *io.SectionReader) ([]byte, error) {
		callCount.Add(1)
		return importing.ImportImage(ctx, request, content)
	}), options)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Len(t, actual.Problems, 2)
	require.EqualValues(t, 6, callCount.Load())
}

func TestSampleIsDecodedOnceWithItsCache(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, dataset.WritePairs(directory, createRandomPairs(10)))
	var callCount atomic.Int64
	ctx := importing.WithImporter(t.Context(), func(ctx context.Context, request []byte, content *io.SectionReader) ([]byte, error) {
		callCount.Add(1)
		return importing.ImportImage(ctx, request, content)
	})
	style := scanListing(t, directory).Styles[0]
	cache, err := style.NewSampleCache(ctx, 4)
	require.NoError(t, err)
	options := LoadOptions{Size: 16, ChannelCount: 1, Cache: cache}
	index, err := style.Import(ctx, options)
	require.NoError(t, err)
	actual, _, err := style.ReadPairs(ctx, index.SelectEntries(4), options)
	require.NoError(t, err)
	require.EqualValues(t, 20, callCount.Load())
	_, err = style.Import(ctx, options)
	require.NoError(t, err)
	require.EqualValues(t, 32, callCount.Load(), "the cache holds only the 8 images of the sample")
	expected, _, err := style.ReadPairs(ctx, index.SelectEntries(4), LoadOptions{Size: 16, ChannelCount: 1})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFailedImportsAreCountedAsReadErrors(t *testing.T) {
	t.Parallel()
	style := scanListing(t, writeMarkedPairs(t, map[string]uint8{"%s/a.png": 1})).Styles[0]
	importer := func(context.Context, []byte, *io.SectionReader) ([]byte, error) {
		return nil, errors.New("worker died")
	}
	index, err := style.Import(importing.WithImporter(t.Context(), importer), LoadOptions{Size: 4, ChannelCount: 1})
	require.NoError(t, err)
	require.Equal(t, 2, index.ReadErrorCount)
}
