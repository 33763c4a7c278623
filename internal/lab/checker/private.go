package checker

import "slices"

func (m *mixChecker) findPrivateRequester() {
	for _, current := range m.statuses {
		for index, member := range current.Status.GetMembers() {
			switch {
			case member.GetIsPrivate() && (index > 0 || !m.spec.GetRequest().GetAllowsPrivateRequester()):
				m.reportViolation(RuleBelowQuorum, []*event{current}, "member %d is private, which the request does not allow", index)
			case member.GetIsPrivate() && m.firstPrivateStatus == nil:
				m.firstPrivateStatus = current
			case index == 0 && !member.GetIsPrivate() && m.index.formatVersions[current.Source] >= 4:
				m.firstPrivateVersion = max(m.firstPrivateVersion, current.Status.GetVersion()+1)
			}
		}
	}
}

// mayBePrivate reports whether a member can have been private when the round that creates version closed.
func (m *mixChecker) mayBePrivate(memberIndex int, version uint32) bool {
	return memberIndex == 0 && m.firstPrivateStatus != nil && version >= m.firstPrivateVersion
}

// showsContributing reports whether a status proves that a member contributes. A record below format version 4 lacks is_private.
func (m *mixChecker) showsContributing(current *event, memberIndex int) bool {
	members := current.Status.GetMembers()
	return memberIndex < len(members) && members[memberIndex].IsContributing() &&
		(m.index.formatVersions[current.Source] >= 4 || !m.mayBePrivate(memberIndex, current.Status.GetVersion()+1))
}

// checkPrivateRequester checks that no upload of a requester follows a status which shows it as private: none is on a later
// version, and none that starts later is accepted.
func (m *mixChecker) checkPrivateRequester() {
	if private := m.firstPrivateStatus; private != nil && private.Status.GetVersion() == 0 && m.spec.UsesDeposits() {
		if version := m.findReceipt(1); version != nil && findContribution(version.Receipt, 0) != nil {
			m.reportViolation(RuleDisclosure, []*event{private, version}, "version 1 has a deposit of the private requester")
		}
	}
	for _, delta := range m.uploads {
		if m.firstPrivateStatus == nil || delta.studio != m.spec.GetRequester() || delta.start == nil {
			continue
		}
		if index := slices.IndexFunc(m.statuses, func(read *event) bool {
			members := read.Status.GetMembers()
			return len(members) > 0 && members[0].GetIsPrivate() &&
				(delta.baseVersion > read.Status.GetVersion() || delta.ack != nil && m.isBefore(read, delta.start.Source, delta.start.TimeNs))
		}); index >= 0 {
			m.reportViolation(RuleDisclosure, []*event{m.statuses[index], delta.start},
				"the private requester %s uploaded to round %d", delta.studio, delta.round)
		}
	}
}
