package compute

import (
	"context"

	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// AcquireDrawingSlot bounds an external model's generators in memory. Each model has its own slots, so a wait for its
// trainer delays no export and no other model.
func (e *Engine) AcquireDrawingSlot(ctx context.Context, modelName string) (releaseSlot func(), err error) {
	trainer, err := e.findExternalTrainer(modelName)
	if err != nil {
		return nil, err
	}
	return trainer.AcquireDrawingSlot(ctx)
}

// OpenDrawer passes an external model's generator to its trainer.
func (e *Engine) OpenDrawer(ctx context.Context, modelName string, stored *storepb.Generator) (drawing.Drawer, error) {
	trainer, err := e.findExternalTrainer(modelName)
	if err != nil {
		return nil, err
	}
	return trainer.OpenGenerator(ctx, stored.GetGenerator(), stored.GetInfo().GetStyles())
}

// ListBuiltInModels returns all built-in models.
func ListBuiltInModels() []training.Model { return gan.ListModels() }
