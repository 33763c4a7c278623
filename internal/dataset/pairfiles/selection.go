package pairfiles

import (
	"context"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/importing"
)

// PairRole says what an Import does with a pair.
type PairRole uint8

// The roles of a pair.
const (
	// RoleExcluded is that of a pair which the style may not use.
	RoleExcluded PairRole = iota
	// RoleSpare is that of a pair which training does not read. It only counts toward the style's image size.
	RoleSpare
	// RoleRetained is that of a pair which an earlier training may have read. Import hashes its files and does not decode them.
	RoleRetained
	// RoleSampled is that of a pair which Import decodes.
	RoleSampled
)

// selection is the result of SelectPairs. It is immutable, and its methods accept nil.
type selection struct {
	// pairs is by the photo's path.
	pairs         map[string]selectedPair
	measuredPairs []filePair
	isRetainedID  func(entryID uint64) bool
	fingerprints  *Fingerprints
}

type selectedPair struct {
	contentID uint64
	role      PairRole
}

// SelectPairs keeps the retained and sampled pairs. roles is parallel to s.Pairs. Import omits a retained pair unless isRetainedID is true
// for its Entry.ID.
func (s IdentifiedStyle) SelectPairs(roles []PairRole, isRetainedID func(entryID uint64) bool) {
	s.selection = &selection{pairs: map[string]selectedPair{}, isRetainedID: isRetainedID, fingerprints: s.fingerprints}
	usablePairs := make([]filePair, 0, len(s.Pairs))
	for index, pair := range s.Pairs {
		if roles[index] >= RoleSpare {
			usablePairs = append(usablePairs, pair.files)
		}
		if roles[index] >= RoleRetained {
			s.selection.pairs[pair.Path] = selectedPair{pair.ContentID, roles[index]}
		}
	}
	allPairs := s.pairs
	if len(usablePairs) == 0 { // A new style's pairs are assigned only after they have been decoded at the measured size.
		usablePairs = allPairs
	}
	s.pairs, s.selection.measuredPairs = nil, samplePairs(usablePairs, sizeSampleCount)
	s.excludedPairs = slices.Grow(s.excludedPairs, max(0, len(allPairs)-len(s.selection.pairs)))
	for _, pair := range allPairs {
		if s.selection.findPair(pair).role >= RoleRetained {
			s.pairs = append(s.pairs, pair)
		} else {
			s.excludedPairs = append(s.excludedPairs, pair)
		}
	}
}

func (s *selection) findPair(files filePair) selectedPair {
	if s == nil {
		return selectedPair{role: RoleSampled}
	}
	return s.pairs[files[photoSide].path]
}

func (s *selection) isRetained(files filePair) bool { return s.findPair(files).role == RoleRetained }

// HashPairs is Import with RoleRetained for every selected pair, and another isRetainedID.
func (s *Style) HashPairs(ctx context.Context, isRetainedID func(entryID uint64) bool, options LoadOptions) (*Index, error) {
	retained := *s
	retained.selection = &selection{pairs: map[string]selectedPair{}, isRetainedID: isRetainedID, fingerprints: s.selection.fingerprints}
	for photoPath, pair := range s.selection.pairs {
		retained.selection.pairs[photoPath] = selectedPair{pair.contentID, RoleRetained}
	}
	return retained.Import(ctx, options)
}

// hashRetainedPair returns a pair whose images have only their digests. It reads a file only if its fingerprint lacks that.
func (s *Style) hashRetainedPair(files filePair) (pair loadedPair) {
	for side := range files {
		result, _ := s.identifyFile(files, side, s.selection.fingerprints, true, nil)
		if result.FileDigest == 0 {
			pair.failures[side] = result.failure
		} else {
			pair.images[side] = &importing.Image{Digest: result.FileDigest}
		}
	}
	return pair
}
