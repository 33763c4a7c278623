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
	// Sets map studios to their keys, because a replaced key may be valid in another history.
	Sets [2]map[string]string
}

// CountMissing returns how many studios a quorum needs besides answers, which maps studios to their keys. The second result
// lists the studios that have not answered.
func (w Witnesses) CountMissing(answers map[string]string) (missingCount int, silentStudios []string) {
	for _, set := range w.Sets {
		silent := maps.Clone(set)
		maps.DeleteFunc(silent, func(studio, key string) bool { return answers[studio] == key })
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
