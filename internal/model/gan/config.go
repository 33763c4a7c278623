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
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/outline"
	"github.com/sketchmix/sketchmix/internal/model/retired"
)

// DefaultModelName is the model that a studio chooses for the smallest images.
const DefaultModelName = "sketch16-v3"

// Config defines a model and its training. Name pins the image size and the architectures, because studios exchange and
// store weights by that name. journal/gan-method.md has the measurements behind the values.
type Config struct {
	Name      string
	ImageSize int
	// HasDeposits is set for the -v3 models, whose styles train their discriminators once. The -v2 models have live rounds.
	HasDeposits bool
	// Teacher is the architecture of the teacher of a gray model. Package teacher defines that of a color model.
	Teacher, Generator, Discriminator network.Architecture
	// PlaneSize is the period of the generators' noise planes, and ToneWindow the argument of network.NewSketchFilters.
	PlaneSize, ToneWindow int
	// CandidateCount is the number of sketches per style from which drawing selects the one that lines up with the others.
	CandidateCount int

	RoundTimeoutMs uint64
	RoundCount     int
	// The quantizer steps are in thousandths of a tensor's RMS.
	MomentumPermille, TrunkStepPermille, HeadStepPermille uint32

	// A step trains on a batch of crops of CropSize pixels.
	DiscriminatorBatchSize, GeneratorBatchSize, CropSize int
	// The teacher of a gray model trains on at most MaxPairCount pairs. Every teacher then draws SampleCount photos.
	MaxPairCount, SampleCount int
	// KeptSampleCount, unless it is 0, limits the samples in a base. After the deposit, they only supply the crops of partners' generators.
	KeptSampleCount int
	// TeacherStepCount of 0 selects the default of package teacher.
	TeacherStepCount int
	// CriticRunCount is the number of generators, of GeneratorStepCount steps each, against which a style's critic is pretrained.
	CriticRunCount int
	// A partner takes RoundStepCount steps in all rounds together, the last LiveStepCount of them with a live generator. Its
	// head is final after HeadStepCount steps and LiveStepCount live ones. It takes those that it lacks on the final trunk.
	RoundStepCount, HeadStepCount, LiveStepCount int
	GeneratorStepCount                           int
	// DepositStepCount replaces RoundStepCount and HeadStepCount in a model with deposits.
	DepositStepCount int
	// StartsFromPublicDeposit starts a color model's distance branch from trained weights, which saves 30% of its steps. It is off only for the
	// training of those weights. See journal/deposit-roofline.md.
	StartsFromPublicDeposit bool

	// HasNoFakes is a control for `sketchmix ablate`: no uploaded weight is trained against a generator, and the requester
	// uses the distance branch alone. Dashes and hatches then turn gray.
	HasNoFakes bool
}

func listConfigs() []*Config {
	// A pair of levels has its widths and block counts at half and at a quarter of the image's size.
	newArchitecture := func(channelCount, fineWidth, fineCount, coarseWidth, coarseCount, gateWidth int) network.Architecture {
		levels := []network.Level{{Width: fineWidth, BlockCount: fineCount}, {Width: coarseWidth, BlockCount: coarseCount}}
		return network.Architecture{ChannelCount: channelCount, Levels: levels, GateWidth: gateWidth}
	}
	small := Config{
		Name: "sketch16-v2", ImageSize: 16, PlaneSize: 24, ToneWindow: 3, CandidateCount: 24,
		Teacher:        newArchitecture(outline.ChannelCount, 16, 2, 16, 1, 16),
		Generator:      newArchitecture(outline.ChannelCount, 16, 2, 16, 1, 16),
		Discriminator:  newArchitecture(outline.ChannelCount, 16, 1, 16, 1, 16),
		RoundTimeoutMs: 30_000, RoundCount: 10, MomentumPermille: 200, TrunkStepPermille: 2000, HeadStepPermille: 30,
		DiscriminatorBatchSize: 1, GeneratorBatchSize: 4, CropSize: 16,
		MaxPairCount: 2048, SampleCount: 768, TeacherStepCount: 4800, CriticRunCount: 3,
		RoundStepCount: 500, HeadStepCount: 240, LiveStepCount: 40, GeneratorStepCount: 270,
	}
	medium := small
	medium.Name, medium.ImageSize, medium.CropSize, medium.PlaneSize = "sketch32-v2", 32, 32, 36
	medium.Teacher = newArchitecture(outline.ChannelCount, 32, 1, 32, 2, 32)
	medium.Discriminator = newArchitecture(outline.ChannelCount, 32, 1, 16, 1, 32)
	medium.RoundTimeoutMs, medium.CandidateCount, medium.HeadStepPermille = 60_000, 12, 80
	medium.DiscriminatorBatchSize, medium.GeneratorBatchSize, medium.CriticRunCount = 2, 2, 4
	medium.RoundStepCount, medium.HeadStepCount, medium.LiveStepCount, medium.GeneratorStepCount = 500, 160, 25, 420
	large := medium
	large.Name, large.ImageSize, large.CropSize, large.PlaneSize = "sketch128-v2", 128, 40, 60
	large.Generator = newArchitecture(finder.ChannelCount, 32, 1, 32, 1, 16)
	large.Discriminator = newArchitecture(finder.ChannelCount, 32, 1, 32, 1, 32)
	large.RoundTimeoutMs, large.RoundCount, large.SampleCount, large.TeacherStepCount = 120_000, 16, 256, 0
	large.DiscriminatorBatchSize, large.GeneratorBatchSize = 4, 4
	large.RoundStepCount, large.HeadStepCount, large.LiveStepCount, large.GeneratorStepCount = 1200, 800, 150, 800
	large.CandidateCount = 1
	largest := large
	largest.Name, largest.ImageSize, largest.CropSize, largest.SampleCount = "sketch256-v2", 256, 64, 128
	largest.DiscriminatorBatchSize, largest.GeneratorBatchSize = 2, 2
	return []*Config{&small, &medium, &large, &largest}
}

// listDepositConfigs returns the -v3 models.
func listDepositConfigs() []*Config {
	configs := listConfigs()
	for _, config := range configs {
		config.Name, config.HasDeposits = strings.Replace(config.Name, "-v2", "-v3", 1), true
		if config.isColor() { // The gray models see whole images.
			config.Discriminator.ChannelCount += layout.PlaneCount
			config.Discriminator.HasLayout, config.KeptSampleCount = true, config.SampleCount*3/8
			// The noise planes have the period of a teacher's tile, so they hold its hatches exactly.
			config.PlaneSize, config.CropSize, config.GeneratorBatchSize = 48, 48, 2
		}
		config.Generator = config.Discriminator
		config.RoundCount, config.MomentumPermille, config.TrunkStepPermille, config.HeadStepPermille = 1, 0, 300, 80
		config.RoundStepCount, config.HeadStepCount, config.DepositStepCount, config.LiveStepCount = 0, 0, 2000, 100
		config.DiscriminatorBatchSize, config.CriticRunCount, config.GeneratorStepCount = 4, 8, 200
		if config.isColor() {
			config.StartsFromPublicDeposit, config.DepositStepCount, config.LiveStepCount, config.CriticRunCount = true, 1400, 50, 4
		}
	}
	return configs
}

// GetConfig returns a copy of a built-in model's configuration, or false for a retired or an external model.
func GetConfig(modelName string) (*Config, bool) {
	configs := slices.Concat(listConfigs(), listDepositConfigs())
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
	c.RoundStepCount, c.HeadStepCount, c.LiveStepCount, c.GeneratorStepCount = 4*c.RoundCount, 4*c.RoundCount, 4, 30
	c.DepositStepCount = min(c.DepositStepCount, 60)
}

func (c *Config) isColor() bool { return dataset.GetModelChannelCount(c.ImageSize) > 1 }
