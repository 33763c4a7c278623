package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

const (
	// checkInterval separates an agent's checks of its standby. It bounds the unconfirmed writes that a takeover loses.
	checkInterval = time.Second
	// agentPollInterval separates an acting agent's reads of the lease, from which it learns the standby's addresses.
	agentPollInterval = 10 * time.Second
	// reconnectTimeout is how long a write waits for a synchronized standby, so that a restart of either home, or a busy disk, leaves it in sync.
	reconnectTimeout = 4 * time.Second
	// readValidity is how long a confirmation covers reads while the standby is out of sync. It is far below the lease's duration.
	readValidity = 2 * time.Second
	// commandValidity is the same for calls of the coordinator, which checks the lease too. Each poll renews it.
	commandValidity = 3 * agentPollInterval
	// stopTimeout bounds the last exchange with the standby in a handover, and the first read of the lease in a term.
	stopTimeout = 2 * time.Second
)

var (
	// ErrRoleChanged ends an agent whose home has another role now.
	ErrRoleChanged = errors.New("this home no longer runs the studio's agent")
	// ErrUnconfirmed is wrapped by each error of Confirm.
	ErrUnconfirmed = errors.New("the agent cannot confirm that its standby has not taken over")
)

// Agent is what the lease needs from a running agent.
type Agent struct {
	// Instances is client.Config.Instances.
	Instances []uint64
	// WaitForReplica makes one round trip to the follower, and returns its ID once it has every earlier write.
	WaitForReplica func(ctx context.Context) (followerID string, err error)
	// MayBeFenced reports whether the agent may lack its session because another process acts.
	MayBeFenced func() bool
	// HasComparedDecisions reports whether the agent has ended the tokens and workers whose revocation its home has missed.
	HasComparedDecisions func() bool
	// HasToken reports whether an account has the token with keyID.
	HasToken func(keyID string) bool
	// RotateKeys, if set, replaces the keys that the home with removedKey has, unless it has done so before.
	RotateKeys func(removedKey []byte) error
	// ListAddresses returns the present addresses of the worker port and of the page on the LAN.
	ListAddresses func() (workerAddresses, pageAddresses []string)
}

// term is the run of one agent.
type term struct {
	Agent
	// isActing is set while the last lease that was read names this process.
	isActing atomic.Bool
	// hasReadLease is set once the coordinator has answered.
	hasReadLease atomic.Bool
	// isKeyRefused is set while the coordinator refuses the home's key.
	isKeyRefused atomic.Bool
	// isCutOff is set from a failed confirmation until the next contact with the standby or the coordinator.
	isCutOff atomic.Bool
	// isCandidateInherited is set from a takeover until the first confirmation or setSynchronized.
	// The previous holder is probably off, so no write waits for it.
	isCandidateInherited atomic.Bool
	// confirmationTime is the start of the latest successful confirmation or poll. It is nil after a failed one.
	confirmationTime atomic.Pointer[time.Time]
	// replicationTime is the start of the latest successful Confirm, or nil. A takeover keeps every earlier write.
	replicationTime atomic.Pointer[time.Time]
	// renewal admits one caller of confirmWithin that needs a round trip.
	renewal *semaphore.Weighted
}

func formatDirectoryID(directoryID uint64) string { return strconv.FormatUint(directoryID, 16) }

// findFollower returns the directory that has every earlier write, or 0.
func (t *term) findFollower(ctx context.Context) uint64 {
	followerID, err := t.WaitForReplica(ctx)
	if err != nil {
		return 0
	}
	directoryID, _ := strconv.ParseUint(followerID, 16, 64) // It is 0 after an error.
	return directoryID
}

func (h *Home) getTerm() *term {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.term
}

// BeginTerm precedes the agent's first call of the coordinator, and acquires the lease if that answers. h may be nil.
func (h *Home) BeginTerm(ctx context.Context, agent Agent) {
	if h == nil {
		return
	}
	begun := &term{Agent: agent, renewal: semaphore.NewWeighted(1)}
	begun.isCandidateInherited.Store(h.previousHolderID.Swap(0) != 0)
	h.mutex.Lock()
	h.term = begun
	h.mutex.Unlock()
	if h.HasStandby() {
		ctx, cancel := context.WithTimeout(ctx, stopTimeout)
		defer cancel()
		h.pollAsAgent(ctx)
	}
}

func (h *Home) pollAsAgent(ctx context.Context) {
	current := h.getTerm()
	h.setAddresses(current.ListAddresses())
	startTime := time.Now()
	lease, err := h.updateLease(ctx, func(lease *apiv1.AgentLease) *apiv1.UpdateLeaseRequest {
		return decideAgentUpdate(lease, h.describeSelf(), current.Instances)
	})
	if isRefused := isKeyRefusal(err); isRefused || err == nil {
		current.isKeyRefused.Store(isRefused)
	}
	if current.isKeyRefused.Load() || lease != nil && lease.Instance != current.Instances[0] {
		current.confirmationTime.Store(nil)
	}
	if lease == nil {
		h.config.Logger.Debug("cannot read the lease", "error", err)
		return
	}
	current.hasReadLease.Store(true)
	if current.isActing.Store(lease.Instance == current.Instances[0]); current.isActing.Load() {
		current.isCutOff.Store(false)
		current.confirmationTime.Store(&startTime)
	}
}

func (h *Home) setAddresses(workerAddresses, pageAddresses []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.workerAddresses, h.pageAddresses = workerAddresses, pageAddresses
}

// RunAgentLoop follows BeginTerm. It keeps the lease current until ctx ends, or returns ErrRoleChanged. Without a standby, it calls
// the coordinator only while the agent is fenced. h may be nil.
func (h *Home) RunAgentLoop(ctx context.Context) error {
	if h == nil {
		return nil
	}
	current, lastPollTime := h.getTerm(), time.Now()
	for isTriggered := false; ctx.Err() == nil; isTriggered = h.waitForTrigger(ctx, checkInterval) {
		isDue := !current.isActing.Load() || current.isCutOff.Load() || time.Since(lastPollTime) >= agentPollInterval
		if isTriggered || current.MayBeFenced() || isDue && h.HasStandby() {
			h.pollAsAgent(ctx)
			lastPollTime = time.Now()
		}
		if err := h.CheckRole(); err != nil {
			return err
		} else if err := h.rotateKeys(current); err != nil {
			h.config.Logger.Warn("the agent tries again", "error", err)
		}
		if h.getFile().CandidateID != 0 {
			_ = h.Confirm(ctx) // GetStatus shows a failure.
		} else {
			_ = h.confirmWithin(ctx, commandValidity)
		}
		h.admitFollower(ctx, current)
		h.endFollowingCandidacy(ctx, current)
	}
	return nil
}

// waitForTrigger reports whether the trigger has ended the wait.
func (h *Home) waitForTrigger(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return lifecycle.WaitForTrigger(ctx, h.trigger) == nil
}

// admitFollower marks a follower that has caught up as synchronized. Confirm waits for it from the moment of the candidacy, and the
// second round trip covers every write before that.
func (h *Home) admitFollower(ctx context.Context, current *term) {
	if lease := h.getFile().Lease; !lease.HasStandby() || lease.IsSynchronized || !current.isActing.Load() {
		return
	}
	followerID := current.findFollower(ctx)
	if followerID == 0 {
		return
	}
	err := h.runExclusively(ctx, func() error {
		if candidateID := h.getFile().CandidateID; candidateID != 0 && candidateID != followerID {
			return nil // Confirm ends the other candidacy first.
		}
		if err := h.updateFile(func(file *leaseFile) { file.CandidateID = followerID }); err != nil || current.findFollower(ctx) != followerID {
			return err
		}
		return h.setSynchronized(ctx, current, followerID)
	})
	if err != nil && ctx.Err() == nil {
		h.config.Logger.Warn("cannot record that the standby is in sync", "error", err)
	}
}

// setSynchronized requires exchange. A followerID of 0 means out of sync.
func (h *Home) setSynchronized(ctx context.Context, current *term, followerID uint64) error {
	lease, err := h.synchronizeLease(ctx, func(lease *apiv1.AgentLease) *apiv1.UpdateLeaseRequest {
		if !lease.HasStandby() || lease.Instance != current.Instances[0] {
			return nil
		}
		return &apiv1.UpdateLeaseRequest{
			Action: apiv1.LeaseAction_LEASE_ACTION_SET_SYNCHRONIZED, Instance: lease.Instance, Standby: &apiv1.StudioHome{DirectoryId: followerID},
		}
	})
	if err = h.checkLease(current, lease, err); err == nil {
		current.isCandidateInherited.Store(false)
		h.config.Logger.Info("recorded the standby's state", "is_in_sync", lease.IsSynchronized)
	}
	return err
}

// checkLease returns readErr, or an error unless lease names the process of current.
func (h *Home) checkLease(current *term, lease *apiv1.AgentLease, readErr error) error {
	if readErr == nil && (lease.Instance != current.Instances[0] || h.lacksStoredChange(lease)) {
		lifecycle.SendTrigger(h.trigger)
		return errors.New("it does not hold the lease")
	}
	return readErr
}

// Confirm returns nil only if no other agent had acted when it was called, and every earlier write survives a takeover by the
// standby. h may be nil.
func (h *Home) Confirm(ctx context.Context) error {
	file := h.getFile()
	if !file.Lease.HasStandby() {
		return nil
	}
	current := h.getTerm()
	if current == nil {
		return ErrUnconfirmed
	}
	startTime := time.Now()
	err := h.confirmWrites(ctx, current, file.CandidateID)
	if rpc.FindDetail[*apiv1.LeaveResponse](err) != nil {
		lifecycle.SendTrigger(h.trigger)
		err = nil
	}
	if err == nil {
		current.isCutOff.Store(false)
		current.isCandidateInherited.Store(false)
		current.confirmationTime.Store(&startTime)
		current.replicationTime.Store(&startTime)
	} else if ctx.Err() == nil {
		current.isCutOff.Store(true)
		current.confirmationTime.Store(nil)
	}
	if err != nil {
		return fmt.Errorf("%w: %s", ErrUnconfirmed, strings.Join(strings.Fields(err.Error()), " ")) // A client prints one line.
	}
	return nil
}

func (h *Home) confirmWrites(ctx context.Context, current *term, candidateID uint64) error {
	// Each attempt reads the candidate again, so that a wait for an earlier one does not end the admission of its replacement.
	for deadline := time.Now().Add(reconnectTimeout); ; candidateID = h.getFile().CandidateID {
		if followerID := current.findFollower(ctx); followerID != 0 && (candidateID == 0 || candidateID == followerID) {
			return nil
		} else if current.isCutOff.Load() { // RunAgentLoop keeps trying, so that a client can turn to the other home at once.
			return errors.New("it has no contact with the standby, and the coordinator has not confirmed its lease")
		} else if h.getFile().CandidateID == 0 || current.isCandidateInherited.Load() || time.Now().After(deadline) ||
			clock.Sleep(ctx, reconnectInterval/5) != nil {
			break
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if candidateID != 0 {
		err := h.runExclusively(ctx, func() error {
			if h.getFile().CandidateID == 0 {
				return nil
			}
			return h.setSynchronized(ctx, current, 0)
		})
		if err != nil {
			return err
		}
	}
	// A later candidate gets the earlier writes before it is admitted.
	lease, err := h.coordinator.GetLease(ctx)
	return h.checkLease(current, lease, err)
}

// isConfirmedWithin reads the wall clock too, because the monotonic one stops while the machine sleeps.
func (t *term) isConfirmedWithin(validity time.Duration) bool {
	confirmed := t.confirmationTime.Load()
	return confirmed != nil && max(time.Since(*confirmed), time.Since(confirmed.Round(0)).Abs()) < validity
}

// confirmWithin is Confirm, unless a confirmation has begun within validity. It says nothing about later writes.
func (h *Home) confirmWithin(ctx context.Context, validity time.Duration) error {
	if !h.HasStandby() {
		return nil
	}
	current := h.getTerm()
	if current == nil {
		return ErrUnconfirmed
	} else if current.isConfirmedWithin(validity) {
		return h.CheckRole()
	} else if err := current.renewal.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: %s", ErrUnconfirmed, err.Error())
	}
	defer current.renewal.Release(1)
	if current.isConfirmedWithin(validity) {
		return h.CheckRole()
	}
	return h.Confirm(ctx)
}

// replicateWithin is Confirm, or confirmWithin while no standby can take over by itself.
func (h *Home) replicateWithin(ctx context.Context, validity time.Duration) error {
	if h.getFile().CandidateID == 0 {
		return h.confirmWithin(ctx, validity)
	}
	return h.Confirm(ctx)
}

// Replicate precedes the answer to a read. It returns nil only if a takeover would keep every earlier write, and the agent has
// held the lease within readValidity. h may be nil.
func (h *Home) Replicate(ctx context.Context) error { return h.replicateWithin(ctx, readValidity) }

// isKeyRefused is true in a home that a promoted standby has removed, and after a revocation of the studio.
func (h *Home) isKeyRefused() bool {
	if !h.HasStandby() {
		return false
	}
	current := h.getTerm()
	return current != nil && current.isKeyRefused.Load()
}

// WaitForReplication returns once a takeover would keep every earlier write, or ctx has ended. It suffices before reporting the
// home's own events. h may be nil.
func (h *Home) WaitForReplication(ctx context.Context) error {
	return h.retryCheck(ctx, func() error {
		if h.getFile().CandidateID == 0 {
			return h.CheckRole()
		}
		return h.Confirm(ctx)
	})
}

// PrepareCommand is WaitForReplication before a call of the coordinator. It also needs a confirmed lease, because a restored coordinator
// may not know of the standby. h may be nil.
func (h *Home) PrepareCommand(ctx context.Context) error {
	return h.retryCheck(ctx, func() error { return h.replicateWithin(ctx, commandValidity) })
}

func (h *Home) retryCheck(ctx context.Context, check func() error) error {
	for {
		err := check()
		if err == nil || h.isKeyRefused() { // The call then fails with the coordinator's explanation.
			return nil
		} else if sleepErr := clock.Sleep(ctx, checkInterval); sleepErr != nil {
			return fmt.Errorf("%w (%s)", sleepErr, err.Error())
		}
	}
}

// IsCutOff reports whether the agent's last confirmation has failed. h may be nil.
func (h *Home) IsCutOff() bool {
	if !h.HasStandby() {
		return false
	}
	current := h.getTerm()
	return current == nil || current.isCutOff.Load()
}

// HasCandidate reports whether the standby may take over, or have done so, without a promotion. h may be nil.
func (h *Home) HasCandidate() bool { return h.getFile().CandidateID != 0 && !h.isKeyRefused() }

// GetReplicationTime returns a time before which a takeover keeps every write of this agent, or the zero time. h may be nil.
func (h *Home) GetReplicationTime() time.Time {
	if h == nil {
		return time.Time{}
	}
	if current := h.getTerm(); current != nil {
		return *cmp.Or(current.replicationTime.Load(), &time.Time{})
	}
	return time.Time{}
}

// CheckTokens fails while the agent may accept a token that the other home has revoked, as after a promotion. Without the coordinator, or
// with a standby that has merged its records, the agent knows no better. h may be nil.
func (h *Home) CheckTokens(ctx context.Context) error {
	if !h.HasStandby() {
		return nil
	}
	if current := h.getTerm(); current != nil &&
		(current.HasComparedDecisions() || !current.hasReadLease.Load() || current.findFollower(ctx) != 0) {
		return nil
	}
	return errors.New("the agent has not compared its decisions with the coordinator's yet")
}

// CheckRole returns ErrRoleChanged once the agent knows of its successor. h may be nil.
func (h *Home) CheckRole() error {
	if h != nil && h.GetRole() != RoleAgent {
		return ErrRoleChanged
	}
	return nil
}

// PrepareHandover gives the standby the last writes of an agent that is about to stop.
func (h *Home) PrepareHandover() {
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	if current := h.getTerm(); current != nil {
		h.admitFollower(ctx, current)
		if h.getFile().CandidateID != 0 {
			_ = h.Confirm(ctx) // The standby has every confirmed write anyway.
		}
	}
}

// EndTerm follows the agent's end. With releasesLease, a synchronized standby takes over at once.
func (h *Home) EndTerm(releasesLease bool) {
	h.mutex.Lock()
	ended := h.term
	h.term = nil
	h.mutex.Unlock()
	if ended == nil || !releasesLease || !h.HasStandby() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout) // A new connection, the read and the update take 4 round trips.
	defer cancel()
	_, _ = h.updateLease(ctx, func(lease *apiv1.AgentLease) *apiv1.UpdateLeaseRequest { // Otherwise the lease expires.
		if !lease.HasStandby() || lease.Instance != ended.Instances[0] {
			return nil
		}
		return &apiv1.UpdateLeaseRequest{Action: apiv1.LeaseAction_LEASE_ACTION_RELEASE, Instance: lease.Instance}
	})
}
