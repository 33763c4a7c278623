package styles

import (
	"context"
	"errors"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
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
func (l *Library) CheckSources(ctx context.Context, styleName string, sources []*apiv1.PairSource) error {
	var result validity
	err := l.waitUntil(ctx, func() bool {
		result = l.validateSources(styleName, sources)
		return result != sourcesUnknown
	})
	if result == sourcesInvalid {
		return ErrInvalidSources
	}
	return err
}

// TrackRevisions returns a function that lists revisions which together have every pair that the style has had since this call.
func (l *Library) TrackRevisions(styleName string) (listSources func() []*apiv1.PairSource) {
	getChanges := func() []change {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if target := l.styles[styleName]; target != nil {
			return target.history.Changes
		}
		return nil
	}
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

// validateSources requires the mutex.
func (l *Library) validateSources(styleName string, sources []*apiv1.PairSource) (result validity) {
	for _, source := range sources {
		switch origin := l.styles[source.GetStyle()]; {
		case source.GetStyle() != styleName && !canInherit(l.config.GetSharing(), source.GetStyle(), styleName):
			return sourcesInvalid
		case l.snapshot == nil:
			result = sourcesUnknown
		case origin == nil || origin.snapshot == nil:
			return sourcesInvalid
		case !origin.isVerified && origin.name != styleName && origin.importing.problem != "":
			// The parent's import may fail until the owner acts, so the style is trained again without that parent.
			return sourcesInvalid
		case !origin.isVerified:
			result = sourcesUnknown
		case !origin.revision.isIntact[source.GetRevision()]:
			return sourcesInvalid
		}
	}
	return result
}

// canInherit reports whether the pairs of parentName may shape the uploads of childName. A private style is no parent even
// of another private one, because a designer's own mixes upload what her private style has learned.
func canInherit(sharing *apiv1.Sharing, parentName, childName string) bool {
	parent, child := sharing.FindStyle(parentName), sharing.FindStyle(childName)
	isShared := func(style *apiv1.Sharing) bool { return style.GetIsSharedWithAll() || len(style.GetStudios()) > 0 }
	if !isShared(parent) || (parent.GetRequiresApproval() && isShared(child) && !child.GetRequiresApproval()) {
		return false
	}
	isExcluded := func(studio string) bool { return !slices.Contains(parent.GetStudios(), studio) }
	return parent.GetIsSharedWithAll() || (!child.GetIsSharedWithAll() && !slices.ContainsFunc(child.GetStudios(), isExcluded))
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
