package styles

import (
	"cmp"
	"context"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/training"
)

// maxRunCount bounds a wait for imports or trainings, so that further additions cannot prolong it. A run in progress may predate the
// latest pairs, but the next one does not.
const maxRunCount = 2

// waitForImport returns once the style's revision has every pair that its directory has now, or the import has failed.
func (p *preparer) waitForImport(ctx context.Context, styleName string) error {
	scanNumber := p.requireScan()
	if _, err := p.waitUntil(ctx, func(current *view) bool {
		return current.finishedScanCount >= scanNumber && !current.awaitsComparison()
	}); err != nil {
		return err
	}
	latest, runCount := p.getView().findStyle(styleName).revision, 0
	_, err := p.waitForWork(ctx, baseKey{styleName: styleName}, func(current *view) bool {
		if imported := current.findStyle(styleName).revision; imported != latest {
			latest, runCount = imported, runCount+1
		}
		return runCount >= maxRunCount || !current.awaitsImport(styleName)
	})
	return err
}

func (v *view) awaitsImport(styleName string) bool {
	target := v.findStyle(styleName)
	return target.hasChanged() && !v.hasFailed(&target.importing)
}

func (v *view) isUnusable(styleName string) bool {
	return v.findRevision(styleName) == nil && !v.awaitsImport(styleName)
}

// IsUnusable reports whether the style has no revision to train from, and no pending import that may give it one.
func (p *preparer) IsUnusable(styleName string) bool { return p.getView().isUnusable(styleName) }

// WaitForUpdate returns once the style's base has every pair that the style has now, or its update has failed.
func (p *preparer) WaitForUpdate(ctx context.Context, modelName, styleName string) error {
	if err := p.waitForImport(ctx, styleName); err != nil {
		return err
	}
	if !slices.ContainsFunc(p.config.Models, func(builtIn training.Model) bool { return builtIn.GetName() == modelName }) {
		return nil
	}
	var latest *Base
	runCount := -1
	_, err := p.waitForWork(ctx, baseKey{modelName, styleName}, func(current *view) bool {
		base := current.findBase(modelName, styleName)
		if base == nil { // After a restart, the stored base is not in memory, and it may lack pairs too.
			prepared := current.findStyle(styleName).preparations[modelName]
			return current.isUnusable(styleName) || (prepared != nil && current.hasFailed(&prepared.activity))
		}
		if base != latest {
			latest, runCount = base, runCount+1
		}
		return runCount >= maxRunCount || current.findUpdate(modelName, styleName) == nil
	})
	return err
}

// ExplainUpdate returns the progress for which WaitForUpdate waits, or the zero value.
func (p *preparer) ExplainUpdate(modelName, styleName string) Progress {
	current := p.getView()
	if target := current.findStyle(styleName); target.isImportPending() || current.awaitsComparison() {
		return cmp.Or(target.importing.getProgress(), Progress{Stage: StageImport})
	}
	if prepared := current.findUpdate(modelName, styleName); prepared != nil {
		return cmp.Or(prepared.getProgress(), Progress{Stage: StageTraining})
	}
	return Progress{}
}

// findUpdate returns the preparation of a valid base that lacks added pairs, unless its update has failed.
func (v *view) findUpdate(modelName, styleName string) *preparation {
	base, current := v.findBase(modelName, styleName), v.findRevision(styleName)
	if base == nil || current == nil || base.GetRevision() == current.number {
		return nil
	}
	if prepared := v.styles[styleName].preparations[modelName]; !v.hasFailed(&prepared.activity) {
		return prepared
	}
	return nil
}
