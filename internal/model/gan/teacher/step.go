package teacher

import (
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// shardCount divides batchSize. A step always has these shards, so its result does not depend on the number of threads. Two cost no
// more CPU time than one, and four 15% more.
const shardCount = 2

// shard trains replicas of the networks on its part of each batch.
type shard struct {
	teacher *Teacher
	// frozenCritic judges the teacher's sketches, and critic is trained.
	frozenCritic, critic *critic
	tape, criticTape     nn.Tape
	random               *rand.Rand
	fakes                *nn.Tensor
	// crop is a reused buffer.
	crop []uint8
}

// batch holds the same random crops of prepared photos, of their registered sketches and of the sketches as drawn, and the teacher's sketches.
type batch struct {
	inputs
	targets, reals, fakes *nn.Tensor
	// pairIndices holds the pair of each crop.
	pairIndices []int
}

// createShards follows any change of which parameters are trainable.
func (r *run) createShards() {
	for range shardCount {
		created := &shard{teacher: newTeacher(r.live.size, r.live.hasLayout), frozenCritic: newCritic(), critic: newCritic()}
		r.live.ListParameters().AddReplicas(created.teacher.ListParameters())
		r.critic.parameters.AddReplicas(created.critic.parameters)
		r.critic.parameters.AddReplicas(created.frozenCritic.parameters)
		created.frozenCritic.parameters.SetTrainable(false)
		created.tape.AllowsApproximation, created.criticTape.AllowsApproximation = true, true
		r.shards = append(r.shards, created)
	}
}

// selectShard returns a shard's part of the values of a batch.
func selectShard(values []float32, index int) []float32 {
	return values[index*len(values)/shardCount:][:len(values)/shardCount]
}

// wrapShard returns a shard's part of a batch as a constant of tape, or nil if whole is nil.
func wrapShard(tape *nn.Tape, whole *nn.Tensor, index int) *nn.Tensor {
	if whole == nil {
		return nil
	}
	shape := whole.Shape
	shape.BatchSize /= shardCount
	return tape.WrapValues(shape, selectShard(whole.Values, index))
}

// trainStep updates the generator, the critic and the moving average once.
func (r *run) trainStep(team *training.Team) {
	r.tape.Reset()
	b := batch{inputs: r.live.newInputs(&r.tape, batchSize, min(cropSize, r.pairs.Size)), pairIndices: make([]int, batchSize)}
	shape := b.photos.WithChannels(1)
	b.targets, b.reals, b.fakes = r.tape.NewInput(shape), r.tape.NewInput(shape), r.tape.NewVariable(shape)
	gradients := r.tape.GetGradients(b.fakes)
	team.Run(shardCount, func(index int) { r.generateShard(index, b) })
	team.Run(1+shardCount, func(index int) {
		if index == 0 {
			r.addToneLosses(b)
		} else {
			r.shards[index-1].addCriticGradients(index-1, b)
		}
	})
	team.Run(shardCount, func(index int) {
		s := r.shards[index]
		nn.AddScaledValues(s.tape.GetGradients(s.fakes), selectShard(gradients, index), 1)
		s.tape.Backpropagate()
	})
	r.optimizer.ApplyStepInParallel(unet.ComputeRateFactor(r.stepIndex, r.plan.stepCount), team.Run)
	r.stepIndex++
	rate, averages := min(1, max(averagingRate, 8/float32(r.stepIndex))), r.average.ListParameters()
	for index, parameter := range r.live.ListParameters() {
		nn.CombineValues(averages[index].Values, averages[index].Values, 1-rate, parameter.Values, rate)
	}
}

// generateShard fills a shard's part of b, and adds the generator's adversarial loss.
func (r *run) generateShard(index int, b batch) {
	s, count := r.shards[index], batchSize/shardCount
	s.random = rand.New(rand.NewPCG(r.options.Seed, uint64(r.stepIndex*shardCount+index)+1))
	s.tape.Reset()
	for image := index * count; image < (index+1)*count; image++ {
		r.sampleCrop(b, image, s)
	}
	crops := inputs{wrapShard(&s.tape, b.photos, index), wrapShard(&s.tape, b.positions, index)}
	s.fakes = s.teacher.generateSketches(&s.tape, crops, r.matchTileOffsets(wrapShard(&s.tape, b.targets, index), s.random), s.random)
	copy(selectShard(b.fakes.Values, index), s.fakes.Values)
	// The adversarial loss fades in, once the generator draws lines and the critic tells them from real ones.
	if ramp := min(1, 10*float32(r.stepIndex)/float32(r.plan.stepCount)-0.5); ramp > 0 {
		s.frozenCritic.addLoss(&s.tape, s.fakes, 1, ramp*adversarialWeight/shardCount, s.random)
	}
}

// maxCropRetryCount leaves a few crops of the backdrop, from which the teacher learns blank paper and marks beside the garment.
const maxCropRetryCount = 3

func (r *run) sampleCrop(b batch, image int, s *shard) {
	size, side, random := r.pairs.Size, b.photos.Width, s.random
	index, top, left := random.IntN(len(r.registered)), random.IntN(size-side+1), random.IntN(size-side+1)
	for retry := 0; r.options.HasLayout && retry < maxCropRetryCount && r.prepared[index].isBackdrop(top, left, side); retry++ {
		top, left = random.IntN(size-side+1), random.IntN(size-side+1)
	}
	b.pairIndices[image], s.crop = index, r.prepared[index].expandCrop(s.crop, top, left, side)
	b.loadCrop(image, s.crop, side, 0, 0)
	for y := range side {
		start := (top+y)*size + left
		convertInk(b.targets.Values[b.targets.GetOffset(image, y, 0):], r.registered[index][start:][:side])
		convertInk(b.reals.Values[b.reals.GetOffset(image, y, 0):], r.pairs.GetSketch(index)[start:][:side])
	}
}

func (s *shard) addCriticGradients(index int, b batch) {
	for label, sketches := range []*nn.Tensor{b.fakes, b.reals} {
		s.criticTape.Reset()
		s.critic.addLoss(&s.criticTape, wrapShard(&s.criticTape, sketches, index), float32(label), 1.0/shardCount, s.random)
		s.criticTape.Backpropagate()
	}
}
