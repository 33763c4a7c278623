package styles

import (
	"cmp"
	"context"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// preparer keeps the bases of all styles current.
type preparer struct{ *state }

// preparation is the state of the base of one style and model.
type preparation struct {
	baseKey
	// base may be of an earlier revision, and its sources may have become invalid. Use findBase.
	base *Base
	activity
	// runSources are the sources of the base that the activity loads or trains.
	runSources []*apiv1.PairSource
	// storedSources are those of the base on disk; nil if there is none. They are known once hasReadStore is set.
	storedSources []*apiv1.PairSource
	hasReadStore  bool
	// isFromScratch is set if the latest run is a training without a previous base or a parent.
	isFromScratch bool
}

// WaitForBase returns the newest valid base of a built-in model, and starts its one-time training if there is none.
func (p *preparer) WaitForBase(ctx context.Context, modelName, styleName string) (base *Base, err error) {
	_, err = p.waitForWork(ctx, baseKey{modelName, styleName}, func(current *view) bool {
		base = current.findBase(modelName, styleName)
		return base != nil
	})
	return base, err
}

// FindBase is WaitForBase without the wait. It returns nil if no base is valid now.
func (p *preparer) FindBase(modelName, styleName string) *Base {
	return p.getView().findBase(modelName, styleName)
}

// ListBases returns the valid bases, the default style's first, and a channel that is closed when they may have changed.
func (p *preparer) ListBases() (bases []*Base, changed <-chan struct{}) {
	current := p.getView()
	for _, target := range current.listStyles() {
		for _, candidate := range p.config.Models {
			if base := current.findBase(candidate.GetName(), target.name); base != nil {
				bases = append(bases, base)
			}
		}
	}
	return bases, current.changed
}

func (v *view) findBase(modelName, styleName string) *Base {
	prepared := v.findStyle(styleName).preparations[modelName]
	if prepared == nil || prepared.base == nil || v.validateSources(styleName, prepared.base.Sources) != sourcesValid {
		return nil
	}
	return prepared.base
}

func (v *view) listPreparedModels(target *style) []string {
	if len(v.config.PreparedModels) > 0 || !target.isUsable() {
		return v.config.PreparedModels
	}
	return []string{target.revision.defaultModel}
}

func (p *preparer) reconcilePreparations(next *view) {
	for _, target := range next.listStyles() {
		for _, model := range p.config.Models {
			key := baseKey{model.GetName(), target.name}
			if target.preparations[key.modelName] == nil && (next.waiterCounts[key] > 0 || slices.Contains(next.listPreparedModels(target), key.modelName)) {
				target.preparations[key.modelName] = &preparation{baseKey: key, activity: newActivity()}
			}
			if prepared := target.preparations[key.modelName]; prepared != nil {
				prepared.isAwaited.Store(next.isAwaited(prepared))
				p.reconcilePreparation(next, target, prepared)
			}
		}
	}
}

// isAwaited reports whether a call waits for the base, or for one that has not started and may start from it.
func (v *view) isAwaited(prepared *preparation) bool {
	for key := range v.waiterCounts {
		child := v.findStyle(key.styleName).preparations[key.modelName]
		if key == prepared.baseKey || (key.modelName == prepared.modelName && prepared.base == nil && (child == nil || child.cancel == nil) &&
			v.canInherit(prepared.styleName, key.styleName)) {
			return true
		}
	}
	return false
}

// reconcilePreparation takes the next step toward a base of the current revision: it reads the stored base's sources, loads
// that base if they are valid, and then trains.
func (p *preparer) reconcilePreparation(next *view, target *style, prepared *preparation) {
	if prepared.base != nil && next.validateSources(target.name, prepared.base.Sources) == sourcesInvalid {
		prepared.base = nil
	}
	storedValidity := sourcesInvalid
	if prepared.storedSources != nil {
		storedValidity = next.validateSources(target.name, prepared.storedSources)
	}
	if prepared.cancel != nil {
		// The second case arises when files were absent for a while and have returned.
		isRedundant := prepared.base == nil && storedValidity == sourcesValid &&
			!isSameSource(prepared.runSources[0], prepared.storedSources[0])
		if next.validateSources(target.name, prepared.runSources) == sourcesInvalid || isRedundant || next.shouldAwaitParent(prepared) {
			prepared.cancel()
		}
		return
	}
	switch {
	case !target.isUsable() || !prepared.canStart() || storedValidity == sourcesUnknown:
	case !prepared.hasReadStore:
		p.startStoreRead(prepared)
	case prepared.base == nil && storedValidity == sourcesValid:
		p.startRun(target, prepared, prepared.storedSources, p.loadBase)
	case !target.isImported() || next.awaitsFiles(target):
	case prepared.base == nil:
		if parent, mustWait := next.selectParent(prepared.baseKey); !mustWait && !next.yieldsToFingerprints(prepared.baseKey) {
			p.startTraining(target, prepared, nil, parent)
		}
	case prepared.base.GetRevision() != target.revision.number:
		p.startTraining(target, prepared, prepared.base, nil)
	}
}

// shouldAwaitParent reports whether a running training would end sooner from a parent, as when styles are shared just after the first scan.
func (v *view) shouldAwaitParent(prepared *preparation) bool {
	const maxFraction = 0.5
	if progress := prepared.getProgress(); !prepared.isFromScratch || (progress.Stage == StageTraining && progress.CompletedFraction >= maxFraction) {
		return false
	}
	parent, mustWait := v.selectParent(prepared.baseKey)
	return parent != nil || mustWait
}

// yieldsToFingerprints reports whether a long training that nobody awaits would delay the fingerprints for which a shared style waits.
func (v *view) yieldsToFingerprints(key baseKey) bool {
	return v.waiterCounts[key] == 0 && policy.IsPrivate(v.getSharing(), key.styleName) && slices.ContainsFunc(v.listStyles(), v.blocksAnyStyle)
}

func (p *preparer) startPreparationActivity(prepared *preparation, kind string, work func(context.Context) error, finish func(*preparation)) {
	key := prepared.baseKey
	p.startActivity(&prepared.activity, StageTraining, kind, work, func(next *view, hasSucceeded bool) *activity {
		prepared := next.styles[key.styleName].preparations[key.modelName]
		if hasSucceeded {
			finish(prepared)
		}
		return &prepared.activity
	})
}

func (p *preparer) startStoreRead(prepared *preparation) {
	var stored *apiv1.StoredBase
	key := prepared.baseKey
	p.startPreparationActivity(prepared, apiv1.TaskImport, func(context.Context) (err error) {
		stored, err = p.config.readStoredBase(key, baseExtension)
		return err
	}, func(prepared *preparation) { prepared.storedSources, prepared.hasReadStore = stored.GetSources(), true })
}

// run is one attempt to obtain a base.
type run struct {
	baseKey
	model    training.Model
	revision *revision
	sources  []*apiv1.PairSource
	meter    *progressMeter
}

// startRun calls obtainBase, which returns nil if the stored base is unusable.
func (p *preparer) startRun(target *style, prepared *preparation, sources []*apiv1.PairSource, obtainBase func(context.Context, run) (*Base, error)) {
	var base *Base
	current := run{prepared.baseKey, p.config.findModel(prepared.modelName), target.revision, sources, prepared.meter}
	prepared.runSources, prepared.isFromScratch = sources, false
	p.startPreparationActivity(prepared, apiv1.TaskPretrain, func(ctx context.Context) (err error) {
		base, err = obtainBase(ctx, current)
		return err
	}, func(prepared *preparation) {
		if prepared.base, prepared.storedSources = base, nil; base != nil {
			prepared.storedSources = base.Sources
		}
	})
}

// startTraining starts from previous or from parent. Each may be nil.
func (p *preparer) startTraining(target *style, prepared *preparation, previous, parent *Base) {
	sources := []*apiv1.PairSource{{Style: target.name, Revision: target.revision.number}}
	if origin := cmp.Or(previous, parent); origin != nil {
		for _, source := range origin.Sources {
			// The new revision has every pair of the style's earlier one.
			if source.GetStyle() != target.name {
				sources = append(sources, source)
			}
		}
	}
	p.startRun(target, prepared, sources, func(ctx context.Context, current run) (*Base, error) {
		return p.trainBase(ctx, current, previous, parent)
	})
	prepared.isFromScratch = previous == nil && parent == nil
}

// selectParent returns the largest of the bases with the fewest sources from which key may inherit. If there is none yet, mustWait says whether
// one is coming, so that of several styles only the first trains from scratch. A base for which a mix waits does not
// wait for an import.
func (v *view) selectParent(key baseKey) (parent *Base, mustWait bool) {
	if v.config.findModel(key.modelName).IgnoresParent {
		return nil, false
	}
	child := v.styles[key.styleName]
	for _, candidate := range v.listStyles() {
		if candidate == child || !v.canInherit(candidate.name, child.name) {
			continue
		}
		base, pending := v.findBase(key.modelName, candidate.name), candidate.preparations[key.modelName]
		switch {
		case base != nil:
			isBetter := parent == nil || cmp.Or(len(parent.Sources)-len(base.Sources), len(base.PairIDs)-len(parent.PairIDs)) > 0
			if isBetter && v.validateSources(child.name, base.Sources) == sourcesValid {
				parent = base
			}
		case !v.isTrainedEarlier(key.modelName, candidate, child):
			// After a restart, the candidate may have a stored base.
			mustWait = mustWait || (candidate.revision == nil && candidate.historyPairCount > 0 && candidate.isImportPending() && v.waiterCounts[key] == 0)
		case !candidate.isImported():
			mustWait = mustWait || (candidate.expectsTraining() && v.waiterCounts[key] == 0)
		case candidate.isUsable() && candidate.revision.defaultModel == key.modelName && (pending == nil || pending.problem == ""):
			mustWait = true
		}
	}
	return parent, parent == nil && mustWait
}

// expectsTraining reports whether an import is pending that is likely to make the style usable.
func (s *style) expectsTraining() bool {
	return s.isImportPending() && !s.isInvalid && s.countProposedPairs() >= dataset.MinPairCount
}

// isTrainedEarlier is a strict partial order, so no two styles wait for each other. It prefers wider sharing, then a training of the model
// that has made progress, a style for which a call waits, more pairs in the sample, and the name, which puts the default style first.
func (v *view) isTrainedEarlier(modelName string, first, second *style) bool {
	getRank := func(target *style) []int {
		rank := []int{0, 0, min(target.countProposedPairs(), v.config.countSamplePairs(target.imageSize))}
		if prepared := target.preparations[modelName]; prepared != nil && prepared.getProgress().CompletedFraction > 0 {
			rank[0] = 1
		}
		if v.isStyleAwaited(target.name) {
			rank[1] = 1
		}
		return rank
	}
	if mayPrecede, mayFollow := v.canInherit(first.name, second.name), v.canInherit(second.name, first.name); mayPrecede != mayFollow {
		return mayPrecede
	}
	return cmp.Or(slices.Compare(getRank(second), getRank(first)), cmp.Compare(first.name, second.name)) < 0
}
