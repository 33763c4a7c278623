package apiv1

import (
	"bytes"
	"cmp"
	"slices"
)

// NoInstance fences every process of a studio whose lease is not held. An agent's instance is odd.
const NoInstance = 2

// HasStandby reports whether the studio has two homes. l may be nil.
func (l *AgentLease) HasStandby() bool { return len(l.GetHomes()) == 2 }

// FindHome returns the index of the home with a key, or -1.
func (l *AgentLease) FindHome(keyFingerprint []byte) int {
	return slices.IndexFunc(l.GetHomes(), func(home *StudioHome) bool { return bytes.Equal(home.GetKeyFingerprint(), keyFingerprint) })
}

// GetHolder returns nil for a studio without a standby.
func (l *AgentLease) GetHolder() *StudioHome { return l.getHome(l.GetHolderIndex()) }

// GetStandby returns nil for a studio without one.
func (l *AgentLease) GetStandby() *StudioHome { return l.getHome(1 - l.GetHolderIndex()) }

func (l *AgentLease) getHome(index uint32) *StudioHome {
	if !l.HasStandby() || index > 1 {
		return nil
	}
	return l.Homes[index]
}

// IsSameDirectory reports whether other is the home h, and no copy of it.
func (h *StudioHome) IsSameDirectory(other *StudioHome) bool {
	return h != nil && bytes.Equal(h.KeyFingerprint, other.GetKeyFingerprint()) && h.DirectoryId == other.GetDirectoryId()
}

// IsSynchronizedStandby reports whether home is the synchronized directory, and no earlier image of it.
func (l *AgentLease) IsSynchronizedStandby(home *StudioHome) bool {
	return l.GetIsSynchronized() && l.GetStandby().IsSameDirectory(home) && home.WriteSequence >= l.GetStandby().WriteSequence
}

// HasRemovedKey reports whether keyFingerprint is in RemovedHomeKeys.
func (l *AgentLease) HasRemovedKey(keyFingerprint []byte) bool {
	return slices.ContainsFunc(l.GetRemovedHomeKeys(), func(removed []byte) bool { return bytes.Equal(removed, keyFingerprint) })
}

// ApplyUpdate returns the lease after request, or a refusal. The caller has checked the generation and the counter, and has set
// request.Caller.KeyFingerprint. The result shares no memory with its arguments, and its IsExpired is undefined.
func (l *AgentLease) ApplyUpdate(request *UpdateLeaseRequest) (*AgentLease, error) {
	next, request := l.CloneVT(), request.CloneVT()
	if request.GetAction() == LeaseAction_LEASE_ACTION_REPEAT_HOMES {
		return l.repeatHomes(request.Caller, request.Standby)
	}
	caller, isActing := request.GetCaller(), request.GetInstance() != 0 && request.GetInstance() == l.GetInstance()
	if request.GetAction() == LeaseAction_LEASE_ACTION_ADD_STANDBY && isActing && !l.HasStandby() {
		next.Homes = []*StudioHome{caller, request.GetStandby()}
	} else if !l.HasStandby() {
		return nil, NewInvalidRequest("the studio has no standby, or another process acts as its agent")
	}
	index := next.FindHome(caller.GetKeyFingerprint())
	if index < 0 {
		return nil, NewRefusal(RefusalCode_REFUSAL_CODE_NOT_PERMITTED, "the caller's key is that of neither home")
	}
	stored := next.Homes[index]
	stored.Name, stored.WorkerAddresses, stored.PageAddresses = caller.Name, caller.WorkerAddresses, caller.PageAddresses
	isPermitted := isActing
	switch request.GetAction() {
	case LeaseAction_LEASE_ACTION_UNSPECIFIED:
		if isPermitted = true; l.IsSynchronized && l.GetStandby().IsSameDirectory(caller) {
			next.IsSynchronized, stored.WriteSequence = l.IsSynchronizedStandby(caller), max(stored.WriteSequence, caller.WriteSequence)
		}
	case LeaseAction_LEASE_ACTION_ACQUIRE:
		isPermitted = !l.AwaitsReports && l.GetHolder().IsSameDirectory(caller) && request.Instance != 0 &&
			(l.IsExpired || slices.Contains(request.Predecessors, l.Instance))
		next.Instance, next.AwaitsAgent = request.Instance, false
	case LeaseAction_LEASE_ACTION_TAKE_OVER, LeaseAction_LEASE_ACTION_PROMOTE:
		isPermitted = l.IsExpired && (request.Action == LeaseAction_LEASE_ACTION_PROMOTE || l.IsSynchronizedStandby(caller))
		stored.DirectoryId, stored.Report = caller.DirectoryId, caller.Report
		next.LacksReports = l.LacksReports || l.AwaitsReports
		next.setHolder(index)
		// A home that takes the lease back keeps it, so that two homes with slow starts do not alternate.
		next.AwaitsAgent = request.Action == LeaseAction_LEASE_ACTION_TAKE_OVER && request.Standby != nil && !l.AwaitsAgent
		next.IsSynchronized = next.AwaitsAgent
	case LeaseAction_LEASE_ACTION_REPORT:
		isPermitted = l.AwaitsReports && caller.Report != nil
		stored.DirectoryId, stored.Report = caller.DirectoryId, caller.Report
		if other := next.Homes[1-index]; other.Report == nil {
			other.DirectoryId = cmp.Or(request.Standby.GetDirectoryId(), other.DirectoryId)
		}
		next.resolveReports(request.RequiresHolderReport)
	case LeaseAction_LEASE_ACTION_RELEASE:
		next.Instance = 0
	case LeaseAction_LEASE_ACTION_SET_SYNCHRONIZED:
		next.GetStandby().DirectoryId, next.IsSynchronized = request.Standby.GetDirectoryId(), request.Standby.GetDirectoryId() != 0
		next.LacksReports = l.LacksReports && !next.IsSynchronized
	case LeaseAction_LEASE_ACTION_ADD_STANDBY:
		isPermitted = !l.HasStandby()
	case LeaseAction_LEASE_ACTION_REMOVE_STANDBY:
		next = &AgentLease{Generation: l.Generation, Counter: l.Counter, Instance: l.Instance}
	default:
		return nil, NewInvalidRequest("action is %d, which is unknown", request.Action)
	}
	if !isPermitted {
		return nil, NewRefusal(RefusalCode_REFUSAL_CODE_NOT_PERMITTED,
			"home %q may not make the update %v in the present state of the lease", caller.Name, request.Action)
	}
	next.Counter++
	return next, nil
}

// repeatHomes applies LEASE_ACTION_REPEAT_HOMES. other may be nil.
func (l *AgentLease) repeatHomes(caller, other *StudioHome) (*AgentLease, error) {
	if l.HasStandby() && (!l.AwaitsReports && !l.LacksReports || l.FindHome(caller.GetKeyFingerprint()) < 0) {
		return nil, NewRefusal(RefusalCode_REFUSAL_CODE_NOT_PERMITTED, "home %q may not replace the homes of a lease that has a holder", caller.GetName())
	}
	next := &AgentLease{Generation: l.Generation, Counter: max(l.Counter, caller.GetReport().GetCounter()) + 1}
	if other != nil {
		caller.Report, other.Report = nil, nil
		next.Homes, next.AwaitsReports = []*StudioHome{caller, other}, true
	}
	return next, nil
}

// setHolder leaves the lease without a process, and the other home out of sync.
func (l *AgentLease) setHolder(index int) {
	l.HolderIndex, l.Instance, l.IsSynchronized, l.AwaitsReports, l.AwaitsAgent = uint32(index), 0, false, false, false
	for _, home := range l.Homes {
		l.Counter, home.Report = max(l.Counter, home.Report.GetCounter()), nil
	}
}

// FindReportedHolder returns the holder that the report with the higher counter names. directoryID is 0 if that is unknown, as
// without any report. The lease must have two homes.
func (l *AgentLease) FindReportedHolder() (index int, directoryID uint64) {
	if l.Homes[1].Report.GetCounter() > l.Homes[0].Report.GetCounter() {
		index = 1
	}
	latest := l.Homes[index].Report
	if !latest.GetIsHolder() {
		index = 1 - index
	}
	return index, latest.GetHolderDirectoryId()
}

func (l *AgentLease) resolveReports(requiresHolderReport bool) {
	if l.Homes[0].Report == nil || l.Homes[1].Report == nil {
		return
	}
	index, directoryID := l.FindReportedHolder()
	if directoryID = cmp.Or(directoryID, l.Homes[index].DirectoryId); directoryID == l.Homes[index].DirectoryId || !requiresHolderReport {
		l.Homes[index].DirectoryId = directoryID
		l.setHolder(index)
	}
}
