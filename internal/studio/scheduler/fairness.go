package scheduler

import (
	"math"
	"time"
)

// account is a party whose use of a resource is measured: a requester, or one kind of the studio's own background work.
type account struct {
	requester string
	kind      Kind
}

func (j *Job) getAccount() account {
	if j.isPreparation() || j.Kind == KindRecovery || j.Kind == KindPreview {
		return account{kind: j.Kind}
	}
	return account{requester: j.Requester, kind: KindRound}
}

// resource is the uplink, or the slots of one pool.
type resource struct {
	pool     string
	isUplink bool
}

var uplinkResource = resource{isUplink: true}

// getResource returns what the job holds or waits for.
func (j *Job) getResource() resource {
	if j.stage >= stageUploadQueued {
		return uplinkResource
	}
	return resource{pool: j.Pool}
}

type usageKey struct {
	resource
	account
}

// usageTable holds the recent use of each resource by each account, in seconds of the whole resource.
type usageTable struct {
	seconds map[usageKey]float64
	// decayTime is when the values last decayed.
	decayTime time.Time
}

func (u *usageTable) addUsage(used resource, job *Job, duration time.Duration) {
	u.seconds[usageKey{used, job.getAccount()}] += duration.Seconds()
}

func (u *usageTable) getUsage(used resource, job *Job) float64 {
	return u.seconds[usageKey{used, job.getAccount()}]
}

// exceedsShare reports whether job's account has used the resource more than other's, beyond usageTolerance.
func (u *usageTable) exceedsShare(used resource, job, other *Job) bool {
	return u.getUsage(used, job) > u.getUsage(used, other)+usageTolerance.Seconds()
}

// applyDecay works in steps of a second, because it visits every account.
func (u *usageTable) applyDecay(now time.Time) {
	elapsed := now.Sub(u.decayTime)
	if elapsed < time.Second {
		return
	}
	u.decayTime = now
	factor := math.Exp2(-elapsed.Seconds() / usageHalfLife.Seconds())
	for key := range u.seconds {
		if u.seconds[key] *= factor; u.seconds[key] < time.Millisecond.Seconds() {
			delete(u.seconds, key)
		}
	}
}

// chargeSlots adds the time for which the computing jobs have held their slots since the last call.
func (s *Scheduler) chargeSlots(now time.Time) {
	s.usage.applyDecay(now)
	for _, job := range s.jobs {
		if job.stage == stageComputing {
			held := now.Sub(findLater(job.stageStart, s.chargeTime))
			s.usage.addUsage(job.getResource(), job, max(0, held)/time.Duration(max(1, s.countSlots(job.Pool))))
		}
	}
	s.chargeTime = now
}

// selectFirst returns the most urgent eligible job among those whose account does not exceed its share, or nil. All eligible
// jobs must compete for one resource.
func (s *Scheduler) selectFirst(isEligible func(*Job) bool) (first *Job) {
	var leastServed *Job
	s.candidates = s.candidates[:0]
	isPreparationAwaited := false
	for _, job := range s.jobs {
		if isEligible(job) {
			s.candidates, isPreparationAwaited = append(s.candidates, job), isPreparationAwaited || (job.isPreparation() && job.isAwaited())
		}
	}
	for _, job := range s.candidates {
		used, hasShare := job.getResource(), !job.isOptional() && (!isPreparationAwaited || !job.isPreparation() || job.isAwaited())
		if hasShare && (leastServed == nil || s.usage.getUsage(used, job) < s.usage.getUsage(used, leastServed)) {
			leastServed = job
		}
	}
	for _, job := range s.candidates {
		isEarlier := first == nil || s.compareJobs(job, first) < 0
		if isEarlier && (leastServed == nil || !s.usage.exceedsShare(job.getResource(), job, leastServed)) {
			first = job
		}
	}
	return first
}
