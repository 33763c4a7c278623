package sim

import (
	"context"
	"math"
	"runtime"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
	"github.com/sketchmix/sketchmix/internal/lab/sim/consortium"
)

func (s *Simulation) initializeReport(setupDuration time.Duration) {
	s.report = Report{
		FormatVersion: reportFormatVersion, SetupSeconds: setupDuration.Seconds(), HostCoreCount: runtime.NumCPU(),
		Violations: []checker.Violation{}, Errors: []string{}, Faults: []FaultReport{},
		Coordinators: make([]NodeReport, len(s.Consortium.Nodes)),
	}
	for _, studio := range s.Consortium.Studios {
		s.report.Studios = append(s.report.Studios, StudioReport{
			ID: studio.Target, EnrolledID: studio.Name, SetupUplinkBytes: studio.Host.Uplink.GetByteCount(), Tasks: map[string]TaskReport{},
		})
	}
}

func (s *Simulation) sampleDiskUsage() {
	for i, node := range s.Consortium.Nodes {
		s.report.Coordinators[i].PeakDiskBytes = max(s.report.Coordinators[i].PeakDiskBytes, node.MeasureDiskBytes())
	}
}

// reportNodeUsage requires that the nodes have exited.
func (s *Simulation) reportNodeUsage() {
	for i, node := range s.Consortium.Nodes {
		usage := node.GetUsage()
		s.report.Coordinators[i].CPUSeconds, s.report.Coordinators[i].PeakRSSBytes = usage.CPUTime.Seconds(), usage.PeakRSSBytes
	}
}

func (s *Simulation) reportLinkBytes() {
	for i, studio := range s.Consortium.Studios {
		s.report.Studios[i].UplinkBytes = studio.Host.Uplink.GetByteCount()
		s.report.Studios[i].TimedUplinkBytes = s.report.Studios[i].UplinkBytes - s.report.Studios[i].SetupUplinkBytes
		s.report.Studios[i].DownlinkBytes = studio.Host.Downlink.GetByteCount()
	}
}

// reportTasks sums each agent's counters over its starts.
func (s *Simulation) reportTasks(ctx context.Context) {
	for i, studio := range s.Consortium.Studios {
		// An agent that does not answer has had a fault, before which its counters were saved.
		_, _ = studio.RefreshStatus(ctx)
		report := &s.report.Studios[i]
		for _, status := range studio.ListStatuses() {
			for _, tasks := range status.GetTasks() {
				report.Tasks[tasks.GetKind()] = report.Tasks[tasks.GetKind()].addTasks(TaskReport{
					CompletedCount: tasks.GetCompletedCount(), AbortedCount: tasks.GetAbortedCount(), CPUSeconds: tasks.GetCpuSeconds(),
				})
				if tasks.GetKind() != apiv1.TaskPretrain && tasks.GetKind() != apiv1.TaskImport {
					report.TrainingCPUSeconds += tasks.GetCpuSeconds()
				}
			}
		}
	}
}

func (t TaskReport) addTasks(other TaskReport) TaskReport {
	return TaskReport{t.CompletedCount + other.CompletedCount, t.AbortedCount + other.AbortedCount, t.CPUSeconds + other.CPUSeconds}
}

// computeMeanCPUSeconds counts an aborted task as a whole one, which errs toward a lower cost.
func (t TaskReport) computeMeanCPUSeconds() float64 {
	return t.CPUSeconds / float64(max(1, t.CompletedCount+t.AbortedCount))
}

// reportMixes takes each mix's state from the coordinator, and from its requester if the coordinator is unavailable or
// the mix has no partner.
func (s *Simulation) reportMixes(record *coordinatorRecord) {
	var durations, awakeDurations, faultlessDurations []float64
	for i, tracker := range s.mixes {
		mix := tracker.latest.Load().GetMix()
		if record != nil && len(tracker.cohort) > 1 {
			mix = record.mixes[tracker.id]
		}
		report := tracker.describeOutcome(mix)
		report.Index = i
		duration, awakeDuration := math.Inf(1), math.Inf(1)
		faults := slices.DeleteFunc(slices.Clone(s.faults), func(fault *faultRecord) bool { return fault.studio != tracker.cohort[0] })
		slices.SortFunc(faults, func(first, second *faultRecord) int { return first.startTime.Compare(second.startTime) })
		if requestTime := s.getScenarioTime(tracker.AtSeconds); report.State == stateComplete && !tracker.durableTime.IsZero() {
			duration = tracker.durableTime.Sub(requestTime).Seconds()
			awakeDuration = measureAwakeTime(requestTime, tracker.durableTime, faults).Seconds()
			report.DurationSeconds, report.AwakeDurationSeconds = &duration, &awakeDuration
		}
		if durations, awakeDurations = append(durations, duration), append(awakeDurations, awakeDuration); len(faults) == 0 {
			faultlessDurations = append(faultlessDurations, duration)
		}
		s.report.Mixes = append(s.report.Mixes, report)
	}
	s.report.MixDurationSeconds, s.report.AwakeDurationSeconds = computePercentiles(durations), computePercentiles(awakeDurations)
	s.report.FaultlessDurationSeconds = computePercentiles(faultlessDurations)
}

// measureAwakeTime returns the time from start to end during which none of faults, in order of their starts, stops the process.
func measureAwakeTime(start, end time.Time, faults []*faultRecord) (awakeTime time.Duration) {
	for _, fault := range faults {
		if !fault.Action.StopsProcess() || !fault.startTime.Before(end) {
			continue
		}
		awakeTime += max(0, fault.startTime.Sub(start))
		if fault.endTime.IsZero() {
			return awakeTime
		}
		if fault.endTime.After(start) {
			start = fault.endTime
		}
	}
	return awakeTime + max(0, end.Sub(start))
}

// describeOutcome reports a nil mix, which was never created, as failed.
func (m *mixTracker) describeOutcome(mix *apiv1.Mix) MixReport {
	status := mix.GetStatus()
	report := MixReport{
		State:  status.GetState().GetName(),
		Reason: status.GetReason(), MissingStudios: []string{},
		CommittedRoundCount: status.GetVersion(), RefusedRoundCount: status.GetRefusedRoundCount(),
		QualityProblem: m.latest.Load().GetQualityProblem(),
		HasLostStudio:  slices.ContainsFunc(m.cohort, (*consortium.Studio).IsLost),
	}
	if mix == nil {
		report.State, report.Reason = "failed", "the request did not reach the coordinator"
		if m.refusal != nil {
			report.Reason = m.refusal.Error()
		}
		if m.cohort[0].IsLost() {
			report.MissingStudios = []string{m.Requester}
		}
		return report
	}
	for _, studio := range m.cohort {
		if member := status.GetMembers()[mix.GetSpec().FindMember(studio.Name)]; !member.IsActive() || member.GetIsAwaited() {
			report.MissingStudios = append(report.MissingStudios, studio.Target)
		}
	}
	return report
}
