package dataset

import (
	"bytes"
	"image"
	"image/png"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWrittenSketchIsDarkOnLightPaper(t *testing.T) {
	var encoded bytes.Buffer
	require.NoError(t, WriteSketch(&encoded, []uint8{0, 255, 55, 0}, 2))
	decoded, err := png.Decode(&encoded)
	require.NoError(t, err)
	require.Equal(t, []uint8{255, 0, 200, 255}, decoded.(*image.Gray).Pix)
	require.ErrorContains(t, WriteSketch(io.Discard, []uint8{0}, 2), "expected 4")
}

func TestContactSheetEnlargesEachImage(t *testing.T) {
	var encoded bytes.Buffer
	pixels := slices.Repeat([]uint8{1}, 3*16*16)
	require.NoError(t, WriteContactSheet(&encoded, []SheetRow{NewPhotoRow("", pixels), NewSketchRow("", pixels[:256])}, 16, 2))
	decoded, err := png.Decode(&encoded)
	require.NoError(t, err)
	require.Equal(t, 2*64*64, bytes.Count(decoded.(*image.RGBA).Pix, []byte{1, 1, 1}))
	require.Equal(t, 64*64, bytes.Count(decoded.(*image.RGBA).Pix, []byte{254, 254, 254}))
}
