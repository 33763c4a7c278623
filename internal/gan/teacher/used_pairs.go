package teacher

// minGroupedPairCount leaves a full childPlan to the larger of two hands.
const minGroupedPairCount = 256

// CountUsedPairs returns the number of training and test pairs of a run with Options.Previous, with Options.Parent or with neither.
func CountUsedPairs(hasPrevious, hasParent bool) int {
	selected := firstPlan
	if hasPrevious {
		selected = updatePlan
	} else if hasParent {
		selected = childPlan
	}
	return max(minGroupedPairCount, selected.maxPairCount+testPairCount)
}
