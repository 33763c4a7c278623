package scheduler

import (
	"math"
	"slices"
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

// foreignAccount has the sum of all accounts but that of the studio's own mixes.
var foreignAccount = account{kind: -1}

// getDesignerAccount returns the part of the own mixes' account that the job uses. The jobs that several designers await are one more part.
func (j *Job) getDesignerAccount() account {
	if j.IsShared != nil && j.IsShared() {
		return account{kind: -2}
	}
	return account{requester: j.Designer, kind: -2}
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
	// studio is the requester of the own mixes.
	studio  string
	seconds map[usageKey]float64
	// decayTime is when the values last decayed.
	decayTime time.Time
}

func (u *usageTable) addUsage(used resource, job *Job, duration time.Duration) {
	u.seconds[usageKey{used, job.getAccount()}] += duration.Seconds()
	if u.isOwn(job) {
		u.seconds[usageKey{used, job.getDesignerAccount()}] += duration.Seconds()
	} else {
		u.seconds[usageKey{used, foreignAccount}] += duration.Seconds()
	}
}

func (u *usageTable) isOwn(job *Job) bool {
	return u.studio != "" && job.getAccount() == account{requester: u.studio, kind: KindRound}
}

func (u *usageTable) getUsage(used resource, job *Job) float64 {
	return u.seconds[usageKey{used, job.getAccount()}]
}

// exceedsShare reports whether job must wait for other, which may be nil, because of their accounts' use of the resource. The studio's own mixes have a
// third of it, however many accounts share the rest.
func (u *usageTable) exceedsShare(used resource, job, other *Job) bool {
	switch foreignUsage := u.seconds[usageKey{used, foreignAccount}]; {
	case other == nil:
		return false
	case u.isOwn(job) == u.isOwn(other):
		return u.getUsage(used, job) > u.getUsage(used, other)+usageTolerance.Seconds()
	case u.isOwn(job):
		return foreignWeight*u.getUsage(used, job) > foreignUsage+usageTolerance.Seconds()
	default:
		return foreignUsage > foreignWeight*u.getUsage(used, other)
	}
}

// claimants holds the two jobs for which any other must wait if it must wait at all. Each may be nil.
type claimants struct{ own, leastServed *Job }

func (u *usageTable) addClaimant(found *claimants, used resource, job *Job) {
	if u.isOwn(job) {
		found.own = job
	} else if found.leastServed == nil || u.getUsage(used, job) < u.getUsage(used, found.leastServed) {
		found.leastServed = job
	}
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

// removeBackloggedDesigners removes the candidates of each designer with a backlog who has used the resource more than another candidate's.
func (s *Scheduler) removeBackloggedDesigners() {
	getUsage := func(job *Job) float64 { return s.usage.seconds[usageKey{job.getResource(), job.getDesignerAccount()}] }
	minUsage, maxUsage := math.Inf(1), 0.0
	for _, job := range s.candidates {
		if s.usage.isOwn(job) && !job.isOptional() {
			usage := getUsage(job)
			minUsage, maxUsage = min(minUsage, usage), max(maxUsage, usage)
		}
	}
	if maxUsage <= minUsage+usageTolerance.Seconds() {
		return
	}
	isCounted, mixCounts := map[uint64]bool{}, map[string]int{}
	for _, job := range s.jobs {
		if s.usage.isOwn(job) && !isCounted[job.Mix] {
			isCounted[job.Mix] = true
			mixCounts[job.Designer]++
		}
	}
	s.candidates = slices.DeleteFunc(s.candidates, func(job *Job) bool {
		return s.usage.isOwn(job) && mixCounts[job.getDesignerAccount().requester] > maxOrderedMixCount && getUsage(job) > minUsage+usageTolerance.Seconds()
	})
}

// selectFirst returns the most urgent eligible job among those whose account does not exceed its share, or nil. All eligible
// jobs must compete for one resource.
func (s *Scheduler) selectFirst(isEligible func(*Job) bool) (first *Job) {
	var found claimants
	s.candidates = s.candidates[:0]
	isPreparationAwaited := false
	for _, job := range s.jobs {
		if isEligible(job) {
			s.candidates, isPreparationAwaited = append(s.candidates, job), isPreparationAwaited || (job.isPreparation() && job.isAwaited())
		}
	}
	s.removeBackloggedDesigners()
	for _, job := range s.candidates {
		if !job.isOptional() && (!isPreparationAwaited || !job.isPreparation() || job.isAwaited()) {
			s.usage.addClaimant(&found, job.getResource(), job)
		}
	}
	for _, job := range s.candidates {
		used, isEarlier := job.getResource(), first == nil || s.compareJobs(job, first) < 0
		if isEarlier && !s.usage.exceedsShare(used, job, found.own) && !s.usage.exceedsShare(used, job, found.leastServed) {
			first = job
		}
	}
	return first
}
