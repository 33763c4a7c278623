package standby

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Role is what a home runs.
type Role int

// The roles.
const (
	// RoleAgent may open the home's agent. That agent acts only while it holds the lease.
	RoleAgent Role = iota
	// RoleStandby follows the other home. A copy of the holder's directory has this role too.
	RoleStandby
	// RoleReporter sends the home's restrictions and its last lease to a new generation of the cluster.
	RoleReporter
)

func decideRole(file leaseFile, directoryID uint64) Role {
	index := file.Lease.FindHome(file.KeyFingerprint)
	switch {
	case index < 0:
		return RoleAgent
	case file.Lease.AwaitsReports && file.DirectoryID == directoryID && file.isReportDue(index):
		return RoleReporter
	case file.Report.GetIsHolder() && file.HolderDirectoryID == directoryID:
		return RoleAgent
	default:
		return RoleStandby
	}
}

// mayReport reports whether the home at index has no report, or one that the directory of f must replace: that of an outdated directory
// with its key, or any other once it is named as the holder. Only the holder knows its candidate.
func (f leaseFile) mayReport(index int) bool {
	own := f.Lease.Homes[index]
	if _, holderID := f.Lease.FindReportedHolder(); own.Report == nil || holderID == f.DirectoryID {
		return own.Report == nil || own.DirectoryId != f.DirectoryID
	} else if own.DirectoryId == f.DirectoryID || own.DirectoryId == f.HolderDirectoryID {
		return false
	}
	return own.Report.Counter < f.Report.GetCounter() || own.Report.Counter == f.Report.GetCounter() && f.CandidateID == f.DirectoryID
}

// isReportDue reports whether the directory of f must report as the home at index. The holder waits for its candidate, which may have
// taken over.
func (f leaseFile) isReportDue(index int) bool {
	peer := f.Lease.Homes[1-index]
	if !f.mayReport(index) {
		return false
	} else if !f.Report.GetIsHolder() || f.CandidateID == 0 || f.CandidateID == f.DirectoryID { // The latter is a successor without its first update.
		return true
	} else if peer.Report == nil {
		return !f.HasPeerCopies
	}
	// Another directory of the peer can have read a later lease of this holder, and still have missed the candidate's takeover.
	return peer.DirectoryId == f.CandidateID || peer.Report.Counter > f.Report.Counter && peer.Report.HolderDirectoryId != f.DirectoryID
}

// isComplete reports whether the directory of self has every confirmed write.
func isComplete(lease *apiv1.AgentLease, self *apiv1.StudioHome) bool {
	return !lease.GetAwaitsReports() &&
		(lease.GetHolder().IsSameDirectory(self) || lease.IsSynchronizedStandby(self))
}

// decideAgentUpdate returns the next update of an agent whose process is instances[0], or nil.
func decideAgentUpdate(lease *apiv1.AgentLease, self *apiv1.StudioHome, instances []uint64) *apiv1.UpdateLeaseRequest {
	switch {
	case lease.AwaitsReports || !lease.GetHolder().IsSameDirectory(self):
		return nil
	case lease.Instance == instances[0]:
		return decideAddressUpdate(lease.GetHolder(), self)
	case lease.IsExpired || slices.Contains(instances[1:], lease.Instance):
		return &apiv1.UpdateLeaseRequest{Action: apiv1.LeaseAction_LEASE_ACTION_ACQUIRE, Instance: instances[0], Predecessors: instances[1:]}
	default:
		return nil
	}
}

// decideStandbyUpdate returns the next update of a home in RoleStandby, or nil. isHolderOff is set once the holder has had
// restartTimeout to start an agent.
func decideStandbyUpdate(lease *apiv1.AgentLease, self *apiv1.StudioHome, file leaseFile, isHolderOff bool) *apiv1.UpdateLeaseRequest {
	standby, isCopy := lease.GetStandby(), file.DirectoryID != self.DirectoryId // Such a copy has never been synchronized.
	switch {
	case lease.IsSynchronized && standby.IsSameDirectory(self) && !lease.IsSynchronizedStandby(self):
		return &apiv1.UpdateLeaseRequest{} // It marks this image as out of sync, until the agent has admitted it again.
	case isCopy, lease.FindHome(self.KeyFingerprint) != int(1-lease.HolderIndex), lease.IsSynchronized && !standby.IsSameDirectory(self):
		return nil // A copy must not take its original's addresses.
	case lease.IsSynchronized && lease.IsExpired && (!lease.AwaitsAgent || isHolderOff):
		request := &apiv1.UpdateLeaseRequest{Action: apiv1.LeaseAction_LEASE_ACTION_TAKE_OVER}
		if !file.HasPeerCopies { // Otherwise, after a rollback, each of the two homes could wait for the other's report.
			request.Standby = lease.GetHolder()
		}
		return request
	default:
		return decideAddressUpdate(standby, self)
	}
}

func decideAddressUpdate(listed, self *apiv1.StudioHome) *apiv1.UpdateLeaseRequest {
	if slices.Equal(listed.WorkerAddresses, self.WorkerAddresses) && slices.Equal(listed.PageAddresses, self.PageAddresses) {
		return nil
	}
	return &apiv1.UpdateLeaseRequest{}
}
