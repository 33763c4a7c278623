package styles

import (
	"maps"
	"time"
)

// The relative CPU times of a style's first import, and of its one-time training with and without a parent.
const importCost, childCost, firstCost = 1.0, 2.0, 12.0

// batch is the set of the styles that have lacked a base at any time since all had one. It is immutable.
type batch struct {
	styleNames map[string]bool
	startTime  time.Time
}

// findDefaultPreparation returns nil before the style's import.
func (s *style) findDefaultPreparation() *preparation {
	if s.revision == nil {
		return nil
	}
	return s.preparations[s.revision.defaultModel]
}

// isBeingPrepared reports whether the style lacks its default base, and needs only time.
func (s *style) isBeingPrepared() bool {
	if prepared := s.findDefaultPreparation(); prepared != nil && s.isUsable() {
		return prepared.base == nil && prepared.problem == ""
	}
	return s.expectsTraining()
}

func (v *view) updateBatch() {
	names := map[string]bool{}
	for name, target := range v.styles {
		if target.isBeingPrepared() {
			names[name] = true
		}
	}
	if len(names) == 0 || v.batch.styleNames == nil {
		v.batch = batch{startTime: time.Now()}
	}
	if len(names) > 0 {
		maps.Copy(names, v.batch.styleNames)
		v.batch.styleNames = names
	}
}

// estimateBatchDuration returns the time until every style has its base, or 0 while that is unknown.
func (v *view) estimateBatchDuration() time.Duration {
	var totalCost, completedCost float64
	for name := range v.batch.styleNames {
		target, trainingCost, importFraction, trainingFraction := v.styles[name], firstCost, 1.0, 0.0
		for _, other := range v.styles {
			isIgnored := other.revision == nil || v.config.findModel(other.revision.defaultModel).IgnoresParent
			if other != target && !isIgnored && other.countProposedPairs() > 0 && v.canInherit(other.name, name) &&
				(!v.batch.styleNames[other.name] || !v.canInherit(name, other.name) || other.name < name) {
				trainingCost = childCost
				break
			}
		}
		if prepared := target.findDefaultPreparation(); !target.isBeingPrepared() {
			trainingFraction = 1
		} else if prepared == nil || !target.isUsable() {
			importFraction = target.importing.getProgress().CompletedFraction
		} else if progress := prepared.getProgress(); progress.Stage == StageTraining {
			trainingFraction = progress.CompletedFraction
		}
		totalCost += importCost + trainingCost
		completedCost += importFraction*importCost + trainingFraction*trainingCost
	}
	if elapsed := time.Since(v.batch.startTime); elapsed >= 2*minEstimateDuration && completedCost >= importCost/2 {
		return time.Duration(float64(elapsed) * (totalCost - completedCost) / completedCost)
	}
	return 0
}
