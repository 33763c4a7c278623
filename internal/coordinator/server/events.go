package server

// This file decides what a change of a mix costs each member's downlink. See journal/link-bytes.md.

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// mixChange is the input of one event.
type mixChange struct {
	mix      *apiv1.Mix
	versions []*apiv1.Version
	// areVersionsDeferred is the field of apiv1.MixEvent.
	areVersionsDeferred bool
	// isProgressOnly is set if the member has nothing to start or to stop because of the change.
	isProgressOnly bool
}

func isSkipping(status *apiv1.MixStatus, memberIndex int) bool {
	return status.GetMembers()[memberIndex].GetRole() == apiv1.MemberRole_MEMBER_ROLE_SKIPPED
}

// hasSameConditions reports whether two statuses differ at most in the round, the roles and the counts.
func hasSameConditions(previous, next *apiv1.MixStatus) bool {
	for i, member := range next.GetMembers() {
		before := previous.GetMembers()[i]
		if member.GetDropReason() != before.GetDropReason() || member.GetPauseReason() != before.GetPauseReason() ||
			member.GetNeedsApproval() != before.GetNeedsApproval() || member.CountReplacedDeposits() != before.CountReplacedDeposits() {
			return false
		}
	}
	return previous.GetState() == next.GetState() && previous.GetHasFinishedRounds() == next.GetHasFinishedRounds() &&
		next.GetState() == apiv1.MixState_MIX_STATE_RUNNING
}

// hasSameWork reports whether a member's part in the rounds is unchanged. It learns of its own delivery from the reply.
func hasSameWork(previous, next *apiv1.MixStatus, memberIndex int) bool {
	previousRole, role := previous.GetMembers()[memberIndex].GetRole(), next.GetMembers()[memberIndex].GetRole()
	if previous.GetRound() == next.GetRound() {
		return role == previousRole || role == apiv1.MemberRole_MEMBER_ROLE_DELIVERED
	}
	return role == previousRole && isSkipping(next, memberIndex)
}

// publishStatus reads the new versions once for all members, unless they hold rows, which differ by reader.
func (m *liveMix) publishStatus(machine *state.Machine, store kv.Reader, mix *apiv1.Mix) {
	var versions []*apiv1.Version
	isReusable, previous, status := false, m.status, mix.GetStatus()
	m.status = status
	isNew, publishedVersion := previous == status, previous.GetVersion()
	isRoutine := !isNew && hasSameConditions(previous, status)
	if isNew { // A mix of deposits can be created with its version.
		publishedVersion = 0
	}
	for memberIndex, studio := range m.members {
		studio.wakeOffers(mix.GetSpec().GetNumber(), status)
		subscribers := studio.listSubscribers()
		needsNoVersions := memberIndex > 0 && mix.GetSpec().UsesDeposits()
		if len(subscribers) > 0 && !isReusable && !needsNoVersions {
			reader := versionReader{machine: machine, store: store, viewer: studio.id, remainingBytes: maxInlineVersionBytes}
			versions, isReusable = reader.readVersions(mix, publishedVersion), !reader.hasSeenRows
		}
		change := mixChange{mix: mix, versions: versions}
		// The requester needs the weights as soon as a preview head arrives.
		if hasPreview := memberIndex == 0 && !isReusable; mix.GetSpec().IsSealed() && !hasPreview {
			change.areVersionsDeferred = isSkipping(status, memberIndex)
			change.isProgressOnly = isRoutine && hasSameWork(previous, status, memberIndex)
			if change.areVersionsDeferred || isSkipping(previous, memberIndex) {
				change.versions = nil
			}
		}
		if needsNoVersions {
			change.versions, change.areVersionsDeferred = nil, true
		}
		for _, outbox := range subscribers {
			outbox.addEvent(change)
		}
	}
}

// readFirstChange returns the first event of a session for a live mix, of which the client holds heldVersion.
func (r *versionReader) readFirstChange(mix *apiv1.Mix, heldVersion uint32) mixChange {
	isSealed, status := mix.GetSpec().IsSealed(), mix.GetStatus()
	change := mixChange{mix: mix, areVersionsDeferred: isSealed && isSkipping(status, mix.GetSpec().FindMember(r.viewer))}
	change.areVersionsDeferred = change.areVersionsDeferred || mix.GetSpec().UsesDeposits() && r.viewer != mix.GetSpec().GetRequester()
	mayBeMerged := isSealed && status.GetVersion() >= heldVersion+state.MinMergedRoundCount
	if !change.areVersionsDeferred && !mayBeMerged {
		change.versions = r.readVersions(mix, heldVersion)
	}
	return change
}

// versionReader reads the versions that are small enough to travel in an event.
type versionReader struct {
	machine *state.Machine
	store   kv.Reader
	viewer  string
	// remainingBytes bounds the reads, which block Apply.
	remainingBytes int
	hasSeenRows    bool
}

// readVersions stops at the first version that is large or unreadable. The client requests the rest with GetVersions,
// which reports any error.
func (r *versionReader) readVersions(mix *apiv1.Mix, afterVersion uint32) []*apiv1.Version {
	var versions []*apiv1.Version
	for number := afterVersion; number < mix.GetStatus().GetVersion() && r.remainingBytes > 0; number++ {
		version, err := r.machine.GetVersion(r.store, r.viewer, mix.GetSpec().GetNumber(), number+1)
		if err != nil || version == nil {
			break
		}
		sizeBytes := version.SizeVT()
		r.remainingBytes -= sizeBytes
		r.hasSeenRows = r.hasSeenRows || len(version.GetUpdate()) == 0 || len(version.GetReceipt().GetPreviews()) > 0
		if sizeBytes > 2*apiv1.MaxInlineBytes {
			break
		}
		versions = append(versions, version)
	}
	return versions
}
