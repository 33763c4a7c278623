package nn

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newSlopedPlane returns x + 10·y + 100·image, where x and y are a pixel's center as a fraction of the size.
func newSlopedPlane(size int) Plane {
	plane := NewPlane(size)
	for y := range size {
		for x := range size {
			for image := range BatchSize {
				plane.GetRow(y)[x][image] = (float32(x)+0.5+10*(float32(y)+0.5))/float32(size) + 100*float32(image)
			}
		}
	}
	return plane
}

func TestResizingPreservesALinearPlane(t *testing.T) {
	small, large := NewPlane(4), NewPlane(16)
	small.SetReduced(newSlopedPlane(16))
	large.SetResized(newSlopedPlane(4))
	require.InDeltaSlice(t, Flatten(newSlopedPlane(4).padded), Flatten(small.padded), 1e-2)
	require.InDeltaSlice(t, Flatten(newSlopedPlane(16).padded), Flatten(large.padded), 1e-2)
}

func TestSetShiftedFillsWithZeros(t *testing.T) {
	source := newSlopedPlane(8)
	for _, shift := range [][2]int{{3, -2}, {-3, 2}, {0, 0}} {
		shifted := newSlopedPlane(8)
		shifted.SetShifted(source, shift[0], shift[1])
		for y := range 8 {
			for x := range 8 {
				var expected Vector
				if sourceX, sourceY := x-shift[0], y-shift[1]; min(sourceX, sourceY) >= 0 && max(sourceX, sourceY) < 8 {
					expected = source.GetRow(sourceY)[sourceX]
				}
				require.Equal(t, expected, shifted.GetRow(y)[x])
			}
		}
	}
}
