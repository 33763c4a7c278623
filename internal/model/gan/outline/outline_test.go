package outline

import (
	"hash/crc32"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// measureError returns the mean absolute error of the distances within 1.5 pixels of the true outline.
func measureError(layers detector, bed synthetic.TestBed) float64 {
	var sum, count float64
	for seed := range uint64(20) {
		for _, garment := range bed.SampleMix(seed).Studios[0].RenderEvaluationGarments(10, Size) {
			distances := layers.estimateDistances(decodePhoto(garment.Photo))
			for index, expected := range garment.Distance {
				if math.Abs(expected) < 1.5 {
					sum, count = sum+math.Abs(float64(distances.Values[index])-expected), count+1
				}
			}
		}
	}
	return sum / count
}

func TestDetectorFindsTheTestBedGarments(t *testing.T) {
	for photos, maxError := range map[synthetic.PhotoVariation]float64{
		synthetic.PlainPhotos: 0.08, synthetic.VariedPhotos: 0.12, synthetic.ClutteredPhotos: 0.16,
	} {
		require.Less(t, measureError(getEmbeddedDetector(), synthetic.TestBed{Photos: photos}), maxError)
	}
}

// Stored generators take the detector's distances, so other weights need new model names.
func TestWeightsArePinned(t *testing.T) {
	require.Equal(t, uint32(0x4b6615f9), crc32.ChecksumIEEE(encodedWeights))
}

func TestTrainingReducesTheError(t *testing.T) {
	require.Len(t, TrainWeights(0), len(encodedWeights))
	var bed synthetic.TestBed
	require.Less(t, measureError(trainDetector(256, 4), bed), measureError(trainDetector(0, 4), bed)/2)
}

func TestInvertingAPhotoChangesOnlyItsLuminanceChannels(t *testing.T) {
	photo := synthetic.Studio{}.RenderEvaluationGarments(1, 32)[0].Photo
	inverted := plane.EncodeBytes(decodePhoto(photo).Invert())
	require.False(t, IsGarmentDark(photo))
	require.True(t, IsGarmentDark(inverted))
	actual := Prepare(inverted)
	for i, expected := range Prepare(photo) {
		if i%ChannelCount >= LuminanceChannel {
			expected = 255 - expected
		}
		require.InDelta(t, expected, actual[i], 8) // The two medians of the border can be one level apart.
	}
}
