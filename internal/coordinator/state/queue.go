package state

import (
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func (mix *mixEntry) isQueued() bool { return mix.Status.State == apiv1.MixState_MIX_STATE_QUEUED }

// startMix starts a queued mix, or continues one that requeueMix has interrupted.
func (t *transaction) startMix(mix *mixEntry) {
	mix.setState(apiv1.MixState_MIX_STATE_RUNNING)
	mix.LastCommitMs = t.globals.NowMs
	if t.markChanged(mix); mix.Status.Round > 0 {
		return
	}
	if mix.Usage != nil {
		mix.Usage.StartedUnixMs = t.globals.LastTick.GetUnixMs()
	}
	t.openNextRound(mix)
}

// requeueMix holds back a waiting mix that could resume while its requester is at the limit of running mixes. The mix keeps
// its versions and the deltas of its open round, expects nothing, and has no deadline.
func (t *transaction) requeueMix(mix *mixEntry) {
	t.updateRequeuedStatus(mix)
	mix.HasDeadline, mix.RoundStartMs, mix.QuorumMs = false, 0, nil
	mix.setState(apiv1.MixState_MIX_STATE_QUEUED)
	t.markChanged(mix)
}

// updateRequeuedStatus derives the quorum and each member's status, as assignRoles does for a mix that is not queued.
func (t *transaction) updateRequeuedStatus(mix *mixEntry) {
	if mix.hasOpenRound() {
		setField(t, mix, &mix.Status.Quorum, mix.computeQuorum())
	}
	for index := range mix.studios {
		role := roleNone
		if mix.hasDelivered(index) && mix.isEligible(index) {
			role = roleDelivered
		}
		t.setMemberStatus(mix, index, role, false)
	}
}

// startMixAtLevel1 reports whether the requester's limit, which includes waiting mixes, allowed a queued mix to start.
func (t *transaction) startMixAtLevel1(mix *mixEntry) bool {
	canStart := mix.studios[0].startedCount < t.globals.Settings.MaxConcurrentMixCount
	if canStart {
		t.startMix(mix)
	}
	return canStart
}

// startAllQueuedMixes visits the requesters in order, because a mix that continues reads the load of its members.
func (t *transaction) startAllQueuedMixes() {
	for _, studioID := range slices.Sorted(maps.Keys(t.studios)) {
		requester := t.studios[studioID]
		if requester.queuedCount > 0 && requester.runningCount < t.globals.Settings.MaxConcurrentMixCount {
			queued := slices.DeleteFunc(slices.Collect(maps.Values(requester.liveMixes)), func(live *mixEntry) bool {
				return live.studios[0] != requester || !live.isQueued()
			})
			if slices.SortFunc(queued, compareMixes); t.HasLevel5() {
				interleaveDesigners(requester, queued)
			}
			t.startQueuedMixes(requester, queued)
		}
	}
}

// interleaveDesigners sorts queued by the number of the same designer's mixes that run or precede each, and keeps the order of equals.
func interleaveDesigners(requester *studio, queued []*mixEntry) {
	counts, ranks := map[string]int{}, map[*mixEntry]int{}
	for _, live := range requester.liveMixes {
		if live.studios[0] == requester && live.Status.State == apiv1.MixState_MIX_STATE_RUNNING {
			counts[live.Spec.Request.Designer]++
		}
	}
	for _, mix := range queued {
		ranks[mix] = counts[mix.Spec.Request.Designer]
		counts[mix.Spec.Request.Designer]++
	}
	slices.SortStableFunc(queued, func(first, second *mixEntry) int { return ranks[first] - ranks[second] })
}

// startQueuedMixes starts the requester's queued mixes in the order of queued. Waiting mixes do not count against the limit, but
// a mix overtakes them only if it would run, so that an outage does not start the whole queue.
func (t *transaction) startQueuedMixes(requester *studio, queued []*mixEntry) {
	limit, waits := t.globals.Settings.MaxConcurrentMixCount, waitCounts{}
	if t.HasLevel3() && requester.startedCount+uint64(len(queued)) > limit &&
		requester.runningCount < min(limit, requester.startedCount) {
		for _, live := range requester.liveMixes {
			if live.studios[0] == requester {
				t.countWaits(waits, live)
			}
		}
	}
	for _, mix := range queued {
		if requester.startedCount < limit || requester.runningCount < limit && t.wouldRun(mix, waits) {
			t.startMix(mix)
			t.advanceMix(mix)
			t.countWaits(waits, mix)
		}
	}
}

// wouldRun predicts whether a queued mix would run. A member pauses a mix only after its start, and ends a stall only with a
// delivery. So from feature level 3, an online member counts as available until the limit of mixes waits for the same work.
func (t *transaction) wouldRun(mix *mixEntry, waits waitCounts) bool {
	if !t.HasLevel3() {
		return mix.isAvailable(0) && mix.countMembers(mix.canContribute) >= mix.computeQuorum()
	}
	isAvailable := func(index int) bool {
		isPresent := mix.studios[index].Studio.IsOnline && mix.Status.Members[index].PauseReason == ""
		return (isPresent || index > 0 && mix.Spec.UsesDeposits()) &&
			waits[t.getWorkKind(mix, index)] < t.globals.Settings.MaxConcurrentMixCount
	}
	return isAvailable(0) && (mix.Status.HasFinishedRounds || mix.computeQuorum() <= mix.countMembers(func(index int) bool {
		return mix.isEligible(index) && (mix.hasDelivered(index) || isAvailable(index))
	}))
}

// workKind is what a member may be unable to deliver while it delivers others. From feature level 5, a waiting mix says nothing about
// one that needs another revision, or that an online owner decides on separately.
type workKind struct {
	member       *studio
	model, style string
	isRefresh    bool
	decidedMix   uint64
}

func (m *Machine) getWorkKind(mix *mixEntry, index int) workKind {
	member, request := mix.studios[index], mix.Spec.Request
	kind := workKind{member: member, model: request.Model, style: request.Cohort[index].Style}
	if m.HasLevel5() {
		kind.isRefresh = request.IsRefresh
		if index > 0 && member.Studio.IsOnline && member.Studio.Sharing.FindStyle(kind.style).GetRequiresApproval() {
			kind.decidedMix = mix.Spec.Number
		}
	}
	return kind
}

// waitCounts holds the number of one requester's mixes that await each kind of work.
type waitCounts map[workKind]uint64

func (m *Machine) countWaits(counts waitCounts, mix *mixEntry) {
	if mix.Status.State != apiv1.MixState_MIX_STATE_WAITING {
		return
	}
	for index, member := range mix.Status.Members {
		if member.IsAwaited && !member.NeedsApproval {
			counts[m.getWorkKind(mix, index)]++
		}
	}
}
