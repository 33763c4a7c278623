package gan

import (
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// measureDepositFit is measurePartnerFit for a model with deposits. It draws each of a fixed set of new crops twice, with
// independent noise. The inner product of the two residuals then leaves out the phase of random strokes, which no photo determines,
// and the spectral branch judges those strokes. The crops are from all samples, because a style may hatch little of the few held-out ones.
func (w *workspace) measureDepositFit(generator *network.Generator, samples *sampleSet, d *network.Deposit) fit {
	const batchCount, batchSize = 6, 4
	random, taps, meter := rand.New(rand.NewPCG(0, 0)), nn.NewGaussianTaps(1), network.NewSpectrumMeter(w.PlaneSize)
	var errorSum, targetSum, valueCount float64
	for range batchCount {
		tape := w.tape
		tape.ResetForInference()
		photos := samples.sampleRange(tape, 0, samples.getCount(), batchSize, w.CropSize, random).photos
		targets := tape.Blur(d.EmbedPhotos(tape, photos), taps)
		computeResiduals := func(sketches *nn.Tensor) []float32 {
			return tape.Combine(tape.Blur(w.filters.EmbedSketches(tape, sketches), taps), 1, targets, -1).Values
		}
		first, second := generator.GenerateTwice(tape, generator.EncodePhotos(tape, photos), 0, random)
		first, second = tape.Clamp(first, 0, 1), tape.Clamp(second, 0, 1)
		errorSum += float64(nn.ComputeDotProduct(computeResiduals(first), computeResiduals(second)))
		targetSum += float64(nn.ComputeDotProduct(targets.Values, targets.Values))
		valueCount += float64(len(targets.Values))
		meter.AddSketches(first, second, 1)
	}
	if math.IsNaN(errorSum+targetSum) || math.IsInf(errorSum+targetSum, 0) {
		return fit{Error: 1, TargetRMS: 1}
	}
	result := fit{Error: 1, TargetRMS: math.Sqrt(targetSum / valueCount)}
	if result.TargetRMS >= minTargetRMS {
		result.Error = math.Sqrt(min(max(errorSum/targetSum, 0), 1))
		result.PatternLoss = meter.MeasurePatternLoss(d.Spectrum.ComputeVariances())
	}
	return result
}
