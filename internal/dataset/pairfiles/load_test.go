package pairfiles

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
)

func writeFile(t *testing.T, directory, name string, content []byte) {
	path := filepath.Join(directory, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o750))
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

// encodeMarkedImage returns a white 4×4 PNG whose pixel 5 has luminance mark.
func encodeMarkedImage(t *testing.T, mark uint8) []byte {
	marked := datasettest.DrawGray(4, 4, func(int, int) uint8 { return 255 })
	marked.Pix[5] = mark
	return datasettest.EncodePNG(t, marked)
}

func writeMarkedFiles(t *testing.T, marks map[string]uint8) string {
	directory := t.TempDir()
	for name, mark := range marks {
		writeFile(t, directory, name, encodeMarkedImage(t, mark))
	}
	return directory
}

// loadedStyle is the first style of a data set.
type loadedStyle struct {
	*Index
	Pairs       *dataset.Pairs
	fingerprint string
}

func loadContents(t testing.TB, directory string, size int, cacheDirectory string) loadedStyle {
	listing, err := Scan(t.Context(), directory)
	require.NoError(t, err)
	options := LoadOptions{Size: size, ChannelCount: 1}
	if cacheDirectory != "" {
		options.Cache = importing.NewCache(cacheDirectory)
		options.Cache.RetainImages(listing.ListVersionKeys())
		_ = options.Cache.RemoveDeletedImages() // One test's cache is unwritable.
	}
	index, err := listing.Styles[0].Import(t.Context(), options)
	require.NoError(t, err)
	pairs, _, err := listing.Styles[0].ReadPairs(t.Context(), index.Entries, options)
	require.NoError(t, err)
	return loadedStyle{index, pairs, listing.Styles[0].GetFingerprint()}
}

// requireMarks checks that the photo and the sketch of pair i both have mark expected[i].
func requireMarks(t *testing.T, pairs *dataset.Pairs, expected ...uint8) {
	require.Equal(t, len(expected), pairs.GetCount())
	for index, mark := range expected {
		require.Equal(t, [2]uint8{mark, mark}, [2]uint8{pairs.GetPhoto(index)[5], 255 - pairs.GetSketch(index)[5]},
			"pair %d", index)
	}
}

func requireProblems(t *testing.T, problems []Problem, expectedReasons map[string]string) {
	require.Len(t, problems, len(expectedReasons), "%v", problems)
	for _, problem := range problems {
		require.Contains(t, expectedReasons, problem.Path)
		require.Contains(t, problem.Reason, expectedReasons[problem.Path])
	}
}

func createRandomPairs(count int) *dataset.Pairs {
	pairs := dataset.NewPairs(count, 16)
	random := rand.NewChaCha8([32]byte{})
	for index := range count {
		_, _ = random.Read(pairs.GetPhoto(index))
		_, _ = random.Read(pairs.GetSketch(index)[64:192])
	}
	return pairs
}

func TestWrittenPairsLoadUnchanged(t *testing.T) {
	directory, expected := t.TempDir(), createRandomPairs(20)
	require.NoError(t, dataset.WritePairs(directory, expected))
	contents := loadContents(t, directory, 16, "")
	require.Empty(t, contents.Problems)
	require.Equal(t, expected, contents.Pairs)
}

func TestCopiesOfOneSketchCountOnce(t *testing.T) {
	pairs := createRandomPairs(5)
	copy(pairs.GetSketch(3), pairs.GetSketch(0))
	require.Equal(t, 4, pairs.CountDistinctSketches())
}

func TestNamesMatchAcrossCaseExtensionUnicodeAndDirectories(t *testing.T) {
	directory := writeMarkedFiles(t, map[string]uint8{
		"Photos/A.JPG": 1, "sketches/a.png": 1,
		"Photos/b v1.2.tiff": 2, "sketches/B V1.2.Webp": 2,
		"Photos/caf\u00e9.png": 3, "sketches/CAFE\u0301.png": 3,
		"Photos/Fall/001.png": 4, "sketches/fall/001.bmp": 4,
		"Photos/spring/001.png": 5, "sketches/spring/001.png": 5,
		"Photos/spring/only-photos-are-sorted.png": 6, "sketches/only-photos-are-sorted.png": 6,
		"Photos/x.jpg": 7, "sketches/x.jpg": 7, "Photos/x.png": 8, "sketches/x.png": 8,
		"Photos/.DS_Store": 0, "Photos/._A.JPG": 0, "sketches/Thumbs.db": 0, "sketches/__MACOSX/a.png": 0, "Photos/.git/a.png": 0,
	})
	contents := loadContents(t, directory, 4, "")
	require.Empty(t, contents.Problems)
	requireMarks(t, contents.Pairs, 1, 2, 3, 4, 5, 6, 7, 8)
}

func TestEachUnusableFileIsNamed(t *testing.T) {
	directory := writeMarkedFiles(t, map[string]uint8{
		"photos/corrupt.png": 0, "photos/valid.png": 9, "sketches/valid.png": 9,
		"photos/no-sketch.png": 0, "sketches/no-photo.png": 0, "photos/raw.psd": 0,
		"photos/twice.jpg": 0, "photos/twice.png": 0, "sketches/twice.png": 0,
		"photos/spring/1.png": 0, "sketches/fall/1.png": 0,
	})
	writeFile(t, directory, "sketches/corrupt.png", []byte("\x89PNG"))
	contents := loadContents(t, directory, 4, "")
	requireMarks(t, contents.Pairs, 9)
	require.Equal(t, "photos/valid.png", contents.Entries[0].Path)
	requireProblems(t, contents.Problems, map[string]string{
		"sketches/corrupt.png": "corrupt", "photos/no-sketch.png": "no sketch",
		"sketches/no-photo.png": "no photo", "photos/raw.psd": `".psd"`,
		"photos/twice.jpg": "ambiguous", "photos/twice.png": `"photos/twice.jpg"`, "sketches/twice.png": "ambiguous",
		"photos/spring/1.png": `"sketches/fall/1.png"`, "sketches/fall/1.png": `"photos/spring/1.png"`,
	})
}

func TestDifferentAspectRatiosGiveAWarning(t *testing.T) {
	directory := writeMarkedFiles(t, map[string]uint8{"sketches/a.png": 0})
	writeFile(t, directory, "photos/a.png", datasettest.EncodePNG(t, datasettest.DrawGray(8, 4, datasettest.GetTonedGarment)))
	contents := loadContents(t, directory, 4, "")
	require.Equal(t, 1, contents.Pairs.GetCount())
	requireProblems(t, contents.Warnings, map[string]string{"sketches/a.png": "aspect ratio 1.00 differs from the photo's 2.00"})
}

func TestSymbolicLinksAreFollowedOnce(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("creating a symbolic link needs a privilege")
	}
	directory := writeMarkedFiles(t, map[string]uint8{"archive/a.png": 1, "photos/linked/a.png": 1, "sketches/.keep": 0})
	for link, target := range map[string]string{
		"sketches/linked": "../archive", "photos/cycle": ".", "photos/broken.png": "absent",
	} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, link)))
	}
	contents := loadContents(t, directory, 4, "")
	requireMarks(t, contents.Pairs, 1)
	requireProblems(t, contents.Problems, map[string]string{
		"photos/cycle": "same directory", "photos/broken.png": "no such file",
	})
}

func TestMissingSubdirectoryIsAnError(t *testing.T) {
	_, err := Scan(t.Context(), writeMarkedFiles(t, map[string]uint8{"photos/a.png": 0}))
	require.ErrorContains(t, err, `no "sketches" subdirectory`)
}

func TestCancelledLoadReturnsNoPairs(t *testing.T) {
	listing, err := Scan(t.Context(), writeMarkedFiles(t, map[string]uint8{"photos/a.png": 0, "sketches/a.png": 0}))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = listing.Styles[0].Import(ctx, LoadOptions{Size: 4})
	require.ErrorIs(t, err, context.Canceled)
}

func TestListImagesOmitsOtherFiles(t *testing.T) {
	directory := writeMarkedFiles(t, map[string]uint8{"b.JPG": 0, "a/c.png": 0, "._b.JPG": 0, "notes.txt": 0})
	paths, _, err := ListImages(directory)
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(directory, "a", "c.png"), filepath.Join(directory, "b.JPG")}, paths)
}

func TestCacheAndFingerprintFollowTheFiles(t *testing.T) {
	directory := writeMarkedFiles(t, map[string]uint8{
		"photos/a.png": 1, "sketches/a.png": 1, "photos/c.png": 3, "sketches/c.png": 3,
	})
	cacheDirectory := filepath.Join(t.TempDir(), "cache")
	var previousFingerprint string
	requireReload := func(isChanged bool, decodedFileCount int, marks ...uint8) {
		contents := loadContents(t, directory, 4, cacheDirectory)
		require.Equal(t, isChanged, contents.fingerprint != previousFingerprint)
		previousFingerprint = contents.fingerprint
		require.Equal(t, decodedFileCount, contents.DecodedFileCount)
		requireMarks(t, contents.Pairs, marks...)
	}
	writePair := func(name string, mark uint8) {
		for _, subdirectory := range []string{dataset.PhotosDirectory, dataset.SketchesDirectory} {
			writeFile(t, directory, subdirectory+"/"+name, encodeMarkedImage(t, mark))
			require.NoError(t, os.Chtimes(filepath.Join(directory, subdirectory, name), time.Time{}, time.Unix(int64(mark), 0)))
		}
	}
	requireReload(true, 4, 1, 3)
	writeFile(t, directory, "photos/.DS_Store", nil)
	requireReload(false, 0, 1, 3)
	writePair("b.png", 2)
	requireReload(true, 2, 1, 2, 3)
	writePair("a.png", 7)
	requireReload(true, 2, 7, 2, 3)
	require.NoError(t, os.Remove(filepath.Join(directory, "photos/b.png")))
	requireReload(true, 0, 7, 3)
}

func TestCorruptOrUnwritableCacheDoesNotChangeThePairs(t *testing.T) {
	directory, cacheDirectory := writeMarkedFiles(t, map[string]uint8{"photos/a.png": 1, "sketches/a.png": 1}), t.TempDir()
	expected := loadContents(t, directory, 4, cacheDirectory).Pairs
	cachePath := importing.NewCache(cacheDirectory).GetPath(importing.Request{Size: 4, IsSketch: true},
		scanListing(t, directory).Styles[0].pairs[0][sketchSide].computeVersionKey())
	valid, err := os.ReadFile(cachePath)
	require.NoError(t, err)
	for offset := range valid {
		flipped := append([]byte(nil), valid...)
		flipped[offset] ^= 1
		for _, content := range [][]byte{flipped, valid[:offset]} {
			writeFile(t, "", cachePath, content)
			contents := loadContents(t, directory, 4, cacheDirectory)
			require.Equal(t, expected, contents.Pairs)
			require.Positive(t, contents.DecodedFileCount)
		}
	}
	require.Equal(t, expected, loadContents(t, directory, 4, filepath.Join(cachePath, "below-a-file")).Pairs)
}

func FuzzMatchFiles(f *testing.F) {
	f.Add("a.png|A.jpg|x/b.png|y/c.png|\u00e9.png", "a.png|b.tif|z/c.png|E\u0301.bmp")
	f.Fuzz(func(t *testing.T, photoNames, sketchNames string) {
		var files fileGroup
		useCounts := map[string]int{}
		for side, names := range []string{photoNames, sketchNames} {
			for name := range strings.SplitSeq(names, "|") {
				path := sideNames[side] + "/" + name
				if _, isListed := useCounts[path]; !isListed && filepath.Ext(name) != "" {
					files[side], useCounts[path] = append(files[side], imageFile{path: path, name: name}), 0
				}
			}
		}
		pairs, problems := matchFiles(files)
		for _, pair := range pairs {
			useCounts[pair[photoSide].path]++
			useCounts[pair[sketchSide].path]++
		}
		for _, problem := range problems {
			useCounts[problem.Path]++
		}
		for path, useCount := range useCounts {
			require.Equal(t, 1, useCount, "%q must be in exactly one pair or problem", path)
		}
	})
}

func BenchmarkLoad(b *testing.B) {
	for _, pairCount := range []int{20_000, 200_000} {
		b.Run(fmt.Sprint(pairCount), func(b *testing.B) {
			directory, cacheDirectory := b.TempDir(), b.TempDir()
			require.NoError(b, dataset.WritePairs(directory, createRandomPairs(pairCount)))
			loadContents(b, directory, 16, cacheDirectory)
			for name, cacheDirectory := range map[string]string{"uncached": "", "cached": cacheDirectory} {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						require.Equal(b, pairCount, loadContents(b, directory, 16, cacheDirectory).Pairs.GetCount())
					}
				})
			}
			b.Run("fingerprint", func(b *testing.B) {
				for b.Loop() {
					listing, err := Scan(b.Context(), directory)
					require.NoError(b, err)
					listing.Styles[0].GetFingerprint()
				}
			})
		})
	}
}

func TestCacheKeepsThePixelDigest(t *testing.T) {
	t.Parallel()
	directory := writeMarkedFiles(t, map[string]uint8{"photos/a.png": 1, "sketches/a.png": 2})
	listing, err := Scan(t.Context(), directory)
	require.NoError(t, err)
	options := LoadOptions{Size: 4, ChannelCount: 1, Cache: importing.NewCache(t.TempDir())}
	for _, expectsDecoding := range []bool{true, false} {
		loaded, isDecoded, err := listing.Styles[0].pairs[0][sketchSide].loadImage(t.Context(), directory, sketchSide, options)
		require.NoError(t, err)
		require.Equal(t, expectsDecoding, isDecoded)
		expected, err := decoding.DecodePhoto(t.Context(), encodeMarkedImage(t, 2), 1, 1)
		require.NoError(t, err)
		require.Equal(t, expected.Digest, loaded.PixelDigest)
	}
}
