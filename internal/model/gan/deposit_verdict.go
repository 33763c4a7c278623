package gan

import (
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

var verdictTaps = nn.NewGaussianTaps(1)

// sketchStatistics describes several sketches of each of the fixed crops, with independent noise. It is immutable, and is the same in
// every mix for one generator and deposit.
type sketchStatistics struct {
	// means is the mean of their blurred embeddings. noiseSum estimates its squared distance from the mean of infinitely many.
	means                 []float32
	noiseSum, patternLoss float64
}

// measureSketches has generator draw the fixed crops, which it did not train on. encoded is their encoding by generator, and spectrum
// judges its random strokes.
func (w *workspace) measureSketches(generator *network.Generator, encoded *nn.Tensor, spectrum *network.Spectrum) *sketchStatistics {
	variantCount := 2
	if spectrum.HasRandomStrokes() { // With 2, the phases of a wide pattern move the error between 0 and 0.25.
		variantCount = 8
	}
	tape, meter := w.tape, network.NewSpectrumMeter(w.PlaneSize)
	variants := generator.GenerateVariants(tape, encoded, variantCount, rand.New(rand.NewPCG(0, 1)))
	meter.AddSketches(variants[0], variants[1], 1)
	var means []float32
	var squareSum float64
	for _, sketches := range variants {
		embeddings := tape.Blur(w.filters.EmbedSketches(tape, sketches), verdictTaps).Values
		if means == nil {
			means = nn.NewFloats(len(embeddings))
		}
		nn.AddScaledValues(means, embeddings, 1/float32(variantCount))
		squareSum += sumSquares(embeddings) / float64(variantCount)
	}
	return &sketchStatistics{
		means: means, noiseSum: max(squareSum-sumSquares(means), 0) / float64(variantCount-1),
		patternLoss: meter.MeasurePatternLoss(spectrum.ComputeVariances()),
	}
}

func sumSquares(values []float32) float64 { return float64(nn.ComputeDotProduct(values, values)) }

// measureDepositFit is measurePartnerFit for a model with deposits. Its error leaves out the phase of random strokes, because no
// photo determines that.
func (w *workspace) measureDepositFit(sketches *sketchStatistics, d fittedDeposit) fit {
	const noiseErrorShare = 0.25 // The relative standard error of noiseSum. A smaller difference from it is chance, and no perfect match.
	targets := w.tape.Blur(d.embeddings, verdictTaps)
	residuals := w.tape.Combine(w.tape.WrapValues(targets.Shape, sketches.means), 1, targets, -1)
	errorSum, targetSum := max(sumSquares(residuals.Values)-sketches.noiseSum, noiseErrorShare*sketches.noiseSum), sumSquares(targets.Values)
	if math.IsNaN(errorSum+targetSum) || math.IsInf(errorSum+targetSum, 0) {
		return fit{Error: 1, TargetRMS: 1}
	}
	result := fit{Error: 1, TargetRMS: math.Sqrt(targetSum / float64(len(targets.Values)))}
	if result.TargetRMS >= minTargetRMS {
		result.Error, result.PatternLoss = math.Sqrt(min(errorSum/targetSum, 1)), sketches.patternLoss
	}
	return result
}
