package bound

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

const (
	// The windows divide the requests into windowStepCount parts, and the longest exchange into rampStepCount parts.
	windowStepCount, rampStepCount = 20, 8
	// The search alternates between the studio weights and the window. Each step gives a valid bound.
	alternationCount = 3
)

// computeQueueingSeconds bounds the longest duration, omittedCount mixes aside. releaseTimes holds, by mix, the earliest start
// of each stage, the first of which is the request.
//
// The mixes requested within a window are served between its start and its end plus that duration. During a ramp at the
// window's start few heads and generators exist yet. Time in the ramp, and work that could run in it, get the lower weight
// savedFraction, at which an additional round gains nothing.
func (r *resource) computeQueueingSeconds(releaseTimes []stageValues, omittedCount int) (bound float64) {
	var requestTimes, edges []float64
	var maxRampSeconds float64
	for _, times := range releaseTimes {
		requestTimes = append(requestTimes, times[roundStage])
		maxRampSeconds = max(maxRampSeconds, times[generatorStage]-times[roundStage])
	}
	slices.Sort(requestTimes)
	for step := range windowStepCount + 1 {
		edges = append(edges, requestTimes[step*(len(requestTimes)-1)/windowStepCount])
	}
	bound, bestStageWeights := math.Inf(-1), slices.Repeat([]stageValues{{1, 1, 1}}, len(releaseTimes))
	for range alternationCount {
		weights := r.findBottleneckWeights(bestStageWeights, omittedCount)
		for i, start := range edges {
			for step := range rampStepCount + 1 {
				ramp := maxRampSeconds * float64(step) / rampStepCount
				_, shares := r.assignToCheapestMembers(weights, r.weighStages(releaseTimes, start, start+ramp, math.Inf(1)))
				for _, end := range edges[i:] {
					excess := sumShares(releaseTimes, shares, end, omittedCount) - (end - start - (1-r.savedFraction)*ramp)
					// If the work ends within the ramp, the ramp does not count in full.
					if excess > bound && end+excess >= start+ramp {
						bound, bestStageWeights = excess, r.weighStages(releaseTimes, start, start+ramp, end)
					}
				}
			}
		}
	}
	return max(bound, 0)
}

func (r *resource) weighStages(releaseTimes []stageValues, start, rampEnd, end float64) []stageValues {
	stageWeights := make([]stageValues, len(releaseTimes))
	for mixIndex, times := range releaseTimes {
		for stage := 0; stage < stageCount && times[roundStage] >= start && times[roundStage] <= end; stage++ {
			if stageWeights[mixIndex][stage] = 1; times[stage] < rampEnd {
				stageWeights[mixIndex][stage] = r.savedFraction
			}
		}
	}
	return stageWeights
}

// sumShares sums the shares of the mixes that are requested until end, without the omittedCount largest.
func sumShares(releaseTimes []stageValues, shares []float64, end float64, omittedCount int) float64 {
	var included []float64
	for mixIndex, share := range shares {
		if share > 0 && releaseTimes[mixIndex][roundStage] <= end {
			included = append(included, share)
		}
	}
	slices.Sort(included)
	return floats.Sum(included[:max(0, len(included)-omittedCount)])
}
