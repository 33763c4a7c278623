package studio

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan"
	"github.com/sketchmix/sketchmix/internal/training"
)

// FindBuiltInModels returns the named built-in models, or the default one if names is empty.
func FindBuiltInModels(names ...string) ([]Model, error) {
	if len(names) == 0 {
		names = []string{gan.DefaultModelName}
	}
	definitions := gan.GetModels()
	var knownNames []string
	for _, definition := range definitions {
		knownNames = append(knownNames, definition.GetManifest().GetName())
	}
	var models []Model
	for _, name := range names {
		index := slices.Index(knownNames, name)
		if index < 0 {
			return nil, fmt.Errorf("model %q is not built in; the built-in models are %s", name, strings.Join(knownNames, ", "))
		}
		imageSize, _ := gan.GetImageSize(name)
		models = append(models, Model{
			Definition: definitions[index], ImageSize: imageSize,
			NewTrainer: func(pairs *dataset.Pairs) (training.Trainer, error) { return gan.NewTrainer(name, pairs) },
		})
	}
	return models, nil
}
