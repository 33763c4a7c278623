package styles

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

// Status describes one style.
type Status struct {
	Name                           string
	PairCount, DistinctSketchCount int
	// HasFiles is whether the latest scan found a pair, which an import may have skipped or not reached.
	HasFiles bool
	// Revision is the revision that a new mix of DefaultModel uses. It is 0 while no base is valid.
	Revision uint64
	// DefaultModel is empty until a scan has found a pair.
	DefaultModel string
	// ImageSize is that of the largest model for which the files have enough pixels. It is 0 until a scan has found a pair.
	ImageSize int
	// Problem says why the style cannot train.
	Problem  string
	Progress Progress
	// FileProblems lists the files that are skipped or suspect, and the warnings of the one-time training.
	FileProblems []dataset.Problem
	// Holds lists the photos and directories that belong to another style, and how to release them.
	Holds []dataset.Problem
}

// Describe returns a phrase such as "import is at 40%, about 2m0s left", or "" for the zero value.
func (p Progress) Describe() string {
	if p.Stage == "" {
		return ""
	}
	text := fmt.Sprintf("%s is at %.0f%%", p.Stage, 100*p.CompletedFraction)
	if p.Remaining > 0 {
		text += fmt.Sprintf(", about %s left", p.Remaining.Truncate(time.Second)+time.Second)
	}
	return text
}

// ListStyles returns the styles of the latest successful scan by name. Before the first one, those are the imported styles of the
// earlier process. If there are none, it returns the default style with the cause.
func (l *Library) ListStyles() (statuses []Status) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, target := range l.listStyles() {
		if target.isListed {
			statuses = append(statuses, l.describeStyle(target))
		}
	}
	if len(statuses) == 0 {
		statuses = append(statuses, l.describeStyle(&style{}))
	}
	if l.snapshot != nil {
		statuses[0].FileProblems = slices.Concat(l.snapshot.Problems, statuses[0].FileProblems)
	}
	return statuses
}

func (l *Library) describeStyle(target *style) Status {
	status := Status{Name: target.name, Problem: l.findDataProblem(target), Progress: target.importing.progress}
	status.ImageSize, status.DefaultModel = target.imageSize, target.defaultModel
	status.HasFiles = target.snapshot != nil && target.snapshot.GetPairCount() > 0
	if l.snapshot != nil {
		status.Holds = l.snapshot.holds[target.name]
	}
	if imported := target.revision; imported != nil {
		status.PairCount, status.DistinctSketchCount = len(imported.index.Entries), imported.index.DistinctSketchCount
		status.DefaultModel = imported.defaultModel
		if base := l.findBase(imported.defaultModel, target.name); base != nil {
			status.Revision = base.GetRevision()
			for _, warning := range base.Result.GetWarnings() {
				status.FileProblems = append(status.FileProblems,
					dataset.Problem{Path: ".", Reason: fmt.Sprintf("style %s: %s", formatStyleName(target.name), warning)})
			}
		}
		status.FileProblems = slices.Concat(status.FileProblems, imported.index.Problems, imported.index.Warnings)
	} else if target.snapshot != nil {
		status.PairCount = cmp.Or(target.historyPairCount, int(status.Progress.CompletedFraction*float64(target.snapshot.GetPairCount())))
	}
	for _, candidate := range l.config.Models {
		if prepared := target.preparations[candidate.GetName()]; prepared != nil {
			status.Problem, status.Progress = cmp.Or(status.Problem, prepared.problem),
				cmp.Or(status.Progress, l.getProgress(prepared))
		}
	}
	return status
}

// getProgress also covers the wait for a parent.
func (l *Library) getProgress(prepared *preparation) Progress {
	if prepared.cancel == nil && prepared.base == nil && prepared.problem == "" && prepared.style.isUsable() {
		return Progress{Stage: StageTraining}
	}
	return prepared.progress
}

// findDataProblem returns why a style's files give no usable revision, or "" if they do or are still being imported.
func (l *Library) findDataProblem(target *style) string {
	switch {
	case l.snapshot == nil:
		return l.scanProblem
	case target.snapshot == nil && target.name == dataset.DefaultStyle:
		return "the data set has no default style; it needs the directories photos and sketches"
	case target.snapshot == nil:
		return fmt.Sprintf("the data set has no style %.80q", target.name)
	case target.hasChanged() || target.isUsable():
		return target.importing.problem
	case target.revision.index.SidesProblem != "":
		return target.revision.index.SidesProblem
	}
	return fmt.Sprint(checkSketchCount(target.revision.index.DistinctSketchCount))
}

// ExplainDelay returns why WaitForBase would wait: a problem that needs the owner, or work in progress. Both are zero if it
// would not. For an external model, modelName is empty and only the pairs count.
func (l *Library) ExplainDelay(modelName, styleName string) (problem string, progress Progress) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := cmp.Or(l.styles[styleName], &style{name: styleName})
	switch prepared := target.preparations[modelName]; {
	case !target.isUsable():
		return l.findDataProblem(target), cmp.Or(target.importing.progress, Progress{Stage: StageImport})
	case modelName == "" || l.findBase(modelName, styleName) != nil:
		return "", Progress{}
	case prepared == nil:
		return "", Progress{Stage: StageTraining}
	default:
		return prepared.problem, cmp.Or(prepared.progress, Progress{Stage: StageTraining})
	}
}

// GetScanProblem returns why the latest scan of the data set failed, or "".
func (l *Library) GetScanProblem() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.scanProblem
}

// ListAbsentSharedStyles returns the named styles that are shared and that the latest scan did not find.
func (l *Library) ListAbsentSharedStyles() (names []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.snapshot == nil {
		return nil
	}
	sharing := l.config.GetSharing()
	for _, named := range sharing.GetStyles() {
		if l.snapshot.Styles[named.GetStyle()] == nil && !consent.IsPrivate(sharing, named.GetStyle()) {
			names = append(names, named.GetStyle())
		}
	}
	return names
}

// IsDefaultStyleMissing reports whether the default style is absent, together with enough pairs to train that have not moved to
// a named style. The membership shows a move before its import, and the history excludes the pairs that were deleted earlier.
func (l *Library) IsDefaultStyleMissing() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	target := l.styles[dataset.DefaultStyle]
	if l.defaultPairCount < dataset.MinPairCount || (target != nil && target.isListed) {
		return false
	}
	if target == nil || len(target.history.Changes) == 0 {
		return true
	}
	missingPairs := target.history.listPairsSinceTrainable()
	for _, other := range l.styles {
		if other.isListed {
			for id := range other.history.listLatestPairs() {
				delete(missingPairs, id)
			}
		}
	}
	return len(missingPairs) >= dataset.MinPairCount
}

// listPairsSinceTrainable returns the pairs of the last revision with at least dataset.MinPairCount, if any, and of all later ones.
func (h *history) listPairsSinceTrainable() map[uint64][]string {
	current, removed := map[uint64][]string{}, map[uint64][]string{}
	wasTrainable := false
	for _, step := range h.Changes {
		maps.Copy(current, step.Added)
		for _, id := range step.Removed {
			removed[id] = current[id]
			delete(current, id)
		}
		if len(current) >= dataset.MinPairCount {
			wasTrainable = true
			clear(removed)
		}
	}
	if wasTrainable {
		maps.Copy(current, removed)
	}
	return current
}

// IsRestarting reports whether an earlier run has imported a style, and the first scan of this one has not ended.
func (l *Library) IsRestarting() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.finishedScanCount == 0 && slices.ContainsFunc(l.listStyles(), func(target *style) bool { return target.historyPairCount > 0 })
}

// IsReady reports whether at least one style is usable, and every usable one has the bases of its prepared models.
func (l *Library) IsReady() (isReady bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, target := range l.styles {
		if !target.isUsable() {
			if target.hasChanged() && target.importing.problem == "" {
				return false
			}
			continue
		}
		if slices.ContainsFunc(l.listPreparedModels(target), func(name string) bool {
			return l.findBase(name, target.name) == nil
		}) {
			return false
		}
		isReady = true
	}
	return isReady
}

// SelectModel returns the built-in model that suits a style, or why the style cannot train. It waits only for the first scan.
func (l *Library) SelectModel(ctx context.Context, styleName string) (string, error) {
	var modelName, problem string
	var snapshot StyleSnapshot
	var lastImageSize int
	err := l.waitUntil(ctx, func() bool {
		target := cmp.Or(l.styles[styleName], &style{name: styleName})
		lastImageSize = target.imageSize
		if snapshot, problem = target.snapshot, l.findDataProblem(target); target.isUsable() {
			modelName = target.revision.defaultModel
		}
		return l.snapshot != nil || problem != ""
	})
	switch {
	case err != nil || modelName != "":
		return modelName, err
	case problem != "":
		return "", apiv1.NewInvalidRequest("this studio cannot train: %s", problem)
	}
	return l.selectDefaultModel(cmp.Or(l.measureImageSize(snapshot), lastImageSize)).GetName(), nil
}
