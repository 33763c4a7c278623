package adminserver

import (
	"maps"
	"slices"
	"sort"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// endedMixCounter counts ended mixes by state. It reads each ended mix once, so that a dashboard does not scan the history
// on every refresh.
type endedMixCounter struct {
	mutex       sync.Mutex // guards the fields below
	counts      map[string]uint32
	lastNumber  uint64          // every mix up to this number is in counts or in liveNumbers
	liveNumbers map[uint64]bool // the mixes that were live when they were last read
	// recentMixes are the maxRecentMixCount mixes that ended last, newest first.
	recentMixes []*apiv1.Mix
}

// maxRecentMixCount fills one screen of the dashboard.
const maxRecentMixCount = 20

func (t *endedMixCounter) addEndedMixes(overview *apiv1.Overview, stateMachine *server.StateMachine) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.counts == nil {
		t.counts, t.liveNumbers = map[string]uint32{}, map[uint64]bool{}
	}
	err := stateMachine.View(t.rereadLiveMixes)
	// Each page has a view of its own, so that the scan does not delay commits.
	for hasMore := true; hasMore && err == nil; {
		err = stateMachine.View(func(machine *state.Machine, store kv.Reader) error {
			mixes, err := machine.ListMixes(store, "", t.lastNumber, mixPageSize)
			for _, mix := range mixes {
				t.recordMix(mix)
				t.lastNumber = mix.GetSpec().GetNumber()
			}
			hasMore = len(mixes) > 0
			return err
		})
	}
	overview.EndedMixCounts, overview.EndedMixes = maps.Clone(t.counts), slices.Clone(t.recentMixes)
	return err
}

func (t *endedMixCounter) rereadLiveMixes(machine *state.Machine, store kv.Reader) error {
	for number := range t.liveNumbers {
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
