package gan

import (
	"context"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// testSeed replaces the agent's random seeds, with which a verdict near its limit would differ between two runs of a test.
const testSeed = 0

// ListTestModels returns the built-in models after Config.ShortenTraining. Their definitions are those of ListModels. The one-time
// training and that of a partner's deposit use testSeed.
func ListTestModels() []training.Model {
	models := listModels((*Config).ShortenTraining)
	for index, original := range models {
		models[index].Pretrain = func(
			ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, reportProgress func(*apiv1.PretrainProgress),
		) (*apiv1.PretrainResult, error) {
			task = proto.CloneOf(task)
			task.Seed = testSeed
			return original.Pretrain(ctx, pairs, task, reportProgress)
		}
		if original.NewDepositTrainer != nil {
			models[index].NewDepositTrainer = func(base []byte) (training.DepositTrainer, error) {
				trainer, err := original.NewDepositTrainer(base)
				return seededTrainer{trainer}, err
			}
		}
	}
	return models
}

type seededTrainer struct{ training.DepositTrainer }

func (t seededTrainer) LearnPartner(ctx context.Context, task training.PartnerTask) (*training.PartnerStyle, error) {
	task.Seed = testSeed
	return t.DepositTrainer.LearnPartner(ctx, task)
}
