package finder

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func loadPublic(t *testing.T) *Finder {
	public, err := LoadPublic()
	require.NoError(t, err)
	return public
}

func TestPreparedPhotoHasTheGarmentAndNoBackdrop(t *testing.T) {
	public, random := loadPublic(t), rand.New(rand.NewPCG(1, 0))
	for _, size := range []int{64, 128, 256} {
		shirt := phototest.SampleShirt(random)
		prepared, expected := public.Prepare(plane.EncodeBytes(shirt.DrawPhoto(size)...)), shirt.DrawMask(size)
		require.Greater(t, plane.ComputeOverlap(plane.DecodeBytes(prepared, size)[0].SelectAbove(0.5), expected), float32(0.9))
		inputs := make([]float32, len(prepared))
		ConvertPrepared(inputs, prepared, ChannelCount)
		for pixel, distance := range expected.ComputeDistances().Values {
			if distance > float32(size/32) && [ChannelCount]float32(inputs[ChannelCount*pixel:]) != [ChannelCount]float32{} {
				t.Fatalf("backdrop pixel %d at size %d is not 0", pixel, size)
			}
		}
	}
}

func TestUniformPhotosGiveValidMasks(t *testing.T) {
	for _, gray := range []plane.Plane{plane.New(Size, Size), plane.New(Size, Size).Invert()} {
		require.InDelta(t, 0.5, loadPublic(t).FindMask([]plane.Plane{gray, gray, gray}).ComputeMean(), 0.5)
	}
}

func TestEraseBackdropKeepsTheOutlineAndRemovesTheFrame(t *testing.T) {
	shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.8, Height: 0.8}
	mask, expected := shirt.DrawMask(Size), plane.EncodeBytes(shirt.DrawOutline(Size, 4))
	sketch := slices.Concat(slices.Repeat([]uint8{20}, 2*Size), expected[2*Size:])
	EraseBackdrop(plane.EncodeBytes(mask, mask, mask, mask), Size, sketch)
	require.Equal(t, expected, sketch)
}

func TestDecodeIsExactAndRefusesDamage(t *testing.T) {
	encoded := loadPublic(t).Encode()
	decoded, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, encoded, decoded.Encode())
	for _, damaged := range [][]byte{nil, encoded[:100], slices.Concat([]byte{1, 255, 255, 255, 255}, encoded[5:])} {
		_, err := Decode(damaged)
		require.Error(t, err)
	}
}
