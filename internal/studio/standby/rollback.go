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

// hasRemovedKey reports whether keyFingerprint is in RemovedKeys.
func (f leaseFile) hasRemovedKey(keyFingerprint []byte) bool {
	return slices.ContainsFunc(f.RemovedKeys, func(removed []byte) bool { return bytes.Equal(removed, keyFingerprint) })
}

// hasUnrecordedRemoval reports whether lease, in which this home has index, names a peer that release 2f407166 has removed. A peer that the
// file does not know precedes UnrecordedCounter, or was added by a copy of this home. If no counter decides that, only an original assumes the former.
func (f leaseFile) hasUnrecordedRemoval(lease *apiv1.AgentLease, index int, isOriginal bool) bool {
	own, peer := lease.Homes[index], lease.Homes[1-index]
	if lease.Generation == f.Lease.GetGeneration() || f.Lease.FindHome(peer.KeyFingerprint) >= 0 {
		return false
	}
	counter := own.Report.GetCounter()
	switch {
	case peer.Report != nil: // The peer raises lease.Counter with each update, but not the counter of its report.
		counter = max(counter, peer.Report.Counter)
	case lease.AwaitsReports && peer.Name != "":
		counter = max(counter, lease.Counter)
	case !isOriginal || !lease.AwaitsReports && int(lease.HolderIndex) == index: // A roster has no names and no counter, and a promotion skips counters.
		return false
	}
	return counter < *f.UnrecordedCounter
}

// lacksStoredChange reports whether lease has lost a change of the studio's homes. A copy repeats no addition, because its original
// may have removed that standby since. No home repeats the addition of one that the coordinator lists as removed.
func (h *Home) lacksStoredChange(lease *apiv1.AgentLease) bool {
	file := h.getFile()
	isOriginal, isPeerRemoved := file.DirectoryID == h.directoryID, lease.HasRemovedKey(file.getPeer().GetKeyFingerprint())
	if index := lease.FindHome(h.keyFingerprint); index >= 0 {
		return (lease.AwaitsReports || lease.LacksReports) &&
			(file.hasRemovedKey(lease.Homes[1-index].KeyFingerprint) || !isPeerRemoved && file.hasUnrecordedRemoval(lease, index, isOriginal))
	}
	return file.Lease.HasStandby() && lease.Generation != file.Lease.Generation && isOriginal && !isPeerRemoved
}

// repeatStoredChange requires exchange. It returns the first lease that has the stored homes.
func (h *Home) repeatStoredChange(ctx context.Context, lease *apiv1.AgentLease) (*apiv1.AgentLease, error) {
	if current := h.getTerm(); current != nil {
		current.isActing.Store(false)
		current.confirmationTime.Store(nil)
	}
	peer := h.GetPeer()
	if lease.HasRemovedKey(peer.GetKeyFingerprint()) {
		peer = nil
	}
	return h.coordinator.UpdateLease(ctx, &apiv1.UpdateLeaseRequest{
		Generation: lease.Generation, Counter: lease.Counter, Caller: h.describeSelf(),
		Action: apiv1.LeaseAction_LEASE_ACTION_REPEAT_HOMES, Standby: peer,
	})
}

// endFollowingCandidacy lets a holder report that waits for its candidate, once that follows it and so has not taken over.
func (h *Home) endFollowingCandidacy(ctx context.Context, current *term) {
	isWaitingFor := func(file leaseFile, directoryID uint64) bool {
		return file.Lease.GetAwaitsReports() && directoryID != 0 && file.CandidateID == directoryID &&
			file.mayReport(file.Lease.FindHome(h.keyFingerprint))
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
