package gan

import (
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

var verdictTaps = nn.NewGaussianTaps(1)

// sketchStatistics describes two sketches of each of the fixed crops, with independent noise. It is immutable, and is the same in
// every mix for one generator and deposit.
type sketchStatistics struct {
	// means is the mean of both blurred embeddings, and deviationSum the squared distance of either from it.
	means                     []float32
	deviationSum, patternLoss float64
}

// measureSketches has generator draw the fixed crops, which it did not train on. encoded is their encoding by generator, and spectrum
// judges its random strokes.
func (w *workspace) measureSketches(generator *network.Generator, encoded *nn.Tensor, spectrum *network.Spectrum) *sketchStatistics {
	tape, meter := w.tape, network.NewSpectrumMeter(w.PlaneSize)
	first, second := generator.GenerateTwice(tape, encoded, 0, rand.New(rand.NewPCG(0, 1)))
	first, second = tape.Clamp(first, 0, 1), tape.Clamp(second, 0, 1)
	meter.AddSketches(first, second, 1)
	first, second = tape.Blur(w.filters.EmbedSketches(tape, first), verdictTaps), tape.Blur(w.filters.EmbedSketches(tape, second), verdictTaps)
	means := nn.NewFloats(len(first.Values))
	nn.CombineValues(means, first.Values, 0.5, second.Values, 0.5)
	return &sketchStatistics{
		means: means, deviationSum: sumSquares(tape.Combine(first, 0.5, second, -0.5).Values),
		patternLoss: meter.MeasurePatternLoss(spectrum.ComputeVariances()),
	}
}

func sumSquares(values []float32) float64 { return float64(nn.ComputeDotProduct(values, values)) }

// measureDepositFit is measurePartnerFit for a model with deposits. Its squared error is the inner product of the two sketches'
// residuals, which leaves out the phase of random strokes, because no photo determines that.
func (w *workspace) measureDepositFit(sketches *sketchStatistics, d fittedDeposit) fit {
	targets := w.tape.Blur(d.embeddings, verdictTaps)
	residuals := w.tape.Combine(w.tape.WrapValues(targets.Shape, sketches.means), 1, targets, -1)
	errorSum, targetSum := sumSquares(residuals.Values)-sketches.deviationSum, sumSquares(targets.Values)
	if math.IsNaN(errorSum+targetSum) || math.IsInf(errorSum+targetSum, 0) {
		return fit{Error: 1, TargetRMS: 1}
	}
	result := fit{Error: 1, TargetRMS: math.Sqrt(targetSum / float64(len(targets.Values)))}
	if result.TargetRMS >= minTargetRMS {
		result.Error, result.PatternLoss = math.Sqrt(min(max(errorSum/targetSum, 0), 1)), sketches.patternLoss
	}
	return result
}
