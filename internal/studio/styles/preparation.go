package styles

import (
	"cmp"
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/training"
)

// Base is the one-time training of one model on one revision of a style, with its trainer. It is immutable.
type Base struct {
	Model, Style string
	// Version identifies this run of the one-time training, also across restarts.
	Version string
	// Sources lists the revisions that shaped the base. The first is that of PairIDs.
	Sources []*apiv1.PairSource
	// PairIDs are the results of dataset.Pairs.ComputeID.
	PairIDs []uint64
	Result  *apiv1.PretrainResult
	Trainer training.StyleTrainer
}

// GetRevision returns the revision of the style's pairs on which the base was trained.
func (b *Base) GetRevision() uint64 { return b.Sources[0].GetRevision() }

// preparation keeps the base of one style and model current.
type preparation struct {
	style *style
	model training.Model
	// base may be of an earlier revision, and its sources may have become invalid. Use findBase.
	base *Base
	activity
	// runSources are the sources of the base that the activity loads or trains.
	runSources []*apiv1.PairSource
	// storedSources are those of the base on disk; nil if there is none. They are known once hasReadStore is set.
	storedSources []*apiv1.PairSource
	hasReadStore  bool
}

type baseKey struct{ modelName, styleName string }

// WaitForBase returns the newest valid base of a built-in model, and starts its one-time training if there is none.
func (l *Library) WaitForBase(ctx context.Context, modelName, styleName string) (base *Base, err error) {
	if base = l.FindBase(modelName, styleName); base != nil {
		return base, nil
	}
	l.addWaiters(baseKey{modelName, styleName}, 1)
	defer l.addWaiters(baseKey{modelName, styleName}, -1)
	err = l.waitUntil(ctx, func() bool {
		base = l.requestBase(modelName, styleName)
		return base != nil
	})
	return base, err
}

// requestBase is findBase, and first starts the preparation if there is none. It requires the mutex.
func (l *Library) requestBase(modelName, styleName string) *Base {
	if target := l.styles[styleName]; target != nil && target.preparations[modelName] == nil {
		l.getPreparation(target, modelName)
		l.reconcileWork()
	}
	return l.findBase(modelName, styleName)
}

func (l *Library) addWaiters(key baseKey, count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waiterCounts[key] += count; l.waiterCounts[key] == 0 {
		delete(l.waiterCounts, key)
	}
	l.markAwaitedPreparations()
}

// FindBase is WaitForBase without the wait. It returns nil if no base is valid now.
func (l *Library) FindBase(modelName, styleName string) *Base {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.findBase(modelName, styleName)
}

// ListBases returns the valid bases, the default style's first, and a channel that is closed when they may have changed.
func (l *Library) ListBases() (bases []*Base, changed <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, target := range l.listStyles() {
		for _, candidate := range l.config.Models {
			if base := l.findBase(candidate.GetName(), target.name); base != nil {
				bases = append(bases, base)
			}
		}
	}
	return bases, l.changed
}

// findBase and the functions below require the mutex.
func (l *Library) findBase(modelName, styleName string) *Base {
	target := l.styles[styleName]
	if target == nil || target.preparations[modelName] == nil {
		return nil
	}
	if base := target.preparations[modelName].base; base != nil && l.validateSources(styleName, base.Sources) == sourcesValid {
		return base
	}
	return nil
}

func (l *Library) getPreparation(target *style, modelName string) *preparation {
	if target.preparations[modelName] == nil {
		target.preparations[modelName] = &preparation{style: target, model: l.findModel(modelName)}
	}
	return target.preparations[modelName]
}

// markAwaitedPreparations marks those for which WaitForBase waits, and the possible parents of those that have not started.
func (l *Library) markAwaitedPreparations() {
	for _, target := range l.styles {
		for modelName, prepared := range target.preparations {
			isAwaited := l.waiterCounts[baseKey{modelName, target.name}] > 0
			for key := range l.waiterCounts {
				if child := l.styles[key.styleName]; child != nil && key.modelName == modelName && prepared.base == nil {
					pending := child.preparations[modelName]
					isAwaited = isAwaited ||
						(pending != nil && pending.cancel == nil && canInherit(l.config.GetSharing(), target.name, child.name))
				}
			}
			prepared.isAwaited.Store(isAwaited)
		}
	}
}

func (l *Library) listPreparedModels(target *style) []string {
	if len(l.config.PreparedModels) > 0 || !target.isUsable() {
		return l.config.PreparedModels
	}
	return []string{target.revision.defaultModel}
}

// reconcilePreparation takes the next step toward a base of the current revision: it reads the stored base's sources, loads
// that base if they are valid, and then trains.
func (l *Library) reconcilePreparation(prepared *preparation) {
	target := prepared.style
	if prepared.base != nil && l.validateSources(target.name, prepared.base.Sources) == sourcesInvalid {
		prepared.base = nil
	}
	storedValidity := sourcesInvalid
	if prepared.storedSources != nil {
		storedValidity = l.validateSources(target.name, prepared.storedSources)
	}
	if prepared.cancel != nil {
		// The second case arises when files were absent for a while and have returned.
		isRedundant := prepared.base == nil && storedValidity == sourcesValid &&
			!isSameSource(prepared.runSources[0], prepared.storedSources[0])
		if l.validateSources(target.name, prepared.runSources) == sourcesInvalid || isRedundant {
			prepared.cancel()
		}
		return
	}
	switch {
	case !target.isUsable() || !prepared.canStart() || storedValidity == sourcesUnknown:
	case !prepared.hasReadStore:
		l.startStoreRead(prepared)
	case prepared.base == nil && storedValidity == sourcesValid:
		l.startRun(prepared, prepared.storedSources, l.loadBase)
	case prepared.base == nil:
		if parent, mustWait := l.selectParent(prepared); !mustWait {
			l.startTraining(prepared, nil, parent)
		}
	case prepared.base.GetRevision() != target.revision.number:
		l.startTraining(prepared, prepared.base, nil)
	}
}

func (l *Library) startStoreRead(prepared *preparation) {
	var sources []*apiv1.PairSource
	l.startActivity(&prepared.activity, StageLoad, apiv1.TaskImport, func(context.Context) error {
		stored, err := l.readStoredBase(prepared, baseExtension)
		sources = stored.GetSources()
		return err
	}, func() { prepared.storedSources, prepared.hasReadStore = sources, true })
}

// run is one attempt to obtain a base. Its goroutine reads no field that the mutex guards.
type run struct {
	*preparation
	revision *revision
	sources  []*apiv1.PairSource
}

// startRun calls obtainBase, which returns nil if the stored base is unusable.
func (l *Library) startRun(
	prepared *preparation, sources []*apiv1.PairSource, obtainBase func(context.Context, run) (*Base, error),
) {
	var base *Base
	current := run{prepared, prepared.style.revision, sources}
	prepared.runSources = sources
	l.startActivity(&prepared.activity, StageLoad, apiv1.TaskPretrain, func(ctx context.Context) (err error) {
		base, err = obtainBase(ctx, current)
		return err
	}, func() {
		if prepared.base, prepared.storedSources = base, nil; base != nil {
			prepared.storedSources = base.Sources
		}
	})
}

// startTraining starts from previous or from parent. Each may be nil.
func (l *Library) startTraining(prepared *preparation, previous, parent *Base) {
	sources := []*apiv1.PairSource{{Style: prepared.style.name, Revision: prepared.style.revision.number}}
	if origin := cmp.Or(previous, parent); origin != nil {
		for _, source := range origin.Sources {
			// The new revision has every pair of the style's earlier one.
			if source.GetStyle() != prepared.style.name {
				sources = append(sources, source)
			}
		}
	}
	l.startRun(prepared, sources, func(ctx context.Context, current run) (*Base, error) {
		return l.trainBase(ctx, current, previous, parent)
	})
}

// selectParent returns the base of the largest style from which prepared may inherit. If there is none yet, mustWait says
// whether one is coming, so that of several styles only the first trains from scratch.
func (l *Library) selectParent(prepared *preparation) (parent *Base, mustWait bool) {
	child, modelName, sharing := prepared.style, prepared.model.GetName(), l.config.GetSharing()
	first := child
	for _, candidate := range l.listStyles() {
		if candidate == child || !canInherit(sharing, candidate.name, child.name) {
			continue
		}
		base := l.findBase(modelName, candidate.name)
		switch pending := candidate.preparations[modelName]; {
		case base != nil:
			isLarger := parent == nil || len(base.PairIDs) > len(parent.PairIDs)
			if isLarger && l.validateSources(child.name, base.Sources) == sourcesValid {
				parent = base
			}
		case candidate.revision == nil:
			mustWait = mustWait || (candidate.snapshot != nil && candidate.importing.problem == "")
		case candidate.isUsable() && candidate.revision.defaultModel == modelName && (pending == nil || pending.problem == ""):
			if isTrainedEarlier(sharing, candidate, first) {
				first = candidate
			}
		}
	}
	return parent, parent == nil && (mustWait || first != child)
}

// isTrainedEarlier is a strict partial order, so no two styles wait for each other: wider sharing, then more pairs, then name.
func isTrainedEarlier(sharing *apiv1.Sharing, first, second *style) bool {
	order := cmp.Or(cmp.Compare(len(second.revision.index.Entries), len(first.revision.index.Entries)),
		cmp.Compare(first.name, second.name))
	return canInherit(sharing, first.name, second.name) && (!canInherit(sharing, second.name, first.name) || order < 0)
}
