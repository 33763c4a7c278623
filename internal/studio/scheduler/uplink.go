package scheduler

import (
	"slices"
	"time"
)

// QueueUpload makes job wait for the uplink. A job with a stored delta starts here.
func (s *Scheduler) QueueUpload(job *Job, sizeBytes int, now time.Time) {
	job.uploadBytes, job.isInterleaved = sizeBytes, false
	s.setStage(job, stageUploadQueued, now)
}

// FinishUpload removes job. The duration of an acknowledged large upload updates the estimates.
func (s *Scheduler) FinishUpload(job *Job, isAcknowledged bool, now time.Time) {
	if job.isLarge() && !job.isInterleaved {
		if isAcknowledged {
			s.estimates.recordUpload(job.uploadBytes, now.Sub(findLater(job.stageStart, s.lastUploadEnd)))
		}
		s.lastUploadEnd = now
	} else if !job.isLarge() && isAcknowledged {
		s.estimates.recordAcknowledgement(now.Sub(job.stageStart))
	}
	s.Remove(job)
}

// IsInterleaved reports whether a dispatched upload should share the link with the large uploads in progress instead of
// following them, because their requesters have exceeded their shares.
func (j *Job) IsInterleaved() bool { return j.isInterleaved }

// startNextUpload returns nil if no upload may start.
func (s *Scheduler) startNextUpload(now time.Time) *Job {
	var largeUploads []*Job
	smallBytes := 0
	for _, job := range s.jobs {
		if job.stage == stageUploading && job.isLarge() {
			largeUploads = append(largeUploads, job)
		} else if job.stage == stageUploading {
			smallBytes += job.uploadBytes
		}
	}
	canInterleave := func(job *Job) bool {
		isWithinShare := func(other *Job) bool { return !s.usage.exceedsShare(uplinkResource, other, job) }
		return job.isLarge() && len(largeUploads) > 0 && !slices.ContainsFunc(largeUploads, isWithinShare)
	}
	isThrottled := s.buildThrottlePredicate(smallBytes)
	next := s.selectFirst(func(job *Job) bool {
		switch {
		case job.stage != stageUploadQueued:
			return false
		case job.isSpeculative:
			return len(largeUploads) == 0 && (smallBytes == 0 || smallBytes+job.uploadBytes <= speculativeWindowBytes)
		case job.isLarge():
			return len(largeUploads) < getLargeUploadLimit(job) || canInterleave(job)
		default:
			return smallBytes < smallUploadWindowBytes && !isThrottled(job)
		}
	})
	if next != nil {
		next.isInterleaved = canInterleave(next)
		s.usage.addUsage(uplinkResource, next, s.estimates.estimateUpload(next.uploadBytes))
		s.setStage(next, stageUploading, now)
	}
	return next
}

// buildThrottlePredicate returns whether a small upload must wait because its requester, or all foreign ones together, exceed
// their share and already fill one round trip. More of its bytes on the link would only delay each round of another requester's running mix.
func (s *Scheduler) buildThrottlePredicate(smallBytes int) func(*Job) bool {
	roundTripBytes := max(1, s.estimates.estimateRoundTripBytes())
	windowBytes := max(minAccountWindowBytes, roundTripBytes)
	if smallBytes < roundTripBytes {
		return func(*Job) bool { return false }
	}
	bytesByRequester := map[string]int{}
	for _, job := range s.jobs {
		if job.stage == stageUploading && !job.isLarge() {
			bytesByRequester[job.Requester] += job.uploadBytes
		}
	}
	var running claimants
	for _, forecast := range s.forecasts {
		s.usage.addClaimant(&running, uplinkResource, forecast[0].job)
	}
	foreignBytes := smallBytes - bytesByRequester[s.usage.studio]
	// A designer's request needs several round trips before its mix runs.
	isLinkBusy := s.usage.studio != "" && s.usage.seconds[usageKey{uplinkResource, foreignAccount}] > busyUplinkUsage.Seconds()
	return func(job *Job) bool {
		return (bytesByRequester[job.Requester] >= windowBytes && s.usage.exceedsShare(uplinkResource, job, running.leastServed)) ||
			(foreignBytes >= roundTripBytes && s.usage.exceedsShare(uplinkResource, job, running.own)) ||
			(foreignBytes >= max(minAccountWindowBytes, 2*roundTripBytes) && isLinkBusy && !s.usage.isOwn(job))
	}
}

// admitsLargeDelta reports whether the uplink will soon be able to take the delta of a queued job.
func (s *Scheduler) admitsLargeDelta(job *Job, largeDeltas []*Job) bool {
	earlierCount := 0
	for _, other := range largeDeltas {
		if !s.usage.exceedsShare(uplinkResource, other, job) {
			earlierCount++
		}
	}
	return !job.isSpeculative && earlierCount < s.getLargeDeltaLimit(job)
}
