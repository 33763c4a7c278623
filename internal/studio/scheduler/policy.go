package scheduler

import (
	"cmp"
	"time"
)

const (
	// maxLargeUploadCount keeps one upload on the link and one negotiating its offer. The rest wait here, where an older
	// mix can still pass them.
	maxLargeUploadCount = 2
	// maxGeneratorWait is how long rounds may keep every waiting generator from a slot.
	maxGeneratorWait = 20 * time.Second
	// A studio is overloaded when its backlog exceeds both minOverloadBacklog and overloadFactor times the new job's own
	// duration.
	minOverloadBacklog = 250 * time.Millisecond
	overloadFactor     = 2
)

// compareJobs orders jobs for both the slots and the uplink: by rank, then oldest mix first.
func (s *Scheduler) compareJobs(first, second *Job, now time.Time) int {
	return cmp.Or(cmp.Compare(s.getRank(first, now), s.getRank(second, now)), cmp.Compare(first.Mix, second.Mix))
}

// getRank puts rounds before generators, because other studios wait for a round. A starved generator goes first.
func (s *Scheduler) getRank(job *Job, now time.Time) int {
	if job.Kind == KindGenerator && now.Sub(findLater(job.stageStart, s.lastGeneratorEnd)) >= maxGeneratorWait {
		return int(KindPretrain)
	}
	return int(job.Kind)
}

// ShouldSkip reports whether the studio should ask to be excused from job, which has not been queued yet.
func (s *Scheduler) ShouldSkip(job *Job, now time.Time) bool {
	duration := max(s.EstimateCompute(job), s.estimates.estimateUpload(job.EstimatedDeltaBytes))
	return job.IsSkippable && s.estimatePoolBacklog(job.Pool, now) > max(minOverloadBacklog, overloadFactor*duration)
}

// getLargeDeltaLimit bounds the large deltas between the start of their computation and their acknowledgement. It allows
// just enough of them in the slots to keep the uplink busy, because a delta that waits may be outdated before it is sent.
func (s *Scheduler) getLargeDeltaLimit(job *Job) int {
	computingCount := 1 + int(s.EstimateCompute(job)/max(1, s.estimates.estimateUpload(job.uploadBytes)))
	return maxLargeUploadCount + min(computingCount, s.slotCounts[job.Pool])
}
