package gan

import (
	"cmp"
	"context"
	"fmt"
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan/network"
	"github.com/sketchmix/sketchmix/internal/nn"
	"github.com/sketchmix/sketchmix/internal/training"
)

// trainer trains the mixes of one style. It has no access to the style's pairs, only to what its teacher drew.
type trainer struct {
	config *Config
	base   *base
}

// NewTrainer returns the trainer for a result of Pretrain. It keeps encodedBase, which must not change afterwards.
func (c *Config) NewTrainer(_ *dataset.Pairs, encodedBase []byte) (training.StyleTrainer, error) {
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
	getFirstStep := func(round int) int { return round * (w.HeadStepCount - w.FinalStepCount) / roundCount }
	losses, err := m.trainSteps(ctx, getFirstStep(round), getFirstStep(round+1), w.HeadStepCount)
	if err != nil {
		return nil, err
	}
	return &apiv1.RoundResult{Weights: m.discriminator.ListTrunk().AppendValues(nil), LocalState: m.encodeState(), Losses: losses}, nil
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
	head, result := m.discriminator.ListHead(), &apiv1.HeadResult{LocalState: task.GetLocalState()}
	if !task.GetIsPreview() {
		m.discriminator.ListTrunk().SetTrainable(false)
		m.critic.trainable = m.discriminator.Critic.ListHead()
		if result.Losses, err = m.trainSteps(ctx, m.stepCount, w.HeadStepCount, w.HeadStepCount); err != nil {
			return nil, err
		}
		result.LocalState = m.encodeState()
	}
	result.Weights = head.AppendValues(nil)
	return result, nil
}

// trainSteps runs the steps from first to end - 1 of a learning rate schedule of scheduleLength steps, and returns their losses.
func (m *memberState) trainSteps(ctx context.Context, first, end, scheduleLength int) (map[string]float64, error) {
	var distanceSum, criticSum, liveStepCount float32
	err := m.runSteps(ctx, first, end, func(step int) {
		m.stepCount++
		reals := m.samples.sampleBatch(m.tape, m.BatchSize, m.CropSize, 1, m.random)
		realEmbeddings := m.filters.EmbedSketches(m.tape, reals.sketches)
		var fakeEmbeddings *nn.Tensor
		if m.countLiveSteps(m.stepCount) > 0 {
			var fakes *nn.Tensor
			fakes, fakeEmbeddings = m.runGeneratorStep(m.live, reals.photos, realEmbeddings, m.discriminator.Critic, 1)
			criticRateFactor := computeRateFactor(min(m.countLiveSteps(m.stepCount), m.LiveStepCount)-1, m.LiveStepCount)
			criticSum += m.runCriticStep(m.critic, comparison{reals.photos, reals.sketches, fakes}, criticRateFactor)
			liveStepCount++
		}
		embeddings := m.discriminator.EmbedPhotos(m.tape, reals.photos)
		distanceSum += network.EmbeddingSize * m.tape.AddSquaredError(embeddings, realEmbeddings, network.EmbeddingSize)
		if fakeEmbeddings != nil {
			addRankingLoss(m.tape.GetGradients(embeddings), embeddings.Values, realEmbeddings.Values, fakeEmbeddings.Values)
		}
		m.tape.Backpropagate()
		m.optimizer.applyStep(computeRateFactor(step, scheduleLength))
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
	const sharpness, size = 20, network.EmbeddingSize
	scale := x("rank", 0.3) * 2 * size / float32(len(photos))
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
