package bound

// HeadTotals is what one studio's heads cost in a run.
type HeadTotals struct{ HeadCount, MissedRoundCount, CPUSeconds float64 }

// FitHeadCost estimates the cost of a missed round by least squares, limits it to maxMissedRoundCPUSeconds, and attributes
// the remaining time to the heads.
func FitHeadCost(studios []HeadTotals, maxMissedRoundCPUSeconds float64) (head Head) {
	totals := make([]taskTotals, len(studios))
	for i, studio := range studios {
		totals[i] = taskTotals{studio.HeadCount, studio.MissedRoundCount, studio.CPUSeconds}
	}
	head.CPUSeconds, head.MissedRoundCPUSeconds = fitTaskCosts(totals, maxMissedRoundCPUSeconds)
	return head
}

// taskTotals is one studio's CPU time for a primary and a secondary kind of work together.
type taskTotals struct{ primaryCount, secondaryCount, cpuSeconds float64 }

// fitTaskCosts estimates the secondary cost by least squares, and attributes the remaining time to the primary work.
func fitTaskCosts(studios []taskTotals, maxSecondarySeconds float64) (primarySeconds, secondarySeconds float64) {
	var sum taskTotals
	for _, studio := range studios {
		sum = taskTotals{sum.primaryCount + studio.primaryCount, sum.secondaryCount + studio.secondaryCount, sum.cpuSeconds + studio.cpuSeconds}
	}
	if sum.primaryCount == 0 {
		return 0, 0
	}
	var covariance, variance float64
	for _, studio := range studios {
		excessCount := studio.secondaryCount - studio.primaryCount*sum.secondaryCount/sum.primaryCount
		covariance += excessCount * (studio.cpuSeconds - studio.primaryCount*sum.cpuSeconds/sum.primaryCount)
		variance += excessCount * excessCount
	}
	if variance > 0 {
		secondarySeconds = min(max(0, covariance/variance), maxSecondarySeconds, sum.cpuSeconds/sum.secondaryCount)
	}
	return (sum.cpuSeconds - sum.secondaryCount*secondarySeconds) / sum.primaryCount, secondarySeconds
}
