package teacher

import (
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// A step trains on shardCount crops of cropSize pixels. It always has these shards, so its result does not depend on the number of threads.
const shardCount, cropSize = 4, 64

// shard trains replicas of the networks on one crop. It only reads the run, so the shards of a step do not wait for each other.
type shard struct {
	*run
	teacher *Teacher
	// frozenCritic judges the teacher's sketches, and trainedCritic receives gradients.
	frozenCritic, trainedCritic *critic
	// tape and random are valid during one step.
	tape   *nn.Tape
	random *rand.Rand
	// These fields hold the shard's measurements until mergeStatistics adds them to the run.
	measuredInks [2]float32
	lineInks     []float32
	regionLosses []regionLoss
	blockErrors  []blockError
	measuredCrop cropError
	// criticInput is a reused buffer.
	criticInput []float32
}

// newShard follows any change of which parameters are trainable.
func (r *run) newShard() *shard {
	s := &shard{run: r, teacher: newTeacher(r.live.size, r.live.hasLayout), frozenCritic: newCritic(), trainedCritic: newCritic()}
	r.live.ListParameters().AddReplicas(s.teacher.ListParameters())
	r.critic.parameters.AddReplicas(s.trainedCritic.parameters)
	r.critic.parameters.AddReplicas(s.frozenCritic.parameters)
	s.frozenCritic.parameters.SetTrainable(false)
	return s
}

// trainStep updates the generator, the critic and the moving average once.
func (r *run) trainStep(team *training.Team) {
	team.Run(len(r.shards), func(index int) { r.shards[index].addGradients(index) })
	r.optimizer.ApplyStepInParallel(unet.ComputeRateFactor(r.stepIndex, r.plan.stepCount), func(count int, update func(index int)) {
		team.Run(1+count, func(index int) {
			if index > 0 {
				update(index - 1)
				return
			}
			for _, s := range r.shards {
				s.mergeStatistics()
			}
		})
	})
	r.stepIndex++
	rate, averages := min(1, max(averagingRate, 8/float32(r.stepIndex))), r.average.ListParameters()
	for index, parameter := range r.live.ListParameters() {
		nn.CombineValues(averages[index].Values, averages[index].Values, 1-rate, parameter.Values, rate)
	}
}

// addGradients adds the gradients of all losses on the shard's crop to its replicas. The optimizer normalizes their sum.
func (s *shard) addGradients(index int) {
	// A thread that runs several shards gets the same tape, whose memory is then in its caches.
	s.tape, s.random = nn.AcquireTape(), rand.New(rand.NewPCG(s.options.Seed, uint64(s.stepIndex*shardCount+index)+1))
	defer nn.ReleaseTape(s.tape)
	s.tape.Reset()
	s.tape.AllowsApproximation = true
	e := s.sampleExample()
	nn.Parameters{s.teacher.tile}.SetTrainable(!s.isTileFixed && s.stepIndex%s.plan.tileInterval == 0)
	fakes := s.teacher.generateSketches(s.tape, e.inputs, s.matchTileOffsets(e.targets, s.random), s.random)
	s.addToneLosses(e, fakes)
	// The adversarial loss fades in, once the generator draws lines and the critic tells them from real ones.
	if ramp := min(1, 10*float32(s.stepIndex)/float32(s.plan.stepCount)-0.5); ramp > 0 {
		s.frozenCritic.addLoss(s.tape, fakes, 0, ramp*adversarialWeight, s.random)
	}
	s.tape.Backpropagate()
	s.addCriticGradients(fakes, e.reals)
}

// addCriticGradients takes the same crops of generated and real sketches. With other crops, or fewer, a wash gets a grain.
func (s *shard) addCriticGradients(fakes, reals *nn.Tensor) {
	shape, fakeCount := fakes.Shape, fakes.BatchSize
	shape.BatchSize, s.criticInput = 2*fakeCount, append(append(s.criticInput[:0], fakes.Values...), reals.Values...)
	s.tape.Reset() // The critic then uses memory that is in the caches.
	s.trainedCritic.addLoss(s.tape, s.tape.WrapValues(shape, s.criticInput), fakeCount, 1, s.random)
	s.tape.Backpropagate()
}

// mergeStatistics adds the shard's measurements to the run.
func (s *shard) mergeStatistics() {
	s.mergeInkMeans()
	s.mergeLineInks()
	s.mergeRegionLosses()
	s.mergeBlockErrors()
	s.cropErrors.AddError(s.measuredCrop.cell, s.measuredCrop.loss)
}
