package compute

import (
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/external"
)

// GetDefaultModel returns the name of the model of a mix whose request names none.
func (e *Engine) GetDefaultModel() string {
	if len(e.config.Models) == 0 {
		return ""
	}
	return e.config.Models[0].Definition.GetManifest().GetName()
}

// ListModels returns the built-in models, the default one first, and then the external models by name.
func (e *Engine) ListModels() (models []*apiv1.LocalModel) {
	for _, enabled := range e.config.Models {
		models = append(models, &apiv1.LocalModel{Manifest: enabled.Definition.GetManifest(), IsBuiltIn: true})
	}
	for _, trainer := range e.listExternalTrainers() {
		models = append(models, trainer.DescribeModel())
	}
	return models
}

func (e *Engine) refuseBuiltInModel(name string) error {
	if _, err := FindBuiltInModels(name); err == nil || slices.Contains(listModelNames(e.config.Models), name) {
		return apiv1.NewInvalidRequest("model %q is built in; select the built-in models with `sketchmix studio run --models`", name)
	}
	return nil
}

// EnableModel is the only place where the agent takes a model from the coordinator. It keeps that copy, and leaves any
// mix whose model differs from it.
func (e *Engine) EnableModel(name string, downloadModel func() (*apiv1.Model, error)) (*apiv1.LocalModel, error) {
	e.modelMutex.Lock()
	defer e.modelMutex.Unlock()
	if trainer, err := e.findExternalTrainer(name); err == nil {
		return trainer.DescribeModel(), nil
	}
	if err := e.refuseBuiltInModel(name); err != nil {
		return nil, err
	}
	definition, err := downloadModel()
	if err != nil {
		return nil, err
	}
	if _, err := model.NewLayout(definition); err != nil {
		return nil, err
	}
	if received := definition.GetManifest().GetName(); received != name {
		return nil, fmt.Errorf("the coordinator served model %q, expected %q", received, name)
	}
	if err := external.WriteModel(e.config.Home, definition); err != nil {
		return nil, err
	}
	trainer, err := e.addExternalModel(definition, e.broker, e.logger)
	if err != nil {
		return nil, err
	}
	e.config.OnReady()
	return trainer.DescribeModel(), nil
}

// DisableModel aborts the model's training and uploads before it returns, and the studio leaves its live mixes.
func (e *Engine) DisableModel(name string) error {
	e.modelMutex.Lock()
	defer e.modelMutex.Unlock()
	if err := e.refuseBuiltInModel(name); err != nil {
		return err
	}
	if _, err := e.findExternalTrainer(name); err != nil {
		return err
	}
	if err := external.RemoveModel(e.config.Home, name); err != nil {
		return err
	}
	e.removeExternalModel(name)
	e.config.OnModelDisabled(name)
	return nil
}
