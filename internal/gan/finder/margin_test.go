package finder

import (
	"fmt"
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/knownbug"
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
	framed := fillOutside(shirt.DrawPhoto(Size), image.Rect(22, 14, 106, 114), 1)
	var violation error
	if overlap := measureMaskOverlap(t, framed, shirt.DrawMask(Size)); overlap < 0.8 {
		violation = fmt.Errorf("the mask's overlap with the garment is %.2f, expected at least 0.8", overlap)
	}
	knownbug.ExpectFailure(t, "files/05", violation)
}

func TestRectangleWithAMotifIsAGarment(t *testing.T) {
	area, motif := image.Rect(24, 20, 104, 110), phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.25, Height: 0.25}
	fabric := motif.DrawMask(Size).MapValues(func(share float32) float32 { return 0.2 + 0.4*share })
	expected := fillOutside([]plane.Plane{plane.New(Size, Size).Invert()}, area, 0)[0]
	require.Greater(t, measureMaskOverlap(t, fillOutside([]plane.Plane{fabric, fabric, fabric}, area, 1), expected), float32(0.9))
}
