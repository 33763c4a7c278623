package retired

import (
	"fmt"
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// Indices of the phases in the manifest.
const (
	trunkPhase = iota
	headPhase
)

const (
	fractionBits      = 20
	trunkStepPermille = 2000
	// A coarse step hides the contribution of any one sketch to a head.
	headStepPermille = 150
	// A statistic of ink in [0, 1] under filters of norm 1 has an RMS below 2.
	maxHeadDeltaRMS = 2
	// A round moves a trunk weight by at most about the sum of its learning rates, which leaves room for quantization.
	maxTrunkDeltaRMS = 0.1
)

// GetModels returns the built-in models with their initial weights, which are the same on every architecture.
func GetModels() []*apiv1.Model {
	var models []*apiv1.Model
	for _, config := range builtInConfigs {
		built, err := config.CreateModel()
		if err != nil {
			panic(fmt.Sprintf("gan: built-in model %s is invalid: %v", config.Name, err))
		}
		models = append(models, built)
	}
	return models
}

// CreateModel returns the manifest and the initial weights.
func (c *Config) CreateModel() (*apiv1.Model, error) {
	initial := newTrunk(c)
	initial.initializeWeights(c.HasRandomTrunk)
	manifest := &apiv1.Manifest{Name: c.Name, RoundTimeoutMs: c.RoundTimeoutMs, Phases: []*apiv1.Phase{
		trunkPhase: {RoundCount: uint32(c.TrunkRoundCount)},
		headPhase:  {RoundCount: 1},
	}}
	addTensor := func(phase int, tensor model.NamedTensor, kind apiv1.TensorKind, maxDeltaRMS float64, stepPermille uint32) {
		entry := &apiv1.Tensor{
			Name: tensor.Name, Kind: kind, FractionBits: fractionBits, QuantizerStepPermille: stepPermille,
			MaxDeltaNorm: uint64(maxDeltaRMS * math.Sqrt(float64(len(tensor.Values))) * (1 << fractionBits)),
		}
		for _, dimension := range tensor.Shape {
			entry.Shape = append(entry.Shape, uint32(dimension))
		}
		manifest.Tensors = append(manifest.Tensors, entry)
		manifest.Phases[phase].Tensors = append(manifest.Phases[phase].Tensors, tensor.Name)
	}
	for _, tensor := range initial.listTensors() {
		addTensor(trunkPhase, tensor, apiv1.TensorKind_TENSOR_KIND_AVERAGED, maxTrunkDeltaRMS, trunkStepPermille)
	}
	head := model.NamedTensor{Name: "head", Shape: []int{c.getHeadLength()}, Values: make([]float32, c.getHeadLength())}
	addTensor(headPhase, head, apiv1.TensorKind_TENSOR_KIND_PER_MEMBER, maxHeadDeltaRMS, headStepPermille)
	return model.NewModel(manifest, initial.getWeights(), head.Values)
}
