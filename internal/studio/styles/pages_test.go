package styles

import (
	"bytes"
	"context"
	"image"
	"image/color"
	"image/draw"
	"image/png"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

func (f *fixture) readPage(revision uint64) *Page {
	page, err := f.ReadPage(f.t.Context(), PageRequest{Revision: revision, Size: 16, ChannelCount: 1, FirstIndex: 8, Count: 8})
	require.NoError(f.t, err)
	return page
}

func (f *fixture) renamePair(oldName, newName string) {
	for _, side := range []string{"photos/", "sketches/"} {
		f.renameFile(side+oldName, side+newName)
	}
}

func TestReaderKeepsItsRevisionUntilAPairIsDeleted(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		first := f.readPage(0)
		f.renamePair("000000.png", "renamed.png")
		f.advanceToNextScan()
		require.Equal(t, first, f.readPage(0))

		f.writePairs(".", pairCount+5) // This also makes a copy of the renamed pair.
		f.advanceToNextScan()
		require.Equal(t, first, f.readPage(first.Revision))
		require.Equal(t, pairCount+5, f.readPage(0).TotalCount)

		f.renameFile("photos/000003.png", "deleted.png")
		f.advanceToNextScan()
		page := f.readPage(first.Revision)
		require.Equal(t, f.GetRevision(""), page.Revision)
		require.Equal(t, pairCount+4, page.TotalCount)
	})
}

func TestReaderReceivesNoPairThatTheRevisionLacks(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// Averaged to smallSize, the stripes are dark paper. At their own size, they are black lines on white.
		sketch := image.NewGray(image.Rect(0, 0, 16, 16))
		draw.Draw(sketch, sketch.Bounds(), image.White, image.Point{}, draw.Src)
		for y := range 16 {
			for x := range 16 {
				if x%4 != 0 && y%4 != 0 {
					sketch.SetGray(x, y, color.Gray{})
				}
			}
		}
		file, err := os.Create(filepath.Join(f.directory, "sketches/000003.png"))
		require.NoError(t, err)
		require.NoError(t, png.Encode(file, sketch))
		require.NoError(t, file.Close())
		usable, err := pairfiles.LoadPairs(t.Context(), f.directory, "", 16, 1)
		require.NoError(t, err)
		require.Equal(t, pairCount, usable.GetCount())

		f.restartLibrary()
		require.Equal(t, pairCount-1, f.ListStyles()[0].PairCount)
		require.Equal(t, pairCount-1, f.readPage(0).TotalCount)
	})
}

func TestTrackedSourcesCoverAPairThatWasAddedAndDeleted(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		listSources := f.TrackRevisions("")
		f.writePairs(".", pairCount+1)
		f.advanceToNextScan()
		require.Len(t, listSources(), 1)
		require.NoError(t, f.checkSources("", listSources()))
		f.renameFile("photos/000070.png", "deleted.png")
		f.advanceToNextScan()
		require.ErrorIs(t, f.checkSources("", listSources()), ErrInvalidSources)
		require.NoError(t, f.checkSources("", f.TrackRevisions("")()))
	})
}

func TestReaderOfAnAbsentStyleFailsWithoutWaiting(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writePairs("styles/flats", pairCount)
		f.restartLibrary()
		f.renameFile("styles/flats", "archived")
		f.advanceToNextScan()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		request := PageRequest{Style: "flats", Size: 16, ChannelCount: 1, Count: 2}
		_, err := f.ReadPage(ctx, request)
		require.ErrorContains(t, err, `no style "flats"`)
		f.renameFile("archived", "styles/flats")
		f.advanceToNextScan()
		_, err = f.ReadPage(t.Context(), request)
		require.NoError(t, err)
	})
}

func TestReaderReceivesAConvertedCopyOnce(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, side := range []string{"photos", "sketches"} {
			content, err := os.ReadFile(filepath.Join(f.directory, side, "000003.png"))
			require.NoError(t, err)
			decoded, err := png.Decode(bytes.NewReader(content))
			require.NoError(t, err)
			var converted bytes.Buffer
			require.NoError(t, (&png.Encoder{CompressionLevel: png.NoCompression}).Encode(&converted, decoded))
			require.NoError(t, os.WriteFile(filepath.Join(f.directory, side, "copy.png"), converted.Bytes(), 0o600))
		}
		f.restartLibrary()
		require.Equal(t, pairCount, f.readPage(0).TotalCount)
	})
}
