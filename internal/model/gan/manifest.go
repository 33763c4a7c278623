package gan

import (
	"fmt"
	"math"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

const (
	// fractionBits resolves weights of unit scale far below any quantizer step.
	fractionBits = 16
	// maxDeltaRMS is above the distance that a weight moves in a whole mix, so a mix may have any number of rounds.
	maxDeltaRMS = 4
)

// ListModels returns the built-in models with live rounds and then those with deposits, each from the smallest image size to the largest.
func ListModels() []training.Model { return listModels(func(*Config) {}) }

func listModels(modifyConfig func(*Config)) (models []training.Model) {
	definitions := ListDefinitions()
	for index, config := range slices.Concat(listConfigs(), listDepositConfigs()) {
		modifyConfig(config)
		models = append(models, config.NewModel(definitions[index]))
	}
	return models
}

// NewModel returns the model that an agent trains. definition is the result of CreateDefinition.
func (c *Config) NewModel(definition *apiv1.Model) training.Model {
	result := training.Model{Definition: definition, ImageSize: c.ImageSize, Pretrain: c.Pretrain, IgnoresParent: c.isColor()}
	if c.HasDeposits {
		result.NewDepositTrainer = c.NewDepositTrainer
	} else {
		result.NewTrainer = c.NewTrainer
	}
	return result
}

// ListDefinitions returns the built-in models' manifests and initial weights, which are the same on every architecture.
func ListDefinitions() (definitions []*apiv1.Model) {
	for _, definition := range getDefinitions() {
		definitions = append(definitions, definition.CloneVT())
	}
	return definitions
}

var getDefinitions = sync.OnceValue(func() (definitions []*apiv1.Model) {
	for _, config := range slices.Concat(listConfigs(), listDepositConfigs()) {
		definition, err := config.CreateDefinition()
		if err != nil {
			panic(fmt.Sprintf("gan: built-in model %s is invalid: %v", config.Name, err))
		}
		definitions = append(definitions, definition)
	}
	return definitions
})

// newInitialDiscriminator returns the public initial trunk with a head of zeros.
func (c *Config) newInitialDiscriminator() *network.Discriminator {
	discriminator := network.NewDiscriminator(c.Discriminator)
	discriminator.InitializeTrunk()
	return discriminator
}

// CreateDefinition returns the manifest and the initial weights.
func (c *Config) CreateDefinition() (*apiv1.Model, error) {
	var discriminator interface {
		ListTrunk() nn.Parameters
		ListHead() nn.Parameters
	} = c.newInitialDiscriminator()
	if c.HasDeposits {
		discriminator = c.newDeposit()
	}
	manifest := &apiv1.Manifest{Name: c.Name, RoundTimeoutMs: c.RoundTimeoutMs, MomentumPermille: c.MomentumPermille}
	addPhase := func(parameters nn.Parameters, kind apiv1.TensorKind, roundCount int, stepPermille uint32) []float32 {
		phase := &apiv1.Phase{RoundCount: uint32(roundCount)}
		for _, tensor := range network.ListTensors(parameters) {
			entry := &apiv1.Tensor{
				Name: tensor.Name, Kind: kind, FractionBits: fractionBits, QuantizerStepPermille: stepPermille,
				MaxDeltaNorm: maxDeltaRMS << fractionBits * uint64(math.Ceil(math.Sqrt(float64(len(tensor.Values))))),
			}
			for _, dimension := range tensor.Shape {
				entry.Shape = append(entry.Shape, uint32(dimension))
			}
			manifest.Tensors, phase.Tensors = append(manifest.Tensors, entry), append(phase.Tensors, tensor.Name)
		}
		manifest.Phases = append(manifest.Phases, phase)
		return parameters.AppendValues(nil)
	}
	trunk := addPhase(discriminator.ListTrunk(), apiv1.TensorKind_TENSOR_KIND_AVERAGED, c.RoundCount, c.TrunkStepPermille)
	head := addPhase(discriminator.ListHead(), apiv1.TensorKind_TENSOR_KIND_PER_MEMBER, 1, c.HeadStepPermille)
	return model.NewModel(manifest, trunk, head)
}
