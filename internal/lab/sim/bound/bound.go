// Package bound computes lower bounds on the time that a scenario's mixes need on its hardware and links.
//
// Only required work counts: each round needs deltas from a quorum, each member contributes to the per-member phase at
// least once, and the requester trains one generator. Which members deliver the remaining deltas is free, and the
// bounds hold for the best such assignment.
package bound

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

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
	// GeneratorCPUSeconds is the cost of each mix's generator, by the index of the mix.
	GeneratorCPUSeconds []float64
	HostCoreCount       int
}

// LowerBound holds two bounds and their components.
type LowerBound struct {
	// Seconds bounds the time from second 0 to the end of all mixes. It is the largest of the next five fields.
	Seconds                float64 `json:"total_s"`
	BusiestComputeSeconds  float64 `json:"busiest_compute_s"`
	BusiestUplinkSeconds   float64 `json:"busiest_uplink_s"`
	BusiestDownlinkSeconds float64 `json:"busiest_downlink_s"`
	RoundTripSeconds       float64 `json:"round_trips_s"`
	HostComputeSeconds     float64 `json:"host_compute_s"`
	// P99Seconds bounds the 99th percentile of the mixes' durations. It is the larger of the next two fields.
	P99Seconds             float64 `json:"p99_s"`
	P99CriticalPathSeconds float64 `json:"p99_critical_path_s"`
	P99QueueingSeconds     float64 `json:"p99_queueing_s"`
}

// ComputeLowerBound returns the bounds of a workload.
func ComputeLowerBound(workload Workload) LowerBound {
	studios, mixes := workload.Scenario.Studios, workload.Scenario.Mixes
	studioIndices := map[string]int{}
	compute, uplink, downlink := &resource{}, &resource{}, &resource{}
	for i, studio := range studios {
		studioIndices[studio.ID] = i
		compute.secondsPerUnit = append(compute.secondsPerUnit, studio.ComputeSlowdown/float64(studio.ComputeSlots))
		uplink.secondsPerUnit = append(uplink.secondsPerUnit, computeSecondsPerByte(studio.UplinkKbps))
		downlink.secondsPerUnit = append(downlink.secondsPerUnit, computeSecondsPerByte(studio.DownlinkKbps))
	}
	var result LowerBound
	pathSeconds := make([]float64, len(mixes))
	for mixIndex, mix := range mixes {
		var cohort []int
		var members []scenario.Studio
		for _, id := range workload.Scenario.ListCohort(mix) {
			cohort, members = append(cohort, studioIndices[id]), append(members, studios[studioIndices[id]])
		}
		compute.addFixedWork(mixIndex, cohort[0], workload.GeneratorCPUSeconds[mixIndex])
		roundCount := 0
		for _, phase := range workload.Phases {
			compute.addPhase(mixIndex, cohort, phase, phase.TaskCPUSeconds)
			uplink.addPhase(mixIndex, cohort, phase, phase.DeltaBytes)
			roundCount += phase.RoundCount
			for memberIndex, studioIndex := range cohort {
				downlink.addFixedWork(mixIndex, studioIndex, computeDownloadBytes(phase, memberIndex, len(cohort)))
			}
		}
		quorumRoundTripSeconds := listTaskSeconds(members, Phase{})[computeQuorum(len(members))-1]
		result.RoundTripSeconds = max(result.RoundTripSeconds, float64(roundCount)*quorumRoundTripSeconds)
		pathSeconds[mixIndex] = computeCriticalPathSeconds(members, workload.Phases, workload.GeneratorCPUSeconds[mixIndex])
	}
	// The nearest rank of p99 omits this many mixes.
	omittedCount := len(mixes) / 100
	for total, mixSeconds := range map[*float64][]float64{
		&result.BusiestComputeSeconds:  compute.computeBottleneckShares(len(mixes)),
		&result.BusiestUplinkSeconds:   uplink.computeBottleneckShares(len(mixes)),
		&result.BusiestDownlinkSeconds: downlink.computeBottleneckShares(len(mixes)),
		&result.HostComputeSeconds:     compute.computePooledShares(len(mixes), workload.HostCoreCount),
	} {
		*total = computeSum(mixSeconds)
		result.Seconds = max(result.Seconds, *total, result.RoundTripSeconds)
		result.P99QueueingSeconds = max(result.P99QueueingSeconds, computeQueueingSeconds(mixes, mixSeconds, omittedCount))
	}
	if slices.Sort(pathSeconds); len(mixes) > 0 {
		result.P99CriticalPathSeconds = pathSeconds[len(mixes)-1-omittedCount]
	}
	result.P99Seconds = max(result.P99CriticalPathSeconds, result.P99QueueingSeconds)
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

func computeSum(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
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

// listTaskSeconds returns, in ascending order, the time from the opening of a round to the arrival of each member's delta.
func listTaskSeconds(members []scenario.Studio, phase Phase) []float64 {
	seconds := make([]float64, len(members))
	for i, member := range members {
		seconds[i] = member.RoundTripMs/1000 + phase.TaskCPUSeconds*member.ComputeSlowdown + phase.DeltaBytes*computeSecondsPerByte(member.UplinkKbps)
	}
	slices.Sort(seconds)
	return seconds
}

// computeCriticalPathSeconds bounds the duration of a mix that is alone. The request and the final version each take
// half of the requester's round trip.
func computeCriticalPathSeconds(members []scenario.Studio, phases []Phase, generatorCPUSeconds float64) float64 {
	seconds := members[0].RoundTripMs/1000 + generatorCPUSeconds*members[0].ComputeSlowdown
	for _, phase := range phases {
		taskSeconds := listTaskSeconds(members, phase)
		phaseSeconds := float64(phase.RoundCount) * taskSeconds[computeQuorum(len(members))-1]
		if phase.IsPerMember {
			phaseSeconds = max(phaseSeconds, taskSeconds[len(members)-1])
		}
		seconds += phaseSeconds
	}
	return seconds
}

// windowStepCount is the number of parts into which computeQueueingSeconds divides the requests.
const windowStepCount = 20

// computeQueueingSeconds bounds the longest duration, omittedCount mixes aside, given each mix's time on one resource.
// The mixes requested within a window are served between its start and its end plus that duration.
func computeQueueingSeconds(mixes []scenario.Mix, mixSeconds []float64, omittedCount int) (bound float64) {
	var requestTimes, edges []float64
	for _, mix := range mixes {
		requestTimes = append(requestTimes, mix.AtSeconds)
	}
	slices.Sort(requestTimes)
	for step := 0; step <= windowStepCount && len(mixes) > 0; step++ {
		edges = append(edges, requestTimes[step*(len(mixes)-1)/windowStepCount])
	}
	for i, start := range edges {
		for _, end := range edges[i:] {
			var seconds []float64
			for mixIndex, mix := range mixes {
				if mix.AtSeconds >= start && mix.AtSeconds <= end {
					seconds = append(seconds, mixSeconds[mixIndex])
				}
			}
			slices.Sort(seconds)
			bound = max(bound, computeSum(seconds[:max(0, len(seconds)-omittedCount)])-(end-start))
		}
	}
	return bound
}
