package finder

import (
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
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

func TestGarmentIsFoundInsideAMargin(t *testing.T) {
	shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.45, Height: 0.5}
	photo, picture, portrait := shirt.DrawPhoto(Size), image.Rect(22, 14, 106, 114), image.Rect(22, 0, 106, Size)
	for name, framed := range map[string][]plane.Plane{
		"white margin":          fillOutside(photo, picture, 1),
		"black margin":          fillOutside(photo, picture, 0),
		"bars and then padding": fillOutside(fillOutside(photo, picture, 0), portrait, 0.45),
		"print on a page":       fillOutside(fillOutside(photo, picture, 1), picture.Inset(-7), 0.3),
	} {
		require.Greater(t, plane.ComputeOverlap(loadPublic(t).FindMask(framed).SelectAbove(0.5), shirt.DrawMask(Size)), float32(0.9), name)
	}
}

func TestPaddingAndAPlainBackdropAreNoMargin(t *testing.T) {
	shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.6, Height: 0.6}
	mask := shirt.DrawMask(Size)
	for _, photo := range [][]plane.Plane{{mask, mask, mask}, fillOutside(shirt.DrawPhoto(Size), image.Rect(16, 0, 112, Size), 1)} {
		_, isFound := findPicture(photo)
		require.False(t, isFound)
	}
}

func TestPlainRectangleIsAGarment(t *testing.T) {
	full := plane.New(Size, Size).Invert()
	scarf := fillOutside([]plane.Plane{full, full, full}, image.Rect(30, 20, 90, 110), 0)
	require.Greater(t, plane.ComputeOverlap(loadPublic(t).FindMask(scarf).SelectAbove(0.5), scarf[0]), float32(0.9))
}
