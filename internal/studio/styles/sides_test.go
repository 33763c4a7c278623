package styles

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
)

const outlinedPairCount = 8

func (f *fixture) updateSides(request *apiv1.UpdateSidesRequest) Status {
	require.NoError(f.t, f.UpdateSides(f.t.Context(), request))
	synctest.Wait()
	return f.ListStyles()[0]
}

func (f *fixture) declarePhotoSide(declaration string) Status {
	return f.updateSides(&apiv1.UpdateSidesRequest{PhotoSides: []string{declaration}})
}

// startWithPix2pixLayout starts the library on a layout that has its photos in B, except those of the first swappedCount pairs.
func (f *fixture) startWithPix2pixLayout(swappedCount int) {
	f.removeFiles(".")
	const size, outlineDistance = 16, 9
	pairs := dataset.NewPairs(outlinedPairCount, size)
	for index := range pairs.Photos {
		x, y, fabric := index%size, index/size%size, uint8(100+index/size/size)
		switch cornerDistance := min(x, size-1-x) + min(y, size-1-y); {
		case cornerDistance < outlineDistance:
			pairs.Photos[index] = 255
		case cornerDistance == outlineDistance:
			pairs.Photos[index], pairs.Sketches[index] = fabric, 2*fabric
		default:
			pairs.Photos[index] = fabric
		}
	}
	require.NoError(f.t, dataset.WritePairs(f.directory, pairs))
	f.renameFile(dataset.PhotosDirectory, "B")
	f.renameFile(dataset.SketchesDirectory, "A")
	for index := range swappedCount {
		name := fmt.Sprintf("%06d.png", index)
		f.renameFile("A/"+name, name)
		f.renameFile("B/"+name, "A/"+name)
		f.renameFile(name, "B/"+name)
	}
	f.restartLibrary()
}

func TestLayoutIsUsedOnceItsPhotoSideIsDeclared(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithPix2pixLayout(0)
		require.Zero(t, f.ListStyles()[0].PairCount)
		require.Contains(t, f.ListStyles()[0].Problem, "sketchmix studio sides --photo-side B")
		err := f.UpdateSides(t.Context(), &apiv1.UpdateSidesRequest{PhotoSides: []string{"B"}, RecheckedPaths: []string{"B"}})
		require.ErrorContains(t, err, `"B" is not released`)
		f.restartLibrary()
		require.Zero(t, f.ListStyles()[0].PairCount)
		require.Equal(t, outlinedPairCount, f.declarePhotoSide("b").PairCount)
		f.restartLibrary()
		require.Equal(t, outlinedPairCount, f.ListStyles()[0].PairCount)
	})
}

func TestSwappedPairIsSkippedUntilItIsReleased(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithPix2pixLayout(1)
		status := f.declarePhotoSide("B")
		require.Equal(t, outlinedPairCount-1, status.PairCount)
		paths := []string{status.FileProblems[0].Path}
		require.Equal(t, outlinedPairCount, f.updateSides(&apiv1.UpdateSidesRequest{ReleasedPaths: paths}).PairCount)
		require.Equal(t, outlinedPairCount-1, f.updateSides(&apiv1.UpdateSidesRequest{RecheckedPaths: paths}).PairCount)
	})
}

func TestSampleOfAPendingImportHasNoSkippedPair(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithPix2pixLayout(2)
		f.declarePhotoSide("B")
		expected, err := f.ReadSamplePairs(t.Context(), pairfiles.DefaultStyle, 6, outlinedPairCount)
		require.NoError(t, err)
		require.Equal(t, outlinedPairCount-2, expected.GetCount())
		f.setPaused(true)
		f.renameFile("A", "trainA")
		f.renameFile("B", "trainB")
		f.advanceToNextScan()
		actual, err := f.ReadSamplePairs(t.Context(), pairfiles.DefaultStyle, 6, outlinedPairCount)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}

// writeDrawing writes random lines as a photo and a sketch of 64 pixels. extraInk darkens one more pixel.
func (f *fixture) writeDrawing(photoPath, sketchPath string, seed uint64, extraInk uint8) {
	const size = resemblance.MinSidePixels
	photo, sketch := image.NewGray(image.Rect(0, 0, size, size)), image.NewGray(image.Rect(0, 0, size, size))
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range sketch.Pix {
		photo.Pix[index], sketch.Pix[index] = uint8(random.IntN(64))+extraInk, 255
	}
	for range 12 {
		x, y := 8+random.IntN(32), 8+random.IntN(48)
		copy(sketch.Pix[y*size+x:], make([]uint8, 16))
	}
	sketch.Pix[size*size/2] -= extraInk
	for name, picture := range map[string]*image.Gray{photoPath: photo, sketchPath: sketch} {
		var encoded bytes.Buffer
		path := filepath.Join(f.directory, name)
		require.NoError(f.t, errors.Join(png.Encode(&encoded, picture), os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, encoded.Bytes(), 0o600)))
	}
}

func TestChangedCopyOfAnUndeclaredPrivatePairIsHeld(t *testing.T) {
	t.Parallel()
	for _, sides := range [][2]string{{"A", "B"}, {"B", "A"}} {
		for name, copyPair := range map[string]func(f *fixture){
			"metadata": func(f *fixture) {
				f.writeDrawing("photos/secret-0.png", "sketches/secret-0.png", 1, 0)
				f.rewriteFile("photos/secret-0.png", "photos/secret-0.png", func(content []byte) []byte { return append(content, 0) })
			},
			"edit": func(f *fixture) { f.writeDrawing("photos/secret-0.png", "sketches/secret-0.png", 1, 9) },
			"photo": func(f *fixture) {
				f.writeDrawing("photos/secret-0.png", "../unused.png", 1, 0)
				f.writeDrawing("../unused.png", "sketches/secret-0.png", 2, 0)
			},
		} {
			t.Run(name+sides[0], func(t *testing.T) {
				t.Parallel()
				runWithFixture(t, func(_ *testing.T, f *fixture) {
					f.modelSize = resemblance.MinSidePixels
					f.writeDrawing("styles/anna/"+sides[0]+"/a.png", "styles/anna/"+sides[1]+"/a.png", 1, 0)
					f.restartLibrary()
					copyPair(f)
					f.writeDrawing("photos/public-0.png", "sketches/public-0.png", 3, 0)
					f.requireSeeds("", "public")
					require.NoError(f.t, f.UpdateSides(f.t.Context(), &apiv1.UpdateSidesRequest{PhotoSides: []string{"anna=" + sides[0]}}))
					f.requireSeeds("", "public")
					require.Equal(f.t, 1, f.ListStyles()[1].PairCount)
				})
			})
		}
	}
}
