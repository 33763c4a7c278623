package clustertest

import (
	"container/heap"
	"flag"
	"fmt"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

var (
	firstSeed   = flag.Uint64("first-seed", 1, "the first seed to run")
	seedCount   = flag.Uint64("seeds", 12, "the number of seeds to run")
	shouldTrace = flag.Bool("trace", false, "log every fault and the nodes' own log")
)

const (
	faultDuration = 20 * time.Second
	// healTimeout is the simulated time within which the healed cluster must finish a new mix.
	healTimeout   = 40 * time.Second
	maxEventCount = 2_000_000
)

func TestClusterIsSafeUnderFaultsAndRecovers(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *simulation { return runSimulation(t, seed, false) })
}

func TestKnownMembershipDoesNotPreventRecovery(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *simulation { return runSimulation(t, seed, true) })
}

func TestSeedDeterminesTheWholeRun(t *testing.T) {
	t.Parallel()
	first, second := runSimulation(t, *firstSeed, false), runSimulation(t, *firstSeed, false)
	require.Equal(t, first.traceHash, second.traceHash)
	require.Equal(t, first.history.chain, second.history.chain)
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(item any) { *q = append(*q, item.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// simulation is a discrete-event model of one cluster. It runs on one goroutine.
type simulation struct {
	t             *testing.T
	random        *rand.Rand
	now           time.Duration
	events        eventQueue
	eventSequence uint64
	traceHash     uint64
	counts        map[string]int

	// nodes holds the initial members, then one spare.
	nodes           []*node
	peers           []protocol.Peer
	retention       protocol.Retention
	suspensionDelay time.Duration
	// minSharedBytes, if nonzero, makes the workload's small proposals travel as large ones do.
	minSharedBytes int
	// keepsKnownMembership confines a disk fault to the data directory. Otherwise it affects the whole home.
	keepsKnownMembership bool
	// allowsForks replaces the checks of a single history by those of requireWrites.
	allowsForks bool
	network     network
	faults      faultState
	history     history
	workload    workload
	// studios pin generations and testify. The workload does not depend on them.
	studios []*studio
}

func runSimulation(t *testing.T, seed uint64, keepsKnownMembership bool) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), counts: map[string]int{}, history: newHistory()}
	s.keepsKnownMembership = keepsKnownMembership
	defer func() {
		if recovered := recover(); recovered != nil {
			t.Fatalf("panic at %v: %v\n%s", s.now, recovered, debug.Stack())
		}
		for _, node := range s.nodes {
			node.stopProcess()
		}
	}()
	entryCount := pickValue[uint64](s, 5, 30, 1000)
	s.retention = protocol.Retention{
		FlushInterval: protocol.LogSize{Bytes: 1 << 20, Entries: max(entryCount, 40)},
		Minimum:       protocol.LogSize{Bytes: 1 << 20, Entries: entryCount / 5},
		Maximum:       protocol.LogSize{Bytes: 1 << 20, Entries: entryCount},
	}
	// The default, 0, exceeds every fault of a run.
	s.suspensionDelay = []time.Duration{0, 300 * time.Millisecond, 2 * time.Second}[seed%3]
	s.minSharedBytes = []int{0, 64}[seed%2]
	s.createNodes(pickValue(s, 1, 3, 3, 3, 3, 5, 5, 5))
	s.startWorkload()
	s.startFaults()
	s.runUntil(faultDuration, func() bool { return false })
	s.healFaults()
	s.requireProgress()
	s.verifyFinalState()
	return s
}

func (s *simulation) scheduleEvent(delay time.Duration, run func()) {
	s.eventSequence++
	heap.Push(&s.events, event{time: s.now + delay, sequence: s.eventSequence, run: run})
}

// repeatAction runs action at random intervals around meanInterval, until it returns false.
func (s *simulation) repeatAction(meanInterval time.Duration, action func() bool) {
	s.scheduleEvent(s.drawDuration(2*meanInterval), func() {
		if action() {
			s.repeatAction(meanInterval, action)
		}
	})
}

// runUntil processes events for at most timeout, and reports whether isMet came true.
func (s *simulation) runUntil(timeout time.Duration, isMet func() bool) bool {
	for deadline, checkTime := s.now+timeout, s.now; s.events[0].time <= deadline; {
		if s.eventSequence > maxEventCount {
			s.failRun("message storm: more than %d events", maxEventCount)
		}
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		s.traceHash = s.traceHash*1099511628211 ^ uint64(next.time) ^ next.sequence<<32
		next.run()
		if s.now >= checkTime {
			if checkTime = s.now + 50*time.Millisecond; isMet() {
				return true
			}
		}
	}
	return false
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

// drawSkewedDuration favors no time scale between a thousandth of limit and limit.
func (s *simulation) drawSkewedDuration(limit time.Duration) time.Duration {
	return s.drawDuration(limit >> s.random.IntN(10))
}

func (s *simulation) drawBernoulli(probability float64) bool { return s.random.Float64() < probability }

func pickValue[T any](s *simulation, values ...T) T { return values[s.random.IntN(len(values))] }

func (s *simulation) recordEvent(kind string, details ...any) {
	s.counts[kind]++
	if *shouldTrace {
		s.t.Log(s.now, kind, details)
	}
}

// failRun ends the run with the status of every node.
func (s *simulation) failRun(format string, values ...any) {
	s.t.Helper()
	report := fmt.Sprintf(format, values...)
	for _, node := range s.nodes {
		if node.process != nil {
			report += fmt.Sprintf("\n%+v", node.process.core.GetStatus())
		}
	}
	s.t.Fatalf("at %v: %s", s.now, report)
}

func (s *simulation) requireNoError(err error) {
	if err != nil {
		s.t.Helper()
		s.failRun("unexpected error: %v", err)
	}
}

func (s *simulation) newLogger(name string) *slog.Logger {
	if !*shouldTrace {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(slog.TimeKey, s.now)
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(s.t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime})).
		With("node", name)
}

func hashBytes(seed uint64, data []byte) uint64 {
	digest := fnv.New64a()
	_, _ = digest.Write(data)
	return seed*1099511628211 + digest.Sum64()
}
