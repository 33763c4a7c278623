package state

import (
	"slices"
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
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

// GetUnixMs returns the leader's wall clock at the last tick.
func (m *Machine) GetUnixMs() int64 { return m.globals.LastTick.GetUnixMs() }

func (t *transaction) applyTick(tick *statepb.Tick) {
	if tick.LostHistory != nil {
		t.raiseLevelAtOnce(3)
	}
	previousUnixMs := t.GetUnixMs()
	if !t.advanceClock(tick) {
		return
	}
	t.announceExpiredInvitations(previousUnixMs)
	for _, member := range t.studios {
		if member.Studio.IsOnline && t.globals.NowMs-member.LastHeardMs >= t.globals.Settings.OfflineTimeoutMs {
			t.setPresenceFlag(member, &member.Studio.IsOnline, false)
		}
	}
	if t.HasLevel4() {
		t.sweepDueDeposits()
		t.sweepEndedDeposits()
	}
	if t.HasLevel5() {
		t.sweepLostDeliveries()
	}
	t.failUncomputableMixes()
	t.advanceDueMixes()
	t.sweepExpiredMixes()
	t.sweepPartialModels()
	if t.hasLevel2() {
		t.startAllQueuedMixes()
		t.recordError(t.continueErasure())
		t.advanceStateHash()
	}
}

// advanceDueMixes has the effect of advancing every live mix in order. One mix can make a later one due.
func (t *transaction) advanceDueMixes() {
	isDue := func(mix *mixEntry) bool { return mix.idleUntilMs <= t.globals.NowMs }
	for _, candidate := range t.liveMixes {
		if !isDue(candidate) {
			continue
		}
		for _, live := range sortMixes(t.liveMixes) {
			if isDue(live) {
				t.advanceMix(live)
			}
		}
		return
	}
}

// setPresenceFlag assigns IsOnline or IsStalled of a studio. The next tick applies a change to the studio's mixes.
func (t *transaction) setPresenceFlag(changed *studio, flag *bool, value bool) {
	if *flag != value {
		*flag = value
		resetTimers(changed.liveMixes)
		t.markStudioDirty(changed)
	}
}

func resetTimers(mixes map[uint64]*mixEntry) {
	for _, mix := range mixes {
		mix.idleUntilMs = 0
	}
}

// advanceClock reports false for a duplicated or reordered tick.
func (t *transaction) advanceClock(tick *statepb.Tick) bool {
	globals, last := t.globals, t.globals.LastTick
	switch {
	case last == nil && tick.LostHistory == nil:
	case tick.Term > last.GetTerm():
		globals.PauseMs, globals.Nodes = reconnectionMs, nil
		t.handleRollback(tick)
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
	switch globals.LastTick = tick; {
	case !protocol.IsRecoveryBetween(last.GetTerm(), tick.Term):
	case t.HasLevel5() && !protocol.IsRollbackBetween(last.GetTerm(), tick.Term):
		t.beginLosslessGeneration()
	default:
		t.beginGeneration()
	}
	if tick.UnixMs-last.GetUnixMs() >= minCorrectedOutageMs {
		t.correctDropTimes()
	}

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
			if t.hasLevel2() && heartbeat.ProtocolVersion > 0 {
				sender.Studio.ProtocolVersion = heartbeat.ProtocolVersion
			}
			if t.hasLevel2() && heartbeat.HasDownloaded {
				sender.LastProgressMs = t.globals.NowMs
			}
			t.recordContact(sender)
		}
	}
}

func (t *transaction) recordContact(sender *studio) {
	t.setPresenceFlag(sender, &sender.Studio.IsOnline, true)
	sender.LastHeardMs = t.globals.NowMs
	t.markStudioDirty(sender)
}

// recordProgress notes an accepted delta or a completed generator. A heartbeat is not progress.
func (t *transaction) recordProgress(sender *studio) {
	t.setPresenceFlag(sender, &sender.Studio.IsStalled, false)
	sender.LastProgressMs = t.globals.NowMs
	t.recordContact(sender)
}
