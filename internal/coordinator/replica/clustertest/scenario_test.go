package clustertest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	// exchangeDuration covers one recovery query interval and several round trips.
	exchangeDuration = 150 * time.Millisecond
	electionTimeout  = 10 * time.Second
)

// runSeeds runs the seeds of the command line in parallel, and logs how often each event occurred.
func runSeeds(t *testing.T, runSeed func(t *testing.T, seed uint64) *simulation) {
	var mutex sync.Mutex
	totals := map[string]int{}
	t.Cleanup(func() {
		for _, name := range slices.Sorted(maps.Keys(totals)) {
			t.Logf("%9d %s", totals[name], name)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			t.Parallel()
			counts := runSeed(t, seed).counts
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range counts {
				totals[name] += count
			}
		})
	}
}

// scenario is a healthy cluster whose faults a test injects step by step.
type scenario struct {
	*simulation
	isAcknowledged bool
	// members starts with the first leader.
	members  []*node
	oldDisks map[*node]*vfs.MemFS
}

func newScenario(t *testing.T, seed uint64, memberCount int, suspensionDelay time.Duration) *scenario {
	limit := protocol.LogSize{Bytes: 1 << 20, Entries: 1000}
	s := &scenario{oldDisks: map[*node]*vfs.MemFS{}, simulation: &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), counts: map[string]int{}, history: newHistory(),
		retention: protocol.Retention{FlushInterval: limit, Minimum: limit, Maximum: limit}, suspensionDelay: suspensionDelay,
		network: network{
			latency: time.Millisecond, blockedUntil: map[direction]time.Duration{}, arrivalTimes: map[direction]time.Duration{},
		},
	}}
	t.Cleanup(func() {
		for _, member := range s.nodes {
			member.stopProcess()
		}
		// The test outlives its seed, and must not keep the disks in memory.
		*s.simulation, *s = simulation{}, scenario{}
	})
	s.createNodes(memberCount)
	for _, member := range s.nodes {
		member.diskLatency = time.Millisecond
	}
	s.members = s.listActiveNodes()
	s.requireServing(electionTimeout, s.members...)
	leaderIndex := slices.Index(s.members, s.findLeader())
	s.members[0], s.members[leaderIndex] = s.members[leaderIndex], s.members[0]
	return s
}

func (s *scenario) advanceTime(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// requireServing requires that a new write is acknowledged on each of nodes within timeout.
func (s *scenario) requireServing(timeout time.Duration, nodes ...*node) {
	s.t.Helper()
	deadline, acknowledgedCount := s.now+timeout, 0
	canServe := s.runUntil(timeout, func() bool {
		return !slices.ContainsFunc(nodes, func(member *node) bool {
			return member.process == nil || !member.process.core.GetStatus().CanServe
		})
	})
	if !canServe {
		s.failRun("no progress: not every node serves after %v", timeout)
	}
	for _, member := range nodes {
		s.proposeUntilDone(member.process, buildWrite(member), func(state.Result) { acknowledgedCount++ })
	}
	if !s.runUntil(deadline-s.now, func() bool { return acknowledgedCount == len(nodes) }) {
		s.failRun("no progress: %d of %d writes are acknowledged after %v", acknowledgedCount, len(nodes), timeout)
	}
}

func buildWrite(proposer *node) *statepb.Command {
	return &statepb.Command{Operation: &statepb.Command_Presence{Presence: &statepb.Presence{Node: proposer.peer.Name}}}
}

func (s *scenario) proposeWrite(proposer *node) {
	s.proposeUntilDone(proposer.process, buildWrite(proposer), func(state.Result) { s.isAcknowledged = true })
}

func (s *scenario) copyDisks() {
	for _, member := range s.members {
		s.oldDisks[member] = cloneDisk(member.fs)
	}
}

// rollBackNode restarts target with the disk of copyDisks, unless that exceeds the bound on nodes with lost data.
func (s *scenario) rollBackNode(target *node) (isRolledBack bool) {
	s.damageDisk(
		"rollback",
		target,
		func() { target.fs, target.diskStalledUntil, isRolledBack = cloneDisk(s.oldDisks[target]), 0, true },
	)
	target.startProcess()
	return isRolledBack
}

func (s *scenario) healNetwork() {
	s.network.shouldDrop = nil
	clear(s.network.blockedUntil)
}

func hasType(message protocol.Message, messageType raftpb.MessageType) bool {
	return message.Raft != nil && message.Raft.GetType() == messageType
}
