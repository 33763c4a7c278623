package finder

import (
	"fmt"
	"image"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// fillOutside sets the pixels of photo outside area to value.
func fillOutside(photo []plane.Plane, area image.Rectangle, value float32) []plane.Plane {
	return plane.MapChannels(photo, func(channel plane.Plane) plane.Plane {
		return plane.Generate(Size, Size, func(x, y int) float32 {
			if image.Pt(x, y).In(area) {
				return channel.GetPixel(x, y)
			}
			return value
		})
	})
}

func measureMaskOverlap(t *testing.T, photo []plane.Plane, expected plane.Plane) float32 {
	return plane.ComputeOverlap(loadPublic(t).FindMask(photo).SelectAbove(0.5), expected)
}

func TestGarmentIsFoundInsideAMargin(t *testing.T) {
	shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.45, Height: 0.5}
	for _, margin := range []float32{0, 1} {
		framed := fillOutside(shirt.DrawPhoto(Size), image.Rect(22, 14, 106, 114), margin)
		require.Greater(t, measureMaskOverlap(t, framed, shirt.DrawMask(Size)), float32(0.8), "margin %v", margin)
	}
}

func TestPictureSearchFindsWhatAMarginHides(t *testing.T) {
	area, search := image.Rect(22, 14, 106, 114), loadPublic(t).WithPictureSearch()
	small := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.25, Height: 0.25}
	large := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.45, Height: 0.5}
	rounded := plane.MapChannels(large.DrawPhoto(Size), func(channel plane.Plane) plane.Plane {
		return channel.CombineValues(selectRectangle(area.Inset(8)).Dilate(8), func(value, share float32) float32 { return share*value + 1 - share })
	})
	for name, test := range map[string]struct {
		photo      []plane.Plane
		shirt      phototest.Shirt
		isDoubtful bool
	}{
		"small garment":   {fillOutside(small.DrawPhoto(Size), area, 1), small, true},
		"rounded corners": {rounded, large, false},
	} {
		expected := test.shirt.DrawMask(Size)
		require.Less(t, measureMaskOverlap(t, test.photo, expected), float32(0.5), "%s: the -v2 models keep their pixels", name)
		require.Greater(t, plane.ComputeOverlap(search.FindMask(test.photo).SelectAbove(0.5), expected), float32(0.8), name)
		require.Equal(t, test.isDoubtful, search.DescribeDoubt(plane.EncodeBytes(test.photo...)) != "", name)
	}
}

// requireRectangle requires that the mask is area, with and without the picture search.
func requireRectangle(t *testing.T, fabric plane.Plane, area image.Rectangle, name string) {
	for _, finder := range []*Finder{loadPublic(t), loadPublic(t).WithPictureSearch()} {
		mask := finder.FindMask(fillOutside([]plane.Plane{fabric, fabric, fabric}, area, 1))
		require.Greater(t, plane.ComputeOverlap(mask.SelectAbove(0.5), selectRectangle(area)), float32(0.9), name)
	}
}

func TestRectangularFabricIsAGarment(t *testing.T) {
	area := image.Rect(24, 20, 104, 110)
	for name, computeValue := range map[string]func(x, y int) float32{
		"plain":   func(int, int) float32 { return 0.3 },
		"folds":   func(x, y int) float32 { return 0.4 + 0.05*float32(math.Sin(float64(x)/5+float64(y)/17)) },
		"stripes": func(_, y int) float32 { return 0.2 + 0.5*float32(y/9%2) },
		"panel":   func(x, y int) float32 { return 0.2 + 0.4*plane.ConvertBool(image.Pt(x, y).In(area.Inset(10))) },
	} {
		requireRectangle(t, plane.Generate(Size, Size, computeValue), area, name)
	}
}

func TestRectangleWithAMotifIsAGarment(t *testing.T) {
	area, motif := image.Rect(24, 20, 104, 110), phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.25, Height: 0.25}
	fabric := motif.DrawMask(Size).MapValues(func(share float32) float32 { return 0.2 + 0.4*share })
	requireRectangle(t, fabric, area, "motif")
}

func TestFoldedShirtWithALargePrintIsAGarment(t *testing.T) {
	const cornerRadius = 4
	area, motif := image.Rect(22, 14, 106, 114), phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.45, Height: 0.5}
	expected := plane.Generate(Size, Size, func(x, y int) float32 {
		core := area.Inset(cornerRadius)
		distance := math.Hypot(float64(max(core.Min.X-x, x-core.Max.X+1, 0)), float64(max(core.Min.Y-y, y-core.Max.Y+1, 0)))
		return plane.ConvertBool(distance <= cornerRadius+0.3)
	})
	photo := plane.MapChannels(motif.DrawPhoto(Size), func(channel plane.Plane) plane.Plane {
		return channel.CombineValues(expected, func(value, share float32) float32 { return share*value + 1 - share })
	})
	require.Greater(t, measureMaskOverlap(t, photo, expected), float32(0.9))

	var violation error
	if overlap := plane.ComputeOverlap(loadPublic(t).WithPictureSearch().FindMask(photo).SelectAbove(0.5), expected); overlap < 0.9 {
		violation = fmt.Errorf("with the picture search, the mask's overlap is %.2f, expected at least 0.9", overlap)
	}
	knownbug.ExpectFailure(t, "files/05", violation)
}

func TestRectangleInAMarginIsReportedUnlessItsGarmentIsFound(t *testing.T) {
	isReported := func(photo []plane.Plane) bool {
		return strings.Contains(loadPublic(t).DescribeDoubt(plane.EncodeBytes(photo...)), "drawn as a rectangle")
	}
	area := image.Rect(22, 14, 106, 114)
	small := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.25, Height: 0.25}
	large := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.45, Height: 0.5}
	require.True(t, isReported(fillOutside(small.DrawPhoto(Size), area, 1)))
	require.False(t, isReported(fillOutside(large.DrawPhoto(Size), area, 1)), "the garment is found")
	require.False(t, isReported(small.DrawPhoto(Size)), "the photo has no margin")
	cutout := large.DrawMask(Size).MapValues(func(share float32) float32 { return 1 - 0.7*share })
	require.False(t, isReported([]plane.Plane{cutout, cutout, cutout}), "the garment is on a plain backdrop")
}
