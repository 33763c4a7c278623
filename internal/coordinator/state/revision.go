package state

import (
	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// GetRevision returns the administration revision of a studio, or that of the settings if studioID is empty.
func (m *Machine) GetRevision(studioID string) uint64 {
	if found := m.studios[studioID]; found != nil {
		return found.AdministrationRevision
	} else if studioID == "" {
		return m.globals.SettingsRevision
	}
	return 0
}

// applyAtRevision is applyCommand with the check of command.BaseRevision. The revision increases even if the command
// changes nothing else, so that no earlier request can apply after a successful one.
func (t *transaction) applyAtRevision(command *statepb.Command, result *Result) error {
	if err := t.checkRevocationSequence(command); err != nil {
		return err
	}
	if command.BaseRevision == nil {
		return t.applyCommand(command, result)
	}
	if revision := t.GetRevision(command.Studio); revision != *command.BaseRevision {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, "base_revision is %d, expected %d; read it again",
			*command.BaseRevision, revision)
	}
	if err := t.applyCommand(command, result); err != nil {
		return err
	}
	if changed := t.studios[command.Studio]; changed != nil {
		changed.AdministrationRevision++
		t.markStudioDirty(changed)
	} else {
		t.globals.SettingsRevision++
	}
	return nil
}
