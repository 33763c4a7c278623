package drawing

import (
	"bytes"
	"image"
	"image/png"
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
		require.True(t, IsReplaceable(file, nil))
		require.Equal(t, file, AddDigest(file))
		require.True(t, IsReplaceable(removeDigest(file), file))
		for index := range file {
			edited := slices.Clone(file)
			edited[index]++
			require.False(t, IsReplaceable(edited, file) || IsReplaceable(file[:index], file), "index %d", index)
		}
	}
}

func TestPNGWithoutDigestIsReplaceableOnlyIfUnedited(t *testing.T) {
	ink := &image.Alpha{Pix: []byte{0, 90, 200, 255}, Stride: 2, Rect: image.Rect(0, 0, 2, 2)}
	var saved bytes.Buffer
	require.NoError(t, png.Encode(&saved, image.NewGray(ink.Rect)))
	for _, isTransparent := range []bool{false, true} {
		file, err := encodePNG(ink, isTransparent, map[string]string{mixIDKey: "coats", weightsKey: "é"})
		require.NoError(t, err)
		require.True(t, IsReplaceable(file, nil))
		offset := bytes.Index(file, []byte("IDAT")) - 4
		require.False(t, IsReplaceable(slices.Concat(file[:offset], saved.Bytes()[33:]), file))
		require.False(t, IsReplaceable(slices.Concat(file[:offset], appendChunk(nil, "tEXt", []byte("Comment\x00hem")), file[offset:]), file))
	}
}
