package server

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/parallel"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// commandsPerWorker take about 100 µs to decode.
const commandsPerWorker = 128

var errNotLoaded = errors.New("the node has not loaded its state")

// StateMachine adapts state.Machine to replica.StateMachine, and publishes its changes to the connected studios.
type StateMachine struct {
	directory *directory
	hashes    hashHistory
	// These two change only under mutex.
	rosterRevision, accessRevision atomic.Uint64

	mutex   sync.RWMutex // guards the fields below; changes are published under it, so they are in log order
	machine *state.Machine
	store   kv.Reader
}

// NewStateMachine returns a state machine that is empty until the replica calls Load.
func NewStateMachine() *StateMachine { return &StateMachine{directory: newDirectory()} }

// GetFeatureLevel returns the applied feature level, or 0 before Load. It does not wait for a running Apply.
func (m *StateMachine) GetFeatureLevel() uint32 { return m.directory.featureLevel.Load() }

// Load implements replica.StateMachine.
func (m *StateMachine) Load(store kv.Reader) error {
	machine, err := state.Load(store)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.machine, m.store = machine, store
	m.hashes.clearHashes()
	m.rosterRevision.Add(1)
	m.accessRevision.Add(1)
	return m.directory.loadState(machine)
}

// Apply implements replica.StateMachine. Each result is a state.Result.
func (m *StateMachine) Apply(batch kv.Batch, encoded [][]byte, commit func() error) ([]any, error) {
	commands := make([]*statepb.Command, len(encoded))
	_ = parallel.RunRanges(len(encoded), commandsPerWorker, func(index int) error {
		commands[index], _ = state.DecodeCommand(encoded[index]) // Every node refuses an entry that does not decode.
		return nil
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if slices.ContainsFunc(commands, func(command *statepb.Command) bool { return !m.machine.IsMixTraffic(command) }) {
		m.accessRevision.Add(1)
	}
	results, changes, err := m.machine.Apply(batch, commands)
	if err != nil {
		return nil, err
	}
	if changes.MayChangeRoster {
		m.rosterRevision.Add(1)
	}
	// An event may precede the commit, because any read that it causes waits for the mutex.
	boxed := make([]any, len(results))
	steps := []func() error{
		func() error { return m.directory.publishChanges(m.machine, batch, changes) },
		commit,
		func() error {
			for index, result := range results {
				boxed[index] = result
				if header := getFreedSlot(commands[index]); header != nil && result.Refusal == nil {
					// A studio that enrolled in this batch may be missing, and has no offer on this node.
					if sender := m.directory.getStudio(commands[index].GetStudio()); sender != nil {
						sender.wakeOffers(header.GetMix(), nil)
					}
				}
			}
			return nil
		},
	}
	if err := parallel.RunIndexes(len(steps), len(steps), func(index int) error { return steps[index]() }); err != nil {
		return nil, err
	}
	m.hashes.addHashes(changes.StateHashes)
	return boxed, nil
}

// getFreedSlot returns the round for which command ends the studio's claim, or nil.
func getFreedSlot(command *statepb.Command) *apiv1.DeltaHeader {
	if upload := command.GetUpload(); upload != nil {
		return upload.GetHeader()
	}
	return command.GetReleaseClaim().GetHeader()
}

// GetLoadCount changes with each Load, and is constant within a View. The new state need not continue the previous one, as
// after a recovery, so a cache of the state is valid for one count only.
func (m *StateMachine) GetLoadCount() uint64 { return m.directory.loadCount.Load() }

// GetRosterRevision increases whenever the roster may have changed in more than its time, and is constant within a View.
func (m *StateMachine) GetRosterRevision() uint64 { return m.rosterRevision.Load() }

// GetAccessRevision increases with each Load and each command that is not state.Machine.IsMixTraffic. It is constant within a View.
func (m *StateMachine) GetAccessRevision() uint64 { return m.accessRevision.Load() }

// CountLiveMixes does not wait for Apply.
func (m *StateMachine) CountLiveMixes() int {
	m.directory.mutex.RLock()
	defer m.directory.mutex.RUnlock()
	return len(m.directory.mixes)
}

// View calls read with the applied state, which may be stale unless the caller has waited for a linearizable read.
// It blocks Apply, so read must be brief and must not wait for the network. See ViewYielding.
func (m *StateMachine) View(read func(*state.Machine, kv.Reader) error) error {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	if m.machine == nil {
		return errNotLoaded
	}
	return read(m.machine, m.store)
}
