package gan

import (
	"hash/crc32"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/blend"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// hatchDrawer draws vertical lines with a period of 3 pixels and a random phase.
type hatchDrawer struct {
	drawer
	stream uint64
}

func (d hatchDrawer) Draw(_ []uint8, seed uint64) []uint8 {
	phase := rand.New(rand.NewPCG(seed, d.stream)).IntN(3)
	return plane.EncodeBytes(plane.Generate(16, 16, func(x, _ int) float32 { return plane.ConvertBool(x%3 == phase) }))
}

func TestEqualHatchesCoincide(t *testing.T) {
	for seed := range uint64(20) {
		aligner := newStrokeAligner(make([]uint8, 16*16), 16)
		first, second := aligner.drawStyle(hatchDrawer{stream: 1}, seed, 24), aligner.drawStyle(hatchDrawer{stream: 2}, seed, 24)
		require.Equal(t, first[:15], second[:15])
	}
}

// test_displacement_rounds_as_that_of_go in clients/python has the same input and checksums.
func TestDisplacementRoundsAsThePythonClient(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("the compiler fuses floating-point operations on this architecture")
	}
	for size, expectedChecksum := range map[int]uint32{128: 0x83028453, 256: 0x7E69B60B} {
		photo := make([]uint8, size*size*3)
		for index := range photo {
			photo[index] = uint8(index * index % 251)
		}
		assert.Equal(t, expectedChecksum, crc32.ChecksumIEEE(displacePhoto(photo, size, 7)))
	}
}

func TestSeedsMoveAPhotoSlightly(t *testing.T) {
	const size = 128
	square := plane.Generate(size, size, func(x, y int) float32 { return plane.ConvertBool(min(x, y) > 30 && max(x, y) < 100) })
	first, second := displacePhoto(plane.EncodeBytes(square), size, 1), displacePhoto(plane.EncodeBytes(square), size, 2)
	require.NotEqual(t, first, second)
	require.InDelta(t, 0.97, plane.ComputeOverlap(square, plane.DecodeBytes(first, size)[0].SelectAbove(0.5)), 0.025)
}

// blendAfterLoading stores and loads a generator with header, and returns its even blend of two inks.
func blendAfterLoading(t *testing.T, header generatorHeader, first, second plane.Plane) []uint8 {
	t.Helper()
	generator, err := allocateGenerator(header.replaceMembers([]member{{Label: "a", Weight: 1}, {Label: "b", Weight: 1}}))
	require.NoError(t, err)
	encoded, err := generator.encodeGenerator()
	require.NoError(t, err)
	generator, err = LoadGenerator(encoded)
	require.NoError(t, err)
	blended, err := (&Sketches{generator: generator, inks: [][]uint8{plane.EncodeBytes(first), plane.EncodeBytes(second)}}).Blend(nil)
	require.NoError(t, err)
	return blended
}

func TestStoredGeneratorsBelow256PixelsKeepTheirBlends(t *testing.T) {
	for _, modelName := range []string{"sketch32-v2", "sketch32-v3", "sketch128-v2", "sketch128-v3"} {
		size, _ := GetImageSize(modelName)
		var layers []blend.Layer
		for _, width := range []int{1, 3} {
			ink := plane.Generate(size, size, func(x, y int) float32 { return plane.ConvertBool(x%7 < width || width > 1 && y < size/2) })
			layers = append(layers, blend.Layer{Ink: ink, Weight: 0.5})
		}
		expected := plane.EncodeBytes(blend.TransportInk(layers, blend.TransportOptions{StrokeScale: max(1, size/64)}))
		require.True(t, slices.Equal(expected, blendAfterLoading(t, generatorHeader{Model: modelName}, layers[0].Ink, layers[1].Ink)), modelName)
	}
}

func TestNewGeneratorBlendsAFillWithoutAHaloAt128Pixels(t *testing.T) {
	const size = 128
	fill := plane.Generate(size, size, func(x, y int) float32 { return plane.ConvertBool(min(x, y) >= 20 && max(x, y) < 108) })
	outline := fill.MultiplyValues(fill.Erode(1).Invert())
	blended := blendAfterLoading(t, generatorHeader{Model: "sketch128-v3", BlendVersion: latestBlendVersion}, outline, fill)
	require.InDeltaSlice(t, slices.Repeat([]uint8{128}, 86), blended[size/2*size+21:][:86], 2)
}
