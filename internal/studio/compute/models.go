package compute

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/access"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// GetPool returns the scheduler pool whose slots can run a model's tasks.
func (e *Engine) GetPool(modelName string) string {
	if e.findEntry(modelName).external != nil {
		return modelName
	}
	return builtInPool
}

// GetImageSize returns the image size of a built-in model, or 0 for any other.
func (e *Engine) GetImageSize(modelName string) int {
	for _, builtIn := range e.config.Models {
		if builtIn.GetName() == modelName {
			return builtIn.ImageSize
		}
	}
	return 0
}

// UsesDeposits reports whether modelName is a built-in model with deposits.
func (e *Engine) UsesDeposits(modelName string) bool {
	return slices.ContainsFunc(e.config.Models, func(builtIn training.Model) bool {
		return builtIn.GetName() == modelName && builtIn.UsesDeposits()
	})
}

// ListModels returns the built-in models, starting with the first style's default, and then the external models by name.
func (e *Engine) ListModels() (models []*apiv1.LocalModel) {
	defaultName := e.Styles.ListStyles()[0].DefaultModel
	for _, enabled := range e.config.Models {
		position := len(models)
		if enabled.GetName() == defaultName {
			position = 0
		}
		models = slices.Insert(models, position, &apiv1.LocalModel{Manifest: enabled.Definition.GetManifest(), IsBuiltIn: true})
	}
	for _, trainer := range e.listExternalTrainers() {
		models = append(models, trainer.DescribeModel())
	}
	return models
}

func (e *Engine) refuseBuiltInModel(name string) error {
	if e.findEntry(name).isBuiltIn {
		return apiv1.NewInvalidRequest("model %q is built in, so it is always enabled", name)
	}
	return nil
}

// EnableModel is the only call in which the agent takes a model from the coordinator. It keeps that copy, and pauses any
// mix whose model differs from it. After such a mix it downloads the model again, and replaces the copy if that has changed.
func (e *Engine) EnableModel(name string, downloadModel func() (*apiv1.Model, error)) (*apiv1.LocalModel, error) {
	enabled := e.findEntry(name)
	isFileMissing := len(external.ListMissingModelFiles(e.config.Home, name)) > 0
	if differing, _ := e.differingLayouts.Load(name); enabled.external != nil && differing != enabled.layout && !isFileMissing {
		return enabled.external.DescribeModel(), nil
	}
	if err := e.refuseBuiltInModel(name); err != nil {
		return nil, err
	}
	definition, err := downloadModel()
	if err != nil {
		return nil, err
	}
	layout, err := model.NewLayout(definition)
	if err != nil {
		return nil, err
	}
	if received := definition.GetManifest().GetName(); received != name {
		return nil, fmt.Errorf("the coordinator served model %q, expected %q", received, name)
	}
	e.modelMutex.Lock() // It is not held during the download, which would block DisableModel.
	defer e.modelMutex.Unlock()
	wasEnabled := enabled.external != nil
	if enabled = e.findEntry(name); wasEnabled && enabled.external == nil {
		return nil, apiv1.NewInvalidRequest("model %q was disabled during its download; repeat the command to enable it", name)
	}
	if enabled.external != nil {
		if bytes.Equal(layout.GetDigest(), enabled.layout.GetDigest()) {
			return enabled.external.DescribeModel(), external.WriteModel(e.config.Home, definition)
		}
		// The mixes of the earlier copy end durably first, so that none continues with the new one after a crash.
		e.removeExternalModel(name)
		if err := e.config.OnModelReplaced(name); err != nil {
			return nil, err
		}
	}
	if err := external.WriteModel(e.config.Home, definition); err != nil {
		return nil, err
	}
	err = e.config.Records.Update(func(batch *records.Batch) error {
		external.EnabledTable.Put(batch, name, true)
		access.RecordGrant(batch, access.Models, name)
		return nil
	})
	if err != nil {
		return nil, err
	}
	trainer, err := e.addExternalModel(definition, e.broker)
	if err != nil {
		return nil, err
	}
	e.notifyChange()
	return trainer.DescribeModel(), nil
}

// DisableModel aborts the model's training and uploads before it returns, and the studio leaves its live mixes.
func (e *Engine) DisableModel(name string) error {
	e.modelMutex.Lock()
	defer e.modelMutex.Unlock()
	if err := e.refuseBuiltInModel(name); err != nil {
		return err
	}
	isEnabled, _, _ := external.EnabledTable.Get(e.config.Records, name) // A suspended model has no trainer.
	if _, err := e.findExternalTrainer(name); err != nil && !isEnabled {
		return err
	}
	if err := external.DisableModel(e.config.Home, e.config.Records, name); err != nil {
		return err
	}
	e.removeExternalModel(name)
	return e.config.OnModelDisabled(name)
}

// ReloadModels applies the suspensions of package access. The mixes of a suspended model wait.
func (e *Engine) ReloadModels() error {
	e.modelMutex.Lock()
	defer e.modelMutex.Unlock()
	defer e.notifyChange()
	return e.openExternalModels()
}

func (e *Engine) openExternalModels() error {
	isSuspended, suspensionErr := access.NewSuspensionCheck(e.config.Records, access.Models)
	for _, trainer := range e.listExternalTrainers() {
		if name := trainer.DescribeModel().GetManifest().GetName(); isSuspended(name) {
			e.removeExternalModel(name)
		}
	}
	definitions, err := external.ReadModels(e.config.Home)
	err = errors.Join(err, suspensionErr)
	for _, definition := range definitions {
		name := definition.GetManifest().GetName()
		if external.EnabledTable.IsDeleted(e.config.Records, name) || isSuspended(name) || e.findEntry(name).external != nil {
			continue
		}
		if _, err := e.addExternalModel(definition, e.broker); err != nil {
			return err
		}
	}
	return err
}
