package styles

import (
	"cmp"
	"context"
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

// lineage answers which revisions had a pair, and which styles have the pairs of a revision now.
type lineage struct{ *state }

// listHistories returns the histories by style.
func (v *view) listHistories() map[string]*history {
	histories := map[string]*history{}
	for name, target := range v.styles {
		histories[name] = target.history
	}
	return histories
}

// ListRevisionsWithPairs returns, by style, the revisions that had a pair which is or was at or below one of paths, wherever it
// was then, or an earlier version of such a pair. paths are as in pairfiles.NewPathSet.
// It fails if one of them has never had a photo.
func (l lineage) ListRevisionsWithPairs(ctx context.Context, paths []string) (map[string][]uint64, error) {
	relativePaths := paths
	if directory, isDirectory := l.config.Data.(DirectorySource); isDirectory {
		relativePaths = pairfiles.MakePathsRelative(string(directory), paths)
	}
	histories, set := l.getView().listHistories(), pairfiles.NewPathSet(relativePaths)
	idsByPath := map[string][]uint64{}
	for _, content := range histories {
		for _, step := range content.changes {
			for id, photoPaths := range step.Added {
				for _, photoPath := range photoPaths {
					idsByPath[photoPath] = append(idsByPath[photoPath], id)
				}
			}
		}
	}
	for photoPath, ids := range l.listScannedPairs() {
		idsByPath[photoPath] = append(idsByPath[photoPath], ids...)
	}
	// A pair that is held back, or that was moved during a pause, has not been imported at its present path.
	if listing := l.getView().getListing(); listing != nil {
		computed, err := listing.ComputeEntryIDs(ctx, func(photoPath string) bool {
			_, isKnown := idsByPath[photoPath]
			return !isKnown && len(set.FindContaining(photoPath)) > 0
		})
		if err != nil {
			return nil, err
		}
		for photoPath, ids := range computed {
			idsByPath[photoPath] = append(idsByPath[photoPath], ids...)
		}
	}
	var selectedIDs []uint64
	isMatched := make([]bool, len(paths))
	for photoPath, ids := range idsByPath {
		for _, index := range slices.Concat(set.FindContaining(photoPath)...) {
			selectedIDs, isMatched[index] = append(selectedIDs, ids...), true
		}
	}
	if index := slices.Index(isMatched, false); index >= 0 {
		return nil, apiv1.NewInvalidRequest("the agent has no record of a photo at %q; expected a photo or a "+
			"directory of photos, not of sketches, as an absolute path or relative to the data directory", paths[index])
	}
	_, isPresent := l.listPresentPairs(histories)
	revisions, isSelected := map[string][]uint64{}, findPredecessors(histories, isPresent).expandIDs(selectedIDs)
	for name, content := range histories {
		if found := content.listRevisions(func(id uint64) bool { return isSelected[id] }); len(found) > 0 {
			revisions[name] = found
		}
	}
	return revisions, nil
}

// listScannedPairs returns, for every photo that a scan has found, the IDs under which a revision has had its pair. Most have none,
// because training reads a sample. It returns nil while a history lacks the content IDs that show this.
func (l lineage) listScannedPairs() map[string][]uint64 {
	current, idsByContentID, idsByPath := l.getView(), map[uint64][]uint64{}, map[string][]uint64{}
	if current.hasReadPair(func(read *pairIndex) bool { return len(read.unidentifiedPaths) > 0 }) {
		return nil
	}
	for _, target := range current.styles {
		for id, contentID := range cmp.Or(target.pairIndex, &pairIndex{}).contentIDsByID {
			idsByContentID[id], idsByContentID[contentID] = []uint64{id}, append(idsByContentID[contentID], id)
		}
	}
	for photoPath, contentIDs := range l.config.Decisions.GetPolicy().Membership.ListContentIDs() {
		for _, contentID := range contentIDs {
			if contentID != 0 { // Otherwise the path may be that of a sketch.
				idsByPath[photoPath] = append(idsByPath[photoPath], idsByContentID[contentID]...)
			}
		}
	}
	return idsByPath
}

type revisionKey struct {
	styleName string
	number    uint64
}

// Successors holds, for each revision, the styles that have its pairs now. A pair that is in no style counts for the revision's.
type Successors map[revisionKey][]string

// ListStyles returns the successors of a revision. Those of an unknown one are its style and the successors of all its revisions.
func (s Successors) ListStyles(styleName string, revision uint64) []string {
	if names := s[revisionKey{styleName, revision}]; revision != 0 && names != nil {
		return names
	}
	return append([]string{styleName}, s[revisionKey{styleName, 0}]...)
}

// ListSourceStyles returns the styles, present or removed, that have a revision in s.
func (s Successors) ListSourceStyles() (names []string) {
	for key := range s {
		names = append(names, key.styleName)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// HasRevision reports whether the style's history knows the pairs of a revision. It does not after the loss of its file.
func (l lineage) HasRevision(styleName string, revision uint64) bool {
	return slices.ContainsFunc(l.getView().findStyle(styleName).history.changes, func(step Change) bool { return step.Revision == revision })
}

// listPresentPairs returns the latest pairs of each style that is in the data set, and their union.
func (l lineage) listPresentPairs(
	histories map[string]*history,
) (presentPairs map[string]map[uint64][]string, isPresent map[uint64][]string) {
	presentPairs, isPresent = map[string]map[uint64][]string{}, map[uint64][]string{}
	for name, target := range l.getView().styles {
		if content := histories[name]; content != nil && target.isListed {
			presentPairs[name] = content.listLatestPairs()
			maps.Copy(isPresent, presentPairs[name])
		}
	}
	return presentPairs, isPresent
}

// ListUncertainRevisions returns, by style, the revisions with a pair that is in no style now, or that may be gone because its
// style awaits an import. An edit of both files with a move leaves nothing of a pair, so any present one may be its new version.
func (l lineage) ListUncertainRevisions() map[string][]uint64 {
	styles, presentPairs, revisions := l.getView().styles, map[uint64][]string{}, map[string][]uint64{}
	for _, target := range styles {
		if target.isVerified {
			maps.Copy(presentPairs, target.history.listLatestPairs())
		}
	}
	for name, target := range styles {
		revisions[name] = target.history.listRevisions(func(id uint64) bool { return presentPairs[id] == nil })
	}
	return revisions
}

// FindSuccessors compares every revision with the latest one of each style that is in the data set. An edited pair also
// stands for its earlier versions.
func (l lineage) FindSuccessors() Successors { return l.computeSuccessors(l.getView().listHistories()) }

// FindExpectedSuccessors is FindSuccessors with the pairs that await an import, which a pause can delay for days. It identifies
// them by their paths. Only for hashedStyle, which may be nil, does it also read the files at new paths, as that can take minutes.
func (l lineage) FindExpectedSuccessors(ctx context.Context, hashedStyle *string) (Successors, error) {
	histories, pendingStyles := map[string]*history{}, map[string]*pairfiles.Style{}
	for name, target := range l.getView().styles {
		histories[name] = target.history
		if listed, isListed := target.snapshot.(*pairfiles.Style); isListed && target.hasChanged() {
			pendingStyles[name] = listed
		}
	}
	idsByPath, latestEntries := map[string][]uint64{}, map[string][]pairfiles.Entry{}
	for name, content := range histories {
		for id, photoPaths := range content.listLatestPairs() {
			for _, photoPath := range photoPaths {
				idsByPath[photoPath] = append(idsByPath[photoPath], id)
				latestEntries[name] = append(latestEntries[name], pairfiles.Entry{ID: id, Path: photoPath})
			}
		}
	}
	for name, listed := range pendingStyles {
		isHashed := hashedStyle != nil && *hashedStyle == name
		entries, err := listed.ListExpectedEntries(ctx, idsByPath, isHashed)
		if err != nil {
			return nil, err
		}
		if !isHashed {
			entries = append(entries, latestEntries[name]...) // They may only have been renamed.
		}
		histories[name] = histories[name].addRevision(entries, nil)
	}
	return l.computeSuccessors(histories), nil
}

func (l lineage) computeSuccessors(histories map[string]*history) Successors {
	successors := Successors{}
	presentPairs, isPresent := l.listPresentPairs(histories)
	links, idsByStyle := findPredecessors(histories, isPresent), map[string]map[uint64]bool{}
	for name, pairs := range presentPairs {
		idsByStyle[name] = links.expandIDs(slices.Collect(maps.Keys(pairs)))
	}
	for name, content := range histories {
		addSuccessor := func(successor string, isSelected func(id uint64) bool) {
			for _, revision := range content.listRevisions(isSelected) {
				for _, key := range []revisionKey{{name, revision}, {name, 0}} {
					if !slices.Contains(successors[key], successor) {
						successors[key] = append(successors[key], successor)
					}
				}
			}
		}
		addSuccessor(name, func(id uint64) bool { return isPresent[id] == nil })
		for successor, hasID := range idsByStyle {
			addSuccessor(successor, func(id uint64) bool { return hasID[id] })
		}
	}
	return successors
}
