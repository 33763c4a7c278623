package state

import (
	"maps"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func (mix *mixEntry) isQueued() bool { return mix.Status.State == apiv1.MixState_MIX_STATE_QUEUED }

func (t *transaction) startMix(mix *mixEntry) {
	mix.studios[0].queuedCount--
	mix.studios[0].startedCount++
	mix.Status.State, mix.LastCommitMs = apiv1.MixState_MIX_STATE_RUNNING, t.globals.NowMs
	if mix.Usage != nil {
		mix.Usage.StartedUnixMs = t.globals.LastTick.GetUnixMs()
	}
	t.openNextRound(mix)
}

// startMixAtLevel1 reports whether the requester's limit, which includes waiting mixes, allowed a queued mix to start.
func (t *transaction) startMixAtLevel1(mix *mixEntry) bool {
	canStart := mix.studios[0].startedCount < t.globals.Settings.MaxConcurrentMixCount
	if canStart {
		t.startMix(mix)
	}
	return canStart
}

// startAllQueuedMixes may visit the requesters in any order, because the start of a mix changes no other requester's.
func (t *transaction) startAllQueuedMixes() {
	for _, requester := range t.studios {
		if requester.queuedCount > 0 && requester.countRunningMixes() < t.globals.Settings.MaxConcurrentMixCount {
			queued := slices.DeleteFunc(slices.Collect(maps.Values(requester.liveMixes)), func(live *mixEntry) bool {
				return live.studios[0] != requester || !live.isQueued()
			})
			slices.SortFunc(queued, compareMixes)
			t.startQueuedMixes(requester, queued)
		}
	}
}

// startQueuedMixes starts the requester's queued mixes, oldest first. Waiting mixes do not count against the limit, but
// a mix overtakes them only if it would run, so that an outage does not start the whole queue.
func (t *transaction) startQueuedMixes(requester *studio, queued []*mixEntry) {
	limit, runningCount := t.globals.Settings.MaxConcurrentMixCount, requester.startedCount
	if runningCount+uint64(len(queued)) > limit {
		runningCount = requester.countRunningMixes()
	}
	for _, mix := range queued {
		wouldRun := mix.isAvailable(0) && mix.countMembers(mix.canContribute) >= mix.computeQuorum()
		if requester.startedCount < limit || runningCount < limit && wouldRun {
			t.startMix(mix)
			if t.advanceMix(mix); mix.Status.State == apiv1.MixState_MIX_STATE_RUNNING {
				runningCount++
			}
		}
	}
}

func (s *studio) countRunningMixes() (count uint64) {
	for _, live := range s.liveMixes {
		if live.studios[0] == s && live.Status.State == apiv1.MixState_MIX_STATE_RUNNING {
			count++
		}
	}
	return count
}
