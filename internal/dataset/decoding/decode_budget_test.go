package decoding

import (
	"bytes"
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/datasettest"
)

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
