package bound

// HeadTotals is what one studio's heads cost in a run.
type HeadTotals struct{ HeadCount, MissedRoundCount, CPUSeconds float64 }

// FitHeadCost estimates the cost of a missed round by least squares, limits it to maxMissedRoundCPUSeconds, and attributes
// the remaining time to the heads.
func FitHeadCost(studios []HeadTotals, maxMissedRoundCPUSeconds float64) (head Head) {
	var sum HeadTotals
	for _, studio := range studios {
		sum = HeadTotals{sum.HeadCount + studio.HeadCount, sum.MissedRoundCount + studio.MissedRoundCount, sum.CPUSeconds + studio.CPUSeconds}
	}
	if sum.HeadCount == 0 {
		return Head{}
	}
	var covariance, variance float64
	for _, studio := range studios {
		excessCount := studio.MissedRoundCount - studio.HeadCount*sum.MissedRoundCount/sum.HeadCount
		covariance += excessCount * (studio.CPUSeconds - studio.HeadCount*sum.CPUSeconds/sum.HeadCount)
		variance += excessCount * excessCount
	}
	if variance > 0 {
		head.MissedRoundCPUSeconds = min(max(0, covariance/variance), maxMissedRoundCPUSeconds, sum.CPUSeconds/sum.MissedRoundCount)
	}
	head.CPUSeconds = (sum.CPUSeconds - sum.MissedRoundCount*head.MissedRoundCPUSeconds) / sum.HeadCount
	return head
}
