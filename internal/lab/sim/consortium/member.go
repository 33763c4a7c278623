package consortium

import (
	"context"
	"slices"
	"sync"

	"github.com/sketchmix/sketchmix/internal/lab/sim/process"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/lab/sim/shaper"
)

// Member is what nodes and studios have in common: a process, a home and a link.
type Member struct {
	// Target is the member's name in scenarios and reports. Name is the one in its certificate.
	Target, Name string
	Home         string
	Host         *shaper.Host

	link    shaper.Link
	process *process.Process
	// agent is nil for a node.
	agent *Studio
	// lost is closed when a fault starts from which the member never returns.
	lost     chan struct{}
	markLost func()

	mutex sync.Mutex // guards the fields below, and orders the signals to the process
	// activeFaults may overlap. The member's condition is a function of this list.
	activeFaults []*scenario.Fault
}

func (m *Member) initializeMember(target, name, home string, link shaper.Link) {
	m.Target, m.Name, m.Home, m.link, m.Host = target, name, home, link, shaper.NewHost(link)
	m.lost = make(chan struct{})
	m.markLost = sync.OnceFunc(func() { close(m.lost) })
}

// GetUsage returns the CPU time and memory of the member's process. It is complete after Consortium.Stop.
func (m *Member) GetUsage() process.Usage {
	return m.process.GetUsage()
}

// GetLostSignal returns a channel that is closed when a fault starts from which the member never returns.
func (m *Member) GetLostSignal() <-chan struct{} {
	return m.lost
}

// IsLost reports whether a fault has started from which the member never returns.
func (m *Member) IsLost() bool {
	select {
	case <-m.lost:
		return true
	default:
		return false
	}
}

func (m *Member) hasActiveFault() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.activeFaults) > 0
}

func (m *Member) hasActionLocked(actions ...scenario.Action) bool {
	return slices.ContainsFunc(m.activeFaults, func(fault *scenario.Fault) bool { return slices.Contains(actions, fault.Action) })
}

// saveAgentStatusLocked keeps a running agent's counters before a signal makes them unreadable.
func (m *Member) saveAgentStatusLocked(ctx context.Context) {
	if m.agent != nil && !m.hasActionLocked(scenario.ActionPause) {
		// An agent that is down has no counters.
		_, _ = m.agent.RefreshStatus(ctx)
	}
}
