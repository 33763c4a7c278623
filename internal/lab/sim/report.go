package sim

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/lab/blendscore"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
	"github.com/sketchmix/sketchmix/internal/lab/sim/bound"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

const (
	reportFormatVersion = 1
	stateComplete       = "complete"
	// maxListedFailures bounds the length of the error of a failed run.
	maxListedFailures = 10
)

// Report is the content of report.json. docs/simulation.md defines the main fields.
type Report struct {
	FormatVersion        int         `json:"format_version"`
	SetupSeconds         float64     `json:"setup_s"`
	TimedSeconds         float64     `json:"timed_s"`
	HostCoreCount        int         `json:"host_cores"`
	MixDurationSeconds   Percentiles `json:"mix_duration_s"`
	AwakeDurationSeconds Percentiles `json:"awake_duration_s"`
	// FaultlessDurationSeconds covers the mixes whose requester is the target of no fault.
	FaultlessDurationSeconds Percentiles      `json:"faultless_requester_duration_s"`
	LowerBound               bound.LowerBound `json:"lower_bound"`
	// UploadAckMs runs from the last byte of an upload's first attempt to its acknowledgement, and includes the setup's uploads.
	UploadAckMs         Percentiles         `json:"upload_ack_ms"`
	AcceptedUploadCount int                 `json:"accepted_uploads"`
	MaxUploadBytes      int                 `json:"max_upload_bytes"`
	ElectionCount       uint64              `json:"elections"`
	MedianBlendError    *float64            `json:"median_blend_error,omitempty"`
	PassingBlendCount   int                 `json:"passing_blends,omitempty"`
	TolerantBlendCount  int                 `json:"tolerant_passing_blends,omitempty"`
	MedianRetrieval     *float64            `json:"median_retrieval,omitempty"`
	Violations          []checker.Violation `json:"violations"`
	Errors              []string            `json:"errors"`
	Faults              []FaultReport       `json:"faults"`
	Workers             WorkerReport        `json:"workers,omitzero"`
	Coordinators        []NodeReport        `json:"coordinators"`
	Studios             []StudioReport      `json:"studios"`
	Mixes               []MixReport         `json:"mixes"`
}

// Percentiles holds nearest-rank percentiles. A nil value is infinite, or there was no sample.
type Percentiles struct {
	P50 *float64 `json:"p50"`
	P99 *float64 `json:"p99"`
	Max *float64 `json:"max"`
}

// MixReport is the outcome of one mix.
type MixReport struct {
	Index           int      `json:"index"`
	State           string   `json:"state"`
	Reason          string   `json:"reason,omitempty"`
	DurationSeconds *float64 `json:"duration_s"`
	// AwakeDurationSeconds omits the time during which the requester was paused or killed.
	AwakeDurationSeconds *float64 `json:"awake_duration_s"`
	// QualityProblem is the requester's own verdict on a poor generator.
	QualityProblem      string   `json:"quality_problem,omitempty"`
	MissingStudios      []string `json:"missing_studios"`
	CommittedRoundCount uint32   `json:"committed_rounds"`
	RefusedRoundCount   uint32   `json:"refused_rounds"`
	HasLostStudio       bool     `json:"has_lost_studio,omitempty"`
	// Score is nil unless the data was drawn and the mix is complete.
	*blendscore.Score
}

// StudioReport holds one studio's traffic and compute.
type StudioReport struct {
	ID                 string                `json:"id"`
	EnrolledID         string                `json:"enrolled_id"`
	UplinkBytes        uint64                `json:"uplink_bytes"`
	SetupUplinkBytes   uint64                `json:"setup_uplink_bytes"`
	TimedUplinkBytes   uint64                `json:"timed_uplink_bytes"`
	DownlinkBytes      uint64                `json:"downlink_bytes"`
	AcceptedDeltaBytes int64                 `json:"accepted_delta_bytes"`
	TrainingCPUSeconds float64               `json:"training_cpu_s"`
	Tasks              map[string]TaskReport `json:"tasks"`
}

// TaskReport sums a studio's tasks of one kind.
type TaskReport struct {
	CompletedCount uint64  `json:"completed"`
	AbortedCount   uint64  `json:"aborted"`
	CPUSeconds     float64 `json:"cpu_s"`
}

// NodeReport holds one coordinator node's resource usage.
type NodeReport struct {
	CPUSeconds    float64 `json:"cpu_s"`
	PeakRSSBytes  int64   `json:"peak_rss_bytes"`
	PeakDiskBytes int64   `json:"peak_disk_bytes"`
}

// FaultReport describes a fault that started.
type FaultReport struct {
	AtSeconds      float64         `json:"at_s"`
	StartedSeconds float64         `json:"started_s"`
	Action         scenario.Action `json:"action"`
	Target         string          `json:"target"`
	OpenRoundCount int             `json:"open_rounds"`
	// InflightUploadCount, MaxAckDelayMs and MaxResumeMs are set for a fault of the coordinator.
	InflightUploadCount int      `json:"inflight_uploads,omitempty"`
	MaxAckDelayMs       *float64 `json:"max_ack_delay_ms,omitempty"`
	// MaxResumeMs is MaxAckDelayMs with 4 round trips of its own studio subtracted from each upload.
	MaxResumeMs *float64 `json:"max_resume_ms,omitempty"`
}

// computePercentiles sorts values. A value of +Inf stands for a sample that never finished.
func computePercentiles(values []float64) Percentiles {
	slices.Sort(values)
	selectRank := func(percent int) *float64 {
		rank := (percent*len(values) + 99) / 100
		if rank == 0 || math.IsInf(values[rank-1], 1) {
			return nil
		}
		return new(values[rank-1])
	}
	return Percentiles{P50: selectRank(50), P99: selectRank(99), Max: selectRank(100)}
}

func (r *Report) addError(err error) {
	if err != nil {
		r.Errors = append(r.Errors, err.Error())
	}
}

// FindFailure returns nil if the run had no error and no violation, and every mix is complete unless one of its
// studios never returned.
func (r *Report) FindFailure() error {
	failures := slices.Clone(r.Errors)
	for _, violation := range r.Violations {
		failures = append(failures, violation.String())
	}
	for _, mix := range r.Mixes {
		if mix.State != stateComplete && !mix.HasLostStudio {
			failures = append(failures,
				fmt.Sprintf("mix %d is %s, with missing studios %q and reason %q", mix.Index, mix.State, mix.MissingStudios, mix.Reason))
		}
	}
	if len(failures) == 0 {
		return nil
	}
	if len(failures) > maxListedFailures {
		failures = append(failures[:maxListedFailures], fmt.Sprintf("and %d more; see %s", len(failures)-maxListedFailures, ReportName))
	}
	return errors.New("the simulation failed:\n" + strings.Join(failures, "\n"))
}

func (r *Report) writeFile(path string) error {
	content, err := json.MarshalIndent(r, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(content, '\n'), 0o644)
}

// WriteSummary writes the main figures as text. The last line holds the p99 mix duration.
func (r *Report) WriteSummary(writer io.Writer) error {
	var completeCount, poorCount, committedCount, refusedCount uint32
	for _, mix := range r.Mixes {
		if mix.State == stateComplete {
			completeCount++
		}
		if mix.QualityProblem != "" {
			poorCount++
		}
		committedCount += mix.CommittedRoundCount
		refusedCount += mix.RefusedRoundCount
	}
	var text strings.Builder
	fmt.Fprintf(&text, "mixes        %d of %d complete, %d reported as poor, %d rounds committed, %d refused\n",
		completeCount, len(r.Mixes), poorCount, committedCount, refusedCount)
	fmt.Fprintf(&text, "history      %d violations, %d accepted uploads, largest %d bytes\n", len(r.Violations),
		r.AcceptedUploadCount, r.MaxUploadBytes)
	if len(r.Studios) > 0 {
		busiest := slices.MaxFunc(r.Studios, func(first, second StudioReport) int { return cmp.Compare(first.UplinkBytes, second.UplinkBytes) })
		fmt.Fprintf(&text, "uplink       at most %d bytes, %d of them in the setup\n", busiest.UplinkBytes, busiest.SetupUplinkBytes)
	}
	fmt.Fprintf(&text, "upload ack   %s\n", r.UploadAckMs.formatValues("%.0f ms"))
	fmt.Fprintf(&text, "elections    %d\n", r.ElectionCount)
	for _, fault := range r.Faults {
		if fault.MaxAckDelayMs != nil {
			fmt.Fprintf(&text, "fault        %s %s at %.1f s: %d uploads in flight, acknowledged within %.0f ms\n",
				fault.Action, fault.Target, fault.StartedSeconds, fault.InflightUploadCount, *fault.MaxAckDelayMs)
		}
	}
	if workers := r.Workers; workers.ProcessCount > 0 {
		fmt.Fprintf(&text, "workers      %d processes, %d killed; %d tasks completed, %d failed, %d lost\n",
			workers.ProcessCount, workers.KilledCount, workers.CompletedTaskCount, workers.FailedTaskCount, workers.LostTaskCount)
	}
	if r.MedianBlendError != nil {
		fmt.Fprintf(&text, "blend        median error %.3f, %d below %g (%d with tolerance), median retrieval %.3f\n",
			*r.MedianBlendError, r.PassingBlendCount, maxPassingBlendError, r.TolerantBlendCount, *r.MedianRetrieval)
	}
	limit := r.LowerBound
	fmt.Fprintf(&text, "lower bound  %.2f s (compute %.2f, uplink %.2f, downlink %.2f, round trips %.2f, host %.2f)\n",
		limit.Seconds, limit.BusiestComputeSeconds, limit.BusiestUplinkSeconds, limit.BusiestDownlinkSeconds,
		limit.RoundTripSeconds, limit.HostComputeSeconds)
	fmt.Fprintf(&text, "p99 bound    %.2f s (critical path %.2f, queueing %.2f)\n", limit.P99Seconds,
		limit.P99CriticalPathSeconds, limit.P99QueueingSeconds)
	if slices.ContainsFunc(r.Faults, func(fault FaultReport) bool { return !strings.HasPrefix(fault.Target, scenario.NodePrefix) }) {
		fmt.Fprintf(&text, "awake time   %s\n", r.AwakeDurationSeconds.formatValues("%.2f s"))
		fmt.Fprintf(&text, "no own fault %s\n", r.FaultlessDurationSeconds.formatValues("%.2f s"))
	}
	fmt.Fprintf(&text, "mix duration %s\n", r.MixDurationSeconds.formatValues("%.2f s"))
	_, err := io.WriteString(writer, text.String())
	return err
}

func (p Percentiles) formatValues(format string) string {
	formatValue := func(value *float64) string {
		if value == nil {
			return "infinite"
		}
		return fmt.Sprintf(format, *value)
	}
	return fmt.Sprintf("p50 %s, p99 %s, max %s", formatValue(p.P50), formatValue(p.P99), formatValue(p.Max))
}
