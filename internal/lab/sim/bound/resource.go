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

// demand is taskCount tasks of one mix that any of some studios may run, each at most maxTasksPerMember of them.
type demand struct {
	mixIndex                     int
	members                      []taskCost
	taskCount, maxTasksPerMember int
}

// taskCost is the work that one task adds at a studio.
type taskCost struct {
	studioIndex int
	units       float64
}

func (r *resource) addFixedWork(mixIndex, studioIndex int, units float64) {
	r.demands = append(r.demands, demand{mixIndex, []taskCost{{studioIndex, units}}, 1, 1})
}

// addRounds requires a quorum of the cohort, whose first member is the requester, in each round.
func (r *resource) addRounds(mixIndex int, cohort []int, roundCount int, requesterUnits, partnerUnits float64) {
	members := []taskCost{{cohort[0], requesterUnits}}
	for _, studioIndex := range cohort[1:] {
		members = append(members, taskCost{studioIndex, partnerUnits})
	}
	r.demands = append(r.demands, demand{mixIndex, members, roundCount * computeQuorum(len(cohort)), roundCount})
}

// computePooledShares returns each mix's time if all work were spread over serverCount servers of one unit per second.
func (r *resource) computePooledShares(mixCount, serverCount int) []float64 {
	weights := make([]float64, len(r.secondsPerUnit))
	for i, seconds := range r.secondsPerUnit {
		weights[i] = 1 / (seconds * float64(serverCount))
	}
	_, shares := r.assignToCheapestMembers(weights, mixCount)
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
	computeSeconds := func(member taskCost) float64 { return member.units * r.secondsPerUnit[member.studioIndex] }
	for _, next := range r.demands {
		slices.SortFunc(next.members, func(first, second taskCost) int {
			return cmp.Compare(weights[first.studioIndex]*computeSeconds(first), weights[second.studioIndex]*computeSeconds(second))
		})
		for _, member := range next.members {
			assignedCount := min(next.taskCount, next.maxTasksPerMember)
			seconds := float64(assignedCount) * computeSeconds(member)
			studioSeconds[member.studioIndex] += seconds
			shares[next.mixIndex] += weights[member.studioIndex] * seconds
			next.taskCount -= assignedCount
		}
	}
	return studioSeconds, shares
}
