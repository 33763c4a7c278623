package parallel

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachIndexIsProcessedOnce(t *testing.T) {
	t.Parallel()
	for _, count := range []int{0, 1, 7, 1000} {
		callCounts := make([]int, count)
		countCall := func(index int) error {
			callCounts[index]++
			return nil
		}
		require.NoError(t, RunIndexes(count, count, countCall))
		require.NoError(t, RunRanges(count, 3, countCall))
		require.NoError(t, RunUntilError(t.Context(), count, count, func(_ context.Context, index int) error { return countCall(index) }))
		require.Equal(t, slices.Repeat([]int{3}, count), callCounts)
	}
}

func TestNoCallStartsAfterAnErrorOrACancellation(t *testing.T) {
	t.Parallel()
	errFailed, callCount := errors.New("failed"), 0
	fail := func(context.Context, int) error {
		callCount++
		return errFailed
	}
	require.ErrorIs(t, RunUntilError(t.Context(), 10, 1, fail), errFailed)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, RunUntilError(ctx, 10, 1, fail), context.Canceled)
	require.Equal(t, 1, callCount)
}
