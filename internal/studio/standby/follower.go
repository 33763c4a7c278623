package standby

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

const (
	// followerPollInterval bounds how late a connected standby notices that its agent has lost the coordinator.
	followerPollInterval = 4 * time.Second
	// takeoverPollInterval applies while a synchronized standby has no connection to its agent.
	takeoverPollInterval = 250 * time.Millisecond
	reconnectInterval    = 250 * time.Millisecond
	// minConnectionDuration tells a connection from one that the agent has refused.
	minConnectionDuration = time.Second
	// completeTimeResolution bounds the writes of leaseFile.CompleteTime.
	completeTimeResolution = time.Minute
)

// GetRole returns the role that the stored lease gives this home.
func (h *Home) GetRole() Role { return decideRole(h.getFile(), h.directoryID) }

// RefreshRole is GetRole after one short attempt to read the lease, if the studio has a standby.
func (h *Home) RefreshRole(ctx context.Context) Role {
	if h.HasStandby() {
		ctx, cancel := context.WithTimeout(ctx, stopTimeout)
		defer cancel()
		_, _ = h.updateLease(ctx, decideNothing) // The role's loop reads it again.
	}
	return h.GetRole()
}

func decideNothing(*apiv1.AgentLease) *apiv1.UpdateLeaseRequest { return nil }

// Standby is what the lease needs from a home in RoleStandby.
type Standby struct {
	// Follow copies the directory of holder, and no copy of it, until the connection fails. It acknowledges nothing after it has returned.
	Follow func(ctx context.Context, holder *apiv1.StudioHome, followerID string) error
	// GetWriteCount returns the number of writes that Follow has stored.
	GetWriteCount func() uint64
	// MarkTakeover, if set, precedes each request for the lease. A previous agent may take it back without having followed.
	MarkTakeover func() error
	// ListAddresses returns those at which this home's agent will listen.
	ListAddresses func() (workerAddresses, pageAddresses []string)
}

// RunStandbyLoop returns once ctx has ended or the home has another role, and Follow has returned.
func (h *Home) RunStandbyLoop(ctx context.Context, standby Standby) {
	ctx, cancel := context.WithCancel(ctx)
	var follower sync.WaitGroup
	defer follower.Wait()
	defer cancel()
	var disconnectTime atomic.Pointer[time.Time]
	disconnectTime.Store(new(time.Now()))
	startFollowing := sync.OnceFunc(func() { follower.Go(func() { h.runFollowLoop(ctx, standby, &disconnectTime) }) })
	// New addresses precede the first connection, so that the agent reads them with the admission, and its workers learn them in time.
	if h.getFile().Lease.GetIsSynchronized() {
		startFollowing()
	}
	var lastProblem string
	publishedWriteCount := uint64(math.MaxUint64) // An earlier process may have published none of its last writes.
	for ctx.Err() == nil {
		h.setAddresses(standby.ListAddresses())
		writeCount, isRaised := standby.GetWriteCount(), false
		lease, err := h.updateLease(ctx, func(lease *apiv1.AgentLease) *apiv1.UpdateLeaseRequest {
			request := decideStandbyUpdate(lease, h.describeSelf(), h.getFile(), h.isHolderOff())
			if request.GetAction() == apiv1.LeaseAction_LEASE_ACTION_TAKE_OVER && standby.MarkTakeover != nil {
				_ = standby.MarkTakeover() // probeDisk follows, and reports a failing disk.
			}
			if request == nil && writeCount != publishedWriteCount && lease.IsSynchronizedStandby(h.describeSelf()) {
				// The coordinator can then tell this directory from each earlier image of it. A takeover reports a failing disk.
				if isRaised = h.updateFile(func(file *leaseFile) { file.WriteSequence++ }) == nil; isRaised {
					return &apiv1.UpdateLeaseRequest{}
				}
			}
			return request
		})
		if isRaised && err == nil {
			publishedWriteCount = writeCount
		}
		if h.GetRole() != RoleStandby || h.IsDetached() {
			return
		}
		startFollowing()
		if problem := h.explainStandby(lease, err); problem != lastProblem && ctx.Err() == nil {
			if lastProblem = problem; problem != "" {
				h.config.Logger.Warn(problem)
			}
		}
		if isComplete(lease, h.describeSelf()) && time.Since(h.getFile().CompleteTime) > completeTimeResolution {
			_ = h.runExclusively(ctx, func() error { // An earlier time only overstates what a promotion loses.
				return h.updateFile(func(file *leaseFile) { file.CompleteTime = time.Now() })
			})
		}
		interval := followerPollInterval
		if lease.GetIsSynchronized() && time.Since(*disconnectTime.Load()) < callTimeout {
			interval = takeoverPollInterval
		}
		h.waitForTrigger(ctx, interval)
	}
}

// runFollowLoop stores the end of each attempt in disconnectTime. A lost connection is logged, and causes a read of the lease.
func (h *Home) runFollowLoop(ctx context.Context, standby Standby, disconnectTime *atomic.Pointer[time.Time]) {
	for lastErr := error(nil); ctx.Err() == nil; _ = clock.Sleep(ctx, reconnectInterval) {
		file, startTime := h.getFile(), time.Now()
		if file.Report.GetIsHolder() || !file.Lease.HasStandby() {
			continue // This is a copy of the holder's directory.
		}
		holder := file.getPeer().CloneVT()
		holder.DirectoryId = file.HolderDirectoryID
		err := standby.Follow(ctx, holder, formatDirectoryID(h.directoryID))
		disconnectTime.Store(new(time.Now()))
		if ctx.Err() == nil && (lastErr == nil || errors.Is(err, errUnreachable) != errors.Is(lastErr, errUnreachable) ||
			!errors.Is(err, errUnreachable) && time.Since(startTime) >= minConnectionDuration) {
			h.config.Logger.Warn("the standby has no connection to its agent", "error", err)
			lifecycle.SendTrigger(h.trigger)
		}
		lastErr = err
	}
}

// Report ends RoleReporter. The caller has committed the home's restrictions.
func (h *Home) Report(ctx context.Context) error {
	generation := h.getFile().Lease.GetGeneration()
	_, err := h.updateLease(ctx, func(lease *apiv1.AgentLease) *apiv1.UpdateLeaseRequest {
		if h.GetRole() != RoleReporter || lease.Generation != generation {
			return nil
		}
		request := &apiv1.UpdateLeaseRequest{Action: apiv1.LeaseAction_LEASE_ACTION_REPORT, RequiresHolderReport: true}
		if file := h.getFile(); file.Report.GetIsHolder() && file.CandidateID != h.directoryID {
			request.Standby = &apiv1.StudioHome{DirectoryId: cmp.Or(file.CandidateID, file.PeerDirectoryID)}
		}
		return request
	})
	return err
}
