package state

import "github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"

// IsMixTraffic reports whether command can change nothing in the roster but its time, its mix number and the style holders, and no
// witness. A command that is missing here only costs time.
func (m *Machine) IsMixTraffic(command *statepb.Command) bool {
	switch command.GetOperation().(type) {
	case *statepb.Command_Upload, *statepb.Command_Claim, *statepb.Command_ReleaseClaim, *statepb.Command_Skip,
		*statepb.Command_CreateMix, *statepb.Command_CancelMix, *statepb.Command_ApproveMix, *statepb.Command_CompleteMix,
		*statepb.Command_PauseMixes, *statepb.Command_RecordDelivery, *statepb.Command_AddDepositKeys, *statepb.Command_SetProfile,
		*statepb.Command_ReportUse, *statepb.Command_ReportAgent:
		return true
	}
	return m.isPeriodicCommand(command)
}
