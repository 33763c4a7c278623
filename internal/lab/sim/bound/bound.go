// Package bound computes lower bounds on the time that a scenario's mixes need on its hardware and links.
//
// Only required work counts. With deposits, that is the requester's. With live rounds, each round needs deltas from a quorum, each partner trains and uploads a head, and the requester
// trains the generator. Which members form each quorum is free, and the bounds hold for the best such assignment.
package bound

import (
	"cmp"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

// Phase holds the plan and the measured cost of one averaged phase of the model.
type Phase struct {
	RoundCount int
	// TaskCPUSeconds and DeltaBytes are the cost of one contribution.
	TaskCPUSeconds, DeltaBytes float64
	// UpdateBytes is the size of a round's update.
	UpdateBytes float64
}

// Head holds the measured cost of a partner's final head.
type Head struct {
	// A head takes CPUSeconds, and MissedRoundCPUSeconds more for each round that its member did not train. The latter is at
	// most a round's TaskCPUSeconds.
	CPUSeconds, MissedRoundCPUSeconds float64
	SizeBytes                         float64
}

// Workload is the input of ComputeLowerBound.
type Workload struct {
	Scenario *scenario.Scenario
	Phases   []Phase
	Head     Head
	// MergedUpdateBytes is the size of the update that replaces all others for a member that skips, or 0 if there is none.
	MergedUpdateBytes float64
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
	// DepositCosts is the input of ComputeDepositBound.
	DepositCosts *DepositCosts `json:"deposit_costs,omitempty"`
}

// ComputeLowerBound returns the bounds of a workload with live rounds.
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
	if len(mixes) == 0 {
		return result
	}
	pathSeconds, releaseTimes := make([]float64, len(mixes)), make([]stageValues, len(mixes))
	for mixIndex, mix := range mixes {
		var cohort []int
		var members []scenario.Studio
		for _, id := range workload.Scenario.ListCohort(mix) {
			cohort, members = append(cohort, studioIndices[id]), append(members, studios[studioIndices[id]])
		}
		compute.addFixedWork(mixIndex, cohort[0], stageValues{generatorStage: workload.GeneratorCPUSeconds[mixIndex]})
		releaseTimes[mixIndex] = stageValues{mix.AtSeconds, mix.AtSeconds, mix.AtSeconds}
		// Idle slots train the partners' generators in parallel.
		partnerCount := len(cohort) - 1
		waveCount := (partnerCount + members[0].ComputeSlots - 1) / members[0].ComputeSlots
		pathSeconds[mixIndex] = workload.GeneratorCPUSeconds[mixIndex] * members[0].ComputeSlowdown
		if partnerCount == 0 {
			continue
		}
		pathSeconds[mixIndex] *= float64(waveCount) / float64(partnerCount)
		delays := workload.computeStageDelays(members)
		pathSeconds[mixIndex] += delays[generatorStage]
		floats.Add(releaseTimes[mixIndex][:], delays[:])
		roundCount, head := 0, workload.Head
		for _, phase := range workload.Phases {
			compute.addRounds(mixIndex, cohort, phase.RoundCount, phase.TaskCPUSeconds, head.MissedRoundCPUSeconds)
			uplink.addRounds(mixIndex, cohort, phase.RoundCount, phase.DeltaBytes, 0)
			roundCount += phase.RoundCount
		}
		workload.addDownloads(downlink, mixIndex, cohort)
		for _, studioIndex := range cohort[1:] {
			headSeconds := head.CPUSeconds + float64(roundCount)*head.MissedRoundCPUSeconds
			compute.addFixedWork(mixIndex, studioIndex, stageValues{headStage: headSeconds})
			uplink.addFixedWork(mixIndex, studioIndex, stageValues{headStage: head.SizeBytes})
			downlink.addFixedWork(mixIndex, cohort[0], stageValues{headStage: head.SizeBytes})
		}
		quorumRoundTripSeconds := listTaskSeconds(members, Phase{})[computeQuorum(len(members))-1]
		result.RoundTripSeconds = max(result.RoundTripSeconds, float64(roundCount)*quorumRoundTripSeconds)
	}
	omittedCount := countOmittedMixes(workload.Scenario)
	host := *compute
	host.serverCount = workload.HostCoreCount
	for total, used := range map[*float64]*resource{
		&result.BusiestComputeSeconds: compute, &result.HostComputeSeconds: &host,
		&result.BusiestUplinkSeconds: uplink, &result.BusiestDownlinkSeconds: downlink,
	} {
		*total = used.computeBusiestSeconds(len(mixes))
		result.Seconds = max(result.Seconds, *total, result.RoundTripSeconds)
		result.P99QueueingSeconds = max(result.P99QueueingSeconds, used.computeQueueingSeconds(releaseTimes, omittedCount))
	}
	slices.Sort(pathSeconds)
	result.P99CriticalPathSeconds = pathSeconds[len(mixes)-1-omittedCount]
	result.P99Seconds = max(result.P99CriticalPathSeconds, result.P99QueueingSeconds)
	return result
}

// countOmittedMixes returns the number of mixes above the nearest rank of p99.
func countOmittedMixes(load *scenario.Scenario) int { return len(load.Mixes) / 100 }

// addDownloads requires the final weights at every member. One that trains no round after the first gets the merged update, and
// one that trains them all gets every update. The cost between the two is concave, so its chord is a lower bound.
func (w Workload) addDownloads(downlink *resource, mixIndex int, cohort []int) {
	laterRoundCount, totalBytes := -1, 0.0
	for _, phase := range w.Phases {
		laterRoundCount, totalBytes = laterRoundCount+phase.RoundCount, totalBytes+float64(phase.RoundCount)*phase.UpdateBytes
	}
	minBytes := min(totalBytes, cmp.Or(w.MergedUpdateBytes, totalBytes))
	for _, studioIndex := range cohort {
		downlink.addFixedWork(mixIndex, studioIndex, stageValues{roundStage: minBytes})
	}
	if laterRoundCount > 0 {
		roundBytes := (totalBytes - minBytes) / float64(laterRoundCount)
		downlink.addRounds(mixIndex, cohort, laterRoundCount, roundBytes, 0)
	}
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

// listTaskSeconds returns, in ascending order, the time from the opening of a round to the arrival of each member's delta.
func listTaskSeconds(members []scenario.Studio, phase Phase) []float64 {
	seconds := make([]float64, len(members))
	for i, member := range members {
		seconds[i] = member.RoundTripMs/1000 + phase.TaskCPUSeconds*member.ComputeSlowdown +
			phase.DeltaBytes*computeSecondsPerByte(member.UplinkKbps) + phase.UpdateBytes*computeSecondsPerByte(member.DownlinkKbps)
	}
	slices.Sort(seconds)
	return seconds
}

// computeStageDelays bounds the time from the request of a mix that is alone to each of its stages. The request and the
// heads each take half of the requester's round trip. The first round needs no update, and a head needs the last one.
func (w Workload) computeStageDelays(members []scenario.Studio) stageValues {
	var roundSeconds, headSeconds float64
	head, quorumIndex := Phase{TaskCPUSeconds: w.Head.CPUSeconds, DeltaBytes: w.Head.SizeBytes}, computeQuorum(len(members))-1
	for _, phase := range w.Phases {
		first := phase
		first.UpdateBytes, head.UpdateBytes = head.UpdateBytes, phase.UpdateBytes
		roundSeconds += listTaskSeconds(members, first)[quorumIndex] +
			float64(phase.RoundCount-1)*listTaskSeconds(members, phase)[quorumIndex]
	}
	for i := 1; i < len(members); i++ {
		partner := members[i : i+1]
		seconds := listTaskSeconds(partner, head)[0]
		for _, phase := range w.Phases {
			// A partner outside the fastest quorum either delays a round or makes it up in its head.
			delay := max(0, listTaskSeconds(partner, phase)[0]-listTaskSeconds(members, phase)[quorumIndex])
			seconds += float64(phase.RoundCount) * min(delay, w.Head.MissedRoundCPUSeconds*members[i].ComputeSlowdown)
		}
		headSeconds = max(headSeconds, seconds)
	}
	oneWaySeconds := members[0].RoundTripMs / 2000
	return stageValues{headStage: oneWaySeconds + roundSeconds, generatorStage: 2*oneWaySeconds + roundSeconds + headSeconds}
}
