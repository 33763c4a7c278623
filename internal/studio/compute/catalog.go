package compute

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
)

// ErrModelDiffers means that the coordinator has another model under the same name.
var ErrModelDiffers = errors.New("it differs from the coordinator's; install the consortium's release of sketchmix")

// ErrExternalModelDiffers is ErrModelDiffers for an external model. A restore or a recovery can free a model's name.
var ErrExternalModelDiffers = errors.New("it was registered again; run `sketchmix studio model enable` again")

// catalog holds the enabled models. A manifest comes from the coordinator only when the owner enables it, so the coordinator
// cannot choose which tensors leave the studio.
type catalog struct {
	findExtraModel func(name string) (training.Model, bool)
	observer       client.Observer

	// differingLayouts holds, by name, each external model's layout from which the model of a mix has differed.
	differingLayouts sync.Map

	mutex   sync.Mutex // guards entries
	entries map[string]catalogEntry
}

// catalogEntry has a layout and one of its other fields set. Its zero value stands for a model that is not enabled.
type catalogEntry struct {
	layout       *model.Layout
	isBuiltIn    bool
	external     *external.Trainer
	extraTrainer training.Trainer
}

func newCatalog(config Config) (*catalog, error) {
	models := &catalog{findExtraModel: config.FindExtraModel, observer: config.Observer, entries: map[string]catalogEntry{}}
	for _, builtIn := range config.Models {
		layout, err := models.buildLayout(builtIn.Definition)
		if err != nil {
			return nil, err
		}
		models.entries[builtIn.GetName()] = catalogEntry{layout: layout, isBuiltIn: true}
	}
	for _, name := range config.PreparedModels {
		if !models.entries[name].isBuiltIn {
			return nil, fmt.Errorf("model %q is not built in; "+
				"the built-in models are %s, and `sketchmix studio model enable` adds others",
				name, strings.Join(slices.Sorted(maps.Keys(models.entries)), ", "))
		}
	}
	return models, nil
}

func (c *catalog) buildLayout(definition *apiv1.Model) (*model.Layout, error) {
	layout, err := model.NewLayout(definition)
	if err == nil {
		c.observer.ObserveModel(definition)
	}
	return layout, err
}

func (c *catalog) findEntry(name string) catalogEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries[name].layout != nil || c.findExtraModel == nil {
		return c.entries[name]
	}
	if extra, isFound := c.findExtraModel(name); isFound {
		layout, layoutErr := c.buildLayout(extra.Definition)
		if trainer, err := extra.LoadTrainer(nil); err == nil && layoutErr == nil {
			c.entries[name] = catalogEntry{layout: layout, extraTrainer: trainer}
		}
	}
	return c.entries[name]
}

func (c *catalog) addExternalModel(definition *apiv1.Model, broker *lease.Broker) (*external.Trainer, error) {
	layout, err := c.buildLayout(definition)
	if err != nil {
		return nil, err
	}
	trainer := external.NewTrainer(layout, broker)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries[layout.GetManifest().GetName()] = catalogEntry{layout: layout, external: trainer}
	return trainer, nil
}

func (c *catalog) removeExternalModel(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.entries, name)
}

// findExternalTrainer returns a refusal unless name is an enabled external model.
func (c *catalog) findExternalTrainer(name string) (*external.Trainer, error) {
	if trainer := c.findEntry(name).external; trainer != nil {
		return trainer, nil
	}
	return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MODEL_UNKNOWN,
		"%.80q is not an enabled external model; the studio's owner enables one with `sketchmix studio model enable`", name)
}

func (c *catalog) listExternalTrainers() (trainers []*external.Trainer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(c.entries)) {
		if trainer := c.entries[name].external; trainer != nil {
			trainers = append(trainers, trainer)
		}
	}
	return trainers
}

// FindLayout returns the layout of an enabled model.
func (c *catalog) FindLayout(name string) (*model.Layout, error) {
	if layout := c.findEntry(name).layout; layout != nil {
		return layout, nil
	}
	return nil, fmt.Errorf("model %.80q is not built in and not enabled; "+
		"the studio's owner enables it with `studio model enable`", name)
}

// FindMixLayout returns the layout of a mix's model, after checking that the coordinator's model is the same.
func (c *catalog) FindMixLayout(spec *apiv1.MixSpec) (*model.Layout, error) {
	name := spec.GetRequest().GetModel()
	layout, err := c.FindLayout(name)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(model.HashGenesis(spec.GetNumber(), spec.GetRequest(), layout.GetDigest()), spec.GetGenesisHash()) {
		if c.findEntry(name).external != nil {
			c.differingLayouts.Store(name, layout)
			return nil, fmt.Errorf("model %q: %w", name, ErrExternalModelDiffers)
		}
		return nil, fmt.Errorf("model %q: %w", name, ErrModelDiffers)
	}
	return layout, nil
}
