package gan

import (
	"fmt"
	"math"
	"math/rand/v2"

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
	headStepPermille  = 100
	maxHeadDeltaRMS   = 4 // A statistic of ink in [0, 1] under filters of norm 1 to 1.4 has an RMS below 1.
	roundTimeoutMs    = 30_000
)

// GetModels returns the built-in models with their initial weights, which are the same on every architecture.
func GetModels() []*apiv1.Model {
	var models []*apiv1.Model
	for _, config := range builtInConfigs {
		built, err := createModel(config)
		if err != nil {
			panic(fmt.Sprintf("gan: built-in model %s is invalid: %v", config.Name, err))
		}
		models = append(models, built)
	}
	return models
}

func createModel(config *Config) (*apiv1.Model, error) {
	initial := newTrunk(config, 0)
	initial.initializeWeights(rand.New(rand.NewPCG(0, 0)))
	manifest := &apiv1.Manifest{Name: config.Name, RoundTimeoutMs: roundTimeoutMs, Phases: []*apiv1.Phase{
		trunkPhase: {RoundCount: uint32(config.TrunkRoundCount)},
		headPhase:  {RoundCount: uint32(config.HeadRoundCount)},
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
	// An Adam step moves a weight by about the learning rate; the factor leaves room for outliers and quantization.
	maxTrunkDeltaRMS := 4 * float64(config.TrunkRate) * float64(config.TrunkStepCount)
	for _, tensor := range initial.listTensors() {
		addTensor(trunkPhase, tensor, apiv1.TensorKind_TENSOR_KIND_AVERAGED, maxTrunkDeltaRMS, trunkStepPermille)
	}
	head := model.NamedTensor{Name: "head", Shape: []int{config.ProjectionSize, regionCount}, Values: make([]float32, config.getHeadLength())}
	addTensor(headPhase, head, apiv1.TensorKind_TENSOR_KIND_PER_MEMBER, maxHeadDeltaRMS, headStepPermille)
	return model.NewModel(manifest, initial.getWeights(), head.Values)
}
