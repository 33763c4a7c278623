// Package gan holds the built-in sketch model and its training.
//
// The discriminator is a shared trunk of convolutions on the sketch, whose channels are pooled to means and standard
// deviations within regions of the photo and then projected, and one head per studio: that studio's mean statistics.
// A mix has three stages:
//
//  1. Adversarial rounds. Each studio fits a local probe generator to its own statistics while the trunk learns to
//     separate the probe's sketches from real ones. Only the trunk is returned.
//  2. Head rounds. On the frozen trunk, each studio returns the running mean of its statistics.
//  3. The requester gives its pretrained generator one style vector per member, trains each against that member's head,
//     and refines their weighted mean into the blend.
package gan

// DefaultModelName is the model of a mix that names none.
const DefaultModelName = "sketch16-v1"

// Config defines a model and its training. Its name pins the architecture: studios exchange weights by that name.
type Config struct {
	Name      string
	ImageSize int

	TrunkWidth, TrunkDepth int
	// TrunkSlope is that of the trunk's leaky ReLU. A negative slope makes a channel's mean respond to texture amplitude.
	TrunkSlope float32
	// ProjectionSize is the number of values that a head keeps of each region's 2·TrunkWidth·TrunkDepth statistics.
	ProjectionSize int

	GeneratorWidth, GeneratorDepth int
	// TextureCount is the number of learned input planes per style. Each image gets a crop of them at a random offset of
	// up to TextureMargin pixels.
	TextureCount, TextureMargin int
	NoiseDeviation              float32

	TrunkRoundCount, HeadRoundCount int
	// TrunkStepCount and HeadBatchCount are per round.
	TrunkStepCount, HeadBatchCount                    int
	PretrainStepCount, StyleStepCount, BlendStepCount int

	// Learning rates.
	PretrainRate, ProbeRate, TrunkRate, StyleRate, BlendRate float32

	// Weights of the generator's losses: the distance to the head, the squared error to the requester's own sketch, and
	// the squared excess outside [0, 1].
	EnergyWeight, PixelWeight, RangeWeight float32
	// BatchMeanShare is the share of the energy that is computed on each style's batch mean instead of on single images.
	BatchMeanShare float32
}

// Decays of Adam in every stage but pretraining.
const adamMeanDecay, adamSquareDecay = 0.8, 0.99

var builtInConfigs = []*Config{{
	Name: DefaultModelName, ImageSize: 16,
	TrunkWidth: 16, TrunkDepth: 2, TrunkSlope: -0.5, ProjectionSize: 32,
	GeneratorWidth: 16, GeneratorDepth: 3, TextureCount: 3, TextureMargin: 4, NoiseDeviation: 0.2,
	TrunkRoundCount: 8, HeadRoundCount: 4, TrunkStepCount: 8, HeadBatchCount: 8,
	PretrainStepCount: 300, StyleStepCount: 576, BlendStepCount: 96,
	PretrainRate: 5e-3, ProbeRate: 8e-3, TrunkRate: 2e-3, StyleRate: 6e-3, BlendRate: 1.5e-3,
	EnergyWeight: 100, PixelWeight: 0.5, RangeWeight: 10, BatchMeanShare: 0.9,
}}

func findConfig(modelName string) (*Config, bool) {
	for _, config := range builtInConfigs {
		if config.Name == modelName {
			return config, true
		}
	}
	return nil, false
}

// GetImageSize returns the width and height in pixels of a built-in model's images, or false for any other model.
func GetImageSize(modelName string) (int, bool) {
	config, isFound := findConfig(modelName)
	if !isFound {
		return 0, false
	}
	return config.ImageSize, true
}

// getHeadLength returns the number of values in a head, whose shape is [ProjectionSize][regionCount].
func (c *Config) getHeadLength() int { return c.ProjectionSize * regionCount }
