package drawing

import (
	"image"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestSketchWithAnyChangedByteIsNotReplaceable(t *testing.T) {
	photo := encodeRectanglePhoto(t, image.Rect(0, 0, 60, 80), image.Rect(10, 14, 40, 52))
	for _, isSVG := range []bool{false, true} {
		sketch := drawCopy(t, testImageSize, photo, &apiv1.SketchFormat{IsSvg: isSVG})
		file := slices.Concat(sketch.GetPng(), sketch.GetSvg())
		require.True(t, IsUnedited(file))
		for index := range file {
			edited := slices.Clone(file)
			edited[index]++
			require.False(t, IsUnedited(edited) || IsUnedited(file[:index]), "index %d", index)
		}
	}
}
