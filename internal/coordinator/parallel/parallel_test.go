package parallel

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachStepRunsOnceAndAnErrorIsReturned(t *testing.T) {
	for _, count := range []int{0, 1, 1000} {
		callCounts := make([]int, count)
		require.NoError(t, RunSteps(count, 1, func(index int) error {
			callCounts[index]++
			return nil
		}))
		require.Equal(t, slices.Repeat([]int{1}, count), callCounts)
	}
	require.ErrorIs(t, RunSteps(100, 1, func(index int) error { return map[int]error{70: io.EOF}[index] }), io.EOF)
}
