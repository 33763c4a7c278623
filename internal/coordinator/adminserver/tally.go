package adminserver

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// endedMixCounter counts ended mixes by state. It reads each ended mix once, so that a dashboard does not scan the history
// on every refresh.
type endedMixCounter struct {
	mutex       sync.Mutex // guards the fields below
	loadCount   uint64     // of the state that the other fields describe
	counts      map[string]uint32
	lastNumber  uint64          // every mix up to this number is in counts or in liveNumbers
	liveNumbers map[uint64]bool // the mixes that were live when they were last read
	// recentMixes are the maxRecentMixCount mixes that ended last, newest first.
	recentMixes []*apiv1.Mix
	// countedMixes are those in counts.
	countedMixes []countedMix
	// creationTimes covers the mixes up to lastNumber.
	creationTimes creationIndex
	// isIncomplete is set if the last update has ended at its deadline.
	isIncomplete bool
}

type countedMix struct {
	number uint64
	endMs  int64
	state  apiv1.MixState
}

// maxRecentMixCount fills one screen of the dashboard.
const maxRecentMixCount = 20

// addEndedMixes reads new mixes for at most half of the time that ctx leaves, because a timeout would show the cluster as unavailable.
func (t *endedMixCounter) addEndedMixes(ctx context.Context, overview *apiv1.Overview, stateMachine *server.StateMachine) error {
	var deadline time.Time
	if callDeadline, hasDeadline := ctx.Deadline(); hasDeadline {
		deadline = time.Now().Add(time.Until(callDeadline) / 2)
	}
	return t.readUpdatedCounts(stateMachine, deadline, func() error {
		overview.AreEndedMixesIncomplete = t.isIncomplete
		overview.EndedMixCounts, overview.EndedMixes = maps.Clone(t.counts), slices.Clone(t.recentMixes)
		return nil
	})
}

// readUpdatedCounts calls read with the mutex held, and again if the node has loaded another state meanwhile. deadline may be zero.
func (t *endedMixCounter) readUpdatedCounts(stateMachine *server.StateMachine, deadline time.Time, read func() error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for {
		if loadCount := stateMachine.GetLoadCount(); t.counts == nil || t.loadCount != loadCount {
			t.loadCount, t.counts, t.liveNumbers = loadCount, map[string]uint32{}, map[uint64]bool{}
			t.lastNumber, t.recentMixes, t.countedMixes, t.creationTimes = 0, nil, nil, nil
		}
		err := t.updateCounts(stateMachine, deadline)
		if err == nil {
			err = read()
		}
		if t.loadCount == stateMachine.GetLoadCount() {
			return err
		}
	}
}

func (t *endedMixCounter) updateCounts(stateMachine *server.StateMachine, deadline time.Time) error {
	var lastNumber uint64 // Later mixes are left to the next call, because a busy cluster adds some during each page.
	err := stateMachine.ViewYielding(func(machine *state.Machine, store kv.Reader) error {
		lastNumber = machine.GetLastMixNumber()
		return t.rereadLiveMixes(machine, store)
	})
	for t.isIncomplete = t.lastNumber < lastNumber; t.isIncomplete && err == nil && (deadline.IsZero() || time.Now().Before(deadline)); {
		err = stateMachine.ViewYielding(func(machine *state.Machine, store kv.Reader) error {
			mixes, err := machine.ListMixes(store, "", t.lastNumber, mixPageSize)
			for _, mix := range mixes {
				t.recordMix(mix)
				t.creationTimes.addMix(mix.GetSpec())
				t.lastNumber = mix.GetSpec().GetNumber()
			}
			t.isIncomplete = len(mixes) > 0 && t.lastNumber < lastNumber
			return err
		})
	}
	slices.SortFunc(t.countedMixes, func(left, right countedMix) int {
		return cmp.Or(cmp.Compare(left.endMs, right.endMs), cmp.Compare(left.number, right.number))
	})
	for hasMore := true; hasMore && err == nil; {
		err = stateMachine.ViewYielding(func(machine *state.Machine, store kv.Reader) (err error) {
			hasMore, err = t.removeExpiredMixes(machine, store)
			return err
		})
	}
	return err
}

// removeExpiredMixes forgets up to a page of the mixes whose records are deleted. They expire in the order of their end.
func (t *endedMixCounter) removeExpiredMixes(machine *state.Machine, store kv.Reader) (hasMore bool, err error) {
	for _, oldest := range t.countedMixes[:min(len(t.countedMixes), mixPageSize)] {
		if err := state.YieldLock(store); err != nil {
			return false, err
		}
		if _, err := machine.GetMix(store, "", oldest.number); apiv1.FindRefusal(err) == nil {
			return false, err
		}
		if t.counts[oldest.state.GetName()]--; t.counts[oldest.state.GetName()] == 0 {
			delete(t.counts, oldest.state.GetName())
		}
		t.countedMixes = t.countedMixes[1:]
		t.recentMixes = slices.DeleteFunc(t.recentMixes, func(mix *apiv1.Mix) bool {
			return mix.GetSpec().GetNumber() == oldest.number
		})
	}
	return len(t.countedMixes) > 0, nil
}

func (t *endedMixCounter) rereadLiveMixes(machine *state.Machine, store kv.Reader) error {
	for number := range t.liveNumbers {
		if err := state.YieldLock(store); err != nil {
			return err
		}
		switch mix, err := machine.GetMix(store, "", number); {
		case err == nil:
			t.recordMix(mix)
		case apiv1.FindRefusal(err) != nil: // its retention period has passed
			delete(t.liveNumbers, number)
		default:
			return err
		}
	}
	return nil
}

func (t *endedMixCounter) recordMix(mix *apiv1.Mix) {
	if mixState := mix.GetStatus().GetState(); mixState.IsFinal() {
		t.counts[mixState.GetName()]++
		endMs := mix.GetStatus().GetEndedUnixMs()
		t.countedMixes = append(t.countedMixes, countedMix{number: mix.GetSpec().GetNumber(), endMs: endMs, state: mixState})
		index := sort.Search(len(t.recentMixes), func(i int) bool {
			return t.recentMixes[i].GetStatus().GetEndedUnixMs() <= endMs
		})
		t.recentMixes = slices.Insert(t.recentMixes, index, mix)
		t.recentMixes = t.recentMixes[:min(len(t.recentMixes), maxRecentMixCount)]
		delete(t.liveNumbers, mix.GetSpec().GetNumber())
	} else {
		t.liveNumbers[mix.GetSpec().GetNumber()] = true
	}
}
