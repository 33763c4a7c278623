package pairfiles

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
)

func scanListing(t *testing.T, directory string) *Listing {
	listing, err := Scan(t.Context(), directory)
	require.NoError(t, err)
	return listing
}

// writeMarkedPairs takes paths in which %s stands for the side's directory.
func writeMarkedPairs(t *testing.T, marks map[string]uint8) string {
	files := map[string]uint8{}
	for format, mark := range marks {
		files[fmt.Sprintf(format, dataset.PhotosDirectory)], files[fmt.Sprintf(format, dataset.SketchesDirectory)] = mark, mark
	}
	return writeMarkedFiles(t, files)
}

func requireStyles(t *testing.T, directory string, expected map[string][]uint8) {
	require.Len(t, scanListing(t, directory).Styles, len(expected))
	for name, marks := range expected {
		pairs, err := LoadPairs(t.Context(), directory, name, 4, 1)
		require.NoError(t, err)
		requireMarks(t, pairs, marks...)
	}
}

func TestNamedStylesNeedNoDefaultStyle(t *testing.T) {
	directory := writeMarkedPairs(t, map[string]uint8{
		"Styles/Zoe\u0308/%s/a.png": 1, "Styles/flats/%s/a.png": 2, "Styles/a b/%s/a.png": 3,
	})
	writeFile(t, directory, "Styles/empty/photos/a.png", nil)
	requireStyles(t, directory, map[string][]uint8{"Zo\u00eb": {1}, "flats": {2}})
	requireProblems(t, scanListing(t, directory).Problems,
		map[string]string{"Styles/a b": "style name", "Styles/empty": `no "sketches"`})
}

func TestDefinedStyleTakesItsPairsFromTheArchive(t *testing.T) {
	directory := writeMarkedPairs(t, map[string]uint8{
		"%s/a.png": 1, "%s/anna/b.png": 2, "%s/anna/flats/c.png": 3, "%s/annabel/d.png": 4,
	})
	require.NoError(t, defineStyle(t, directory, "anna", []string{"Anna/"}))
	require.NoError(t, defineStyle(t, directory, "flats",
		[]string{filepath.Join(directory, "photos", "anna", "flats")}))
	require.ErrorContains(t, defineStyle(t, directory, "other", []string{"ana"}), `"ana" matches no pair`)
	requireStyles(t, directory, map[string][]uint8{DefaultStyle: {1, 4}, "anna": {2}, "flats": {3}})

	require.NoError(t, RemoveStyleDefinition(directory, "flats"))
	windowsText, err := unicode.UTF16(unicode.LittleEndian,
		unicode.UseBOM).NewEncoder().String("photos\\anna \r\n\r\n\"a.png\"\r\n")
	require.NoError(t, err)
	writeFile(t, directory, "styles/anna.txt", []byte(windowsText))
	requireStyles(t, directory, map[string][]uint8{DefaultStyle: {4}, "anna": {1, 2, 3}})

	// Neither an invalid name nor two claims return private pairs to the default style.
	writeFile(t, directory, "styles/second hand.txt", []byte("annabel\nanna"))
	requireStyles(t, directory, map[string][]uint8{DefaultStyle: {}, "anna": {1}})
}

// encodeScene returns a side-by-side image of the given sides.
func encodeScene(t *testing.T, sides ...int) []byte {
	return datasettest.EncodePNG(t, datasettest.DrawGray(16*len(sides), 16, func(x, y int) uint8 {
		if sides[x/16] == photoSide {
			return 90
		}
		return datasettest.GetTonedGarment(x%16, y)
	}))
}

func TestSwappedAndIdenticalSidesAreReported(t *testing.T) {
	for expected, sides := range map[string][2]int{
		"swapped": {sketchSide, photoSide}, "copy of its photo": {sketchSide, sketchSide},
	} {
		directory := t.TempDir()
		writeFile(t, directory, "photos/1.png", encodeScene(t, sides[0]))
		writeFile(t, directory, "sketches/1.png", encodeScene(t, sides[1]))
		contents := loadContents(t, directory, 16, "")
		require.Contains(t, fmt.Sprint(contents.Problems, contents.Warnings), expected)
	}
}

func TestImageSizeIsTheLargestThatTheFilesSuit(t *testing.T) {
	for side, expected := range map[int]int{8: 16, 16: 16, 28: 32, 32: 32, 64: 32, 96: 128, 128: 128, 300: 256} {
		directory := t.TempDir()
		writeFile(t, directory, "photos/1.png", datasettest.EncodePNG(t, datasettest.DrawGray(side/2, side, datasettest.GetWhite)))
		writeFile(t, directory, "sketches/1.png", datasettest.EncodePNG(t, datasettest.DrawGray(side, 2*side, datasettest.GetWhite)))
		require.Equal(t, expected, scanListing(t, directory).Styles[0].SelectImageSize([]int{16, 32, 128, 256}), "side %d", side)
	}
}

func TestGeneratedSketchIsSkipped(t *testing.T) {
	directory := writeMarkedFiles(t, map[string]uint8{"photos/a.png": 1})
	writeFile(t, directory, "sketches/a.png", encodeGeneratedSketch(t))
	requireProblems(t, loadContents(t, directory, 4, "").Problems, map[string]string{"sketches/a.png": "drawn by sketchmix"})
}

func TestSymbolicLinkHidesNoRealDirectory(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("creating a symbolic link needs a privilege")
	}
	directory := writeMarkedPairs(t, map[string]uint8{"%s/spring/a.png": 1, "styles/anna/%s/b.png": 2})
	for name, target := range map[string]string{
		"photos/current": "spring", "photos/drawings": "../sketches", "photos/all": "..",
		"photos/anna": "../styles/anna/photos", "sketches/anna": "../styles/anna/sketches",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, name)))
	}
	requireStyles(t, directory, map[string][]uint8{DefaultStyle: {1}, "anna": {2}})
}

func TestReadErrorIsNeitherRememberedNorHidden(t *testing.T) {
	directory := writeMarkedPairs(t, map[string]uint8{"%s/a.png": 1, "%s/share/b.png": 2})
	style, options := scanListing(t, directory).Styles[0], LoadOptions{Size: 4, ChannelCount: 1, Cache: importing.NewCache(t.TempDir())}
	complete, err := style.Import(t.Context(), LoadOptions{Size: 4, ChannelCount: 1})
	require.NoError(t, err)
	mounted, unmounted := filepath.Join(directory, "sketches/share"), filepath.Join(directory, "unmounted")
	require.NoError(t, os.Rename(mounted, unmounted))
	partial, err := style.Import(t.Context(), options)
	require.NoError(t, err)
	require.Equal(t, 1, partial.ReadErrorCount)
	_, _, err = style.ReadPairs(t.Context(), complete.Entries, options)
	require.ErrorIs(t, err, os.ErrNotExist)

	require.NoError(t, os.Rename(unmounted, mounted))
	pairs, _, err := style.ReadPairs(t.Context(), complete.Entries, options)
	require.NoError(t, err)
	requireMarks(t, pairs, 1, 2)
}

func TestInterruptedImportResumes(t *testing.T) {
	directory, cacheDirectory := writeMarkedPairs(t, map[string]uint8{"%s/a.png": 1, "%s/b.png": 2}), t.TempDir()
	// The first cache is neither closed nor flushed before the second import, as after a kill.
	options := LoadOptions{Size: 4, ChannelCount: 1, Cache: importing.NewCache(cacheDirectory)}
	options.RunParallel = func(ctx context.Context, _ int, process func(context.Context, int) error) error {
		require.NoError(t, process(ctx, 0))
		return context.Canceled
	}
	_, err := scanListing(t, directory).Styles[0].Import(t.Context(), options)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 2, loadContents(t, directory, 4, cacheDirectory).DecodedFileCount)
}

func TestDeletedPairLeavesTheCacheOfEverySize(t *testing.T) {
	directory, cacheDirectory, pairs := t.TempDir(), t.TempDir(), createRandomPairs(2)
	require.NoError(t, dataset.WritePairs(directory, pairs))
	loadContents(t, directory, 16, cacheDirectory)
	writeFile(t, cacheDirectory, "images-v1-16x16.cache", pairs.Photos)
	require.NoError(t, os.Remove(filepath.Join(directory, "sketches/000000.png")))
	loadContents(t, directory, 8, cacheDirectory)
	var expected []string
	for _, size := range []int{8, 16} {
		for side, file := range scanListing(t, directory).Styles[0].pairs[0] {
			expected = append(expected, importing.NewCache(cacheDirectory).GetPath(importing.Request{Size: size, IsSketch: side == sketchSide}, file.computeVersionKey()))
		}
	}
	paths, err := filepath.Glob(filepath.Join(cacheDirectory, "*"))
	require.NoError(t, err)
	require.ElementsMatch(t, expected, paths)
}

func TestGeneratedSketchDisplacesNoPair(t *testing.T) {
	for _, generatedPath := range []string{"sketches/a.png", "sketches/spring/a.png", "photos/spring/a.png"} {
		directory := writeMarkedFiles(t, map[string]uint8{"photos/spring/a.jpg": 1, "sketches/a.tif": 1})
		writeFile(t, directory, generatedPath, encodeGeneratedSketch(t))
		requireStyles(t, directory, map[string][]uint8{DefaultStyle: {1}})
		requireProblems(t, loadContents(t, directory, 4, "").Problems, map[string]string{generatedPath: "drawn by sketchmix"})
	}
}

func TestNewDefinitionTakesItsLinesFromEarlierDefinitions(t *testing.T) {
	directory := writeMarkedFiles(t, map[string]uint8{"photos/a.png": 1, "sketches/a.png": 1, "photos/b.png": 2, "sketches/b.png": 2})
	require.NoError(t, defineStyle(t, directory, "first", []string{"photos/a.png", "photos/b.png"}))
	require.NoError(t, defineStyle(t, directory, "second", []string{"B.png"}))
	requireStyles(t, directory, map[string][]uint8{DefaultStyle: nil, "first": {1}, "second": {2}})
}

func encodeGeneratedSketch(t *testing.T) []byte {
	valid := encodeMarkedImage(t, 2)
	return slices.Concat(valid[:33], []byte("\x00\x00\x00\x12tEXtsketchmix_mix_id\x00a...."), valid[33:])
}
