package mixes

import (
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// scrubGenerator reads the generator of a mix, and marks the mix poor if the generator has a problem that its verdict lacks.
func (g *generatorRecovery) scrubGenerator(number uint64) error {
	stored, err := g.recorder.ReadGenerator(number)
	if stored == nil {
		return err
	}
	problem := gan.DescribeStoredProblem(stored.GetGenerator())
	if problem == "" {
		return nil
	}
	if err := g.config.Store.Generators.DeleteWarmStarts(number); err != nil {
		return err
	}
	return g.recorder.UpdateRecord(number, func(record *storepb.MixRecord) error {
		if styles := record.GetGenerator().GetStyles(); len(styles) > 0 {
			styles[0].QualityProblem, record.Generator.IsConverged = problem, false // The finder is that of the first style.
		}
		return nil
	})
}
