package state

import apiv1 "github.com/sketchmix/sketchmix/api/v1"

// A restore cannot know how many mixes the replaced cluster created. So mix numbers are divided into ranges, a cluster uses
// only every mixRangeStride-th range, and each restore shifts that selection by one. Clusters that are fewer than
// mixRangeStride restores apart share no number.
const (
	// mixRangeSize keeps the numbers at 5 digits after one restore, and at 6 after 19.
	mixRangeSize   = 50_000
	mixRangeStride = 100
	// A restore also skips minSkippedMixCount numbers of its first range, and one per studio and skippedMixPeriodMs since
	// the roster. That is a margin for a replaced cluster at feature level 1, which continues into the next range, and for
	// an earlier restore of which no record has survived.
	minSkippedMixCount = 10_000
	skippedMixPeriodMs = 60_000
	// maxSkippedRangeCount keeps the numbers after a wrong clock far below those that the first release took from its clock.
	maxSkippedRangeCount = 1000
	// localRangeSize skips the numbers of the studios' local mixes. It is a multiple of mixRangeStride ranges.
	localRangeSize = apiv1.LastLocalMix - apiv1.FirstLocalMix + 2
)

func (t *transaction) assignMixNumber() uint64 {
	t.globals.LastMixNumber++
	if t.hasLevel2() && t.globals.LastMixNumber%mixRangeSize == 0 {
		t.globals.LastMixNumber += (mixRangeStride - 1) * mixRangeSize
	}
	if t.HasLevel5() && t.globals.LastMixNumber >= apiv1.FirstLocalMix && t.globals.LastMixNumber <= apiv1.LastLocalMix {
		t.globals.LastMixNumber += localRangeSize
	}
	return t.globals.LastMixNumber
}

// ComputeRestoredMixNumber returns the LastMixNumber after a restore at unixMs. roster is the newest one, and restoreCount
// exceeds its count. usedNumber is the highest mix number that any other record holds.
func ComputeRestoredMixNumber(roster *apiv1.Roster, usedNumber uint64, restoreCount uint32, unixMs int64) uint64 {
	// The margin fills at most half of each range, so it keeps rising with the roster's age.
	const marginPerRange = mixRangeSize / 2
	skippedCount := min(countSkippedMixes(roster, unixMs), maxSkippedRangeCount*marginPerRange)
	rangeIndex := selectMixRange(roster, usedNumber, restoreCount) + skippedCount/marginPerRange*mixRangeStride
	return rangeIndex*mixRangeSize + skippedCount%marginPerRange
}

// computeVersion1MixNumber is ComputeRestoredMixNumber for the logs of restores with a roster of version 1.
func computeVersion1MixNumber(roster *apiv1.Roster, usedNumber uint64, restoreCount uint32, unixMs int64) uint64 {
	return selectMixRange(roster, usedNumber, restoreCount)*mixRangeSize + min(countSkippedMixes(roster, unixMs), mixRangeSize/2)
}

func selectMixRange(roster *apiv1.Roster, usedNumber uint64, restoreCount uint32) (rangeIndex uint64) {
	rangeIndex = roster.LastMixNumber/mixRangeSize + uint64(restoreCount-roster.RestoreCount)
	if usedIndex := usedNumber / mixRangeSize; usedIndex >= rangeIndex {
		rangeIndex += ((usedIndex-rangeIndex)/mixRangeStride + 1) * mixRangeStride
	}
	return rangeIndex
}

func countSkippedMixes(roster *apiv1.Roster, unixMs int64) uint64 {
	return minSkippedMixCount + uint64(len(roster.Studios))*uint64(max(unixMs-roster.UnixMs, 0))/skippedMixPeriodMs
}
