package standby

// A restore or a recovery of the cluster may lose the addition or the removal of a standby. Each such change leaves its author
// in the lease, so the author repeats it before it stores the older lease.

import (
	"bytes"
	"context"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// promotionCounterGap exceeds the number of updates that a promoted home can have missed.
const promotionCounterGap = 1 << 32

// hasRemovedKey reports whether the home knows that keyFingerprint has left the lease. Release 2f407166 stored no RemovedKeys, and
// left a lease without homes.
func (f leaseFile) hasRemovedKey(keyFingerprint []byte, generation uint64) bool {
	if len(f.RemovedKeys) == 0 {
		return !f.Lease.HasStandby() && f.Lease.GetCounter() > 0 && f.Lease.Generation != generation
	}
	return slices.ContainsFunc(f.RemovedKeys, func(removed []byte) bool { return bytes.Equal(removed, keyFingerprint) })
}

// lacksStoredChange reports whether lease has lost a change of the studio's homes. A copy repeats no addition, because its original
// may have removed that standby since.
func (h *Home) lacksStoredChange(lease *apiv1.AgentLease) bool {
	file := h.getFile()
	if index := lease.FindHome(h.keyFingerprint); index >= 0 {
		return (lease.AwaitsReports || lease.LacksReports) && file.hasRemovedKey(lease.Homes[1-index].KeyFingerprint, lease.Generation)
	}
	return file.Lease.HasStandby() && lease.Generation != file.Lease.Generation && file.DirectoryID == h.directoryID
}

// repeatStoredChange requires exchange. It returns the first lease that has the stored homes.
func (h *Home) repeatStoredChange(ctx context.Context, lease *apiv1.AgentLease) (*apiv1.AgentLease, error) {
	if current := h.getTerm(); current != nil {
		current.isActing.Store(false)
		current.confirmationTime.Store(nil)
	}
	return h.coordinator.UpdateLease(ctx, &apiv1.UpdateLeaseRequest{
		Generation: lease.Generation, Counter: lease.Counter, Caller: h.describeSelf(),
		Action: apiv1.LeaseAction_LEASE_ACTION_REPEAT_HOMES, Standby: h.GetPeer(),
	})
}

// endFollowingCandidacy lets a holder report that waits for its candidate, once that follows it and so has not taken over.
func (h *Home) endFollowingCandidacy(ctx context.Context, current *term) {
	isWaitingFor := func(file leaseFile, directoryID uint64) bool {
		return file.Lease.GetAwaitsReports() && directoryID != 0 && file.CandidateID == directoryID &&
			file.Lease.Homes[file.Lease.FindHome(h.keyFingerprint)].Report == nil
	}
	if file := h.getFile(); !isWaitingFor(file, file.CandidateID) {
		return
	}
	_ = h.runExclusively(ctx, func() error { // RunAgentLoop repeats it.
		if !isWaitingFor(h.getFile(), current.findFollower(ctx)) {
			return nil
		}
		return h.updateFile(func(file *leaseFile) {
			file.setPeerDirectory(file.CandidateID)
			file.CandidateID = 0
		})
	})
}
