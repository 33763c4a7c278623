package bench

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

// Report is the result of a run. Except for Checks, it covers the measured duration only.
type Report struct {
	StartTime          time.Time `json:"start_time"`
	UploadsPerSecond   float64   `json:"uploads_per_s"`
	MegabytesPerSecond float64   `json:"mb_per_s"`
	// Latency runs from an upload's scheduled time to its acknowledgement, also if that arrives after the duration.
	Latency Latency `json:"latency"`
	// LongestGapMs is the longest time without an acknowledgement.
	LongestGapMs float64 `json:"longest_gap_ms"`
	// DialCount is the number of connection attempts.
	DialCount int `json:"dials"`
	// CPUMicrosecondsPerUpload is the sum over Nodes. It includes the uploads of concurrent runs in its CPU time only.
	CPUMicrosecondsPerUpload float64 `json:"node_cpu_us_per_upload"`
	// Nodes omits a node that did not answer at the start and at the end, or that restarted in between.
	Nodes   []NodeUsage  `json:"nodes"`
	Checks  Checks       `json:"checks"`
	Flood   *FloodReport `json:"flood,omitempty"`
	Seconds []Second     `json:"seconds"`
}

// Latency summarizes a set of uploads.
type Latency struct {
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
	MaxMs float64 `json:"max_ms"`
}

// Second is one second of the run: the acknowledgements and dials in it, and the latency of the uploads scheduled in it.
type Second struct {
	AcknowledgedCount int `json:"acknowledged"`
	DialCount         int `json:"dials"`
	// ConnectedCount is the number of studios that have a synchronized session at its end.
	ConnectedCount int `json:"connected"`
	// DisconnectCount of those sessions have ended in it.
	DisconnectCount int `json:"disconnects"`
	Latency
}

// NodeUsage is a node's mean CPU use, and its memory and sessions at the end.
type NodeUsage struct {
	Name         string  `json:"name"`
	CoreCount    float64 `json:"cores"`
	ResidentMiB  float64 `json:"resident_mib"`
	SessionCount int     `json:"sessions"`
}

// recorder collects the events of the measured window.
type recorder struct {
	mutex             sync.Mutex // guards all fields
	startTime         time.Time
	seconds           []Second
	latenciesMs       [][]float32 // by second
	acknowledgedBytes int64
	lastTime          time.Time
	longestGap        time.Duration
	// initialConnectedCount is that at startTime. Until buildReport, the ConnectedCount of each second is its change.
	initialConnectedCount int
}

func (r *recorder) setWindow(startTime time.Time, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.startTime, r.lastTime = startTime, startTime
	r.seconds, r.latenciesMs = make([]Second, duration/time.Second), make([][]float32, duration/time.Second)
}

// findSecond returns -1 outside the window.
func (r *recorder) findSecond(eventTime time.Time) int {
	if elapsed := eventTime.Sub(r.startTime); elapsed >= 0 && elapsed < time.Duration(len(r.seconds))*time.Second {
		return int(elapsed / time.Second)
	}
	return -1
}

func (r *recorder) recordDial() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := r.findSecond(time.Now()); index >= 0 {
		r.seconds[index].DialCount++
	}
}

// recordSession takes 1 for a session that was synchronized, and -1 for its end.
func (r *recorder) recordSession(change int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if index := r.findSecond(now); index >= 0 {
		r.seconds[index].ConnectedCount += change
		r.seconds[index].DisconnectCount += max(-change, 0)
	} else if r.startTime.IsZero() || now.Before(r.startTime) {
		r.initialConnectedCount += change
	}
}

// summarizeHalves returns the latencies of the window's two halves.
func (r *recorder) summarizeHalves() (first, second Latency) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	middle := len(r.latenciesMs) / 2
	return summarizeLatencies(slices.Concat(r.latenciesMs[:middle]...)), summarizeLatencies(slices.Concat(r.latenciesMs[middle:]...))
}

func (r *recorder) recordAcknowledgement(scheduledTime time.Time, sizeBytes int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if index := r.findSecond(scheduledTime); index >= 0 {
		r.latenciesMs[index] = append(r.latenciesMs[index], float32(now.Sub(scheduledTime).Seconds()*1000))
	}
	if index := r.findSecond(now); index >= 0 {
		r.seconds[index].AcknowledgedCount++
		r.acknowledgedBytes += int64(sizeBytes)
		r.longestGap, r.lastTime = max(r.longestGap, now.Sub(r.lastTime)), now
	}
}

func summarizeLatencies(latenciesMs []float32) Latency {
	if len(latenciesMs) == 0 {
		return Latency{}
	}
	slices.Sort(latenciesMs)
	getPercentile := func(percent int) float64 {
		return float64(int64(latenciesMs[(len(latenciesMs)*percent+99)/100-1]*100)) / 100
	}
	return Latency{P50Ms: getPercentile(50), P99Ms: getPercentile(99), MaxMs: getPercentile(100)}
}

func (r *recorder) buildReport(config Config, before, after map[string]admin.NodeMetrics) *Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	secondCount := float64(len(r.seconds))
	finalGap := r.startTime.Add(time.Duration(len(r.seconds)) * time.Second).Sub(r.lastTime)
	report := &Report{
		StartTime: r.startTime, MegabytesPerSecond: float64(r.acknowledgedBytes) / 1e6 / secondCount, Seconds: slices.Clone(r.seconds),
		Nodes:   []NodeUsage{},
		Latency: summarizeLatencies(slices.Concat(r.latenciesMs...)), LongestGapMs: max(r.longestGap, finalGap).Seconds() * 1000,
	}
	connectedCount := r.initialConnectedCount
	for index, second := range r.seconds {
		connectedCount += second.ConnectedCount
		report.Seconds[index].ConnectedCount = connectedCount
		report.Seconds[index].Latency = summarizeLatencies(r.latenciesMs[index])
		report.UploadsPerSecond += float64(second.AcknowledgedCount) / secondCount
		report.DialCount += second.DialCount
	}
	for _, name := range slices.Sorted(maps.Keys(after)) {
		first, last := before[name], after[name]
		if first["process_start_time_seconds"] != last["process_start_time_seconds"] {
			continue
		}
		usage := NodeUsage{
			Name: name, CoreCount: (last["process_cpu_seconds_total"] - first["process_cpu_seconds_total"]) / config.Duration.Seconds(),
			ResidentMiB: last["process_resident_memory_bytes"] / (1 << 20), SessionCount: int(last["sketchmix_sessions"]),
		}
		report.Nodes = append(report.Nodes, usage)
		if report.UploadsPerSecond > 0 {
			report.CPUMicrosecondsPerUpload += usage.CoreCount * 1e6 / report.UploadsPerSecond
		}
	}
	return report
}
