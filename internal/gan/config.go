// Package gan is the built-in model: a federated GAN that learns to sketch garments in the styles of a cohort's members.
// docs/method.md explains the method. Its stages are:
//
//  1. Once per style, a private teacher learns from the studio's pairs, and draws the only sketches that later stages see.
//  2. In the rounds, each member trains the discriminator on its teacher's sketches and against a live local generator.
//     The coordinator averages the trunk. The head stays with the member until the end, and then goes to the requester.
//  3. The requester trains one generator per partner against that partner's discriminator.
//  4. Drawing blends the members' sketches, so other weights need no training.
package gan

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/retired"
)

// DefaultModelName is the model of the smallest images.
const DefaultModelName = "sketch16-v2"

// Config defines a model and its training. Name pins the image size and the architectures, because studios exchange and
// store weights by that name. journal/gan-method.md has the measurements behind the values.
type Config struct {
	Name      string
	ImageSize int
	// Teacher is the architecture of the teacher of a gray model. Package teacher defines that of a color model.
	Teacher, Generator, Discriminator network.Architecture
	// PlaneSize is the period of the generators' noise planes, and ToneWindow the argument of network.NewSketchFilters.
	PlaneSize, ToneWindow int

	RoundTimeoutMs uint64
	RoundCount     int
	// The quantizer steps are in thousandths of a tensor's RMS.
	MomentumPermille, TrunkStepPermille, HeadStepPermille uint32

	// A step trains on BatchSize crops of CropSize pixels.
	BatchSize, CropSize int
	// The teacher of a gray model trains on at most MaxPairCount pairs. Every teacher then draws SampleCount photos.
	MaxPairCount, SampleCount int
	// TeacherStepCount of 0 selects the default of package teacher.
	TeacherStepCount int
	// CriticRunCount is the number of generators, of GeneratorStepCount steps each, against which a style's critic is pretrained.
	CriticRunCount int
	// A head is final after HeadStepCount steps, of which the last LiveStepCount have a live generator.
	HeadStepCount, LiveStepCount int
	// FinalStepCount of those steps follow the rounds, and adapt the head to the final trunk.
	FinalStepCount     int
	GeneratorStepCount int

	// HasNoFakes is a control for `sketchmix ablate`: no uploaded weight is trained against a generator, and the requester
	// uses the distance branch alone. Dashes and hatches then turn gray.
	HasNoFakes bool
}

func newArchitecture(gateWidth int, levels ...network.Level) network.Architecture {
	return network.Architecture{InputKernelSize: 4, Levels: levels, GateWidth: gateWidth}
}

func newLevel(width, blockCount int) network.Level {
	return network.Level{Width: width, BlockCount: blockCount}
}

func listConfigs() []*Config {
	small := Config{
		Name: DefaultModelName, ImageSize: 16, PlaneSize: 24, ToneWindow: 3,
		Teacher:        newArchitecture(16, newLevel(16, 1), newLevel(16, 1)),
		Generator:      newArchitecture(0, newLevel(16, 1), newLevel(16, 1)),
		Discriminator:  newArchitecture(16, newLevel(16, 1), newLevel(16, 1)),
		RoundTimeoutMs: 30_000, RoundCount: 10, MomentumPermille: 500, TrunkStepPermille: 2000, HeadStepPermille: 60,
		BatchSize: 2, CropSize: 16, MaxPairCount: 2048, SampleCount: 1024, TeacherStepCount: 2000, CriticRunCount: 3,
		HeadStepCount: 500, LiveStepCount: 80, FinalStepCount: 40, GeneratorStepCount: 300,
	}
	medium := small
	medium.Name, medium.ImageSize, medium.CropSize, medium.RoundTimeoutMs = "sketch32-v2", 32, 32, 60_000
	medium.Teacher, medium.TeacherStepCount = newArchitecture(32, newLevel(32, 1), newLevel(32, 2)), 4000
	medium.RoundCount, medium.HeadStepCount, medium.GeneratorStepCount = 16, 800, 400
	large := medium
	large.Name, large.ImageSize, large.RoundTimeoutMs, large.PlaneSize = "sketch128-v2", 128, 120_000, 60
	large.Generator = newArchitecture(16, newLevel(32, 1), newLevel(32, 1))
	large.Discriminator = newArchitecture(32, newLevel(32, 1), newLevel(32, 1))
	large.BatchSize, large.CropSize, large.SampleCount, large.TeacherStepCount = 4, 40, 256, 0
	large.HeadStepCount, large.GeneratorStepCount = 1200, 800
	largest := large
	largest.Name, largest.ImageSize, largest.CropSize, largest.SampleCount = "sketch256-v2", 256, 64, 128
	return []*Config{&small, &medium, &large, &largest}
}

// GetConfig returns a copy of a built-in model's configuration, or false for a retired or an external model.
func GetConfig(modelName string) (*Config, bool) {
	configs := listConfigs()
	index := slices.IndexFunc(configs, func(config *Config) bool { return config.Name == modelName })
	if index < 0 {
		return nil, false
	}
	return configs[index], true
}

// GetImageSize returns the width and height in pixels of a built-in or retired model's images, or false for any other model.
func GetImageSize(modelName string) (int, bool) {
	if config, isFound := GetConfig(modelName); isFound {
		return config.ImageSize, true
	}
	return retired.GetImageSize(modelName)
}

// ShortenTraining reduces every stage to a few steps, for tests that do not judge the sketches. The manifest stays the same.
func (c *Config) ShortenTraining() {
	c.MaxPairCount, c.SampleCount, c.TeacherStepCount, c.CriticRunCount = 32, 32, 40, 1
	c.HeadStepCount, c.LiveStepCount, c.FinalStepCount, c.GeneratorStepCount = 4*c.RoundCount+4, 8, 4, 30
}

func (c *Config) isColor() bool { return dataset.GetModelChannelCount(c.ImageSize) > 1 }
