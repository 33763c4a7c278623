package outline

import (
	"hash/crc32"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

// measureError returns the mean absolute error of the distances within 1.5 pixels of the true outline.
func measureError(detector *Detector, bed synthetic.TestBed) float64 {
	var sum, count float64
	for seed := range uint64(20) {
		garments := bed.SampleMix(seed).Studios[0].RenderEvaluationGarments(nn.BatchSize, Size)
		var photos [nn.BatchSize][]uint8
		for image, garment := range garments {
			photos[image] = garment.Photo
		}
		distances := detector.EstimateDistances(&photos)
		for image, garment := range garments {
			for index, expected := range garment.Distance {
				if math.Abs(expected) < 1.5 {
					sum, count = sum+math.Abs(float64(distances.GetRow(index / Size)[index%Size][image])-expected), count+1
				}
			}
		}
	}
	return sum / count
}

func TestDetectorFindsTheTestBedGarments(t *testing.T) {
	for photos, maxError := range map[synthetic.PhotoVariation]float64{synthetic.PlainPhotos: 0.08, synthetic.VariedPhotos: 0.12, synthetic.ClutteredPhotos: 0.16} {
		meanError := measureError(NewDetector(), synthetic.TestBed{Photos: photos})
		t.Logf("photo variation %d: mean error %.3f pixels", photos, meanError)
		require.Less(t, meanError, maxError)
	}
}

// Heads and stored generators are relative to the detector's regions, so other weights need new model names.
func TestWeightsArePinned(t *testing.T) {
	require.Equal(t, uint32(0x4b6615f9), crc32.ChecksumIEEE(encodedWeights))
}

func TestTrainingReducesTheError(t *testing.T) {
	embedded := encodedWeights
	t.Cleanup(func() { encodedWeights = embedded })
	encodedWeights = TrainWeights(0)
	untrainedError := measureError(NewDetector(), synthetic.TestBed{})
	encodedWeights = TrainWeights(256)
	require.Less(t, measureError(NewDetector(), synthetic.TestBed{}), untrainedError/2)
}
