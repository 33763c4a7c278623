// Package retired holds the built-in sketch model and its training. docs/method.md explains the method.
//
// Every photo is divided into soft regions around the garment's outline. The discriminator is a shared trunk of
// convolutions on the sketch, whose channels are pooled to means and standard deviations within each region and then
// projected, and one head per studio: that studio's statistics. The generator has one style per studio, which draws a
// weighted sum of the regions and modulates it with waves and noise. A mix has three stages:
//
//  1. Adversarial rounds. The trunk learns to separate each studio's sketches from those of a local probe style, which
//     learns to match their statistics. Only the trunk is returned.
//  2. One head round. On the frozen trunk, each studio returns its statistics.
//  3. The requester fits a style to each other member's head. A blend is the weighted mean of the styles' sketches.
package retired

import "slices"

// DefaultModelName is the model of a mix that names none.
const DefaultModelName = "sketch16-v1"

// Config defines a model and its training. Its name pins the architecture: studios exchange weights by that name.
type Config struct {
	Name           string
	ImageSize      int
	RoundTimeoutMs uint64

	// CorpusBatchCount bounds the sample of a studio's pairs that training uses, and HeadBatchCount that of a head.
	CorpusBatchCount, HeadBatchCount int
	// TrunkStepCount is per round.
	TrunkRoundCount, TrunkStepCount int
	// TrunkRate is the trunk's learning rate.
	TrunkRate float32
	// HasRandomTrunk replaces the lag filters among the initial weights with random ones. It is for the ablation table:
	// periodic textures come out worse (journal/trunk-design.md).
	HasRandomTrunk bool
	// StyleStepCount is the length of a style's learning rate schedule. A style that still improves gets up to
	// MaxExtraStageCount further stages of 16 steps.
	PretrainStepCount, StyleStepCount, MaxExtraStageCount int
}

func newBuiltInConfig(name string, imageSize int, roundTimeoutMs uint64) Config {
	return Config{
		Name: name, ImageSize: imageSize, RoundTimeoutMs: roundTimeoutMs,
		CorpusBatchCount: 64, HeadBatchCount: 16, TrunkRoundCount: 4, TrunkStepCount: 3, TrunkRate: 0.004,
		PretrainStepCount: 320, StyleStepCount: 96, MaxExtraStageCount: 12,
	}
}

var builtInConfigs = []Config{
	newBuiltInConfig(DefaultModelName, 16, 30_000),
	newBuiltInConfig("sketch32-v1", 32, 60_000),
	newBuiltInConfig("sketch64-v1", 64, 120_000),
}

// GetConfig returns a copy of a built-in model's configuration, or false for any other model.
func GetConfig(modelName string) (*Config, bool) {
	index := slices.IndexFunc(builtInConfigs, func(config Config) bool { return config.Name == modelName })
	if index < 0 {
		return nil, false
	}
	return new(builtInConfigs[index]), true
}

// GetImageSize returns the width and height in pixels of a built-in model's images, or false for any other model.
func GetImageSize(modelName string) (int, bool) {
	config, isFound := GetConfig(modelName)
	if !isFound {
		return 0, false
	}
	return config.ImageSize, true
}
