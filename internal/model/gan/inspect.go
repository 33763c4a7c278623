package gan

import (
	"context"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// BaseView exposes the private parts of a base to the leakage measurement, which runs outside an agent.
type BaseView struct{ *trainer }

// InspectBase returns a view of a result of Pretrain. The view is also a trainer.
func (c *Config) InspectBase(encodedBase []byte) (BaseView, error) {
	styleTrainer, err := c.NewTrainer(encodedBase)
	if err != nil {
		return BaseView{}, err
	}
	return BaseView{styleTrainer.(*trainer)}, nil
}

// Prepare returns photo as the networks take it.
func (v BaseView) Prepare(photo []uint8) []uint8 {
	return v.config.appendLayout(v.base.preparer.Prepare(photo))
}

// Draw returns the teacher's sketch of a prepared photo.
func (v BaseView) Draw(prepared []uint8, seed uint64) []uint8 {
	return v.base.teacher.Draw(prepared, seed)
}

// WithOneSample returns a view whose rounds train on one sample alone, and there only on the central crops.
func (v BaseView) WithOneSample(prepared, sketch []uint8) BaseView {
	const cropRange = 4
	size, changed := v.config.ImageSize, *v.base
	side, channelCount := min(size, v.config.CropSize+cropRange), len(prepared)/len(sketch)
	changed.samples = v.config.newSampleSet(minPairCount, side)
	for row := range minPairCount * side {
		start := ((size-side)/2+row%side)*size + (size-side)/2
		copy(changed.samples.photos[row*side*channelCount:], prepared[start*channelCount:][:side*channelCount])
		copy(changed.samples.sketches[row*side:], sketch[start:][:side])
	}
	return BaseView{&trainer{config: v.config, base: &changed}}
}

// TrainDistanceBranch returns a new deposit in which only the distance branch is trained.
func (v BaseView) TrainDistanceBranch(ctx context.Context, seed uint64, stepCount int) (training.Deposit, error) {
	w := v.config.acquireWorkspace(seed, 0)
	defer w.releaseTape()
	deposit := w.initializeDeposit()
	err := w.newDepositState(deposit, v.base.samples).trainDistanceBranch(ctx, schedule{length: stepCount})
	return exportDeposit(deposit), err
}

// LoadDistanceBranch returns a function that measures the distance of a view's first sample under deposit.
func (c *Config) LoadDistanceBranch(deposit training.Deposit) (measureDistance func(BaseView) float64, err error) {
	discriminator, err := c.loadDeposit(deposit)
	filters := network.NewSketchFilters(c.ToneWindow)
	return func(v BaseView) float64 {
		tape := nn.AcquireTape()
		defer nn.ReleaseTape(tape)
		sample := v.base.samples.sampleRange(tape, 0, 1, 1, c.CropSize, rand.New(rand.NewPCG(0, 0)))
		return float64(tape.AddSquaredError(discriminator.EmbedPhotos(tape, sample.photos), filters.EmbedSketches(tape, sample.sketches), 0))
	}, err
}
