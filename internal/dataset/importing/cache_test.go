package importing

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheKeepsColorsExactly(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 5, 256} {
		cache, request := NewCache(t.TempDir()), Request{Size: size, IsColor: true}
		expected := &Image{Pixels: make([]uint8, request.countPixelBytes()), Digest: 1, Width: 2, Height: 3}
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected.Pixels)
		cache.WriteImage(request, VersionKey{1}, expected)
		require.Equal(t, expected, cache.ReadImage(request, VersionKey{1}))
	}
}
