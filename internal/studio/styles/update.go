package styles

import (
	"cmp"
	"context"
	"slices"

	"github.com/sketchmix/sketchmix/internal/training"
)

// maxRunCount bounds a wait for imports or trainings, so that further additions cannot prolong it. A run in progress may predate the
// latest pairs, but the next one does not.
const maxRunCount = 2

// waitForImport returns once the style's revision has every pair that its directory has now, or the import has failed.
func (l *Library) waitForImport(ctx context.Context, styleName string) error {
	l.requireNewScan()
	if err := l.waitForRequiredScan(ctx); err != nil {
		return err
	}
	var latest *revision
	runCount := -1
	return l.waitUntil(ctx, func() bool {
		if current := l.findRevision(styleName); current != latest {
			latest, runCount = current, runCount+1
		}
		return runCount >= maxRunCount || !l.isImportPending(styleName)
	})
}

// isImportPending requires the mutex.
func (l *Library) isImportPending(styleName string) bool {
	target := l.styles[styleName]
	return target != nil && target.hasChanged() && target.importing.problem == ""
}

// WaitForUpdate returns once the style's base has every pair that the style has now, or its update has failed.
func (l *Library) WaitForUpdate(ctx context.Context, modelName, styleName string) error {
	key := baseKey{modelName, styleName}
	l.addWaiters(key, 1)
	defer l.addWaiters(key, -1)
	if err := l.waitForImport(ctx, styleName); err != nil {
		return err
	}
	if !slices.ContainsFunc(l.config.Models, func(builtIn training.Model) bool { return builtIn.GetName() == modelName }) {
		return nil
	}
	var latest *Base
	runCount := -1
	return l.waitUntil(ctx, func() bool {
		// After a restart, the stored base is not in memory, and it may lack pairs too.
		if l.requestBase(modelName, styleName) == nil {
			return l.findRevision(styleName) == nil || l.styles[styleName].preparations[modelName].problem != ""
		}
		if base := l.findBase(modelName, styleName); base != latest {
			latest, runCount = base, runCount+1
		}
		return runCount >= maxRunCount || l.findUpdate(modelName, styleName) == nil
	})
}

// ExplainUpdate returns the progress for which WaitForUpdate waits, or the zero value.
func (l *Library) ExplainUpdate(modelName, styleName string) Progress {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isImportPending(styleName) {
		return cmp.Or(l.styles[styleName].importing.progress, Progress{Stage: StageImport})
	}
	if prepared := l.findUpdate(modelName, styleName); prepared != nil {
		return cmp.Or(prepared.progress, Progress{Stage: StageTraining})
	}
	return Progress{}
}

// findUpdate returns the preparation of a valid base that lacks added pairs, unless its update has failed. It requires the mutex.
func (l *Library) findUpdate(modelName, styleName string) *preparation {
	base, current := l.findBase(modelName, styleName), l.findRevision(styleName)
	if base == nil || current == nil || base.GetRevision() == current.number {
		return nil
	}
	if prepared := l.styles[styleName].preparations[modelName]; prepared.problem == "" {
		return prepared
	}
	return nil
}
