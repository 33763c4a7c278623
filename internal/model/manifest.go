package model

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Limits of a manifest.
const (
	// MaxDeltaNorm bounds Tensor.max_delta_norm, so that the sum of a cohort's deltas fits an int32.
	MaxDeltaNorm = 1 << 27
	// MaxFractionBits bounds Tensor.fraction_bits. A weight saturates at 2^(30 - fraction_bits).
	MaxFractionBits = 28
	// MaxWeightCount bounds the total size of a manifest's tensors.
	MaxWeightCount = 1 << 25

	maxTensorCount    = 1024
	maxTensorRank     = 8
	maxPhaseCount     = 16
	maxRoundCount     = 1_000_000
	maxStepPermille   = 100_000
	maxRoundTimeoutMs = 7 * 24 * 3600 * 1000
	// maxMomentumPermille keeps the velocity within 20 updates.
	maxMomentumPermille = 950
)

var (
	modelNamePattern  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)
	tensorNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._/:-]{0,127}$`)
	// The names that PyTorch, Keras, Flax and PaddlePaddle give to the statistics of a normalization layer.
	normalizationBufferPattern = regexp.MustCompile(
		`(?i)(running|moving)[_.-]?(mean|var|std)|num_?batches_?tracked|batch_?stats|(^|\.)_(mean|variance)$`)
	// The names that common GAN code gives to its generator. A lone "g" counts only at the start, because attention
	// layers and weight normalization use it too.
	generatorPattern = regexp.MustCompile(
		`(?i)generator|(^|[./:])(gen|net_?g)[._/:-]|^((module|model)[./])?g(_ema|_[ab]{1,2})?[./]`)
)

// CheckTensorNames returns an error if a tensor is named like a part of a generator. NewLayout omits this rule, because
// the models that were registered at feature level 1 must stay valid.
func CheckTensorNames(manifest *apiv1.Manifest) error {
	for _, tensor := range manifest.GetTensors() {
		if generatorPattern.MatchString(tensor.GetName()) {
			return fmt.Errorf("tensor %q of model %q has the name of a generator weight, which must stay in the studio: "+
				"remove it from the manifest", tensor.GetName(), manifest.GetName())
		}
	}
	return nil
}

func validateManifest(manifest *apiv1.Manifest) error {
	if !modelNamePattern.MatchString(manifest.GetName()) {
		return fmt.Errorf("name %.80q must be 1 to 64 letters, digits, '.', '_' or '-', beginning with a letter or digit",
			manifest.GetName())
	}
	if err := errors.Join(
		checkRange("the tensor count", len(manifest.GetTensors()), 1, maxTensorCount),
		checkRange("the phase count", len(manifest.GetPhases()), 1, maxPhaseCount),
		checkRange("momentum_permille", manifest.GetMomentumPermille(), 0, maxMomentumPermille),
		checkRange("round_timeout_ms", manifest.GetRoundTimeoutMs(), 1, maxRoundTimeoutMs),
	); err != nil {
		return err
	}
	kinds := map[string]apiv1.TensorKind{}
	weightCount := 0
	for _, tensor := range manifest.GetTensors() {
		if err := validateTensor(tensor); err != nil {
			return fmt.Errorf("tensor %.140q: %w", tensor.GetName(), err)
		}
		if _, isDuplicate := kinds[tensor.GetName()]; isDuplicate {
			return fmt.Errorf("tensor %q is listed twice", tensor.GetName())
		}
		kinds[tensor.GetName()] = tensor.GetKind()
		if weightCount += countWeights(tensor); weightCount > MaxWeightCount {
			return fmt.Errorf("with tensor %q of shape %v the model has more than %d weights, whose deltas cannot fit "+
				"the budget of %d bytes",
				tensor.GetName(), tensor.GetShape(), MaxWeightCount, apiv1.MaxBudgetBytes)
		}
	}
	for i, phase := range manifest.GetPhases() {
		if err := validatePhase(phase, kinds, i == len(manifest.GetPhases())-1); err != nil {
			return fmt.Errorf("phase %d: %w", i, err)
		}
	}
	return nil
}

func validateTensor(tensor *apiv1.Tensor) error {
	switch {
	case !tensorNamePattern.MatchString(tensor.GetName()):
		return errors.New("the name must be 1 to 128 letters, digits, '.', '_', '/', ':' or '-'")
	case normalizationBufferPattern.MatchString(tensor.GetName()):
		return errors.New("the name is that of a normalization buffer, which must stay in the studio: remove it from the manifest")
	case tensor.GetKind() != apiv1.TensorKind_TENSOR_KIND_AVERAGED && tensor.GetKind() != apiv1.TensorKind_TENSOR_KIND_PER_MEMBER:
		return fmt.Errorf("kind %v must be TENSOR_KIND_AVERAGED or TENSOR_KIND_PER_MEMBER", tensor.GetKind())
	case slices.Contains(tensor.GetShape(), 0):
		return errors.New("the shape has a dimension of 0")
	}
	return errors.Join(
		checkRange("the rank", len(tensor.GetShape()), 0, maxTensorRank),
		checkRange("fraction_bits", tensor.GetFractionBits(), 1, MaxFractionBits),
		checkRange("max_delta_norm", tensor.GetMaxDeltaNorm(), 1, MaxDeltaNorm),
		checkRange("quantizer_step_permille", tensor.GetQuantizerStepPermille(), 1, maxStepPermille),
	)
}

func validatePhase(phase *apiv1.Phase, kinds map[string]apiv1.TensorKind, isLast bool) error {
	if err := errors.Join(
		checkRange("round_count", phase.GetRoundCount(), 1, maxRoundCount),
		checkRange("the tensor count", len(phase.GetTensors()), 1, len(kinds)),
	); err != nil {
		return err
	}
	for i, name := range phase.GetTensors() {
		kind, isKnown := kinds[name]
		switch {
		case !isKnown:
			return fmt.Errorf("tensor %.140q is not in the manifest", name)
		case slices.Contains(phase.GetTensors()[:i], name):
			return fmt.Errorf("tensor %q is listed twice", name)
		case kind != kinds[phase.GetTensors()[0]]:
			return fmt.Errorf("tensors %q and %q differ in kind: use one phase per kind", phase.GetTensors()[0], name)
		case kind == apiv1.TensorKind_TENSOR_KIND_PER_MEMBER && !isLast:
			return fmt.Errorf("tensor %q is per-member, which only the last phase may train", name)
		}
	}
	return nil
}

func checkRange[T int | uint32 | uint64](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %d, expected %d to %d", name, value, minimum, maximum)
	}
	return nil
}

// countWeights returns the size of tensor, or MaxWeightCount + 1 if that is less.
func countWeights(tensor *apiv1.Tensor) int {
	count := uint64(1)
	for _, dimension := range tensor.GetShape() {
		count = min(count*uint64(dimension), MaxWeightCount+1)
	}
	return int(count)
}
