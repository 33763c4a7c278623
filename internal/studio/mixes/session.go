package mixes

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// sessionRetryInterval follows a failure that the client does not retry, such as a rejected certificate. The agent keeps
// running, so that designers can still draw with finished generators.
const sessionRetryInterval = 10 * time.Second

// session holds the connection to the coordinator, and knows why there is none. It knows no mixes.
type session struct {
	config *Config

	// mutex guards the following fields and those of config.Instance. It is taken after the runner's.
	mutex sync.Mutex
	// cancelSession is nil before runSessionLoop.
	cancelSession context.CancelFunc
	// hasSynchronized stays set once isConnected has been.
	isConnected, hasSynchronized    bool
	sessionProblem, conflictProblem string
	// isRemoved reports whether sessionProblem is the studio's removal, and isKeyRejected whether it is any end of its key.
	isRemoved, isKeyRejected bool
	// sessionRefusal is a tentative fence, or else sessionProblem, unless that is the studio's removal.
	sessionRefusal string
}

// runSessionLoop calls endMixes when the coordinator reports the studio's removal.
func (s *session) runSessionLoop(ctx context.Context, handler client.SessionHandler, endMixes func(reason string) error) error {
	for {
		sessionCtx, cancel := context.WithCancel(ctx)
		s.mutex.Lock()
		s.cancelSession = cancel
		s.mutex.Unlock()
		err := s.config.Client.RunSession(sessionCtx, handler)
		isRestarted := sessionCtx.Err() != nil
		if cancel(); ctx.Err() != nil {
			return nil
		} else if isRestarted {
			continue
		}
		s.config.Logger.Error("the coordinator refuses the session", "error", err)
		isRemoval := rpc.FindDetail[*apiv1.LeaveResponse](err) != nil
		if isRemoval {
			s.config.Group.StopOnError(endMixes(reasonLeftOrRemoved))
		}
		handler.HandleDisconnect(nil)
		s.mutex.Lock()
		s.setSessionProblemLocked(err.Error(), isRemoval)
		s.isKeyRejected = errors.Is(err, client.ErrNotAuthorized)
		s.mutex.Unlock()
		if clock.Sleep(ctx, sessionRetryInterval) != nil {
			return nil
		}
	}
}

// restartSession makes the client start again from the versions that the mixes hold.
func (s *session) restartSession() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cancelSession != nil {
		s.cancelSession()
	}
}

func (s *session) recordSynchronization() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isConnected, s.hasSynchronized, s.isKeyRejected = true, true, false
	s.setSessionProblemLocked("", false)
	s.config.Instance.isTentative.Store(false)
}

// recordDisconnect takes a cause that may be nil.
func (s *session) recordDisconnect(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isConnected = false
	refusal := apiv1.FindRefusal(cause)
	if refusal.GetCode() != apiv1.RefusalCode_REFUSAL_CODE_INSTANCE_FENCED || s.config.HasStandby != nil && s.config.HasStandby() {
		return
	}
	s.config.Instance.recordRefusal(time.Now(), refusal.GetLastHeardMs())
	if s.config.Instance.IsTentative() {
		s.setSessionRefusalLocked(refusal.GetMessage()) // It is no evidence of a second agent, but does not exclude one.
	} else if s.sessionProblem != refusal.GetMessage() {
		s.setSessionProblemLocked(refusal.GetMessage(), false)
		s.config.Logger.Error("another agent acts as this studio, so this one uploads nothing", "error", refusal)
	}
}

// getStatus does not set LiveMixCount.
func (s *session) getStatus() SessionStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return SessionStatus{
		IsConnected: s.isConnected, HasSynchronized: s.hasSynchronized, IsRemoved: s.isRemoved, IsKeyRejected: s.isKeyRejected,
		Problem: cmp.Or(s.sessionProblem, s.conflictProblem, s.config.Decisions.GetProblem()),
	}
}

// explainInterruption returns why the session cannot advance a mix, or "".
func (s *session) explainInterruption() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessionProblem == "" && !s.isConnected {
		return "it is not connected to the coordinator, so this state may be out of date"
	}
	return cmp.Or(s.sessionProblem, s.config.Decisions.GetProblem())
}

// SessionStatus describes the session to the coordinator.
type SessionStatus struct {
	// HasSynchronized stays set once IsConnected has been.
	IsConnected, HasSynchronized bool
	// Problem says why the coordinator refuses the session.
	Problem string
	// IsRemoved is set if that is because the studio has left the consortium or was removed.
	IsRemoved bool
	// IsKeyRejected is set after a removal, a revocation or a new invitation.
	IsKeyRejected bool
	LiveMixCount  int
}

// GetSessionRefusal returns why the coordinator has refused the session, or "". It outlasts the process: only a synchronized
// session resets it, and for later processes also a new key. It is "" after a removal, because no agent then acts for the studio.
func (s *session) GetSessionRefusal() string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored, err := s.config.Store.GetSessionRefusal(s.config.Credentials.GetIdentity().KeyFingerprint)
	s.config.Group.StopOnError(err)
	return cmp.Or(s.sessionRefusal, stored)
}

// IsFenced reports whether the coordinator has refused the session because another agent acts as the studio.
func (s *session) IsFenced() bool {
	return s.getStatus().Problem == apiv1.NewFencedRefusal(s.config.Studio).GetMessage()
}

// IsTentativelyFenced reports whether the coordinator has refused the session for a process that may be this one's dead predecessor.
func (s *session) IsTentativelyFenced() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.config.Instance.IsTentative() && !s.config.Instance.firstRefusalTime.IsZero()
}

// GetDownloadRefusal returns why the coordinator refuses the session, if the recovery of record needs its weights, and whether that is
// the studio's removal. It is no RecoveryError, because the studio can join again.
func (s *session) GetDownloadRefusal(record *storepb.MixRecord) (message string, isRemoved bool) {
	if IsLocal(record.GetMix().GetSpec()) {
		return "", false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessionProblem, s.isRemoved
}

// setSessionProblemLocked also sets the result of GetSessionRefusal.
func (s *session) setSessionProblemLocked(message string, isRemoval bool) {
	if s.sessionProblem, s.isRemoved = message, isRemoval; isRemoval {
		message = ""
	}
	s.setSessionRefusalLocked(message)
}

// setSessionRefusalLocked also stores message for the next process, which may get no answer.
func (s *session) setSessionRefusalLocked(message string) {
	s.sessionRefusal = message
	s.config.Group.StopOnError(s.config.Store.PutSessionRefusal(s.config.Credentials.GetIdentity().KeyFingerprint, s.sessionRefusal))
}

// ListSessionProblems returns the problems of the session, with one source for each kind, so that none hides the event of another.
func (s *session) ListSessionProblems() []compute.Problem {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	refusal := compute.Problem{Source: "session", Message: s.sessionProblem}
	if refusal.Message == apiv1.NewFencedRefusal(s.config.Studio).GetMessage() {
		refusal.Source = "fence"
	} else if refusal.Message != "" {
		return []compute.Problem{refusal} // The calls that detect the other problems are refused too.
	}
	problems := []compute.Problem{
		refusal,
		{Source: "session/conflict", Message: s.conflictProblem},
		{Source: "session/consent", Message: s.config.Decisions.GetProblem()},
	}
	if !s.isConnected && s.config.DescribeOutage != nil {
		problems = append(problems, compute.Problem{Source: "session/outage", Message: s.config.DescribeOutage()})
	}
	return slices.DeleteFunc(problems, func(problem compute.Problem) bool { return problem.Message == "" })
}

// runConflictLoop tells the owner of the acting agent that the coordinator keeps refusing another one. It compares no clocks.
func (s *session) runConflictLoop(ctx context.Context) error {
	var conflictUnixMs int64
	for isFirstCheck := true; clock.Sleep(ctx, s.config.ConflictCheckInterval) == nil; {
		if !s.getStatus().IsConnected {
			continue
		}
		response, err := s.config.Client.GetSharing(ctx)
		if err != nil {
			continue
		}
		hasConflict := !isFirstCheck && response.GetInstanceConflictUnixMs() > conflictUnixMs
		isFirstCheck, conflictUnixMs = false, response.GetInstanceConflictUnixMs()
		s.mutex.Lock()
		if hasConflict && s.conflictProblem == "" {
			s.config.Logger.Error(conflictProblem)
		}
		if s.conflictProblem = ""; hasConflict {
			s.conflictProblem = conflictProblem
		}
		s.mutex.Unlock()
	}
	return nil
}
