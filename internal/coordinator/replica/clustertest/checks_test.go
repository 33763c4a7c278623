package clustertest

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// chainKey is outside the key space of the state machine. Its value is the command count and the hash of all commands.
var chainKey = []byte("\xffchain")

// buildProposalKey returns the key that a proposal sets when it is applied.
func buildProposalKey(id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte("\xffproposal"), id)
}

// history is what an omniscient observer has seen. Every node must agree with it forever.
type history struct {
	entryHashes map[uint64]uint64
	leaders     map[uint64]*process
	// chain[i] is the hash of the first i commands.
	chain []uint64
	// observedCount is the highest command count that any client has learned from a reply.
	observedCount uint64
	// acknowledged holds the ID of each proposal that has returned successfully.
	acknowledged map[uint64]bool
}

func newHistory() history {
	return history{
		entryHashes:  map[uint64]uint64{},
		leaders:      map[uint64]*process{},
		chain:        []uint64{0},
		acknowledged: map[uint64]bool{},
	}
}

func (s *simulation) checkCommittedEntry(p *process, entry *raftpb.Entry) {
	hash := hashBytes(entry.GetTerm(), entry.GetData())
	if known, isKnown := s.history.entryHashes[entry.GetIndex()]; isKnown && known != hash && !s.allowsForks {
		s.failRun("lost commit: %s applies a different entry at index %d", p.peer.Name, entry.GetIndex())
	}
	s.history.entryHashes[entry.GetIndex()] = hash
}

func (s *simulation) checkLeaderUniqueness(p *process, message *raftpb.Message) {
	if message.GetType() != raftpb.MsgApp && message.GetType() != raftpb.MsgHeartbeat || s.allowsForks && !s.keepsKnownMembership {
		return
	}
	switch known := s.history.leaders[message.GetTerm()]; known {
	case nil:
		s.counts["leader elected"]++
		s.history.leaders[message.GetTerm()] = p
	case p:
	default:
		s.failRun("two leaders: %s and %s in term %d", known.peer.Name, p.peer.Name, message.GetTerm())
	}
}

// checkedMachine wraps the real state machine. A command is an 8-byte proposal ID followed by a statepb.Command.
type checkedMachine struct {
	simulation   *simulation
	store        kv.Reader
	machine      *state.Machine
	commandCount uint64
}

type commandResult struct {
	state.Result
	proposalID, commandCount uint64
}

func (m *checkedMachine) Load(store kv.Reader) error {
	value, err := store.Get(chainKey)
	if err != nil {
		return err
	}
	m.store, m.commandCount = store, 0
	if value != nil && !m.simulation.allowsForks {
		m.commandCount = binary.BigEndian.Uint64(value)
		if m.simulation.history.chain[m.commandCount] != binary.BigEndian.Uint64(value[8:]) {
			m.simulation.failRun("divergence: a store with %d commands differs from the history", m.commandCount)
		}
	}
	m.machine, err = state.Load(store)
	return err
}

func (m *checkedMachine) Apply(batch kv.Batch, encoded [][]byte, commit func() error) ([]any, error) {
	commands := make([]*statepb.Command, len(encoded))
	for i, data := range encoded {
		commands[i] = &statepb.Command{}
		if err := proto.Unmarshal(data[8:], commands[i]); err != nil {
			return nil, err
		}
	}
	stateResults, _, err := m.machine.Apply(batch, commands)
	if err != nil {
		return nil, err
	}
	results := make([]any, len(encoded))
	for i, data := range encoded {
		if batch.Set(buildProposalKey(binary.BigEndian.Uint64(data)), []byte{1}); !m.simulation.allowsForks {
			m.extendChain(data)
		}
		results[i] = commandResult{Result: stateResults[i], proposalID: binary.BigEndian.Uint64(data), commandCount: m.commandCount}
	}
	batch.Set(
		chainKey,
		binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.commandCount), m.simulation.history.chain[m.commandCount]),
	)
	return results, commit()
}

func (m *checkedMachine) extendChain(command []byte) {
	s := m.simulation
	hash := hashBytes(s.history.chain[m.commandCount], command)
	if m.commandCount++; m.commandCount == uint64(len(s.history.chain)) {
		if id := binary.BigEndian.Uint64(command); s.history.acknowledged[id] {
			s.failRun("stale duplicate: proposal %d is applied again after it returned", id)
		}
		s.history.chain = append(s.history.chain, hash)
	} else if s.history.chain[m.commandCount] != hash {
		s.failRun("divergence: command %d differs between nodes", m.commandCount)
	}
}

// checkRealTimeOrder requires that a reply reflects everything that any client knew when the request began.
func (s *simulation) checkRealTimeOrder(kind string, requiredCount, commandCount uint64) {
	if commandCount < requiredCount && !s.allowsForks {
		s.failRun("stale %s: it reflects %d commands, and %d were acknowledged before it began", kind, commandCount, requiredCount)
	}
	s.history.observedCount = max(s.history.observedCount, commandCount)
}

// requireProgress requires that every node recovers, and that a mix created after the heal completes.
func (s *simulation) requireProgress() {
	isStable := func() bool {
		nodes := s.listActiveNodes()
		for _, node := range nodes {
			if node.process == nil {
				return false
			}
			if status := node.process.core.GetStatus(); !status.CanServe || len(status.Members) != len(nodes) {
				return false
			}
		}
		return len(nodes) == len(s.nodes)-1
	}
	if !s.runUntil(healTimeout, isStable) {
		s.failRun("no progress: the nodes did not all recover")
	}
	s.workload.isFinishing = true
	if !s.runUntil(healTimeout, func() bool { return s.workload.isFinalMixComplete }) {
		s.failRun(
			"no progress: the final mix did not complete; the live mixes are %v",
			s.listActiveNodes()[0].process.machine.machine.ListLiveMixes(""),
		)
	}
}

// verifyFinalState requires that all nodes converge on the whole history with identical stores.
func (s *simulation) verifyFinalState() {
	s.workload.isStopped = true
	nodes := s.listActiveNodes()
	hasConverged := func() bool {
		for _, node := range nodes {
			if node.process.machine.commandCount != uint64(len(s.history.chain)-1) {
				return false
			}
		}
		return true
	}
	if !s.runUntil(10*time.Second, hasConverged) {
		s.failRun("no progress: the nodes did not converge")
	}
	storeHashes := map[uint64]bool{}
	for _, node := range nodes {
		hash := uint64(0)
		s.requireNoError(node.process.disk.FlushStore()) // This performs the deferred writes.
		s.requireNoError(node.process.machine.store.Scan(nil, nil, func(key, value []byte) bool {
			hash = hashBytes(hashBytes(hash, key), value)
			return true
		}))
		storeHashes[hash] = true
	}
	if len(storeHashes) != 1 {
		s.failRun("divergence: the stores differ")
	}
	s.verifyReceipts(nodes[0].process.machine)
}
