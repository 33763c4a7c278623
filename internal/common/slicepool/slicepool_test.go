package slicepool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZeroedSliceHasItsLengthAndNoEarlierValue(t *testing.T) {
	var pool Pool[int]
	for _, length := range []int{8, 3, 9, 100, 0, 50} {
		values := pool.GetZeroedSlice(length)
		require.Equal(t, make([]int, length), values)
		copy(values[:cap(values)], slices.Repeat([]int{1}, cap(values)))
		pool.PutSlice(values)
	}
}
