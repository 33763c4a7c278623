package compute

import (
	"context"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/retired"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/training"
)

// OpenDrawer passes an external model's generator to its trainer.
func (e *Engine) OpenDrawer(ctx context.Context, modelName string, stored *storepb.Generator) (drawing.Drawer, error) {
	trainer, err := e.findExternalTrainer(modelName)
	if err != nil {
		return nil, err
	}
	return trainer.OpenGenerator(ctx, stored.GetGenerator(), stored.GetInfo().GetStyles())
}

// ListBuiltInModels returns all built-in models.
func ListBuiltInModels() (models []training.Model) {
	for _, definition := range retired.GetModels() {
		name := definition.GetManifest().GetName()
		imageSize, _ := retired.GetImageSize(name)
		models = append(models, training.Model{
			Definition: definition, ImageSize: imageSize,
			Pretrain: func(ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, _ func(*apiv1.PretrainProgress)) (*apiv1.PretrainResult, error) {
				trainer, err := retired.NewTrainer(name, pairs.ConvertChannels(1))
				if err != nil {
					return nil, err
				}
				base, err := trainer.Pretrain(ctx, task.GetSeed())
				return &apiv1.PretrainResult{Base: base}, err
			},
			NewTrainer: func(pairs *dataset.Pairs, base []byte) (training.StyleTrainer, error) {
				layout, _ := model.NewLayout(definition)
				trainer, err := retired.NewTrainer(name, pairs.ConvertChannels(1))
				return releasedTrainer{trainer, layout, base}, err
			},
		})
	}
	return models
}

// releasedTrainer adapts the released models to training.StyleTrainer.
type releasedTrainer struct {
	trainer training.Trainer
	layout  *model.Layout
	base    []byte
}

func (r releasedTrainer) TrainRound(ctx context.Context, task *apiv1.RoundTask) (*apiv1.RoundResult, error) {
	task = proto.CloneOf(task)
	task.Base = r.base
	return r.trainer.TrainRound(ctx, task)
}

func (r releasedTrainer) TrainHead(ctx context.Context, task *apiv1.HeadTask) (*apiv1.HeadResult, error) {
	return external.TrainHeadInRounds(r.layout, task, func(round *apiv1.RoundTask) (*apiv1.RoundResult, error) { return r.TrainRound(ctx, round) })
}

func (r releasedTrainer) TrainGenerator(ctx context.Context, task *apiv1.GeneratorTask, reportProgress func(*apiv1.GeneratorResult)) (*apiv1.GeneratorResult, error) {
	task = proto.CloneOf(task)
	task.Base = r.base
	return r.trainer.TrainGenerator(ctx, task, reportProgress)
}
