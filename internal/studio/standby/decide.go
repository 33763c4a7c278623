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
	case file.Lease.AwaitsReports && file.Lease.Homes[index].Report == nil && file.DirectoryID == directoryID:
		return RoleReporter
	case file.Report.GetIsHolder() && file.HolderDirectoryID == directoryID:
		return RoleAgent
	default:
		return RoleStandby
	}
}

// isComplete reports whether the directory of self has every confirmed write.
func isComplete(lease *apiv1.AgentLease, self *apiv1.StudioHome) bool {
	return !lease.GetAwaitsReports() &&
		(lease.GetHolder().IsSameDirectory(self) || lease.GetIsSynchronized() && lease.GetStandby().IsSameDirectory(self))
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

// decideStandbyUpdate returns the next update of a home in RoleStandby, or nil.
func decideStandbyUpdate(lease *apiv1.AgentLease, self *apiv1.StudioHome) *apiv1.UpdateLeaseRequest {
	standby := lease.GetStandby()
	switch {
	case lease.FindHome(self.KeyFingerprint) != int(1-lease.HolderIndex), lease.IsSynchronized && !standby.IsSameDirectory(self):
		return nil // A copy must not take its original's addresses.
	case lease.IsSynchronized && lease.IsExpired:
		return &apiv1.UpdateLeaseRequest{Action: apiv1.LeaseAction_LEASE_ACTION_TAKE_OVER}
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
