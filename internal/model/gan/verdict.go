package gan

import (
	"fmt"
	"math"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/fidelity"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// fit compares the embeddings of a style's sketches with their targets, after blurring both.
type fit struct {
	// Error is the RMS of the difference relative to that of the targets: 0 is a perfect match, and blank paper scores 1.
	Error float64 `json:"error"`
	// Bias is the mean relative difference of the channels' sums. Random or misplaced strokes raise Error, and only wrong ones Bias.
	Bias float64 `json:"bias"`
	// TargetRMS is near 0 for the targets of blank paper.
	TargetRMS float64 `json:"target_rms"`
	// PatternLoss is the result of measurePatternLoss for a partner's generator.
	PatternLoss float64 `json:"pattern_loss,omitempty"`
	// Difference is measured for the teachers of color models only, because it needs real sketches.
	Difference fidelity.Difference `json:"difference,omitzero"`
	// IsFlat, like a teacher's PatternLoss, is set only in a base of release 88e3997.
	IsFlat bool `json:"is_flat,omitempty"`
	// OtherHandShare is the result of groups.MeasureOtherHandShare for a teacher's pairs.
	OtherHandShare float64 `json:"other_hand_share,omitempty"`
}

const (
	// minTargetRMS is about that of an outline in 3% gray.
	minTargetRMS = 0.004
	// Trained heads measure 0.07 to 0.34, and random ones 0.55 or more.
	maxPartnerError = 0.45
	// Good teachers measure up to 0.55, in styles with long random strokes.
	maxTeacherError = 0.7
	// Trained teachers measure up to 0.3, and the speckle of untrained ones 0.55 or more.
	maxBias = 0.45
	// Teachers with a share of up to 0.12 draw one hand, and those with 0.25 or more draw patches of several.
	maxOtherHandShare = 0.2
)

// measureFit draws the first count photos of samples. sigma is the blur's deviation in embedding positions.
func (w *workspace) measureFit(style drawer, samples *sampleSet, count int, sigma float64, embed func(batch) *nn.Tensor) fit {
	var errorSum, targetSum, valueCount float64
	taps := nn.NewGaussianTaps(sigma)
	residualSums, targetSums := make([]float32, network.EmbeddingSize), make([]float32, network.EmbeddingSize)
	for index := range count {
		w.tape.ResetForInference()
		sample := samples.loadSample(w.tape, index)
		targets := w.tape.Blur(embed(sample), taps)
		network.ConvertInk(sample.sketches.Values, style.Draw(samples.getPhoto(index), uint64(index)))
		residuals := w.tape.Combine(w.tape.Blur(w.filters.EmbedSketches(w.tape, sample.sketches), taps), 1, targets, -1)
		errorSum += float64(nn.ComputeDotProduct(residuals.Values, residuals.Values))
		targetSum += float64(nn.ComputeDotProduct(targets.Values, targets.Values))
		valueCount += float64(len(targets.Values))
		nn.AddChannelSums(residualSums, residuals.Values)
		nn.AddChannelSums(targetSums, targets.Values)
	}
	result := fit{Error: math.Sqrt(errorSum / targetSum), TargetRMS: math.Sqrt(targetSum / valueCount)}
	if math.IsNaN(targetSum) || math.IsInf(targetSum, 0) {
		return fit{Error: 1, TargetRMS: 1}
	}
	if result.TargetRMS < minTargetRMS || !(result.Error < 1) {
		return fit{Error: 1, Bias: 1, TargetRMS: result.TargetRMS}
	}
	for channel, expected := range targetSums {
		// The constant keeps a channel that is nearly 0 in both from counting.
		total := float64(2*expected+residualSums[channel]) + 0.05*result.TargetRMS*valueCount/network.EmbeddingSize
		result.Bias += 2 * math.Abs(float64(residualSums[channel])) / total / network.EmbeddingSize
	}
	return result
}

// measureTeacherFit compares a teacher with real sketches, at a scale at which a freehand line counts as in the right position.
func (w *workspace) measureTeacherFit(style drawer, reals *sampleSet, count int) fit {
	sigma := max(1, float64(w.ImageSize)/32)
	embed := func(b batch) *nn.Tensor { return w.filters.EmbedSketches(w.tape, b.sketches) }
	return w.measureFit(style, reals, count, sigma, embed)
}

// measurePartnerFit compares a generator with a partner's discriminator, on photos that the generator did not train on.
func (w *workspace) measurePartnerFit(style drawer, samples *sampleSet, discriminator *network.Discriminator) fit {
	// Wide stripes have a contrast of about 0.2, and other styles up to 0.1. Under the wider blur, their phase is no error.
	const minStripeContrast, stripeSigma = 0.13, 3
	sigma, patternContrast := 1.0, w.estimatePatternContrast(discriminator)
	if patternContrast > minStripeContrast {
		sigma = stripeSigma
	}
	embed := func(b batch) *nn.Tensor { return discriminator.EmbedPhotos(w.tape, b.photos) }
	result := w.measureFit(style, samples, min(samples.countHeldOut(), 16), sigma, embed)
	result.PatternLoss = w.measurePatternLoss(style, samples, patternContrast)
	return result
}

// describeTeacherProblem returns the quality verdict of an own style, which is empty for a good one.
func (f fit) describeTeacherProblem() string {
	switch {
	case f.TargetRMS < minTargetRMS:
		return "the style's sketches are blank at the model's image size"
	case f.OtherHandShare > maxOtherHandShare:
		return fmt.Sprintf("its sketches mix several hands, because the style's drawings form groups of fewer than %d; "+
			"add drawings to one of the groups that `sketchmix dataset check` shows", dataset.MinPairCount)
	case f.Error > maxTeacherError:
		return fmt.Sprintf("its sketches differ from the style's drawings (error %.2f, limit %.2f); "+
			"check that each drawing shows the garment of its photo", f.Error, maxTeacherError)
	case f.Bias > maxBias:
		return fmt.Sprintf("its strokes are unlike those of the style's drawings (difference %.2f, limit %.2f)", f.Bias, maxBias)
	case f.IsFlat || f.PatternLoss > maxPatternLoss:
		return "its sketches lack the folds, strokes or wide patterns of the style's drawings"
	}
	return describeDifference("its sketches", f.Difference)
}

// describePartnerProblem returns the quality verdict of a partner's style, which is empty for a good one.
func (f fit) describePartnerProblem() string {
	switch {
	case f.TargetRMS < minTargetRMS:
		return "the partner's training result describes blank paper"
	case f.Error > maxPartnerError:
		return fmt.Sprintf("its sketches do not match the partner's training result (error %.2f, limit %.2f)", f.Error, maxPartnerError)
	case f.PatternLoss > maxPatternLoss:
		return f.describePatternLoss()
	}
	return ""
}

func (f fit) describePatternLoss() string {
	return fmt.Sprintf("its sketches lack the style's wide stripes or patterns (loss %.2f, limit %.2f)",
		f.PatternLoss, maxPatternLoss)
}
