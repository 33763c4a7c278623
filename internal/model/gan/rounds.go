package gan

import (
	"cmp"
	"context"
	"fmt"
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

const (
	// A trunk delta's RMS is a fixed multiple of that of a random walk of the round's steps. That is longer than the steps
	// themselves go, because the mean of nearly orthogonal deltas is short.
	partnerDeltaScale = 2.0
	// Nothing reads the requester's head, so its steps only add the features of its photos. Its delta stays above half of a
	// partner's, which the coordinator would otherwise clip in a cohort of two.
	requesterStepDivisor, requesterDeltaScale = 8, 0.6 * partnerDeltaScale
	// minFinalStepCount steps adapt every head to the last averaged update.
	minFinalStepCount = 15
)

// trainer trains the mixes of one style. It has no access to the style's pairs, only to what its teacher drew.
type trainer struct {
	config *Config
	base   *base
	// The caches are used only in a model with deposits. Their keys are the digests of an encoded generator, which includes the checksum
	// of the deposit's head, and of a deposit.
	statistics   digestCache[*sketchStatistics]
	layerSamples digestCache[[]nn.LayerSample]
}

// NewTrainer returns the trainer for a result of Pretrain. It keeps encodedBase, which must not change afterwards.
func (c *Config) NewTrainer(encodedBase []byte) (training.StyleTrainer, error) {
	decoded, err := c.decodeBase(encodedBase)
	if err != nil {
		return nil, err
	}
	return &trainer{config: c, base: decoded}, nil
}

func (t *trainer) checkModelName(modelName string) error {
	if modelName != t.config.Name {
		return fmt.Errorf("the task is for model %q, and the trainer for model %q", modelName, t.config.Name)
	}
	return nil
}

// TrainRound takes this round's share of the head's steps, and trains the trunk with it.
func (t *trainer) TrainRound(ctx context.Context, task *apiv1.RoundTask) (*apiv1.RoundResult, error) {
	if err := t.checkModelName(task.GetModel()); err != nil {
		return nil, err
	}
	w := t.config.acquireWorkspace(task.GetSeed(), task.GetHeadSeed())
	defer w.releaseTape()
	m, err := w.loadMemberState(t.base, task.GetShared(), task.GetLocalState(), task.GetHeadSeed())
	if err != nil {
		return nil, err
	}
	round, roundCount := int(task.GetVersion()), cmp.Or(int(task.GetRoundCount()), w.RoundCount)
	if round >= roundCount {
		return nil, fmt.Errorf("the task's version is %d, expected less than the round count %d", round, roundCount)
	}
	// The learning rates follow the mix's schedule, so a member that missed rounds does not disturb a nearly final trunk.
	stepCount, liveStepCount, deltaScale := w.RoundStepCount, w.countLiveSteps(), float32(partnerDeltaScale)
	if task.GetIsRequester() {
		stepCount, liveStepCount, deltaScale = stepCount/requesterStepDivisor, 0, requesterDeltaScale
	}
	stepCount = max(stepCount, roundCount)
	first, end := round*stepCount/roundCount, (round+1)*stepCount/roundCount
	losses, err := m.trainSteps(ctx, first, end, schedule{length: stepCount, liveStepCount: liveStepCount})
	if err != nil {
		return nil, err
	}
	rateFactor := computeRateFactor((2*round+1)*w.RoundStepCount/(2*roundCount), w.RoundStepCount)
	trunk := m.discriminator.ListTrunk().AppendValues(nil)
	randomWalkRMS := trunkRate * rateFactor * float32(math.Sqrt(float64(w.RoundStepCount)/float64(roundCount)))
	rescaleDelta(trunk, task.GetShared(), deltaScale*randomWalkRMS)
	return &apiv1.RoundResult{Weights: trunk, LocalState: m.encodeState(), Losses: losses}, nil
}

// rescaleDelta moves trained along its difference from initial, until that difference has the given RMS.
func rescaleDelta(trained, initial []float32, rms float32) {
	nn.AddScaledValues(trained, initial, -1)
	meanSquare := float64(nn.ComputeDotProduct(trained, trained)) / float64(len(trained))
	nn.CombineValues(trained, trained, rms/float32(math.Sqrt(meanSquare+1e-12)), initial, 1)
}

// TrainHead takes the head's remaining steps on the frozen trunk. The requester draws its own style with its teacher, so
// its head is empty.
func (t *trainer) TrainHead(ctx context.Context, task *apiv1.HeadTask) (*apiv1.HeadResult, error) {
	if err := t.checkModelName(task.GetModel()); err != nil {
		return nil, err
	}
	if task.GetIsRequester() {
		return &apiv1.HeadResult{}, nil
	}
	w := t.config.acquireWorkspace(task.GetSeed(), ^task.GetHeadSeed())
	defer w.releaseTape()
	m, err := w.loadMemberState(t.base, task.GetShared(), task.GetLocalState(), task.GetHeadSeed())
	if err != nil {
		return nil, err
	}
	head, result := m.discriminator.ListHead(), &apiv1.HeadResult{}
	if !task.GetIsPreview() {
		m.discriminator.ListTrunk().SetTrainable(false)
		m.critic.trainable = m.discriminator.Critic.ListHead()
		plan := schedule{liveStepCount: max(0, w.countLiveSteps()-m.liveStepCount)}
		stepCount := max(minFinalStepCount, w.HeadStepCount-m.stepCount, plan.liveStepCount)
		plan.length = max(stepCount, w.HeadStepCount)
		if result.Losses, err = m.trainSteps(ctx, plan.length-stepCount, plan.length, plan); err != nil {
			return nil, err
		}
	}
	result.Weights, result.IsTeacherPoor = head.AppendValues(nil), t.base.describeSharedProblem() != ""
	return result, nil
}

// schedule is a learning rate schedule of length steps, of which the last liveStepCount have a live generator.
type schedule struct{ length, liveStepCount int }

func (c *Config) countLiveSteps() int {
	if c.HasNoFakes {
		return 0
	}
	return c.LiveStepCount
}

// runLiveStep trains the live generator and the critic against each other, and returns the embeddings of the fakes.
func (m *memberState) runLiveStep(reals batch, realEmbeddings *nn.Tensor, criticRateFactor float32) (*nn.Tensor, float32) {
	m.liveStepCount++
	goal := objective{
		photos: reals.photos, targets: realEmbeddings, variance: m.discriminator.GetVariance(), critic: m.discriminator.Critic, criticWeightFactor: 1,
	}
	fakes, fakeEmbeddings := m.runGeneratorStep(m.live, goal, 1)
	return fakeEmbeddings, m.runCriticStep(m.critic, reals, fakes, criticRateFactor)
}

// addDistanceGradients takes a batch, its embeddings, and those of a live generator's sketches or nil. It returns the distance.
func (m *memberState) addDistanceGradients(reals batch, realEmbeddings, fakeEmbeddings *nn.Tensor) float32 {
	const varianceInterval = 4 // One weight needs no more steps.
	m.stepCount++
	embeddings := m.discriminator.EmbedPhotos(m.tape, reals.photos)
	residuals := m.tape.Combine(embeddings, 1, realEmbeddings, -1)
	meanSquare := m.tape.AddSquaredError(residuals, nil, network.EmbeddingSize)
	if m.samples.selector != nil {
		m.samples.selector.recordErrors(residuals)
	}
	if m.stepCount%varianceInterval == 0 { // The loss is the negative log-likelihood of a Gaussian.
		distance := m.measureDistance(m.detachTensor(residuals), neighborTaps, 0)
		m.tape.GetGradients(&m.discriminator.LogVariance.Tensor)[0] = 1 - distance/m.discriminator.GetVariance()
	}
	if fakeEmbeddings != nil {
		addRankingLoss(m.tape.GetGradients(embeddings), embeddings.Values, realEmbeddings.Values, fakeEmbeddings.Values)
	}
	m.tape.Backpropagate()
	return network.EmbeddingSize * meanSquare
}

// trainSteps runs the steps of plan from first to end - 1, and returns their mean losses.
func (m *memberState) trainSteps(ctx context.Context, first, end int, plan schedule) (map[string]float64, error) {
	var distanceSum, criticSum, liveStepCount float32
	err := m.runSteps(ctx, first, end, func(step int) {
		reals := m.samples.sampleBatch(m.tape, m.DiscriminatorBatchSize, m.CropSize, m.random)
		realEmbeddings := m.filters.EmbedSketches(m.tape, reals.sketches)
		var fakeEmbeddings *nn.Tensor
		if liveStep := step - (plan.length - plan.liveStepCount); liveStep >= 0 {
			var loss float32
			fakeEmbeddings, loss = m.runLiveStep(reals, realEmbeddings, computeRateFactor(liveStep, plan.liveStepCount))
			criticSum, liveStepCount = criticSum+loss, liveStepCount+1
		}
		distanceSum += m.addDistanceGradients(reals, realEmbeddings, fakeEmbeddings)
		m.optimizer.applyStep(computeRateFactor(step, plan.length))
	})
	losses := map[string]float64{}
	if end > first {
		losses["distance"] = float64(distanceSum) / float64(end-first)
	}
	if liveStepCount > 0 {
		losses["critic"] = float64(criticSum / liveStepCount)
	}
	return losses, err
}

// addRankingLoss adds the gradient, with respect to the photos' embeddings, of the distance branch's adversarial loss: the
// mean of softplus(sharpness * (real distance - fake distance)) / sharpness, with squared distances per position.
func addRankingLoss(gradients, photos, reals, fakes []float32) {
	const lossWeight, sharpness, size = 0.3, 20, network.EmbeddingSize
	scale := lossWeight * 2 * size / float32(len(photos))
	for start := 0; start < len(photos); start += size {
		var margin float32
		for i := start; i < start+size; i++ {
			margin += (fakes[i] - reals[i]) * (2*photos[i] - reals[i] - fakes[i])
		}
		weight := scale / (1 + float32(math.Exp(float64(-sharpness*margin))))
		for i := start; i < start+size; i++ {
			gradients[i] += weight * (fakes[i] - reals[i])
		}
	}
}
