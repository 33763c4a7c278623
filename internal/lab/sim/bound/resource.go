package bound

import (
	"cmp"
	"math"
	"slices"
)

// iterationCount brings the assignment bound within about 1% of the optimum of its linear program.
const iterationCount = 400

// resource is the compute, the uplink or the downlink of all studios. Work is in CPU seconds or in bytes.
type resource struct {
	secondsPerUnit []float64
	demands        []demand
}

// demand is taskCount equal tasks of one mix that any of some studios may run, each at most maxTasksPerMember of them.
type demand struct {
	mixIndex                     int
	studioIndices                []int
	taskCount, maxTasksPerMember int
	unitsPerTask                 float64
}

func (r *resource) addFixedWork(mixIndex, studioIndex int, units float64) {
	r.demands = append(r.demands, demand{mixIndex, []int{studioIndex}, 1, 1, units})
}

func (r *resource) addPhase(mixIndex int, cohort []int, phase Phase, unitsPerTask float64) {
	taskCount, maxTasksPerMember := phase.RoundCount*computeQuorum(len(cohort)), phase.RoundCount
	if phase.IsPerMember {
		for _, studioIndex := range cohort {
			r.addFixedWork(mixIndex, studioIndex, unitsPerTask)
		}
		taskCount, maxTasksPerMember = max(0, taskCount-len(cohort)), maxTasksPerMember-1
	}
	r.demands = append(r.demands, demand{mixIndex, slices.Clone(cohort), taskCount, maxTasksPerMember, unitsPerTask})
}

// computePooledShares returns each mix's time if all work were spread over serverCount servers of one unit per second.
func (r *resource) computePooledShares(mixCount, serverCount int) []float64 {
	shares := make([]float64, mixCount)
	for _, next := range r.demands {
		shares[next.mixIndex] += float64(next.taskCount) * next.unitsPerTask / float64(serverCount)
	}
	return shares
}

// computeBottleneckShares returns a time per mix. For any set of mixes and any assignment of their tasks, the busiest
// studio needs at least the sum of those times.
//
// This is linear programming duality. For any studio weights that sum to 1, the largest time is at least the weighted
// mean time, which the assignment of each task to its cheapest member minimizes. Multiplicative updates move the weights
// to the bottleneck studios; every iteration gives a valid bound.
func (r *resource) computeBottleneckShares(mixCount int) []float64 {
	weights := slices.Repeat([]float64{1 / float64(len(r.secondsPerUnit))}, len(r.secondsPerUnit))
	bestShares := make([]float64, mixCount)
	for iteration := range iterationCount {
		studioSeconds, shares := r.assignToCheapestMembers(weights, mixCount)
		if computeSum(shares) > computeSum(bestShares) {
			bestShares = shares
		}
		largestSeconds := slices.Max(studioSeconds)
		if largestSeconds == 0 {
			break
		}
		for i := range weights {
			weights[i] *= math.Exp(2 / math.Sqrt(float64(iteration+1)) * studioSeconds[i] / largestSeconds)
		}
		weightSum := computeSum(weights)
		for i := range weights {
			weights[i] /= weightSum
		}
	}
	// The updates only approach the weights of a single bottleneck.
	singleWeights := make([]float64, len(weights))
	singleWeights[slices.Index(weights, slices.Max(weights))] = 1
	if _, shares := r.assignToCheapestMembers(singleWeights, mixCount); computeSum(shares) > computeSum(bestShares) {
		return shares
	}
	return bestShares
}

// assignToCheapestMembers returns each studio's time, and each mix's weighted time, under the assignment with the least
// weighted sum of times.
func (r *resource) assignToCheapestMembers(weights []float64, mixCount int) (studioSeconds, shares []float64) {
	studioSeconds, shares = make([]float64, len(weights)), make([]float64, mixCount)
	for _, next := range r.demands {
		slices.SortFunc(next.studioIndices, func(first, second int) int {
			return cmp.Compare(weights[first]*r.secondsPerUnit[first], weights[second]*r.secondsPerUnit[second])
		})
		for _, studioIndex := range next.studioIndices {
			assignedCount := min(next.taskCount, next.maxTasksPerMember)
			seconds := float64(assignedCount) * next.unitsPerTask * r.secondsPerUnit[studioIndex]
			studioSeconds[studioIndex] += seconds
			shares[next.mixIndex] += weights[studioIndex] * seconds
			next.taskCount -= assignedCount
		}
	}
	return studioSeconds, shares
}
