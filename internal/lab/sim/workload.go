package sim

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/sim/bound"
)

// reportLowerBound uses the mean cost of each kind of task and payload in this run.
func (s *Simulation) reportLowerBound(observed *traffic) {
	if slices.ContainsFunc(s.mixes, func(mix *mixTracker) bool { return mix.latest.Load().GetMix().GetSpec().UsesDeposits() }) {
		s.report.LowerBound = bound.ComputeDepositBound(s.config.Scenario, s.estimateDepositCosts(observed), s.report.HostCoreCount)
		return
	}
	var rounds TaskReport
	for _, studio := range s.report.Studios {
		rounds = rounds.addTasks(studio.Tasks[apiv1.TaskAveragedRound])
	}
	workload := bound.Workload{Scenario: s.config.Scenario, HostCoreCount: s.report.HostCoreCount}
	var headBytes float64
	var roundCount int
	for i, phase := range s.Consortium.Manifest.GetPhases() {
		if isPerMemberPhase(s.Consortium.Manifest, phase) {
			headBytes = computeMean(observed.deltaBytes[uint32(i)])
			continue
		}
		roundCount += int(phase.GetRoundCount())
		workload.Phases = append(workload.Phases, bound.Phase{
			RoundCount: int(phase.GetRoundCount()), TaskCPUSeconds: rounds.computeMeanCPUSeconds(),
			DeltaBytes: computeMean(observed.deltaBytes[uint32(i)]), UpdateBytes: computeMean(observed.updateBytes[uint32(i)]),
		})
	}
	workload.Head = bound.FitHeadCost(s.listHeadTotals(roundCount), rounds.computeMeanCPUSeconds())
	workload.Head.SizeBytes, workload.GeneratorCPUSeconds = headBytes, s.estimateGeneratorCosts()
	workload.MergedUpdateBytes = computeMean(observed.mergedUpdateBytes)
	s.report.LowerBound = bound.ComputeLowerBound(workload)
}

func (s *Simulation) estimateDepositCosts(observed *traffic) bound.DepositCosts {
	var assemblies TaskReport
	totals := make([]bound.StyleTotals, len(s.report.Studios))
	for i, studio := range s.report.Studios {
		assemblies, totals[i].CPUSeconds = assemblies.addTasks(studio.Tasks[apiv1.TaskGenerator]), studio.Tasks[apiv1.TaskPartner].CPUSeconds
	}
	isUsed := map[[3]string]bool{}
	for _, mix := range s.mixes {
		total := &totals[s.config.Scenario.FindStudio(mix.Requester)]
		for _, share := range mix.shares {
			switch key := [3]string{mix.Requester, share.Studio, share.Style}; {
			case share.Studio == mix.Requester || mix.durableTime.IsZero():
			case isUsed[key]:
				total.ReusedCount++
			default:
				total.NewCount, isUsed[key] = total.NewCount+1, true
			}
		}
	}
	costs := bound.DepositCosts{
		AssemblyCPUSeconds: assemblies.computeMeanCPUSeconds(), Requesters: totals,
		DepositBytes: computeMean(observed.depositBytes), VersionBytes: computeMean(observed.updateBytes[0]),
	}
	costs.NewStyleCPUSeconds, costs.ReusedStyleCPUSeconds = bound.FitStyleCosts(totals)
	return costs
}

func (s *Simulation) listHeadTotals(roundCount int) []bound.HeadTotals {
	totals := make([]bound.HeadTotals, len(s.report.Studios))
	for i, studio := range s.report.Studios {
		totals[i].CPUSeconds = studio.Tasks[apiv1.TaskPerMemberRound].CPUSeconds
	}
	for _, tracker := range s.mixes {
		mix := tracker.latest.Load().GetMix()
		for i, studio := range tracker.cohort {
			// Only an external model trains a head for the requester.
			if mix == nil || i == 0 && s.config.Executors.ExternalModel == nil {
				continue
			}
			member, total := mix.GetStatus().GetMembers()[mix.GetSpec().FindMember(studio.Name)], &totals[s.config.Scenario.FindStudio(studio.Target)]
			total.HeadCount++
			total.MissedRoundCount += float64(roundCount - int(member.GetContributionCount()-member.GetRowCount()))
		}
	}
	return totals
}

// estimateGeneratorCosts divides each studio's generator CPU time among its mixes, in proportion to their partner counts.
func (s *Simulation) estimateGeneratorCosts() (cpuSeconds []float64) {
	partnerCounts := map[string]int{}
	for _, mix := range s.mixes {
		partnerCounts[mix.Requester] += len(mix.cohort) - 1
	}
	for _, mix := range s.mixes {
		totalSeconds := s.report.Studios[s.config.Scenario.FindStudio(mix.Requester)].Tasks[apiv1.TaskGenerator].CPUSeconds
		cpuSeconds = append(cpuSeconds, totalSeconds*float64(len(mix.cohort)-1)/float64(max(1, partnerCounts[mix.Requester])))
	}
	return cpuSeconds
}

func isPerMemberPhase(manifest *apiv1.Manifest, phase *apiv1.Phase) bool {
	return slices.ContainsFunc(manifest.GetTensors(), func(tensor *apiv1.Tensor) bool {
		return tensor.GetKind() == apiv1.TensorKind_TENSOR_KIND_PER_MEMBER && slices.Contains(phase.GetTensors(), tensor.GetName())
	})
}

func computeMean(values []int) float64 {
	sum := 0
	for _, value := range values {
		sum += value
	}
	return float64(sum) / float64(max(1, len(values)))
}
