package styles

// This file selects the pairs that training reads, which are called the sample. A revision has the sample, and every pair of the style that
// an earlier revision of any style had. journal/lazy-import.md has the measurements.

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// countSamplePairs returns the number of pairs that a one-time training of the image size reads.
func (c *Config) countSamplePairs(imageSize int) int {
	if c.SamplePairCount != 0 {
		return c.SamplePairCount
	} else if dataset.GetModelChannelCount(imageSize) == dataset.ColorChannelCount {
		return dataset.ColorSamplePairCount
	}
	return dataset.GraySamplePairCount
}

// getSampleLimit returns the number of distinct pairs that the next scan samples.
func (v *view) getSampleLimit(target *style) int {
	if target.needsAllPairs {
		return math.MaxInt
	}
	return max(target.minSamplePairCount, v.config.countSamplePairs(v.config.selectDefaultModel(target.imageSize).ImageSize))
}

// hasAllPairs reports whether the revision was made without a limit that mattered.
func (s *style) hasAllPairs() bool {
	return s.revision != nil && (s.revision.isComplete || (s.unsampledPairCount == 0 && !s.hasChanged()))
}

// waitForAllPairs is waitForWork, and has every pair of the style decoded from now on.
func (s *state) waitForAllPairs(ctx context.Context, styleName string, condition func(*view) bool) (*view, error) {
	if !s.getView().findStyle(styleName).needsAllPairs {
		s.updateView(func(next *view) {
			next.getStyle(styleName).needsAllPairs = true
			s.requestScan()
		})
	}
	return s.waitForWork(ctx, baseKey{styleName: styleName}, condition)
}

// selectLowestIDs returns the set of the limit lowest content IDs among the candidates. The IDs are hashes, so each part of a data set
// is sampled in proportion to its size, and neither a rename nor the deletion of another pair changes the result.
func selectLowestIDs(pairs []pairfiles.IdentifiedPair, limit int, isCandidate func(index int) bool) map[uint64]bool {
	var ids []uint64
	for index := range pairs {
		if isCandidate(index) {
			ids = append(ids, pairs[index].ContentID)
		}
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	isSelected := make(map[uint64]bool, min(len(ids), limit))
	for _, id := range ids[:min(len(ids), limit)] {
		isSelected[id] = true
	}
	return isSelected
}

// sampler divides one style's pairs after a scan.
type sampler struct {
	style    pairfiles.IdentifiedStyle
	verdicts []membership.Verdict
	// isUsed is parallel to the pairs, and is set for those that the style may use now.
	isUsed []bool
	limit  int
	// mayHaveBeenRead is true for every pair that a revision has had, and for few others.
	mayHaveBeenRead func(pair *pairfiles.IdentifiedPair) bool
	// isRestricted is membership.IsRestricted for the style, and hasRestrictedSketch is that of the scan's decision.
	isRestricted, hasRestrictedSketch bool
	// hasOtherStyle is set if a deleted pair can reappear in another style, where only its pixels identify it.
	hasOtherStyle bool
}

// selection is the result of a sampler. It is immutable.
type selection struct {
	// pendingPairCount is the number of pairs that wait or cannot be read, and are not spare.
	pendingPairCount int
	// sparePairCount is the number of pairs that training does not read. unsampledPairCount adds the retained ones.
	sparePairCount, unsampledPairCount int
	// selectedContentIDs is the set of the sampled and retained pairs.
	selectedContentIDs map[uint64]bool
	// expectedIDs are the entry IDs of the sampled pairs, and of those that will be if they are usable.
	expectedIDs []uint64
	// excludedIDSum is the sum of the entry IDs of the readable pairs that are held, or wait for more than their decoding.
	excludedIDSum uint64
	// sampleFiles must be decoded before the next import. otherFiles need only a fingerprint. Both start with the sketches.
	sampleFiles, otherFiles []pairfiles.PendingFile
	// awaitsOtherStyle is set while sampled pairs wait for the fingerprints of a less widely shared style.
	awaitsOtherStyle bool
}

// selectPairs returns the role of each pair.
func (s sampler) selectPairs() (result selection, roles []pairfiles.PairRole) {
	pairs := s.style.Pairs
	awaitsDecoding := func(index int) bool {
		return s.verdicts[index].Outcome == membership.Waiting && isDecodingReason(s.verdicts[index].Reason) && !pairs[index].HasFailed
	}
	isSampled := selectLowestIDs(pairs, s.limit, func(index int) bool { return s.isUsed[index] })
	isExpected := selectLowestIDs(pairs, s.limit, func(index int) bool { return s.isUsed[index] || awaitsDecoding(index) })
	result.selectedContentIDs, roles = map[uint64]bool{}, make([]pairfiles.PairRole, len(pairs))
	for index := range pairs {
		pair, verdict := &pairs[index], s.verdicts[index]
		isNext := awaitsDecoding(index) && isExpected[pair.ContentID]
		switch {
		case s.isUsed[index] && isSampled[pair.ContentID]:
			roles[index], result.selectedContentIDs[pair.ContentID] = pairfiles.RoleSampled, true
		case s.isUsed[index] && s.mayHaveBeenRead(pair):
			roles[index], result.selectedContentIDs[pair.ContentID] = pairfiles.RoleRetained, true
			result.unsampledPairCount++
		case s.isUsed[index] || (awaitsDecoding(index) && !isNext):
			roles[index] = pairfiles.RoleSpare
			result.sparePairCount, result.unsampledPairCount = result.sparePairCount+1, result.unsampledPairCount+1
		case verdict.Outcome != membership.Held:
			result.pendingPairCount++
		}
		if roles[index] == pairfiles.RoleSampled || isNext {
			result.expectedIDs = append(result.expectedIDs, pair.EntryID)
		} else if roles[index] == pairfiles.RoleExcluded && !pair.HasFailed {
			result.excludedIDSum += pair.EntryID
		}
		// A file with a read error is retried, because its pair may have been sampled.
		if roles[index] == pairfiles.RoleSampled || isNext || pair.HasFailed {
			result.sampleFiles = append(result.sampleFiles, pair.PendingFiles...)
		} else if s.isRestricted || s.hasOtherStyle || (!s.isUsed[index] && (!verdict.IsDeferred || s.hasRestrictedSketch)) {
			result.otherFiles = append(result.otherFiles, pair.PendingFiles...)
		}
		result.awaitsOtherStyle = result.awaitsOtherStyle || (isNext && verdict.Reason == membershippb.Reason_REASON_UNDECODED_STYLE)
	}
	result.sampleFiles, result.otherFiles = putSketchesFirst(result.sampleFiles), putSketchesFirst(result.otherFiles)
	return result, roles
}

func isDecodingReason(reason membershippb.Reason) bool {
	return reason == membershippb.Reason_REASON_NOT_DECODED || reason == membershippb.Reason_REASON_UNDECODED_STYLE
}

func listSketches(files []pairfiles.PendingFile) []pairfiles.PendingFile {
	return slices.DeleteFunc(slices.Clone(files), func(file pairfiles.PendingFile) bool { return !file.MayBeSketch() })
}

func putSketchesFirst(files []pairfiles.PendingFile) []pairfiles.PendingFile {
	sketches := listSketches(files)
	return append(sketches, slices.DeleteFunc(files, pairfiles.PendingFile.MayBeSketch)...)
}

// pairIndex holds the pairs that the revisions of one style have had. It is immutable once it is part of a view.
type pairIndex struct {
	ids, contentIDs map[uint64]bool
	contentIDsByID  map[uint64]uint64
	// unidentifiedPaths is the set of the photos of the pairs without a stored content ID, as those of an earlier release.
	unidentifiedPaths map[string]bool
	// latestPairs and isIntact are the results of listLatestPairs and listIntactRevisions.
	latestPairs map[uint64][]string
	isIntact    map[uint64]bool
}

func (h *history) indexPairs() *pairIndex {
	index := &pairIndex{map[uint64]bool{}, map[uint64]bool{}, map[uint64]uint64{}, map[string]bool{}, h.listLatestPairs(), h.listIntactRevisions()}
	for _, step := range h.changes {
		for id := range maps.Keys(step.Added) {
			index.ids[id] = true
		}
		for id, contentID := range step.ContentIDs {
			index.contentIDsByID[id], index.contentIDs[contentID] = contentID, true
		}
	}
	for id, photoPaths := range index.latestPairs {
		for _, photoPath := range photoPaths {
			if index.contentIDsByID[id] == 0 {
				index.unidentifiedPaths[photoPath] = true
			}
		}
	}
	return index
}

// hasReadPair reports whether a revision of any style matches.
func (v *view) hasReadPair(isMatch func(*pairIndex) bool) bool {
	for _, target := range v.styles {
		if target.pairIndex != nil && isMatch(target.pairIndex) {
			return true
		}
	}
	return false
}

// mayHaveLearned reports whether a revision of the style may have had a pair with one of ids, which are those of membership's locations.
func (s *style) mayHaveLearned(ids []uint64) bool {
	return s.pairIndex == nil || len(s.pairIndex.unidentifiedPaths) > 0 ||
		slices.ContainsFunc(ids, func(id uint64) bool { return s.pairIndex.contentIDs[id] || s.pairIndex.ids[id] })
}
