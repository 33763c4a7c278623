package drawing

import (
	"bytes"
	"image"
	"image/png"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/retired"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
)

func TestExportOfTheFirstReleaseDrawsAsALaterExportDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	tensors := retired.NewStyles(16, []string{"paris", "milan"}).ListTensors()
	for _, tensor := range tensors {
		for i := range tensor.Values {
			tensor.Values[i] = float32(random.IntN(129)-56) / 256
		}
	}
	pixels := image.NewGray(image.Rect(0, 0, 16, 16))
	for i := range pixels.Pix {
		pixels.Pix[i] = uint8(random.Uint32())
	}
	var photo bytes.Buffer
	require.NoError(t, png.Encode(&photo, pixels))
	drawPixels := func(metadata map[string]string) image.Image {
		metadata[modelKey] = "sketch16-v1"
		file, err := safetensors.EncodeTensors(tensors, metadata)
		require.NoError(t, err)
		generator, err := ImportGenerator(file)
		require.NoError(t, err)
		sketches, err := generator.DrawSketches(t.Context(), &apiv1.DrawRequest{Photos: [][]byte{photo.Bytes()}}, PhotoSource{})
		require.NoError(t, err)
		decoded, err := png.Decode(bytes.NewReader(sketches[0].GetPng()))
		require.NoError(t, err)
		return decoded
	}
	expected := drawPixels(map[string]string{
		weightsKey:            "paris=0.75,milan=0.25",
		"sketchmix_generator": `{"model":"sketch16-v1","members":[{"studio":"paris","weight":0.75},{"studio":"milan","weight":0.25}]}`,
	})
	require.Equal(t, expected, drawPixels(map[string]string{weightsKey: "paris=0.75,milan=0.25"}))
	require.NotEqual(t, expected, drawPixels(map[string]string{weightsKey: "paris=0.25,milan=0.75"}))
}

func TestExportWithADamagedWeightIsRefused(t *testing.T) {
	metadata := gan.BuildRetiredMetadata("sketch16-v1", []string{"paris", "milan"}, []float64{0.5, 0.5})
	generator, err := gan.LoadGeneratorFromTensors(retired.NewStyles(16, []string{"paris", "milan"}).ListTensors(), metadata)
	require.NoError(t, err)
	metadata[modelKey], metadata[weightsKey] = "sketch16-v1", "paris=0.5,milan=0.5"
	file, err := encodeExport(generator.GetTensors(), metadata)
	require.NoError(t, err)
	_, err = ImportGenerator(file)
	require.NoError(t, err)
	file[len(file)-4] ^= 1
	_, err = ImportGenerator(file)
	require.ErrorContains(t, err, "is damaged")
}
