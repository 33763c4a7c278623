package model

import (
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// NamedTensor is a tensor in row-major order.
type NamedTensor struct {
	Name   string
	Shape  []int
	Values []float32
}

// Layout is a validated model. It is immutable and safe for concurrent use.
type Layout struct {
	manifest                  *apiv1.Manifest
	digest                    []byte
	shared, row               tensorSet
	phases                    []tensorSet
	initialShared, initialRow []int32
	// roundCounts, by phase, and isSealed are the plan. See ResolvePlan.
	roundCounts []uint32
	isSealed    bool
}

// NewModel returns a model whose initial weights are shared and row: the values of the averaged and of the per-member
// tensors, each concatenated in manifest order.
func NewModel(manifest *apiv1.Manifest, shared, row []float32) (*apiv1.Model, error) {
	layout, err := indexManifest(manifest)
	if err != nil {
		return nil, err
	}
	if err := CheckTensorNames(manifest); err != nil {
		return nil, err
	}
	sharedVector, err := layout.shared.convertToFixedPoint(shared)
	if err != nil {
		return nil, fmt.Errorf("model %q, averaged tensors: %w", manifest.GetName(), err)
	}
	rowVector, err := layout.row.convertToFixedPoint(row)
	if err != nil {
		return nil, fmt.Errorf("model %q, per-member tensors: %w", manifest.GetName(), err)
	}
	return &apiv1.Model{
		Manifest: layout.manifest, InitialShared: layout.shared.encodeExact(sharedVector),
		InitialRow: layout.row.encodeExact(rowVector),
	}, nil
}

// NewLayout validates the manifest and the initial weights of model.
func NewLayout(model *apiv1.Model) (*Layout, error) {
	layout, err := indexManifest(model.GetManifest())
	if err != nil {
		return nil, err
	}
	if layout.initialShared, err = layout.shared.decodeExact(model.GetInitialShared()); err != nil {
		return nil, fmt.Errorf("model %q, initial_shared: %w", layout.manifest.GetName(), err)
	}
	if layout.initialRow, err = layout.row.decodeExact(model.GetInitialRow()); err != nil {
		return nil, fmt.Errorf("model %q, initial_row: %w", layout.manifest.GetName(), err)
	}
	layout.digest = hashModel(model)
	return layout, nil
}

// indexManifest returns a layout without initial weights and digest.
func indexManifest(manifest *apiv1.Manifest) (*Layout, error) {
	if err := validateManifest(manifest); err != nil {
		return nil, fmt.Errorf("manifest of model %.80q: %w", manifest.GetName(), err)
	}
	layout := &Layout{manifest: proto.CloneOf(manifest), phases: make([]tensorSet, len(manifest.GetPhases()))}
	for _, tensor := range layout.manifest.GetTensors() {
		kind := layout.getKindSet(tensor.GetKind() == apiv1.TensorKind_TENSOR_KIND_PER_MEMBER)
		located := tensorRange{Tensor: tensor, start: kind.vectorSize, size: countWeights(tensor)}
		kind.addTensor(located)
		kind.vectorSize += located.size
		for i, phase := range manifest.GetPhases() {
			if slices.Contains(phase.GetTensors(), tensor.GetName()) {
				layout.phases[i].addTensor(located)
			}
		}
	}
	for i, phase := range manifest.GetPhases() {
		layout.roundCounts = append(layout.roundCounts, phase.GetRoundCount())
		layout.phases[i].vectorSize = layout.getKindSet(layout.IsPerMember(uint32(i))).vectorSize
	}
	if err := layout.CheckBudget(apiv1.MaxBudgetBytes); err != nil {
		return nil, err
	}
	return layout, nil
}

// GetManifest returns the manifest, which the caller must not change.
func (l *Layout) GetManifest() *apiv1.Manifest { return l.manifest }

// GetDigest returns the SHA-256 of the manifest and the initial weights.
func (l *Layout) GetDigest() []byte { return l.digest }

// CountWeights returns the number of weights in a delta of the phase.
func (l *Layout) CountWeights(phase uint32) int { return l.phases[phase].weightCount }

// CheckBudget returns an error if budgetBytes is too small for a delta of some phase.
func (l *Layout) CheckBudget(budgetBytes int) error {
	for i := range l.phases {
		if _, err := l.getTensorSet(uint32(i), budgetBytes); err != nil {
			return err
		}
	}
	return nil
}

// getTensorSet returns the tensors of phase, provided that their delta can fit budgetBytes.
func (l *Layout) getTensorSet(phase uint32, budgetBytes int) (*tensorSet, error) {
	if phase >= uint32(len(l.phases)) {
		return nil, fmt.Errorf("model %q has no phase %d: its phases are 0 to %d", l.manifest.GetName(), phase, len(l.phases)-1)
	}
	if err := l.phases[phase].checkBudget(budgetBytes); err != nil {
		return nil, fmt.Errorf("model %q, phase %d: %w", l.manifest.GetName(), phase, err)
	}
	return &l.phases[phase], nil
}

func (l *Layout) getKindSet(isPerMember bool) *tensorSet {
	if isPerMember {
		return &l.row
	}
	return &l.shared
}

func (s *tensorSet) convertToFixedPoint(values []float32) ([]int32, error) {
	if len(values) != s.vectorSize {
		return nil, fmt.Errorf("got %d values, expected %d", len(values), s.vectorSize)
	}
	vector := make([]int32, s.vectorSize)
	for _, tensor := range s.tensors {
		scale := math.Ldexp(1, int(tensor.GetFractionBits()))
		for i, value := range values[tensor.start : tensor.start+tensor.size] {
			scaled := math.RoundToEven(float64(value) * scale)
			if math.IsNaN(scaled) || math.Abs(scaled) > maxMagnitude {
				return nil, fmt.Errorf("tensor %q has %v at index %d, and fraction_bits %d allows finite magnitudes up to %v",
					tensor.GetName(), value, i, tensor.GetFractionBits(), maxMagnitude/scale)
			}
			vector[tensor.start+i] = int32(scaled)
		}
	}
	return vector, nil
}

func (s *tensorSet) convertToFloat(vector []int32) []float32 {
	values := make([]float32, s.vectorSize)
	for _, tensor := range s.tensors {
		unit := float32(math.Ldexp(1, -int(tensor.GetFractionBits())))
		for i, value := range tensor.sliceValues(vector) {
			values[tensor.start+i] = float32(value) * unit
		}
	}
	return values
}

// encodeExact returns the checkpoint encoding of vector.
func (s *tensorSet) encodeExact(vector []int32) []byte {
	stepCodes := make([]int, len(s.tensors))
	for i, tensor := range s.tensors {
		if slices.ContainsFunc(tensor.sliceValues(vector), func(value int32) bool { return value != 0 }) {
			stepCodes[i] = 1
		}
	}
	return s.encodePayload(vector, roundToNearest, stepCodes)
}

func (s *tensorSet) decodeExact(payload []byte) ([]int32, error) {
	vector := make([]int32, s.vectorSize)
	if _, refusal := s.addPayloads(vector, checkpointPayload, payload); refusal != nil {
		return nil, refusal
	}
	return vector, nil
}
