package state

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// AuditIndex derives facts about studios from the audit events, which every release keeps forever. It reads each event once.
// Its zero value is empty, and it is safe for concurrent use with the states of one cluster.
type AuditIndex struct {
	mutex         sync.Mutex // guards the fields below
	eventCount    uint64
	restoreUnixMs int64
	studios       map[string]auditedStudio
	// epochUnixMs identifies the latest restore or rollback. A rollback can renumber events, so the index is then rebuilt.
	epochUnixMs int64
}

type auditedStudio struct {
	removalUnixMs, joinUnixMs int64
	keyFingerprints           [][]byte
	removedHomeKeys           [][]byte
	// enrollmentUnixMs is StudioHistory.enrollment_unix_ms.
	enrollmentUnixMs *int64
	// isFirstKeyRemoved is set from the removal of the first home until the JOIN of its successor, which is the next event.
	isFirstKeyRemoved bool
	// inviter has made the studio's unused invitation. It is empty at feature level 1.
	inviter                     string
	isInvited, isInviterRevoked bool
}

func (x *AuditIndex) addNewEventsLocked(machine *Machine, store kv.Reader) error {
	epoch, err := readRecord[statepb.StartEpoch](store, newKey(lastRestorePrefix))
	if err != nil {
		return err
	}
	if x.studios == nil || x.epochUnixMs != epoch.GetUnixMs() {
		x.eventCount, x.restoreUnixMs, x.studios, x.epochUnixMs = 0, 0, map[string]auditedStudio{}, epoch.GetUnixMs()
	}
	events, err := machine.ListAuditEvents(store, x.eventCount, math.MaxInt)
	for _, event := range events {
		x.eventCount = event.Number
		x.addEventLocked(event)
	}
	return err
}

func (x *AuditIndex) addEventLocked(event *apiv1.AuditEvent) {
	subject := x.studios[event.Subject]
	switch event.Action {
	case apiv1.AuditAction_AUDIT_ACTION_RESTORE:
		x.restoreUnixMs = event.UnixMs
	case apiv1.AuditAction_AUDIT_ACTION_INVITE:
		subject.inviter, subject.isInvited, subject.isInviterRevoked = event.Administrator, true, false
		x.studios[event.Subject] = subject
	case apiv1.AuditAction_AUDIT_ACTION_JOIN:
		joined := auditedStudio{removalUnixMs: subject.removalUnixMs, keyFingerprints: append(subject.keyFingerprints, event.KeyFingerprint)}
		if joined.removedHomeKeys = subject.removedHomeKeys; event.UnixMs != x.restoreUnixMs {
			joined.joinUnixMs = event.UnixMs
		}
		if subject.isFirstKeyRemoved {
			joined.enrollmentUnixMs = cmp.Or(subject.enrollmentUnixMs, new(subject.joinUnixMs))
		}
		x.studios[event.Subject] = joined
	case apiv1.AuditAction_AUDIT_ACTION_REMOVE_STANDBY:
		subject.removedHomeKeys = UniteRemovedHomeKeys(subject.removedHomeKeys, [][]byte{event.KeyFingerprint})
		keyCount := len(subject.keyFingerprints)
		subject.isFirstKeyRemoved = keyCount > 0 && bytes.Equal(subject.keyFingerprints[keyCount-1], event.KeyFingerprint)
		x.studios[event.Subject] = subject
	case apiv1.AuditAction_AUDIT_ACTION_REMOVE, apiv1.AuditAction_AUDIT_ACTION_LEAVE:
		// The time increases with each removal, also if a clock was set back.
		x.studios[event.Subject] = auditedStudio{
			removalUnixMs: max(event.UnixMs, subject.removalUnixMs+1), keyFingerprints: subject.keyFingerprints,
		}
	case apiv1.AuditAction_AUDIT_ACTION_REVOKE_CERTIFICATE:
		for studioID, invited := range x.studios {
			if invited.isInvited && revokesInviter(event.Subject, invited.inviter) {
				invited.isInviterRevoked = true
				x.studios[studioID] = invited
			}
		}
	default:
	}
}

// CheckInviter refuses the studio's invitation if its administrator has been revoked since.
func (x *AuditIndex) CheckInviter(machine *Machine, store kv.Reader, studioID string) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if err := x.addNewEventsLocked(machine, store); err != nil || !x.studios[studioID].isInviterRevoked {
		return err
	}
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID,
		"the invitation for studio %q has ended with the revocation of an administrator; ask for a new one", studioID)
}

// ListUninvitedStudios returns those of studios that have neither a key nor an invitation that is valid at unixMs.
func (x *AuditIndex) ListUninvitedStudios(
	machine *Machine, store kv.Reader, studios []*apiv1.Studio, unixMs int64,
) (studioIDs []string, err error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	err = x.addNewEventsLocked(machine, store)
	for _, listed := range studios {
		if len(listed.KeyFingerprint) == 0 &&
			(machine.studios[listed.Id].Invitation.GetExpiresUnixMs() <= unixMs || x.studios[listed.Id].isInviterRevoked) {
			studioIDs = append(studioIDs, listed.Id)
		}
	}
	slices.Sort(studioIDs)
	return studioIDs, err
}

// copyStudios lets its caller yield the state's lock, which would deadlock under the mutex.
func (x *AuditIndex) copyStudios(machine *Machine, store kv.Reader) (map[string]auditedStudio, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	err := x.addNewEventsLocked(machine, store)
	return maps.Clone(x.studios), err
}

// GetRoster is Machine.GetRoster with the times of the studios' histories. AddStyleHolders completes it. If it has yielded the
// lock to a command for which IsMixTraffic is false, the result is of no single state and must be discarded.
func (x *AuditIndex) GetRoster(machine *Machine, store kv.Reader) (*apiv1.Roster, error) {
	roster, err := machine.GetRoster(store)
	if err != nil {
		return nil, err
	}
	studios, err := x.copyStudios(machine, store)
	if err != nil {
		return nil, err
	}
	if roster.FormatVersion = apiv1.RosterFormatVersion; !machine.HasLevel4() {
		roster.FormatVersion = 2 // The previous release can still read it.
	}
	for studioID, audited := range studios {
		if err := YieldLock(store); err != nil {
			return nil, err
		}
		history := roster.GetOrAddHistory(studioID)
		history.RemovalUnixMs, history.JoinUnixMs = audited.removalUnixMs, audited.joinUnixMs
		if audited.enrollmentUnixMs != nil {
			history.EnrollmentUnixMs = new(*audited.enrollmentUnixMs)
		}
		history.KeyFingerprints = slices.Clone(audited.keyFingerprints)
	}
	for _, member := range roster.Studios {
		// Below feature level 5, only the audit events have recorded a removal.
		removedKeys := UniteRemovedHomeKeys(studios[member.Id].removedHomeKeys, machine.studios[member.Id].RemovedHomeKeys)
		if len(removedKeys) > 0 && machine.HasLevel5() {
			roster.GetOrAddHistory(member.Id).RemovedHomeKeys = removedKeys
		}
		if member.IsRemoved { // The field is present even if it is empty.
			roster.GetOrAddHistory(member.Id).RemovedKeyFingerprint = append([]byte{}, machine.studios[member.Id].RemovedKeyFingerprint...)
		}
	}
	return roster, machine.addCommittedLogs(store, roster)
}
