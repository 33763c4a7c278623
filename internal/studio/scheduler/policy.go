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
	if first.IsSpeculative != second.IsSpeculative {
		if first.IsSpeculative {
			return 1
		}
		return -1
	}
	switch Knobs["order"] {
	case 5: // shortest generator first
		return cmp.Or(cmp.Compare(first.Kind, second.Kind), cmp.Compare(first.PartnerCount, second.PartnerCount), cmp.Compare(first.Mix, second.Mix))
	case 6: // fewest rounds left
		return cmp.Or(cmp.Compare(first.Kind, second.Kind), cmp.Compare(first.LaterRoundCount, second.LaterRoundCount), cmp.Compare(first.Mix, second.Mix))
	case 1: // oldest mix first
		return cmp.Compare(first.Mix, second.Mix)
	case 2: // earliest deadline
		return cmp.Or(s.getDeadline(first).Compare(s.getDeadline(second)), cmp.Compare(first.Mix, second.Mix))
	case 3: // first in, first out: the earliest round deadline
		return first.stageStart.Compare(second.stageStart)
	case 4: // most rounds left
		return cmp.Or(cmp.Compare(first.Kind, second.Kind), cmp.Compare(second.LaterRoundCount, first.LaterRoundCount), cmp.Compare(first.Mix, second.Mix))
	}
	return cmp.Or(cmp.Compare(s.getRank(first, now), s.getRank(second, now)), cmp.Compare(first.Mix, second.Mix))
}

// Knobs selects the policy variants under comparison.
var Knobs = map[string]float64{}

func (s *Scheduler) getDeadline(job *Job) time.Time {
	tail := time.Duration(Knobs["cohortms"] * float64(job.CohortBacklog))
	if job.Kind == KindGenerator {
		tail = -time.Duration(Knobs["genx"] * float64(s.EstimateCompute(job)))
	}
	if job.Kind == KindRound {
		round := time.Duration(Knobs["roundms"])*time.Millisecond + time.Duration(Knobs["roundx"]*float64(max(s.EstimateCompute(job), s.estimates.estimateUpload(job.EstimatedDeltaBytes))))
		tail += time.Duration(job.LaterRoundCount+1)*round + time.Duration(Knobs["tailms"])*time.Millisecond
	}
	return job.RequestTime.Add(-tail)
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
	return job.IsSkippable && s.estimatePoolBacklog(job.Pool, now, Knobs["future"] > 1) > max(time.Duration(Knobs["minms"])*time.Millisecond, overloadFactor*duration)
}

// getLargeDeltaLimit bounds the large deltas between the start of their computation and their acknowledgement. It allows
// just enough of them in the slots to keep the uplink busy, because a delta that waits may be outdated before it is sent.
func (s *Scheduler) getLargeDeltaLimit(job *Job) int {
	computingCount := 1 + int(s.EstimateCompute(job)/max(1, s.estimates.estimateUpload(job.uploadBytes)))
	return maxLargeUploadCount + min(computingCount, s.slotCounts[job.Pool])
}
