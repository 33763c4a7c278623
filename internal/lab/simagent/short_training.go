package simagent

import (
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// listShortModels returns the built-in models with about half of the steps of a small style's one-time training. That starts the
// demo in half the time, and is off otherwise because it loses fine detail. See journal/demo-on-real-photos.md.
func listShortModels() []training.Model {
	models := gan.ListModels()
	for index, full := range models {
		config, _ := gan.GetConfig(full.GetName())
		config.TeacherStepCount, config.DepositStepCount, config.CriticRunCount = 1000, config.DepositStepCount/2, (config.CriticRunCount+1)/2
		models[index] = config.NewModel(full.Definition)
	}
	return models
}
