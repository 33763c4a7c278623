package compute

import (
	"context"

	"github.com/sketchmix/sketchmix/internal/gan"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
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
func ListBuiltInModels() []training.Model { return gan.ListModels() }
