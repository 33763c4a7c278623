package layout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const testSize = 64

// drawTrousers returns a box of 31×41 pixels at (left, top), with legs of 11 and 15 pixels below its first 10 rows.
func drawTrousers(left, top int) plane.Plane {
	return plane.Generate(testSize, testSize, func(x, y int) float32 {
		x, y = x-left, y-top
		return plane.ConvertBool(x >= 0 && x < 31 && y >= 0 && y < 41 && (y < 10 || x < 11 || x >= 16))
	})
}

// center is the value of the byte that encodes 0.
const center = 128.0 / 255

func TestPlanesLocateTheCenters(t *testing.T) {
	planes := computePlanes(drawTrousers(0, 0))
	require.InDelta(t, center, planes[BoxX].GetPixel(15, 5), 1e-6)
	require.InDelta(t, center, planes[BoxY].GetPixel(3, 20), 1e-6)
	require.InDelta(t, center, planes[RowX].GetPixel(15, 5), 1e-6)
	for _, legCenter := range []int{5, 23} {
		require.InDelta(t, center, planes[PartX].GetPixel(legCenter, 30), 1e-6)
		require.Greater(t, planes[PartX].GetPixel(legCenter+5, 30), float32(0.8))
		require.Greater(t, planes[Depth].GetPixel(legCenter, 30), float32(0.8))
	}
	require.Less(t, planes[RowX].GetPixel(5, 30), float32(0.2))
	require.Less(t, planes[Depth].GetPixel(13, 30), float32(0.4))
}

func TestPlanesMoveAndMirrorWithTheGarment(t *testing.T) {
	mask := drawTrousers(4, 6)
	planes, moved := computePlanes(mask), computePlanes(drawTrousers(21, 15))
	mirrored := computePlanes(plane.Generate(testSize, testSize, func(x, y int) float32 { return mask.GetPixel(testSize-1-x, y) }))
	for index, original := range planes {
		for pixel := range 40 * 50 {
			x, y := pixel%40, pixel/40
			expected := original.GetPixel(x, y)
			require.InDelta(t, expected, moved[index].GetPixel(x+17, y+9), 1e-6)
			actual := mirrored[index].GetPixel(testSize-1-x, y)
			if index == BoxX || index == RowX || index == PartX {
				// Halfway between two bytes, a value and its negative may both be rounded up.
				require.Contains(t, []int{255, 256}, int(plane.EncodeByte(expected))+int(plane.EncodeByte(actual)))
			} else {
				require.InDelta(t, expected, actual, 1e-6)
			}
		}
	}
}

func TestEmptyAndFullMasksGiveBoundedPlanes(t *testing.T) {
	for _, mask := range []plane.Plane{plane.New(testSize, testSize), plane.New(testSize, testSize).Invert()} {
		for _, computed := range computePlanes(mask) {
			require.InDelta(t, 0.5, computed.ComputeMean(), 0.65)
		}
	}
}

func TestAppendedPlanesKeepTheirValues(t *testing.T) {
	mask := drawTrousers(4, 6)
	extended := AppendPlanes(plane.EncodeBytes(mask, mask.Invert()), testSize)
	channels := plane.DecodeBytes(extended, testSize)
	require.Len(t, channels, 2+PlaneCount)
	require.Equal(t, []plane.Plane{mask, mask.Invert()}, channels[:2])
	getPlanes := func(x, y int) []uint8 { return extended[(y*testSize+x)*len(channels)+2:][:PlaneCount] }
	require.Equal(t, []uint8{213, 161, 177, 94, 218, 159}, getPlanes(25, 32), "stored generators depend on these values")
	require.Equal(t, []uint8{255, 255, 128, 128, 17, 128}, getPlanes(42, 52))
}

func BenchmarkAppendPlanes(b *testing.B) {
	mask := drawTrousers(16, 12).Resize(256, 256)
	prepared := plane.EncodeBytes(mask, mask, mask, mask)
	for b.Loop() {
		AppendPlanes(prepared, 256)
	}
}

func computePlanes(mask plane.Plane) []plane.Plane {
	return plane.DecodeBytes(AppendPlanes(plane.EncodeBytes(mask), mask.Width), mask.Width)[1:]
}

func TestRemapPlanesInterpolatesBilinearly(t *testing.T) {
	mask := drawTrousers(0, 0)
	sourceX := plane.Generate(20, 20, func(x, y int) float32 { return float32(x*testSize)/17.3 - float32(y)/3 })
	sourceY := plane.Generate(20, 20, func(x, y int) float32 { return float32(y*testSize)/17.7 - float32(x)/3 })
	remapped := make([][PlaneCount]uint8, len(sourceX.Values))
	RemapPlanes(remapped, ComputePositions(mask), testSize, sourceX, sourceY)
	for index, source := range computePlanes(mask) {
		for pixel := 0; pixel < len(remapped) && index != Depth; pixel++ {
			require.InDelta(t, 255*source.SampleBilinear(sourceX.Values[pixel], sourceY.Values[pixel]), remapped[pixel][index], 1)
		}
	}
}
