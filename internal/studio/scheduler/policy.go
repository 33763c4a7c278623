package scheduler

import (
	"cmp"
	"math"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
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
	// minAccountWindowBytes is the smallest window of a requester that exceeds its share: 65 ms at 1 Mbit/s.
	minAccountWindowBytes = 8 << 10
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
	// Skipping costs the member's style some detail, so the backlog must also exceed the rounds of overloadMixCount mixes.
	overloadMixCount = 8
	// usageTolerance is by how much one account's use of a resource may exceed a waiting account's. Within it, deadlines decide.
	// A tolerance of 0 raises p99 at peak by a fifth, and this one by about 3%.
	usageTolerance = 2 * time.Second
	// foreignWeight is the share of all other accounts together, relative to that of the studio's own mixes. Those go first, without a
	// tolerance, while they are below their share. A weight of 1 raises the p99 of live rounds at 128 pixels by 15%, and this one by 7%.
	foreignWeight = 2
	// maxOrderedMixCount is the number of scheduled mixes up to which a designer's run in the order of their requests, which has the lowest p99.
	maxOrderedMixCount = 10
	// busyUplinkUsage is the other accounts' usage from which their small uploads fill only two round trips.
	busyUplinkUsage = 2 * time.Second
	// usageHalfLife bounds how long an account that had a resource alone waits for a new one to catch up. A resource's total
	// usage is 1.44 half-lives, which must exceed the tolerance of several accounts.
	usageHalfLife = 10 * time.Second
)

// compareJobs orders jobs for both the slots and the uplink: by rank, then earliest deadline first.
func (s *Scheduler) compareJobs(first, second *Job) int {
	return cmp.Or(
		cmp.Compare(getRank(first), getRank(second)),
		s.computeDeadline(first).Compare(s.computeDeadline(second)),
		cmp.Compare(first.Mix, second.Mix),
	)
}

// The ranks, from the most urgent. Fair shares take precedence over ranks, so only an optional job, and an import or a one-time
// training that no mix waits for, can be postponed without a bound.
const (
	rankAwaitedImport = iota
	rankMix
	rankMixHelper
	rankAwaitedTraining
	rankAwaitedTrainingHelper
	rankAwaitedImportHelper
	// A training precedes the imports because it cannot be divided among machines. Its helpers follow them because they are not
	// busy all the time.
	rankTraining
	// An import shares its rank with its helpers, so the earliest import ends first, and its training can start.
	rankImport
	rankTrainingHelper
	rankFingerprinting
	rankRecovery
	rankSpeculative
	rankPreview
)

func getRank(job *Job) int {
	selectRank := func(own, helper int) int {
		if job.isHelper {
			return helper
		}
		return own
	}
	switch {
	case job.Kind == KindImport && job.isAwaited():
		return selectRank(rankAwaitedImport, rankAwaitedImportHelper)
	case job.Kind == KindPretrain && job.isAwaited():
		return selectRank(rankAwaitedTraining, rankAwaitedTrainingHelper)
	case job.IsFingerprinting:
		return rankFingerprinting
	case job.Kind == KindImport:
		return rankImport
	case job.Kind == KindPretrain:
		return selectRank(rankTraining, rankTrainingHelper)
	case job.Kind == KindRecovery:
		return rankRecovery
	case job.isSpeculative:
		return rankSpeculative
	case job.Kind == KindPreview:
		return rankPreview
	default:
		return selectRank(rankMix, rankMixHelper)
	}
}

// canPreempt lets a deadline interrupt only a long task, and only for a round, for which other studios wait, or for the short tasks that
// end a mix of deposits. Those are queued only after the slot has gone to another mix. See journal/reuse.md.
func (s *Scheduler) canPreempt(queued, running *Job) bool {
	endsMix := queued.Kind == KindGenerator && queued.Phase > phaseTraining && running.Kind == KindGenerator && running.Phase <= phaseTraining
	isStateless := running.isHelper || running.Kind == KindImport
	return (queued.Kind == KindRound && running.Kind != KindRound) || endsMix || isStateless || getRank(queued) < getRank(running) ||
		s.usage.exceedsShare(running.getResource(), running, queued)
}

// computeDeadline aims at the same duration for every mix. Only differences between deadlines matter, so that duration
// is omitted. A deadline is fixed relative to the request, so newer mixes cannot starve a job.
func (s *Scheduler) computeDeadline(job *Job) time.Time {
	if job.isPreparation() {
		return job.RequestTime
	} else if job.Kind == KindRound || job.Kind == KindHead {
		return job.RequestTime.Add(-time.Duration(job.LaterRoundCount+1) * roundLatency)
	}
	return job.RequestTime.Add(generatorDelayFactor * s.EstimateCompute(job))
}

// ShouldSkip reports whether the studio should ask to skip job, which has not been queued yet. The later work
// of job's own mix is no reason, so a studio with one mix joins every round.
func (s *Scheduler) ShouldSkip(job *Job, now time.Time) bool {
	if !job.IsSkippable {
		return false
	}
	s.addForecast(s.forecasts[job.Mix], -1)
	defer s.addForecast(s.forecasts[job.Mix], 1)
	duration := max(s.EstimateCompute(job), s.estimates.estimateUpload(job.EstimatedDeltaBytes))
	mixDuration := time.Duration(job.RoundCount) * s.EstimateCompute(job)
	threshold := max(minOverloadBacklog, overloadFactor*duration, overloadMixCount*mixDuration)
	return s.estimatePoolBacklog(job.Pool, true, now) > threshold
}

func getLargeUploadLimit(job *Job) int {
	return max(maxLargeUploadCount, largeUploadWindowBytes/job.uploadBytes)
}

// getLargeDeltaLimit bounds a pool's large deltas between the start of their computation and their acknowledgement. It allows
// just enough of them in the slots to keep the uplink busy, because a delta that waits may be outdated before it is sent.
func (s *Scheduler) getLargeDeltaLimit(job *Job) int {
	computingCount := 1 + int(s.EstimateCompute(job)/max(1, s.estimates.estimateUpload(job.uploadBytes)))
	return getLargeUploadLimit(job) + min(computingCount, s.countSlots(job.Pool))
}

// BuildSkip returns a standing request to skip from round, which is that of job. It covers the rounds that can pass before the
// backlog has ended. With a request per round, each round would wait for that request. See journal/link-bytes.md.
func (s *Scheduler) BuildSkip(job *Job, round uint32, now time.Time) *apiv1.Skip {
	computeTime := s.EstimateCompute(job) / time.Duration(max(1, s.countSlots(job.Pool)))
	cost := max(computeTime, s.estimates.estimateUpload(job.EstimatedDeltaBytes), time.Microsecond)
	return &apiv1.Skip{
		Mix: job.Mix, Round: round, RoundCostUs: uint32(min(cost.Microseconds(), math.MaxUint32)),
		RoundCount: uint32(max(1, min(job.LaterRoundCount, int(s.estimatePoolBacklog(job.Pool, true, now)/roundLatency)))),
	}
}
