package decoding

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
)

// encodeProgressiveHeader returns the start of a YCbCr file. lumaFactors is 0x11 for 4:4:4, and 0x22 for 4:2:0.
func encodeProgressiveHeader(width, height uint16, lumaFactors byte) *io.SectionReader {
	header := []byte{0xff, startOfImageMarker, 0xff, progressiveFrameMarker, 0, 17, 8}
	header = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(header, height), width)
	return OpenBytes(append(header, 3, 1, lumaFactors, 0, 2, 0x11, 1, 3, 0x11, 1))
}

func TestProgressiveJPEGWaitsForTheMemoryOfItsCoefficients(t *testing.T) {
	const width, height = 4000, 3000
	const usedBytes = decodeBudgetBytes - width*height*decodeBytesPerPixel
	require.NoError(t, decodeBudget.Acquire(t.Context(), usedBytes))
	defer decodeBudget.Release(usedBytes)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := DecodeImage(ctx, encodeProgressiveHeader(width, height, 0x22), Reduction{Size: 16})
		require.ErrorContains(t, err, "corrupt or unsupported JPEG", "a subsampled file fits, and has no scan")
		_, err = DecodeImage(ctx, encodeProgressiveHeader(width, height, 0x11), Reduction{Size: 16})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestLargeImageWaitsForMemoryBeforeItIsDecoded(t *testing.T) {
	const width, height = 6000, 4000
	const usedBytes = decodeBudgetBytes - width*height*decodeBytesPerPixel + 1
	require.NoError(t, decodeBudget.Acquire(t.Context(), usedBytes))
	defer decodeBudget.Release(usedBytes)
	header := datasettest.EncodePNGHeader(t, width, height)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := DecodeImage(ctx, io.NewSectionReader(bytes.NewReader(header), 0, int64(len(header))), Reduction{Size: 16})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
