package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// GetInstance returns the only agent process that may act as the studio, or 0 if any may.
func (m *Machine) GetInstance(studioID string) uint64 {
	switch found := m.studios[studioID]; {
	case found == nil:
		return 0
	case found.Lease.HasStandby():
		return cmp.Or(found.Instance, apiv1.NoInstance)
	default:
		return found.Instance
	}
}

// GetLastHeardMs returns the logical time at which the studio was last heard, or 0.
func (m *Machine) GetLastHeardMs(studioID string) uint64 {
	if found := m.studios[studioID]; found != nil {
		return found.LastHeardMs
	}
	return 0
}

// GetKeyPrefix returns the Command.key_prefix of a key's fingerprint.
func GetKeyPrefix(fingerprint []byte) uint64 {
	var prefix [8]byte
	copy(prefix[:], fingerprint)
	return binary.BigEndian.Uint64(prefix[:])
}

// checkKey refuses a command of a replaced key, which a lagging node has still admitted.
func (m *Machine) checkKey(command *statepb.Command) error {
	if command.KeyPrefix == 0 || !m.HasLevel3() {
		return nil
	}
	if caller := m.studios[command.Studio]; caller.isEnrolled() && GetKeyPrefix(caller.Studio.KeyFingerprint) != command.KeyPrefix &&
		GetKeyPrefix(caller.getSecondKey()) != command.KeyPrefix {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED,
			"the key of studio %q was revoked or replaced", command.Studio)
	}
	return nil
}

// checkInstance refuses a command of an agent or a key that another one has replaced.
func (m *Machine) checkInstance(command *statepb.Command) error {
	if err := m.checkKey(command); err != nil {
		return err
	}
	if caller := m.studios[command.Studio]; command.Instance == 0 && (caller == nil || !caller.Lease.HasStandby() || !m.needsLease(command)) {
		return nil
	}
	if acting := m.GetInstance(command.Studio); acting != 0 && acting != command.Instance {
		return apiv1.NewFencedRefusal(command.Studio)
	}
	return nil
}

// claimInstance lets a restarted agent replace its predecessor at once. Any other agent, such as one that was restored
// from a backup, must wait until the studio is offline. With a standby, only updateLease changes the agent.
func (t *transaction) claimInstance(command *statepb.Command, result *Result) error {
	claimant, err := t.findEnrolledStudio(command.Studio)
	if err = cmp.Or(err, t.checkKey(command)); err != nil || claimant.Instance == command.Instance {
		return err
	}
	if result.IsFenced = claimant.Lease.HasStandby(); result.IsFenced {
		return nil
	}
	claim := command.GetClaimInstance()
	hasOtherInstance := claimant.Instance != 0 && !slices.Contains(claim.Predecessors, claimant.Instance)
	isOutdated := t.HasLevel3() && claim.ObservedInstance != nil && *claim.ObservedInstance != claimant.Instance
	if result.IsFenced = hasOtherInstance && isOutdated; result.IsFenced {
		return nil
	}
	if result.IsFenced = hasOtherInstance && claimant.Studio.IsOnline; result.IsFenced {
		claimant.Studio.InstanceConflictUnixMs = t.globals.LastTick.GetUnixMs()
		t.markStudioDirty(claimant)
		return nil
	}
	claimant.Instance = command.Instance
	t.recordContact(claimant)
	t.rekeyedStudios = append(t.rekeyedStudios, command.Studio)
	return nil
}
