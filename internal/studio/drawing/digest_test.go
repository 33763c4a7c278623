package drawing

import (
	"image"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSketchWithAnyChangedByteIsNotReplaceable(t *testing.T) {
	photo := encodeRectanglePhoto(t, image.Rect(0, 0, 60, 80), image.Rect(10, 14, 40, 52))
	for _, format := range testFormats {
		file := getFile(drawCopy(t, testImageSize, photo, format))
		require.True(t, IsUnedited(file))
		require.False(t, IsUnedited(append(slices.Clone(file), file[len(file)-40:]...)), "an editor can append its changes")
		for index := range file {
			edited := slices.Clone(file)
			edited[index]++
			require.False(t, IsUnedited(edited) || IsUnedited(file[:index]), "index %d", index)
		}
	}
}
