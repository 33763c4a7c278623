package state

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// GetInstance returns the agent process that acts as the studio, or 0.
func (m *Machine) GetInstance(studioID string) uint64 {
	if found := m.studios[studioID]; found != nil {
		return found.Instance
	}
	return 0
}

// checkInstance refuses a command of an agent that another one has replaced.
func (m *Machine) checkInstance(command *statepb.Command) error {
	if command.Instance == 0 {
		return nil
	}
	if acting := m.GetInstance(command.Studio); acting != 0 && acting != command.Instance {
		return apiv1.NewFencedRefusal(command.Studio)
	}
	return nil
}

// claimInstance lets a restarted agent replace its predecessor at once. Any other agent, such as one that was restored
// from a backup, must wait until the studio is offline.
func (t *transaction) claimInstance(command *statepb.Command, result *Result) error {
	claimant, err := t.findEnrolledStudio(command.Studio)
	if err != nil || claimant.Instance == command.Instance {
		return err
	}
	isSuccessor := slices.Contains(command.GetClaimInstance().Predecessors, claimant.Instance)
	if result.IsFenced = claimant.Instance != 0 && claimant.Studio.IsOnline && !isSuccessor; result.IsFenced {
		claimant.Studio.InstanceConflictUnixMs = t.globals.LastTick.GetUnixMs()
		t.markStudioDirty(claimant)
		return nil
	}
	claimant.Instance = command.Instance
	t.recordContact(claimant)
	t.rekeyedStudios = append(t.rekeyedStudios, command.Studio)
	return nil
}
