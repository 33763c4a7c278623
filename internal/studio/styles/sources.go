package styles

import (
	"context"
	"errors"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// ErrInvalidSources means that something was learned from pairs that may no longer shape the style's uploads.
var ErrInvalidSources = errors.New("it was learned from pairs that have been deleted or are shared less widely")

// validity is ordered so that the validity of several sources is their maximum.
type validity int

const (
	sourcesValid validity = iota
	// sourcesUnknown lasts until a scan or an import has shown which pairs exist.
	sourcesUnknown
	sourcesInvalid
)

// CheckSources returns nil if what was learned from sources may be uploaded for the style, and otherwise ErrInvalidSources.
// It waits while the data set is unreadable or its changed files have not been imported.
func (g *uploadGuard) CheckSources(ctx context.Context, styleName string, sources []*apiv1.PairSource) error {
	return g.waitForValidity(ctx, styleName, sources, func(current *view, styleName string, sources []*apiv1.PairSource) validity {
		lacksPair := func(source *apiv1.PairSource) bool { return current.getPairStatus(source.GetStyle()) == pairsMissing }
		if current.finishedScanCount < current.requiredScanCount && slices.ContainsFunc(sources, lacksPair) {
			return sourcesUnknown // The running scan has ended the uploads, and has yet to apply its result.
		}
		return current.validateSources(styleName, sources)
	})
}

// AreSourcesIntact reports whether no pair of sources has been deleted, for a result that stays in the studio. It does not wait.
func (g *uploadGuard) AreSourcesIntact(sources []*apiv1.PairSource) (isIntact, isKnown bool) {
	current, result := g.getView(), sourcesValid
	for index, source := range sources {
		result = max(result, current.validateSources(source.GetStyle(), sources[index:index+1]))
	}
	return result == sourcesValid, result != sourcesUnknown
}

func (g *uploadGuard) waitForValidity(
	ctx context.Context, styleName string, sources []*apiv1.PairSource, validate func(*view, string, []*apiv1.PairSource) validity,
) (err error) {
	result := validate(g.getView(), styleName, sources)
	for index := 0; result == sourcesUnknown && err == nil; index = (index + 1) % len(sources) {
		_, err = g.waitForWork(ctx, baseKey{styleName: sources[index].GetStyle()}, func(current *view) bool {
			result = validate(current, styleName, sources)
			return result != sourcesUnknown || validate(current, styleName, sources[index:index+1]) != sourcesUnknown
		})
	}
	if result == sourcesInvalid {
		return ErrInvalidSources
	}
	return err
}

// TrackRevisions returns a function that lists revisions which together have every pair that the style has had since this call.
func (l lineage) TrackRevisions(styleName string) (listSources func() []*apiv1.PairSource) {
	getChanges := func() []Change { return l.getView().findStyle(styleName).history.changes }
	firstIndex := max(0, len(getChanges())-1)
	return func() (sources []*apiv1.PairSource) {
		changes := getChanges()[firstIndex:]
		for index, step := range changes {
			// A revision is a subset of the next one unless that removes a pair.
			if index == len(changes)-1 || len(changes[index+1].Removed) > 0 {
				sources = append(sources, &apiv1.PairSource{Style: styleName, Revision: step.Revision})
			}
		}
		return sources
	}
}

func (v *view) validateSources(styleName string, sources []*apiv1.PairSource) validity {
	return v.validateSourcesWith(styleName, sources, func(origin *style) bool { return origin.isVerified })
}

// validateSourcesWith takes the proof that a style still has every pair of its latest import.
func (v *view) validateSourcesWith(styleName string, sources []*apiv1.PairSource, hasImportedPairs func(*style) bool) (result validity) {
	for _, source := range sources {
		switch origin := v.styles[source.GetStyle()]; {
		case source.GetStyle() != styleName && !v.canInherit(source.GetStyle(), styleName):
			return sourcesInvalid
		case v.snapshot == nil:
			result = sourcesUnknown
		case origin != nil && origin.snapshot == nil && v.getPairStatus(origin.name) == pairsUnmounted:
			result = sourcesUnknown
		case origin == nil || origin.snapshot == nil:
			return sourcesInvalid
		case origin.name != styleName && ((!origin.isVerified && origin.importing.problem != "") || errors.Is(origin.admissionErr, policy.ErrStale)):
			// The parent's pairs may be unconfirmed until the owner acts, so the style is trained again without that parent.
			return sourcesInvalid
		case !hasImportedPairs(origin):
			result = sourcesUnknown
		case !origin.revision.isIntact[source.GetRevision()]:
			return sourcesInvalid
		}
	}
	return result
}

// validateUpload is validateStartedUpload, and also requires that every less widely shared or held sketch has its fingerprint.
func (v *view) validateUpload(styleName string, sources []*apiv1.PairSource) validity {
	result := v.validateStartedUpload(styleName, sources)
	if slices.ContainsFunc(sources, func(source *apiv1.PairSource) bool { return v.isBlocked(source.GetStyle()) }) {
		return max(result, sourcesUnknown)
	}
	return result
}

// validateStartedUpload is validateSources, and also requires that the admission of every source's pairs is committed. A sketch that
// arrives during an upload could as well have arrived after it, and ends it only by causing a hold. An upload reads no pair, so a
// renamed or touched file needs no import.
func (v *view) validateStartedUpload(styleName string, sources []*apiv1.PairSource) validity {
	result := v.validateSourcesWith(styleName, sources, func(origin *style) bool { return origin.isVerified || v.hasAssignedRevision(origin) })
	for _, source := range sources {
		if v.findStyle(source.GetStyle()).admissionErr != nil || v.changedStyles[source.GetStyle()] || v.getPairStatus(source.GetStyle()) == pairsMissing {
			result = max(result, sourcesUnknown)
		}
	}
	return result
}

// hasAssignedRevision reports whether the latest scan has assigned the bytes of every pair of the latest import to the style, at any path.
func (v *view) hasAssignedRevision(target *style) bool {
	isAssigned := map[uint64]bool{}
	for _, report := range v.snapshot.reports {
		if report.style.Name != target.name {
			continue
		}
		for index, verdict := range report.verdicts {
			if verdict.Outcome == membership.Assigned {
				isAssigned[report.style.Pairs[index].ContentID] = true
			}
		}
	}
	return len(isAssigned) > 0 && target.revision != nil &&
		!slices.ContainsFunc(target.revision.index.Entries, func(entry pairfiles.Entry) bool { return !isAssigned[entry.ID] })
}

// canInherit reports whether the pairs of parentName may shape the uploads of childName. A private style is no parent even
// of another private one, because a designer's own mixes upload what her private style has learned.
func (v *view) canInherit(parentName, childName string) bool {
	current := v.config.Decisions.GetPolicy()
	return allowsInheritance(current.GetConsent(parentName), current.GetConsent(childName))
}

func allowsInheritance(parent, child membership.Consent) bool {
	return parent.IsShared() && !child.IsWiderThan(parent)
}

// MergeSources returns the sources of all lists, each once, in order of first appearance.
func MergeSources(lists ...[]*apiv1.PairSource) (merged []*apiv1.PairSource) {
	for _, source := range slices.Concat(lists...) {
		if !slices.ContainsFunc(merged, func(other *apiv1.PairSource) bool { return isSameSource(source, other) }) {
			merged = append(merged, source)
		}
	}
	return merged
}

func isSameSource(first, second *apiv1.PairSource) bool {
	return first.GetStyle() == second.GetStyle() && first.GetRevision() == second.GetRevision()
}
