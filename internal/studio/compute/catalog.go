package compute

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
	"github.com/sketchmix/sketchmix/internal/training"
)

// catalog holds the enabled models and their trainers. A manifest comes from the coordinator only when the owner enables
// it, so the coordinator cannot choose which tensors leave the studio.
type catalog struct {
	findExtraModel func(name string) (*apiv1.Model, error)
	observer       client.Observer

	mutex   sync.Mutex
	layouts map[string]*model.Layout
	// externalTrainers holds the enabled models that are not built in.
	externalTrainers map[string]*external.Trainer
	data             trainingData
	// sourceChanged is closed and replaced whenever data.source changes.
	sourceChanged chan struct{}
}

// trainingData is the result of one load of the data set. It is immutable.
type trainingData struct {
	// trainers is empty until a usable data set has been loaded.
	trainers map[string]training.Trainer
	// source is nil while trainers is empty.
	source    *pairSource
	pairCount int
	// samples holds a few pairs at the default model's image size.
	samples *dataset.Pairs
	// fingerprint identifies the files of the latest load.
	fingerprint string
	// problem says why the latest load gave no usable data set.
	problem string
	// isPretrained is set once every model's base generator is stored.
	isPretrained bool
}

func newCatalog(config Config) (*catalog, error) {
	models := &catalog{
		findExtraModel: config.FindExtraModel, observer: config.Observer, layouts: map[string]*model.Layout{},
		externalTrainers: map[string]*external.Trainer{}, sourceChanged: make(chan struct{}),
	}
	for _, enabled := range config.Models {
		if _, err := models.addModel(enabled.Definition); err != nil {
			return nil, err
		}
	}
	return models, nil
}

func (c *catalog) addModel(definition *apiv1.Model) (*model.Layout, error) {
	layout, err := model.NewLayout(definition)
	if err != nil {
		return nil, err
	}
	if c.observer != nil {
		c.observer.ObserveModel(definition)
	}
	c.layouts[definition.GetManifest().GetName()] = layout
	return layout, nil
}

func (c *catalog) addExternalModel(definition *apiv1.Model, broker *lease.Broker, logger *slog.Logger) (*external.Trainer, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	layout, err := c.addModel(definition)
	if err != nil {
		return nil, err
	}
	trainer := external.NewTrainer(layout, broker, logger)
	c.externalTrainers[layout.GetManifest().GetName()] = trainer
	return trainer, nil
}

func (c *catalog) removeExternalModel(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.externalTrainers, name)
	delete(c.layouts, name)
}

// findExternalTrainer returns a refusal unless name is an enabled external model.
func (c *catalog) findExternalTrainer(name string) (*external.Trainer, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if trainer := c.externalTrainers[name]; trainer != nil {
		return trainer, nil
	}
	return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MODEL_UNKNOWN,
		"%.80q is not an enabled external model; the studio's owner enables one with `sketchmix studio model enable`", name)
}

func (c *catalog) listExternalTrainers() (trainers []*external.Trainer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(c.externalTrainers)) {
		trainers = append(trainers, c.externalTrainers[name])
	}
	return trainers
}

// FindLayout returns the layout of an enabled model.
func (c *catalog) FindLayout(name string) (*model.Layout, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if layout := c.layouts[name]; layout != nil {
		return layout, nil
	}
	if c.findExtraModel != nil {
		definition, err := c.findExtraModel(name)
		if err != nil {
			return nil, err
		}
		if definition != nil {
			return c.addModel(definition)
		}
	}
	return nil, fmt.Errorf("model %q is not enabled; the studio's owner enables it with `studio model enable`, "+
		"or a built-in one with `studio run --models`", name)
}

// ErrModelDiffers reports that the coordinator has another model under the name of an enabled one.
var ErrModelDiffers = errors.New("it differs from the coordinator's; install the consortium's release of sketchmix")

// FindMixLayout returns the layout of a mix's model, after checking that the coordinator's model is the same.
func (c *catalog) FindMixLayout(spec *apiv1.MixSpec) (*model.Layout, error) {
	name := spec.GetRequest().GetModel()
	layout, err := c.FindLayout(name)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(model.HashGenesis(spec.GetNumber(), spec.GetRequest(), layout.GetDigest()), spec.GetGenesisHash()) {
		return nil, fmt.Errorf("model %q: %w", name, ErrModelDiffers)
	}
	return layout, nil
}

func (c *catalog) getData() trainingData {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.data
}

func (c *catalog) setData(data trainingData) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if data.source != c.data.source {
		close(c.sourceChanged)
		c.sourceChanged = make(chan struct{})
	}
	c.data = data
}

// watchDataVersion returns the data set's version, and a channel that is closed when it changes.
func (c *catalog) watchDataVersion() (string, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.data.source.getVersion(), c.sourceChanged
}

func (c *catalog) findTrainer(name string) (training.Trainer, error) {
	if trainer := c.getData().trainers[name]; trainer != nil {
		return trainer, nil
	}
	return nil, fmt.Errorf("model %q has no trainer, because no usable data set is loaded", name)
}
