package scheduler

import (
	"cmp"
	"time"
)

// journal/scheduling.md compares these values with their alternatives, on the model in internal/lab/sim/policymodel.
const (
	// maxLargeUploadCount keeps one upload on the link and one negotiating its offer. The rest wait here, where a more
	// urgent mix can still pass them.
	maxLargeUploadCount = 2
	// largeUploadWindowBytes admits more of them if they are too short to hide two round trips.
	largeUploadWindowBytes = 160 << 10
	// smallUploadWindowBytes bounds the small uploads, which a skip request would otherwise queue behind. It is
	// half a second at 1 Mbit/s.
	smallUploadWindowBytes = 64 << 10
	// speculativeWindowBytes admits a delta that may be unnecessary only to a nearly idle uplink.
	speculativeWindowBytes = 8 << 10
	// maxPreemptedCount bounds the memory of tasks that have started and hold no slot.
	maxPreemptedCount = 8
	// roundLatency is the time that the policy allows for each remaining round of a mix: a slow link's round trip.
	roundLatency = 200 * time.Millisecond
	// generatorDelayFactor postpones a generator's deadline by this multiple of its duration. It serves one mix, while
	// other studios wait for the many rounds that fit into the same time.
	generatorDelayFactor = 2
	// A studio is overloaded when its backlog exceeds both minOverloadBacklog and overloadFactor times the new job's own
	// duration.
	minOverloadBacklog = 250 * time.Millisecond
	overloadFactor     = 2
)

// compareJobs orders jobs for both the slots and the uplink: by rank, then earliest deadline first.
func (s *Scheduler) compareJobs(first, second *Job) int {
	return cmp.Or(
		cmp.Compare(getRank(first), getRank(second)),
		s.computeDeadline(first).Compare(s.computeDeadline(second)),
		cmp.Compare(first.Mix, second.Mix),
	)
}

// getRank puts an import first, because the mixes of a style with changed files wait for it.
func getRank(job *Job) int {
	switch {
	case job.Kind == KindImport:
		return 0
	case job.Kind == KindRecovery:
		return 4
	case job.Kind == KindPretrain:
		return 3
	case job.isSpeculative:
		return 2
	default:
		return 1
	}
}

func canPreempt(queued, running *Job) bool {
	return running.Kind != KindRound && (queued.Kind == KindRound || getRank(queued) < getRank(running))
}

// computeDeadline aims at the same duration for every mix. Only differences between deadlines matter, so that duration
// is omitted. A deadline is fixed relative to the request, so newer mixes cannot starve a job.
func (s *Scheduler) computeDeadline(job *Job) time.Time {
	if job.Kind == KindRound {
		return job.RequestTime.Add(-time.Duration(job.LaterRoundCount+1) * roundLatency)
	}
	return job.RequestTime.Add(generatorDelayFactor * s.EstimateCompute(job))
}

// ShouldSkip reports whether the studio should ask to be excused from job, which has not been queued yet. The later work
// of job's own mix is no reason, so a studio with one mix joins every round.
func (s *Scheduler) ShouldSkip(job *Job, now time.Time) bool {
	if !job.IsSkippable {
		return false
	}
	s.addForecast(s.forecasts[job.Mix], -1)
	defer s.addForecast(s.forecasts[job.Mix], 1)
	duration := max(s.EstimateCompute(job), s.estimates.estimateUpload(job.EstimatedDeltaBytes))
	return s.estimatePoolBacklog(job.Pool, now) > max(minOverloadBacklog, overloadFactor*duration)
}

// CanSpeculate reports whether job may be queued before the answer to its skip request has arrived. A denied skip then
// costs no round trip.
func (j *Job) CanSpeculate() bool { return j.EstimatedDeltaBytes <= speculativeWindowBytes }

// uplinkLoad describes the uploads in progress.
type uplinkLoad struct{ largeCount, smallBytes int }

func (l uplinkLoad) admitsUpload(job *Job) bool {
	switch {
	case job.isSpeculative:
		return l.largeCount == 0 && l.smallBytes+job.uploadBytes <= speculativeWindowBytes
	case job.isLarge():
		return l.largeCount < getLargeUploadLimit(job)
	default:
		return l.smallBytes < smallUploadWindowBytes
	}
}

func getLargeUploadLimit(job *Job) int {
	return max(maxLargeUploadCount, largeUploadWindowBytes/job.uploadBytes)
}

// getLargeDeltaLimit bounds the large deltas between the start of their computation and their acknowledgement. It allows
// just enough of them in the slots to keep the uplink busy, because a delta that waits may be outdated before it is sent.
func (s *Scheduler) getLargeDeltaLimit(job *Job) int {
	computingCount := 1 + int(s.EstimateCompute(job)/max(1, s.estimates.estimateUpload(job.uploadBytes)))
	return getLargeUploadLimit(job) + min(computingCount, s.slotCounts[job.Pool])
}
