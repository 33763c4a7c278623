package styles

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// catalog answers questions about the styles.
type catalog struct{ *state }

// State says whether a partner can request a style.
type State int

// The states of a style.
const (
	// StateAbsent means that the data set has no such style.
	StateAbsent State = iota
	// StateImporting means that the style has enough files, and no usable revision of them yet.
	StateImporting
	StateReady
	// StateUnreadable means that the style's pairs cannot be read at present. Its mixes wait.
	StateUnreadable
	// StateUndersized means that the style has fewer than dataset.MinPairCount sketches.
	StateUndersized
)

// Status describes one style.
type Status struct {
	State     State
	Name      string
	PairCount int
	// TrainedPairCount is the number of pairs that the one-time training of Revision has read.
	TrainedPairCount int
	// HasFiles is whether the latest scan found a pair, which an import may have skipped or not reached.
	HasFiles bool
	// Revision is the revision that a new mix of DefaultModel uses. It is 0 while no base is valid.
	Revision uint64
	// DefaultModel is empty until a scan has found a pair.
	DefaultModel string
	// ImageSize is that of the largest model for which the files have enough pixels. It is 0 until a scan has found a pair.
	ImageSize int
	// Problem says why the style cannot train.
	Problem string
	// QualityProblem is the verdict of the one-time training of Revision, if that is poor.
	QualityProblem string
	Progress       Progress
	// FileProblems lists the files that are skipped or suspect.
	FileProblems []pairfiles.Problem
	// Holds lists the photos and directories that belong to another style, and how to release them.
	Holds []pairfiles.Problem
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
func (c catalog) ListStyles() (statuses []Status) {
	current := c.getView()
	batchDuration := current.estimateBatchDuration()
	for _, target := range current.listStyles() {
		if target.isListed {
			status := current.describeStyle(target)
			if target.isBeingPrepared() && status.Progress.CompletedFraction == 0 { // Its turn may be the last.
				status.Progress.Remaining = batchDuration
			}
			statuses = append(statuses, status)
		}
	}
	if len(statuses) == 0 {
		statuses = append(statuses, current.describeStyle(&style{}))
	}
	if current.snapshot != nil {
		statuses[0].FileProblems = slices.Concat(current.snapshot.Problems, statuses[0].FileProblems)
	}
	return statuses
}

func (v *view) describeStyle(target *style) Status {
	status := Status{
		State: v.getState(target), Name: target.name, HasFiles: target.countProposedPairs() > 0, ImageSize: target.imageSize,
		Problem: v.findDataProblem(target), Progress: target.importing.getProgress(), Holds: target.holds,
	}
	if target.imageSize != 0 {
		status.DefaultModel = v.config.selectDefaultModel(target.imageSize).GetName()
	}
	if target.isImportPending() || v.finishedScanCount == 0 {
		status.Progress.Stage = StageImport
	}
	if imported := target.revision; imported != nil {
		status.PairCount = len(imported.index.Entries) + imported.index.OmittedPairCount + target.sparePairCount
		status.DefaultModel = imported.defaultModel
		if base := v.findBase(imported.defaultModel, target.name); base != nil {
			status.Revision, status.QualityProblem = base.GetRevision(), strings.Join(base.warnings, " ")
			status.TrainedPairCount = len(base.PairIDs)
		}
		status.FileProblems = slices.Concat(status.FileProblems, imported.index.Problems, imported.index.Warnings)
	} else if target.snapshot != nil {
		status.PairCount = target.historyPairCount + target.sparePairCount
		if target.historyPairCount == 0 {
			status.PairCount = int(status.Progress.CompletedFraction * float64(target.countProposedPairs()))
		}
	}
	for _, candidate := range v.config.Models {
		if prepared := target.preparations[candidate.GetName()]; prepared != nil {
			progress := prepared.getProgress()
			if prepared.cancel == nil && prepared.base == nil && prepared.problem == "" && target.isUsable() {
				progress.Stage = StageTraining // It waits for a parent.
			}
			status.Problem, status.Progress = cmp.Or(status.Problem, prepared.problem), cmp.Or(status.Progress, progress)
		}
	}
	if target.isUsable() && target.revision.isProvisional && status.Revision != 0 {
		status.Progress = Progress{} // No mix waits for the import.
	}
	if (status.Progress.Stage == "" || target.awaitsOtherStyle) && v.isBlocked(target.name) {
		status.Progress = v.blockerProgress
	}
	if v.isScanStalled {
		status.Problem = "the data directory does not answer, so the agent counts as stopped: the deposits stay in use, and no deletion is noticed"
	} else if errors.Is(target.admissionErr, policy.ErrStale) {
		status.Problem = target.admissionErr.Error()
	} else if err := v.config.Decisions.GetPolicy().CheckPairs(target.name); err != nil && target.isUsable() {
		status.Problem = cmp.Or(status.Problem, err.Error())
	}
	return status
}

func (v *view) getState(target *style) State {
	switch {
	case v.finishedScanCount == 0:
		return StateImporting
	case target.isUsable():
		return StateReady
	case v.snapshot == nil || v.getPairStatus(target.name) == pairsUnmounted || (target.hasChanged() && target.importing.problem != ""):
		return StateUnreadable
	case target.snapshot == nil:
		return StateAbsent
	case target.countProposedPairs() < dataset.MinPairCount && (!target.hasChanged() || len(v.snapshot.unreadablePaths) == 0):
		return StateUndersized
	case target.hasChanged():
		return StateImporting
	case target.hasReadError:
		return StateUnreadable
	}
	return StateUndersized
}

// findDataProblem returns why a style's files give no usable revision, or "" if they do or are still being imported.
func (v *view) findDataProblem(target *style) string {
	switch {
	case v.snapshot == nil:
		return v.scanProblem
	case !target.isUsable() && v.getPairStatus(target.name) == pairsUnmounted:
		return v.describeUnmounted()
	case target.snapshot == nil && v.presence != nil && !v.presence.isCopy && v.presence.hashedPairs[target.name] != nil:
		return errHashingIncomplete.Error()
	case target.snapshot == nil && target.name == pairfiles.DefaultStyle:
		return "the data set has no default style; it needs the directories photos and sketches"
	case target.snapshot == nil:
		return fmt.Sprintf("the data set has no style %.80q", target.name)
	case target.hasChanged() || target.isUsable():
		return target.importing.problem
	case target.revision.index.SidesProblem != "":
		return target.revision.index.SidesProblem
	}
	problem := fmt.Sprint(checkSketchCount(target.revision.index.DistinctSketchCount))
	if len(target.holds) > 0 {
		problem += "; further pairs are held back until an owner runs `sketchmix studio style release`"
	}
	return problem
}

// ExplainDelay returns why WaitForBase would wait: a problem that needs the owner, or work in progress. Both are zero if it
// would not. For an external model, modelName is empty and only the pairs count.
func (c catalog) ExplainDelay(modelName, styleName string) (problem string, progress Progress) {
	current := c.getView()
	target := current.findStyle(styleName)
	switch prepared := target.preparations[modelName]; {
	case target.awaitsOtherStyle && !target.isUsable() && current.isBlocked(styleName):
		return current.findDataProblem(target), current.blockerProgress
	case !target.isUsable():
		return current.findDataProblem(target), cmp.Or(target.importing.getProgress(), Progress{Stage: StageImport})
	case modelName == "" || current.findBase(modelName, styleName) != nil:
		return "", Progress{}
	case prepared == nil:
		return "", Progress{Stage: StageTraining}
	default:
		return prepared.problem, cmp.Or(prepared.getProgress(), Progress{Stage: StageTraining})
	}
}

// GetScanProblem returns why the latest scan of the data set failed, or "".
func (c catalog) GetScanProblem() string {
	return c.getView().scanProblem
}

// ListAbsentSharedStyles returns the named styles that are shared and that the latest scan did not find.
func (c catalog) ListAbsentSharedStyles() (names []string) {
	current := c.getView()
	if current.snapshot == nil {
		return nil
	}
	sharing := current.getSharing()
	for _, named := range sharing.GetStyles() {
		if current.snapshot.Styles[named.GetStyle()] == nil && !policy.IsPrivate(sharing, named.GetStyle()) &&
			current.getPairStatus(named.GetStyle()) != pairsUnmounted {
			names = append(names, named.GetStyle())
		}
	}
	return names
}

// dismissalTable holds the Unix time of the latest DismissMissingDefaultStyle, in nanoseconds.
var dismissalTable = records.NewTable[int64]("dismissed-styles")

// DismissMissingDefaultStyle records that the present absence of the default style is intended.
func (c catalog) DismissMissingDefaultStyle() error {
	if !c.IsDefaultStyleMissing() {
		return nil
	}
	return c.config.Records.Update(func(batch *records.Batch) error {
		dismissalTable.Put(batch, pairfiles.DefaultStyle, time.Now().UnixNano())
		return nil
	})
}

// IsDefaultStyleMissing reports whether the default style is absent, together with enough pairs to train that have not moved to
// a named style. The membership shows a move before its import, and the history excludes the pairs that were deleted earlier.
func (c catalog) IsDefaultStyleMissing() bool {
	current := c.getView()
	target := current.styles[pairfiles.DefaultStyle]
	dismissedTimeNs, _, _ := dismissalTable.Get(c.config.Records, pairfiles.DefaultStyle) // After an error, the style counts as missing.
	if (target != nil && target.isListed) ||
		c.config.Decisions.GetPolicy().Membership.CountUnmovedSketches(pairfiles.DefaultStyle, dismissedTimeNs) < dataset.MinPairCount {
		return false
	}
	if target == nil || len(target.history.changes) == 0 {
		return true
	}
	missingPairs := target.history.listPairsSinceTrainable()
	for _, other := range current.styles {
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
	for _, step := range h.changes {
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
func (c catalog) IsRestarting() bool {
	current := c.getView()
	return current.finishedScanCount == 0 && slices.ContainsFunc(current.listStyles(), func(target *style) bool { return target.historyPairCount > 0 })
}

// IsReady reports whether at least one style is usable, and every usable one has the bases of its prepared models.
func (c catalog) IsReady() (isReady bool) {
	current := c.getView()
	for _, target := range current.styles {
		if !target.isUsable() {
			if target.hasChanged() && target.importing.problem == "" {
				return false
			}
			continue
		}
		if slices.ContainsFunc(current.listPreparedModels(target), func(name string) bool {
			return current.findBase(name, target.name) == nil
		}) {
			return false
		}
		isReady = true
	}
	return isReady
}

// SelectModel returns the built-in model that suits a style, or why the style cannot train. It waits only for the first scan.
func (c catalog) SelectModel(ctx context.Context, styleName string) (string, error) {
	current, err := c.waitUntil(ctx, func(current *view) bool { return current.finishedScanCount > 0 })
	target := current.findStyle(styleName)
	if err != nil {
		return "", err
	} else if target.isUsable() {
		return target.revision.defaultModel, nil
	} else if problem := current.findDataProblem(target); problem != "" {
		return "", apiv1.NewInvalidRequest("this studio cannot train: %s", problem)
	}
	return c.measureStyle(styleName, target.snapshot).GetName(), nil
}

// GetRevision returns the revision of the style's current pairs, or 0 if the style is not usable.
func (c catalog) GetRevision(styleName string) uint64 {
	return cmp.Or(c.getView().findRevision(styleName), &revision{}).number
}

// GetLatestRevision returns the revision of the style's last import, or 0 if that had no pair or the style is absent. Unlike
// GetRevision, it stays while the next import is pending, as throughout a pause, and while there are too few pairs.
func (c catalog) GetLatestRevision(styleName string) uint64 {
	if target := c.getView().findStyle(styleName); target.snapshot != nil && target.historyPairCount > 0 {
		return target.history.getLatestChange().Revision
	}
	return 0
}

// GetLastKnownRevision is GetLatestRevision for the comparison with a mix's revision. A style whose pairs are all gone has the
// revision of the empty set, and one in a data set that cannot be scanned keeps its last. It is 0 if no pair has been imported.
func (c catalog) GetLastKnownRevision(styleName string) uint64 {
	current := c.getView()
	target := current.findStyle(styleName)
	if len(target.history.changes) > 0 && target.snapshot == nil && current.snapshot != nil {
		return ComputeRevision(nil)
	}
	return target.history.getLatestChange().Revision
}
