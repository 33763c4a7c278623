package correction

import (
	"image"
	"image/color"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func decodeWornShirt(t *testing.T, area image.Rectangle) []uint8 {
	photo, err := decoding.DecodeCrop(t.Context(), encodePNG(t, phototest.DrawWornShirt(testSize)), area, PhotoSize, dataset.ColorChannelCount)
	require.NoError(t, err)
	return photo.Pixels
}

func findShirtMask(t *testing.T, marks image.Image, crop *apiv1.Crop, size int) (plane.Plane, error) {
	correction := &apiv1.Correction{Crop: crop, Marks: encodePNG(t, marks)}
	return FindMask(correction, testPhotoEnd, size, func() ([]uint8, error) { return decodeWornShirt(t, GetCropArea(correction)), nil })
}

func TestFewStrokesSeparateAShirtFromItsWearer(t *testing.T) {
	t.Parallel()
	public, err := finder.LoadPublic()
	require.NoError(t, err)
	automatic := public.FindMask(plane.DecodeBytes(decodeWornShirt(t, image.Rectangle{}), PhotoSize)).Resize(testSize, testSize)
	require.Less(t, plane.ComputeOverlap(automatic.SelectAbove(0.5), shirtMask), float32(0.7))
	for name, garment := range map[string]color.Color{"both kinds": green, "only backdrop": color.Transparent} {
		mask, err := findShirtMask(t, paintStrokes(fillCanvas(color.Transparent), garment, red), nil, testSize)
		require.NoError(t, err)
		require.Greater(t, plane.ComputeOverlap(mask.SelectAbove(0.5), shirtMask), float32(0.95), name)
	}
}

func TestMarksStayOnTheirPixelsUnderACrop(t *testing.T) {
	t.Parallel()
	crop := &apiv1.Crop{X: 40, Y: 10, Width: 120, Height: 160}
	expected := plane.Generate(160, 160, func(x, y int) float32 { return shirtMask.GetPixel(x+20, y+10) })
	mask, err := findShirtMask(t, paintShirt(fillCanvas(red), image.NewUniform(green), shirtMask), crop, 160)
	require.NoError(t, err)
	require.InDeltaSlice(t, expected.Values, mask.Values, 1e-4)
	mask, err = findShirtMask(t, paintStrokes(fillCanvas(color.Transparent), green, red), crop, 160)
	require.NoError(t, err)
	require.Greater(t, plane.ComputeOverlap(mask.SelectAbove(0.5), expected), float32(0.95))

	_, err = findShirtMask(t, fillCanvas(red), crop, 160)
	require.ErrorContains(t, err, "leave no garment")
}

func TestMarkOverrulesThePhoto(t *testing.T) {
	t.Parallel()
	hole, island := image.Rect(85, 80, 91, 86), image.Rect(10, 10, 16, 16)
	marks := paintAreas(paintAreas(paintStrokes(fillCanvas(color.Transparent), green, red), red, hole), green, island)
	mask, err := findShirtMask(t, marks, nil, testSize)
	require.NoError(t, err)
	require.Equal(t, []float32{0, 1, 1}, []float32{mask.GetPixel(88, 83), mask.GetPixel(13, 13), mask.GetPixel(115, 100)})
}

func TestReplacedBackdropDiffersFromTheGarment(t *testing.T) {
	t.Parallel()
	mask := plane.Plane{Width: 2, Height: 2, Values: []float32{1, 1, 0, 0}}
	require.Equal(t, []uint8{10, 30, 200, 200}, ReplaceBackdrop([]uint8{10, 30, 180, 220}, mask))
	require.Equal(t, []uint8{210, 230, 105, 105}, ReplaceBackdrop([]uint8{210, 230, 180, 220}, mask))
}

func TestNormalizeRefusesWhatDoesNotFitThePhoto(t *testing.T) {
	t.Parallel()
	for cause, requested := range map[string]*apiv1.Correction{
		"the crop is 150,0,51,50": {Crop: &apiv1.Crop{X: 150, Width: 51, Height: 50}},
		"the crop is 0,0,0,0":     {Crop: &apiv1.Crop{}},
		"not a PNG file":          {Marks: encodePNG(t, image.NewGray(image.Rect(0, 0, MaxMarksSize+1, MaxMarksSize+1)))},
		"aspect ratio":            {Marks: encodePNG(t, image.NewGray(image.Rect(0, 0, 20, 10)))},
	} {
		_, err := Normalize(requested, testPhotoEnd)
		require.ErrorContains(t, err, cause)
	}
	whole := &apiv1.Correction{Crop: &apiv1.Crop{Width: testSize, Height: testSize}, Marks: encodePNG(t, fillCanvas(color.Transparent))}
	normalized, err := Normalize(whole, testPhotoEnd)
	require.NoError(t, err)
	require.True(t, IsEmpty(normalized))
}
