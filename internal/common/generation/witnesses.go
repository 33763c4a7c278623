package generation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Witnesses are the studios that remember the generation. A quorum is a majority of each of the two sets. A step drops the older
// set and adds one, and is taken only once every member has stored the previous step. The logs of any two members thus share a
// set, so their quorums intersect, whatever enrollments and removals one of them lacks.
type Witnesses struct {
	Step uint64
	// Sets map studios to their keys, because a replaced key may be valid in another history. A studio with two homes has
	// the result of AddKey. Either may testify, so it has pinned a generation only once both have.
	Sets [2]map[string]string
}

const keySeparator = "+"

// AddKey returns the union of keys, which may be empty, and key.
func AddKey(keys, key string) string {
	if keys == "" {
		return key
	}
	return strings.Join(slices.Compact(slices.Sorted(strings.SplitSeq(keys+keySeparator+key, keySeparator))), keySeparator)
}

// countCommonKeys also returns the number of expected keys.
func countCommonKeys(expected, actual string) (commonCount, expectedCount int) {
	for key := range strings.SplitSeq(expected, keySeparator) {
		if expectedCount++; slices.Contains(strings.Split(actual, keySeparator), key) {
			commonCount++
		}
	}
	return commonCount, expectedCount
}

// CountMissing returns how many studios a quorum needs besides answers, which maps studios to the keys that have testified. The
// second result lists the studios that have not answered.
func (w Witnesses) CountMissing(answers map[string]string) (missingCount int, silentStudios []string) {
	return w.countAbsent(func(studio, keys string) bool {
		commonCount, _ := countCommonKeys(keys, answers[studio])
		return commonCount > 0
	})
}

// CountUnpinned is CountMissing for the keys that have pinned a generation.
func (w Witnesses) CountUnpinned(pinnedKeys map[string]string) (missingCount int, unpinnedStudios []string) {
	return w.countAbsent(func(studio, keys string) bool {
		commonCount, keyCount := countCommonKeys(keys, pinnedKeys[studio])
		return commonCount == keyCount
	})
}

func (w Witnesses) countAbsent(isPresent func(studio, keys string) bool) (missingCount int, silentStudios []string) {
	for _, set := range w.Sets {
		silent := maps.Clone(set)
		maps.DeleteFunc(silent, isPresent)
		missingCount = max(missingCount, len(silent)-(len(set)-1)/2)
		silentStudios = slices.AppendSeq(silentStudios, maps.Keys(silent))
	}
	slices.Sort(silentStudios)
	return missingCount, slices.Compact(silentStudios)
}

// FormatStudios names the first ten of studios for a message.
func FormatStudios(studios []string) string {
	if len(studios) > 10 {
		return fmt.Sprintf("%s, and %d more", strings.Join(studios[:10], ", "), len(studios)-10)
	}
	return strings.Join(studios, ", ")
}
