package membership

import (
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// NewPredecessorFinder returns a function that finds the digest of a sketch which has disappeared, and which the sketch with
// sketchDigest resembles. Its result is "" if there is none.
func (s *State) NewPredecessorFinder() func(sketchDigest string) string {
	var absentKeys []sketchKey
	var absent, all []resemblance.Signature
	for _, key := range slices.Sorted(maps.Keys(s.signatures)) {
		all = append(all, *s.signatures[key])
		if !slices.ContainsFunc(s.assignments[key], func(assignment *pb.Assignment) bool { return !assignment.GetIsAbsent() }) {
			absentKeys, absent = append(absentKeys, key), append(absent, *s.signatures[key])
		}
	}
	candidates := resemblance.NewCollection(absent)
	return func(sketchDigest string) string {
		if signature := s.signatures[sketchKey(sketchDigest)]; signature != nil {
			if index, _ := candidates.FindOriginal(signature, nil, all); index >= 0 {
				return string(absentKeys[index])
			}
		}
		return ""
	}
}
