package teacher

import "cmp"

// plan is the amount of work of a run, and its optimizer's settings. journal/one-time-training-speed.md has the measurements.
type plan struct {
	stepCount int
	// maxPairCount bounds the pairs that are prepared and registered. It is at least dataset.MinPairCount.
	maxPairCount int
	// refinementCount is the number of times that the pairs are registered again, by the teacher's own sketches.
	refinementCount int
	// refinementDivisor is the number of steps of a run per step between two refinements.
	refinementDivisor int

	// The rates are Muon's for the kernels, and Adam's for the tile.
	momentum, generatorRate, positionRate, criticRate, tileRate float32
	// tileInterval is the number of steps per gradient of the tile, which is the only use of the first layer's input gradient.
	tileInterval int
	// priorityShare is the argument of selectCrop.
	priorityShare float32
}

var (
	// plainPlan is that of the -v2 models.
	plainPlan = plan{
		stepCount: 9000, maxPairCount: 768, refinementCount: 2, refinementDivisor: 6,
		momentum: 0.6, generatorRate: 0.025, criticRate: 0.025, tileRate: 0.004, tileInterval: 1,
	}
	layoutPlan = plan{
		stepCount: 9000, maxPairCount: 768, refinementCount: 2, refinementDivisor: 4, priorityShare: 0.3,
		momentum: 0.7, generatorRate: 0.03, positionRate: 0.0175, criticRate: 0.022, tileRate: 0.012, tileInterval: 4,
	}
)

// selectPlan returns a plan whose stepCount still needs adaptPlan. An update starts from Options.Previous.
func selectPlan(hasLayout, isUpdate bool) plan {
	selected := plainPlan
	if hasLayout {
		selected = layoutPlan
	}
	if isUpdate {
		selected.stepCount, selected.maxPairCount, selected.refinementCount = 1000, 384, 1
	}
	return selected
}

// adaptPlan follows findWaves. It shortens the training on a small data set, whose style distance more steps do not lower.
func (r *run) adaptPlan() {
	const maxStepsPerPair = 30
	stepCount := min(r.plan.stepCount, maxStepsPerPair*r.pairs.GetCount())
	if r.options.HasLayout {
		if r.pairs.Size > 2*cropSize {
			stepCount = stepCount * 2 / 3 // sampleCrop then skips a third of the crops. See journal/teacher.md.
		}
		// Only the critic teaches a periodic pattern. If it learns faster, the teacher may settle on blank paper or a fine grain.
		if r.hasHatch {
			r.plan.momentum, r.plan.generatorRate, r.plan.positionRate, r.plan.criticRate = 0.6, 0.025, 0.025, 0.015
		}
	}
	r.plan.stepCount = cmp.Or(r.options.StepCount, stepCount)
}
