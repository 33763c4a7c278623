package admin

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
	"github.com/sketchmix/sketchmix/internal/model"
)

// The defaults of a manifest file.
const (
	defaultRoundTimeout  = "5m"
	defaultFractionBits  = 20
	defaultAveragedStep  = 2.0
	defaultPerMemberStep = 0.1
	// The default norm bound admits a delta of this RMS per weight.
	defaultAveragedRMS  = 0.1
	defaultPerMemberRMS = 4.0
)

// manifestFile is the manifest as an administrator writes it. Shapes come from the weights, and a tensor is named by a
// pattern in which * matches any text.
type manifestFile struct {
	Name         string `json:"name"`
	RoundTimeout string `json:"round_timeout"`
	// Momentum is the server momentum of the averaged rounds.
	Momentum float64 `json:"momentum"`
	Phases   []struct {
		RoundCount  uint32   `json:"rounds"`
		Patterns    []string `json:"tensors"`
		IsPerMember bool     `json:"per_member"`
	} `json:"phases"`
	// FrozenPatterns name the tensors that no phase trains.
	FrozenPatterns []string `json:"frozen"`
	// Options are keyed by pattern. A longer pattern overrides a shorter one.
	Options map[string]tensorOptions `json:"options"`
}

// tensorOptions are in the units of the weights. A zero field selects the default.
type tensorOptions struct {
	MaxDeltaNorm  float64 `json:"max_delta_norm"`
	QuantizerStep float64 `json:"quantizer_step"`
	FractionBits  uint8   `json:"fraction_bits"`
}

// BuildModel combines a manifest file, whose format docs/external-trainers.md describes, with initial weights. It refuses a
// tensor that the manifest does not name, so that generator weights do not reach the coordinator by accident.
func BuildModel(manifestJSON []byte, tensors []model.NamedTensor) (*apiv1.Model, error) {
	var file manifestFile
	if err := jsonfile.Decode(manifestJSON, &file, true); err != nil {
		return nil, err
	}
	roundTimeout, err := time.ParseDuration(cmp.Or(file.RoundTimeout, defaultRoundTimeout))
	if err != nil || roundTimeout <= 0 {
		return nil, fmt.Errorf("round_timeout is %q, expected a positive duration such as \"90s\" or \"5m\"", file.RoundTimeout)
	}
	tensors = slices.SortedFunc(slices.Values(tensors), func(left, right model.NamedTensor) int {
		return strings.Compare(left.Name, right.Name)
	})
	manifest := &apiv1.Manifest{Name: file.Name, RoundTimeoutMs: uint64(roundTimeout.Milliseconds())}
	if file.Momentum < 0 || file.Momentum >= 1 {
		return nil, fmt.Errorf("momentum is %g, expected 0 to 0.95", file.Momentum)
	}
	manifest.MomentumPermille = uint32(math.Round(file.Momentum * 1000))
	kinds, err := file.resolvePhases(manifest, tensors)
	if err != nil {
		return nil, err
	}
	options, err := file.resolveOptions(tensors)
	if err != nil {
		return nil, err
	}
	values := map[apiv1.TensorKind][]float32{}
	for _, tensor := range tensors {
		kind, isNamed := kinds[tensor.Name]
		if !isNamed {
			return nil, fmt.Errorf("tensor %q is in no phase and not in \"frozen\": "+
				"name it there if it belongs to the discriminator, or remove it from the weights", tensor.Name)
		}
		entry, err := describeTensor(tensor, kind, options[tensor.Name])
		if err != nil {
			return nil, fmt.Errorf("tensor %q: %w", tensor.Name, err)
		}
		manifest.Tensors = append(manifest.Tensors, entry)
		values[kind] = append(values[kind], tensor.Values...)
	}
	return model.NewModel(manifest, values[apiv1.TensorKind_TENSOR_KIND_AVERAGED],
		values[apiv1.TensorKind_TENSOR_KIND_PER_MEMBER])
}

// resolvePhases adds the phases to manifest, and returns the kind of each tensor that the file names.
func (f *manifestFile) resolvePhases(
	manifest *apiv1.Manifest, tensors []model.NamedTensor,
) (map[string]apiv1.TensorKind, error) {
	kinds := map[string]apiv1.TensorKind{}
	for i, phase := range f.Phases {
		names, err := matchTensors(tensors, phase.Patterns...)
		if err != nil {
			return nil, fmt.Errorf("phases[%d]: %w", i, err)
		}
		kind := apiv1.TensorKind_TENSOR_KIND_AVERAGED
		if phase.IsPerMember {
			kind = apiv1.TensorKind_TENSOR_KIND_PER_MEMBER
		}
		for _, name := range names {
			if previous, isNamed := kinds[name]; isNamed && previous != kind {
				return nil, fmt.Errorf("phases[%d]: tensor %q is in both an averaged and a per_member phase: "+
					"narrow the patterns", i, name)
			}
			kinds[name] = kind
		}
		manifest.Phases = append(manifest.Phases, &apiv1.Phase{RoundCount: phase.RoundCount, Tensors: names})
	}
	frozenNames, err := matchTensors(tensors, f.FrozenPatterns...)
	if err != nil {
		return nil, fmt.Errorf("frozen: %w", err)
	}
	for _, name := range frozenNames {
		if _, isTrained := kinds[name]; isTrained {
			return nil, fmt.Errorf("tensor %q is both frozen and in a phase: narrow the patterns", name)
		}
		kinds[name] = apiv1.TensorKind_TENSOR_KIND_AVERAGED
	}
	return kinds, nil
}

// resolveOptions returns the options by tensor name.
func (f *manifestFile) resolveOptions(tensors []model.NamedTensor) (map[string]tensorOptions, error) {
	resolved := map[string]tensorOptions{}
	compareLengths := func(left, right string) int { return cmp.Or(len(left)-len(right), strings.Compare(left, right)) }
	for _, pattern := range slices.SortedFunc(maps.Keys(f.Options), compareLengths) {
		names, err := matchTensors(tensors, pattern)
		if err != nil {
			return nil, fmt.Errorf("options: %w", err)
		}
		for _, name := range names {
			override, previous := f.Options[pattern], resolved[name]
			resolved[name] = tensorOptions{
				MaxDeltaNorm:  cmp.Or(override.MaxDeltaNorm, previous.MaxDeltaNorm),
				QuantizerStep: cmp.Or(override.QuantizerStep, previous.QuantizerStep),
				FractionBits:  cmp.Or(override.FractionBits, previous.FractionBits),
			}
		}
	}
	return resolved, nil
}

// matchTensors returns the sorted names that match any pattern. A pattern without a match is an error.
func matchTensors(tensors []model.NamedTensor, patterns ...string) ([]string, error) {
	names := map[string]bool{}
	for _, pattern := range patterns {
		expression := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + "$")
		hasMatch := false
		for _, tensor := range tensors {
			if expression.MatchString(tensor.Name) {
				names[tensor.Name], hasMatch = true, true
			}
		}
		if !hasMatch {
			return nil, fmt.Errorf("pattern %q matches no tensor in the weights", pattern)
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}

func describeTensor(tensor model.NamedTensor, kind apiv1.TensorKind, options tensorOptions) (*apiv1.Tensor, error) {
	defaultRMS, defaultStep := defaultAveragedRMS, defaultAveragedStep
	if kind == apiv1.TensorKind_TENSOR_KIND_PER_MEMBER {
		defaultRMS, defaultStep = defaultPerMemberRMS, defaultPerMemberStep
	}
	norm := cmp.Or(options.MaxDeltaNorm, defaultRMS*math.Sqrt(float64(len(tensor.Values))))
	fractionBits := int(options.FractionBits)
	if fractionBits == 0 { // Reduce the precision until the norm bound is representable.
		for fractionBits = defaultFractionBits; fractionBits > 1 && math.Ldexp(norm, fractionBits) > model.MaxDeltaNorm; {
			fractionBits--
		}
	}
	if limit := math.Ldexp(model.MaxDeltaNorm, -fractionBits); norm < 0 || norm > limit {
		return nil, fmt.Errorf("max_delta_norm is %g, expected a positive value of at most %g with %d fraction_bits",
			norm, limit, fractionBits)
	}
	step := cmp.Or(options.QuantizerStep, defaultStep)
	if step < 0.001 || step > 100 {
		return nil, fmt.Errorf("quantizer_step is %g, expected 0.001 to 100", step)
	}
	entry := &apiv1.Tensor{
		Name: tensor.Name, Kind: kind, FractionBits: uint32(fractionBits),
		MaxDeltaNorm: uint64(math.Ldexp(norm, fractionBits)), QuantizerStepPermille: uint32(math.Round(step * 1000)),
	}
	for _, dimension := range tensor.Shape {
		entry.Shape = append(entry.Shape, uint32(dimension))
	}
	return entry, nil
}
