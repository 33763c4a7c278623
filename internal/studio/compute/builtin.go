package compute

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/retired"
	"github.com/sketchmix/sketchmix/internal/training"
)

// ListBuiltInModels returns all built-in models.
func ListBuiltInModels() (models []Model) {
	for _, definition := range retired.GetModels() {
		name := definition.GetManifest().GetName()
		imageSize, _ := retired.GetImageSize(name)
		models = append(models, Model{
			Definition: definition, ImageSize: imageSize,
			NewTrainer: func(pairs *dataset.Pairs) (training.Trainer, error) { return retired.NewTrainer(name, pairs) },
		})
	}
	return models
}

// FindBuiltInModels returns the named built-in models, or the default one if names is empty.
func FindBuiltInModels(names ...string) ([]Model, error) {
	if len(names) == 0 {
		names = []string{retired.DefaultModelName}
	}
	known := ListBuiltInModels()
	knownNames := listModelNames(known)
	var models []Model
	for _, name := range names {
		index := slices.Index(knownNames, name)
		if index < 0 {
			return nil, fmt.Errorf("model %q is not built in; the built-in models are %s, and `sketchmix studio model enable` adds others", name, strings.Join(knownNames, ", "))
		}
		models = append(models, known[index])
	}
	return models, nil
}

func listModelNames(models []Model) (names []string) {
	for _, entry := range models {
		names = append(names, entry.Definition.GetManifest().GetName())
	}
	return names
}
