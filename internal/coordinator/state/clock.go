package state

import (
	"slices"
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	// TickInterval is the period at which the leader proposes a Tick.
	TickInterval = 250 * time.Millisecond
	// PresenceInterval is the period at which each serving node proposes a Presence.
	PresenceInterval = 500 * time.Millisecond
	// HeartbeatInterval is the longest time that a connected studio stays silent.
	HeartbeatInterval = time.Second
	// ClaimDuration is how long a claim holds without renewal.
	ClaimDuration = 10 * time.Second

	// maxTickStepMs caps one tick, so that a paused leader or a clock jump expires nothing.
	maxTickStepMs = 500
	// nodeSilenceMs is the time without a Presence after which a node counts as lost.
	nodeSilenceMs = 2000
	// reconnectionMs is how long the logical clock stands still after the loss of a node. It extends every deadline and
	// timer at once.
	reconnectionMs = 5000
	// minOfflineTimeoutMs ensures that a lost node is noticed before its studios would count as offline.
	minOfflineTimeoutMs = nodeSilenceMs + uint64((HeartbeatInterval+2*PresenceInterval)/time.Millisecond)
)

func (t *transaction) applyTick(tick *statepb.Tick) {
	if !t.advanceClock(tick) {
		return
	}
	for _, member := range t.studios {
		if member.Studio.IsOnline && t.globals.NowMs-member.LastHeardMs >= t.globals.Settings.OfflineTimeoutMs {
			member.Studio.IsOnline = false
			t.markStudioDirty(member)
		}
	}
	for _, live := range sortMixes(t.liveMixes) {
		t.advanceMix(live)
	}
	t.sweepExpiredMixes()
}

// advanceClock reports false for a duplicated or reordered tick.
func (t *transaction) advanceClock(tick *statepb.Tick) bool {
	globals, last := t.globals, t.globals.LastTick
	switch {
	case last == nil:
	case tick.Term > last.Term:
		globals.PauseMs, globals.Nodes = reconnectionMs, nil
	case tick.Term < last.Term || tick.MonotonicMs <= last.MonotonicMs:
		return false
	case tick.MonotonicMs-last.MonotonicMs >= nodeSilenceMs:
		// Nothing committed for so long that the nodes may have ended their sessions.
		globals.PauseMs = reconnectionMs
	default:
		stepMs := min(tick.MonotonicMs-last.MonotonicMs, maxTickStepMs)
		pausedMs := min(stepMs, globals.PauseMs)
		globals.PauseMs -= pausedMs
		globals.NowMs += stepMs - pausedMs
	}
	globals.LastTick = tick

	nodeCount := len(globals.Nodes)
	globals.Nodes = slices.DeleteFunc(globals.Nodes, func(node *statepb.NodeRecord) bool {
		return globals.NowMs-node.LastHeardMs >= nodeSilenceMs
	})
	if len(globals.Nodes) < nodeCount {
		globals.PauseMs = reconnectionMs
	}
	return true
}

func (t *transaction) applyPresence(presence *statepb.Presence) {
	index := slices.IndexFunc(t.globals.Nodes, func(node *statepb.NodeRecord) bool { return node.Name == presence.Node })
	if index < 0 {
		index = len(t.globals.Nodes)
		t.globals.Nodes = append(t.globals.Nodes, &statepb.NodeRecord{Name: presence.Node})
	}
	t.globals.Nodes[index].LastHeardMs = t.globals.NowMs
	for _, heartbeat := range presence.Heartbeats {
		if sender := t.studios[heartbeat.Studio]; sender.isEnrolled() {
			if heartbeat.BacklogMs != nil {
				sender.Studio.BacklogMs = *heartbeat.BacklogMs
			}
			t.recordContact(sender)
		}
	}
}

func (t *transaction) recordContact(sender *studio) {
	sender.Studio.IsOnline, sender.LastHeardMs = true, t.globals.NowMs
	t.markStudioDirty(sender)
}

// recordProgress notes an accepted delta or a completed generator. A heartbeat is not progress.
func (t *transaction) recordProgress(sender *studio) {
	sender.Studio.IsStalled, sender.LastProgressMs = false, t.globals.NowMs
	t.recordContact(sender)
}
