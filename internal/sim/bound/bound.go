// Package bound computes a lower bound on the time that a scenario's mixes need on its hardware and links.
//
// Only required work counts: each round needs deltas from a quorum, each member contributes to the per-member phase at
// least once, and the requester trains one generator. Which members deliver the remaining deltas is free, and the
// bound holds for the best such assignment.
package bound

import (
	"cmp"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/sim/scenario"
)

// iterationCount brings the assignment bound within about 1% of the optimum of its linear program.
const iterationCount = 400

// Phase holds the plan and the measured cost of one phase of the model.
type Phase struct {
	RoundCount  int
	IsPerMember bool
	// TaskCPUSeconds and DeltaBytes are the cost of one contribution.
	TaskCPUSeconds, DeltaBytes float64
	// UpdateBytes is the size of the update of an averaged round.
	UpdateBytes float64
}

// Workload is the input of ComputeLowerBound.
type Workload struct {
	Scenario *scenario.Scenario
	Phases   []Phase
	// GeneratorCPUSeconds is the cost of one generator, by the index of its requester.
	GeneratorCPUSeconds []float64
	HostCoreCount       int
}

// LowerBound holds the bound, which is the largest of its components.
type LowerBound struct {
	Seconds                float64 `json:"total_s"`
	BusiestComputeSeconds  float64 `json:"busiest_compute_s"`
	BusiestUplinkSeconds   float64 `json:"busiest_uplink_s"`
	BusiestDownlinkSeconds float64 `json:"busiest_downlink_s"`
	RoundTripSeconds       float64 `json:"round_trips_s"`
	HostComputeSeconds     float64 `json:"host_compute_s"`
}

// ComputeLowerBound returns the bound of a workload.
func ComputeLowerBound(workload Workload) LowerBound {
	studios := workload.Scenario.Studios
	studioIndices := map[string]int{}
	for i, studio := range studios {
		studioIndices[studio.ID] = i
	}
	compute, uplink := newResource(len(studios)), newResource(len(studios))
	for i, studio := range studios {
		compute.secondsPerUnit[i] = studio.ComputeSlowdown / float64(studio.ComputeSlots)
		uplink.secondsPerUnit[i] = computeSecondsPerByte(studio.UplinkKbps)
	}
	var result LowerBound
	downlinkSeconds := make([]float64, len(studios))
	for _, mix := range workload.Scenario.Mixes {
		var cohort []int
		for _, id := range mix.ListCohort() {
			cohort = append(cohort, studioIndices[id])
		}
		compute.addFixedWork(cohort[0], workload.GeneratorCPUSeconds[cohort[0]])
		roundCount := 0
		for _, phase := range workload.Phases {
			compute.addPhase(cohort, phase, phase.TaskCPUSeconds)
			uplink.addPhase(cohort, phase, phase.DeltaBytes)
			roundCount += phase.RoundCount
			for memberIndex, studioIndex := range cohort {
				sizeBytes := computeDownloadBytes(phase, memberIndex, len(cohort))
				downlinkSeconds[studioIndex] += sizeBytes * computeSecondsPerByte(studios[studioIndex].DownlinkKbps)
			}
		}
		result.RoundTripSeconds = max(result.RoundTripSeconds, float64(roundCount)*findQuorumRoundTripSeconds(studios, cohort))
	}
	result.BusiestComputeSeconds = compute.computeBusiestSeconds()
	result.BusiestUplinkSeconds = uplink.computeBusiestSeconds()
	result.BusiestDownlinkSeconds = slices.Max(downlinkSeconds)
	result.HostComputeSeconds = compute.totalUnits / float64(workload.HostCoreCount)
	result.Seconds = max(result.BusiestComputeSeconds, result.BusiestUplinkSeconds, result.BusiestDownlinkSeconds,
		result.RoundTripSeconds, result.HostComputeSeconds)
	return result
}

func computeQuorum(cohortSize int) int {
	return cohortSize/2 + 1
}

func computeSecondsPerByte(rateKbps float64) float64 {
	if rateKbps == 0 {
		return 0
	}
	return 8 / (rateKbps * 1000)
}

// computeDownloadBytes counts every averaged update for each member, and one row of each partner for the requester.
func computeDownloadBytes(phase Phase, memberIndex, cohortSize int) float64 {
	switch {
	case !phase.IsPerMember:
		return float64(phase.RoundCount) * phase.UpdateBytes
	case memberIndex == 0:
		return float64(cohortSize-1) * phase.DeltaBytes
	}
	return 0
}

// findQuorumRoundTripSeconds returns the largest round trip among the nearest members that form a quorum.
func findQuorumRoundTripSeconds(studios []scenario.Studio, cohort []int) float64 {
	roundTripsMs := make([]float64, len(cohort))
	for i, studioIndex := range cohort {
		roundTripsMs[i] = studios[studioIndex].RoundTripMs
	}
	slices.Sort(roundTripsMs)
	return roundTripsMs[computeQuorum(len(cohort))-1] / 1000
}

// resource is the compute or the uplink of all studios. Work is in CPU seconds or in bytes.
type resource struct {
	secondsPerUnit []float64
	fixedUnits     []float64
	demands        []demand
	totalUnits     float64
}

// demand is taskCount equal tasks that any members of a cohort may run, each at most maxTasksPerMember of them.
type demand struct {
	cohort                       []int
	taskCount, maxTasksPerMember int
	unitsPerTask                 float64
}

func newResource(studioCount int) *resource {
	return &resource{secondsPerUnit: make([]float64, studioCount), fixedUnits: make([]float64, studioCount)}
}

func (r *resource) addFixedWork(studioIndex int, units float64) {
	r.fixedUnits[studioIndex] += units
	r.totalUnits += units
}

func (r *resource) addPhase(cohort []int, phase Phase, unitsPerTask float64) {
	taskCount, maxTasksPerMember := phase.RoundCount*computeQuorum(len(cohort)), phase.RoundCount
	if phase.IsPerMember {
		for _, studioIndex := range cohort {
			r.addFixedWork(studioIndex, unitsPerTask)
		}
		taskCount, maxTasksPerMember = max(0, taskCount-len(cohort)), maxTasksPerMember-1
	}
	r.demands = append(r.demands, demand{slices.Clone(cohort), taskCount, maxTasksPerMember, unitsPerTask})
	r.totalUnits += float64(taskCount) * unitsPerTask
}

// computeBusiestSeconds bounds the busiest studio's time under any assignment, by linear programming duality. For
// any studio weights that sum to 1, the largest time is at least the weighted mean time, which the assignment of each
// task to its cheapest member minimizes. Multiplicative updates move the weights to the bottleneck studios; every
// iteration gives a valid bound.
func (r *resource) computeBusiestSeconds() float64 {
	weights := slices.Repeat([]float64{1 / float64(len(r.fixedUnits))}, len(r.fixedUnits))
	bestSeconds := 0.0
	for iteration := range iterationCount {
		seconds := r.assignToCheapestMembers(weights)
		largestSeconds := slices.Max(seconds)
		if largestSeconds == 0 {
			return 0
		}
		meanSeconds, weightSum := 0.0, 0.0
		for i := range weights {
			meanSeconds += weights[i] * seconds[i]
			weights[i] *= math.Exp(2 / math.Sqrt(float64(iteration+1)) * seconds[i] / largestSeconds)
			weightSum += weights[i]
		}
		for i := range weights {
			weights[i] /= weightSum
		}
		bestSeconds = max(bestSeconds, meanSeconds)
	}
	return bestSeconds
}

// assignToCheapestMembers returns each studio's time under the assignment with the least weighted sum of times.
func (r *resource) assignToCheapestMembers(weights []float64) []float64 {
	seconds := slices.Clone(r.fixedUnits)
	for _, next := range r.demands {
		slices.SortFunc(next.cohort, func(first, second int) int {
			return cmp.Compare(weights[first]*r.secondsPerUnit[first], weights[second]*r.secondsPerUnit[second])
		})
		for _, studioIndex := range next.cohort {
			assignedCount := min(next.taskCount, next.maxTasksPerMember)
			seconds[studioIndex] += float64(assignedCount) * next.unitsPerTask
			next.taskCount -= assignedCount
		}
	}
	for i := range seconds {
		seconds[i] *= r.secondsPerUnit[i]
	}
	return seconds
}
