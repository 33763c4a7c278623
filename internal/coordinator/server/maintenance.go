package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	// maintenanceInterval divides state.TickInterval and state.PresenceInterval.
	maintenanceInterval = 50 * time.Millisecond
	// stallTimeout is the time without an applied proposal of its own after which a node stops serving, unless the whole
	// cluster is slow. This one test covers a missing leader, a partition in either direction and a stalled disk. It
	// exceeds state.PresenceInterval plus an election, and leaves clients time to move within 3 s.
	stallTimeout = 2400 * time.Millisecond
	// minPauseMs without a maintenance step means that the process was paused.
	minPauseMs = 1000
)

// Run proposes ticks and presence reports, and tracks whether the node can serve. When ctx ends, it ends all calls
// and returns nil.
func (s *Server) Run(ctx context.Context) error {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	divergences, hasServed := divergenceDetector{}, false
	for step := time.Duration(0); ; step += maintenanceInterval {
		s.proposeTickAfterPause()
		status := s.node.GetStatus()
		s.updateAddresses(status)
		s.partialBodies.removeExpiredBodies(time.Now())
		s.compareStates(status, divergences)
		if status.IsLeader && status.CanServe {
			s.raiseLevel(status)
		}
		// At level 2, a tick could have different effects on a node that has restarted and on one that has not.
		hasMinLevel := s.directory.featureLevel.Load() >= apiv1.MinFeatureLevel
		if hasMinLevel && status.IsLeader && (step%state.TickInterval == 0 || !s.CanServe()) { // The first tick dates the first records.
			s.proposeTick(status.Term)
		}
		if hasMinLevel && status.CanServe && (step%state.PresenceInterval == 0 || !s.CanServe()) {
			s.proposeInBackground(newPresenceCommand(status.Name, s.collectHeartbeats()))
		}
		isUnverified := !hasServed && divergences.awaitsComparison(status)
		s.setCanServe(hasMinLevel && !status.IsRecovering && !status.IsDraining && !isUnverified && s.GetDivergence() == "" &&
			s.isCommitting(status.IsKeepingUp))
		hasServed = hasServed || s.CanServe()
		if step%balanceInterval == 0 {
			s.balancer.planMoves(status, s.CanServe())
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			s.setCanServe(false)
			return nil
		}
	}
}

// isCommitting reports whether the node's proposals are applied soon enough for it to serve. A node that has stopped does not
// resume on a slow proposal while its peers are much faster, because it would shed its clients again.
func (s *Server) isCommitting(isKeepingUp bool) bool {
	isRecent := func(elapsed int64) bool {
		return elapsed > 0 && time.Since(s.startTime)-time.Duration(elapsed) < stallTimeout
	}
	if s.CanServe() {
		return isRecent(s.lastApplied.Load()) || isKeepingUp
	}
	return isRecent(s.lastAppliedPromptly.Load()) || isRecent(s.lastApplied.Load()) && isKeepingUp
}

// CanServe reports whether the node accepts the calls of studios.
func (s *Server) CanServe() bool { return s.canServe.Load() }

func (s *Server) setCanServe(canServe bool) {
	if s.canServe.Swap(canServe) == canServe {
		return
	}
	if canServe {
		s.logger.Info("serving studios")
		return
	}
	err := s.explainUnavailability()
	s.logger.Warn("not serving studios", "reason", err)
	for _, studio := range s.directory.listStudios() {
		studio.cancelCalls(err)
	}
}

func (s *Server) explainUnavailability() error {
	switch status := s.node.GetStatus(); {
	case s.GetDivergence() != "":
		return newUnavailableError(s.GetDivergence())
	case status.Wait.Cause != "":
		return newUnavailableError(fmt.Sprintf("node %q %s", status.Name, status.Wait.Description))
	case status.IsRecovering:
		return newUnavailableError(fmt.Sprintf("node %q is recovering", status.Name))
	case status.IsDraining:
		return newUnavailableError(fmt.Sprintf("node %q %s", status.Name, status.Degradation))
	case !status.CanServe:
		return newUnavailableError(fmt.Sprintf("node %q has no contact with a leader", status.Name))
	case s.directory.featureLevel.Load() < apiv1.MinFeatureLevel:
		return newUnavailableError(fmt.Sprintf("node %q serves once every running node has the current release", status.Name))
	default:
		return newUnavailableError(fmt.Sprintf("node %q is starting, stopping or unable to commit", status.Name))
	}
}

func (s *Server) recordApplied() { s.lastApplied.Store(int64(time.Since(s.startTime))) }

// proposeTick keeps one tick per term in flight. Otherwise the ticks of a leader that cannot commit would accumulate in
// its log, and would later expire deadlines for a time in which no studio could upload.
func (s *Server) proposeTick(term uint64) {
	if s.pendingTickTerm.Swap(term) == term {
		return
	}
	tick := &statepb.Tick{Term: term, MonotonicMs: uint64(time.Since(s.startTime).Milliseconds()), UnixMs: time.Now().UnixMilli()}
	s.proposeAndNotify(&statepb.Command{Operation: &statepb.Command_Tick{Tick: tick}}, func(error) {
		s.pendingTickTerm.CompareAndSwap(term, 0)
	})
}

// proposeTickAfterPause puts a tick before the first commands of a leader whose process was paused, because the last tick
// dates their records.
func (s *Server) proposeTickAfterPause() {
	s.pauseMutex.Lock()
	defer s.pauseMutex.Unlock()
	nowMs := time.Now().UnixMilli()
	if nowMs-s.lastActiveUnixMs >= minPauseMs {
		if status := s.node.GetStatus(); status.IsLeader {
			s.pendingTickTerm.Store(0)
			s.proposeTick(status.Term)
		}
	}
	s.lastActiveUnixMs = nowMs
}

// proposeInBackground ignores a failure, because a later command or an expiry replaces a lost one.
func (s *Server) proposeInBackground(command *statepb.Command) {
	s.proposeAndNotify(command, func(error) {})
}

// proposeAndNotify calls onDone when the proposal has been applied or has failed.
func (s *Server) proposeAndNotify(command *statepb.Command, onDone func(error)) {
	proposalTime := time.Now()
	encoded, err := proto.Marshal(command)
	if err == nil {
		err = s.node.ProposeAsync(encoded, func(_ any, err error) {
			if err == nil {
				s.recordApplied()
				if time.Since(proposalTime) < stallTimeout/2 {
					s.lastAppliedPromptly.Store(s.lastApplied.Load())
				}
			}
			onDone(err)
		})
	}
	if err != nil {
		s.logger.Debug("a periodic proposal was not accepted", "error", err)
		onDone(err)
	}
}

func (s *Server) collectHeartbeats() []*statepb.Heartbeat {
	var heartbeats []*statepb.Heartbeat
	for _, studio := range s.directory.listStudios() {
		if studio.wasHeard.Swap(false) {
			heartbeats = append(heartbeats, studio.takeHeartbeat())
		}
	}
	return heartbeats
}

func (s *studio) takeHeartbeat() *statepb.Heartbeat {
	return &statepb.Heartbeat{
		Studio: s.id, BacklogMs: s.backlogMs.Swap(nil),
		ProtocolVersion: s.protocolVersion.Swap(0), HasDownloaded: s.hasDownloaded.Swap(false),
	}
}

func newPresenceCommand(node string, heartbeats []*statepb.Heartbeat) *statepb.Command {
	return &statepb.Command{Operation: &statepb.Command_Presence{Presence: &statepb.Presence{Node: node, Heartbeats: heartbeats}}}
}

func (s *Server) updateAddresses(status replica.Status) {
	var addresses []string
	for _, member := range status.Members {
		addresses = append(addresses, member.ClientAddress)
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	if current := s.addresses.Load(); current == nil || !slices.Equal(*current, addresses) {
		s.addresses.Store(&addresses)
	}
}
