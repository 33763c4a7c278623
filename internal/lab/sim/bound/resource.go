package bound

import (
	"cmp"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// iterationCount brings the assignment bound within about 1% of the optimum of its linear program.
const iterationCount = 400

// The stages of a mix. Each starts when the one before it has ended.
const (
	roundStage = iota
	headStage
	generatorStage
	stageCount
)

// stageValues has one value per stage.
type stageValues [stageCount]float64

// resource is the compute, the uplink or the downlink of all studios. Work is in CPU seconds or in bytes.
type resource struct {
	secondsPerUnit []float64
	demands        []demand
	// serverCount, unless it is 0, replaces the studios with one pool of that many servers of one unit per second.
	serverCount int
	// savedFraction is the largest fraction of a task's work that it saves in a later stage.
	savedFraction float64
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
	units       stageValues
}

func (r *resource) addFixedWork(mixIndex, studioIndex int, units stageValues) {
	r.demands = append(r.demands, demand{mixIndex, []taskCost{{studioIndex, units}}, 1, 1})
}

// addRounds requires a quorum of the cohort, whose first member is the requester, in each round. A partner's round saves
// savedUnits of its head.
func (r *resource) addRounds(mixIndex int, cohort []int, roundCount int, units, savedUnits float64) {
	members := []taskCost{{cohort[0], stageValues{roundStage: units}}}
	for _, studioIndex := range cohort[1:] {
		members = append(members, taskCost{studioIndex, stageValues{roundStage: units, headStage: -savedUnits}})
	}
	r.demands = append(r.demands, demand{mixIndex, members, roundCount * computeQuorum(len(cohort)), roundCount})
	if savedUnits > 0 {
		r.savedFraction = max(r.savedFraction, savedUnits/units)
	}
}

// computeBusiestSeconds bounds the time that the busiest studio needs for all mixes.
func (r *resource) computeBusiestSeconds(mixCount int) float64 {
	stageWeights := slices.Repeat([]stageValues{{1, 1, 1}}, mixCount)
	_, shares := r.assignToCheapestMembers(r.findBottleneckWeights(stageWeights, 0), stageWeights)
	return floats.Sum(shares)
}

// findBottleneckWeights returns the studio weights that maximize the sum of the mixes' shares, without the omittedCount largest.
//
// This is linear programming duality. For any studio weights that sum to 1, the largest time is at least the weighted
// mean time, which the assignment of each task to its cheapest member minimizes. Multiplicative updates move the weights
// to the bottleneck studios; every iteration gives a valid bound.
func (r *resource) findBottleneckWeights(stageWeights []stageValues, omittedCount int) (best []float64) {
	weights := slices.Repeat([]float64{1 / float64(len(r.secondsPerUnit))}, len(r.secondsPerUnit))
	if r.serverCount > 0 {
		for i, seconds := range r.secondsPerUnit {
			weights[i] = 1 / (seconds * float64(r.serverCount))
		}
		return weights
	}
	bestSeconds := math.Inf(-1)
	evaluateWeights := func(weights []float64) (studioSeconds []float64) {
		studioSeconds, shares := r.assignToCheapestMembers(weights, stageWeights)
		if omittedCount > 0 {
			remaining := slices.Clone(stageWeights)
			for range omittedCount {
				largest := floats.MaxIdx(shares)
				shares[largest], remaining[largest] = 0, stageValues{}
			}
			studioSeconds, _ = r.assignToCheapestMembers(weights, remaining)
		}
		if floats.Sum(shares) > bestSeconds {
			best, bestSeconds = slices.Clone(weights), floats.Sum(shares)
		}
		return studioSeconds
	}
	for iteration := range iterationCount {
		studioSeconds := evaluateWeights(weights)
		largestSeconds := slices.Max(studioSeconds)
		if largestSeconds <= 0 {
			break
		}
		for i := range weights {
			weights[i] *= math.Exp(2 / math.Sqrt(float64(iteration+1)) * studioSeconds[i] / largestSeconds)
		}
		floats.Scale(1/floats.Sum(weights), weights)
	}
	// The updates only approach the weights of a single bottleneck.
	singleWeights := make([]float64, len(weights))
	singleWeights[floats.MaxIdx(weights)] = 1
	evaluateWeights(singleWeights)
	return best
}

// assignToCheapestMembers returns each studio's time, and each mix's weighted time, under the assignment with the least
// weighted sum of times. stageWeights is by mix.
func (r *resource) assignToCheapestMembers(weights []float64, stageWeights []stageValues) (studioSeconds, shares []float64) {
	studioSeconds, shares = make([]float64, len(weights)), make([]float64, len(stageWeights))
	for _, next := range r.demands {
		computeSeconds := func(member taskCost) (seconds float64) {
			for stage, units := range member.units {
				seconds += stageWeights[next.mixIndex][stage] * units * r.secondsPerUnit[member.studioIndex]
			}
			return seconds
		}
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
