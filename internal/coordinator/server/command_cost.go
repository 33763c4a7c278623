package server

import (
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	// visitedMixCostBytes keeps a studio's commands to about a tenth of Apply's time. journal/costly-requests.md has the measurements.
	visitedMixCostBytes = 20
	// maxStateCostBytes lets the largest command fit into a burst.
	maxStateCostBytes = writeBurstBytes / 2
)

func isConsentChange(command *statepb.Command) bool {
	return command.GetCommitDecisions() != nil || command.GetSetSharing() != nil
}

// estimateStateCost returns what command costs beyond its own size, because Apply visits the studio's stored consent or its live mixes.
func (s *Server) estimateStateCost(studioID string, command *statepb.Command) (costBytes int) {
	pause, deposit := command.GetPauseMixes(), command.GetUpload().GetHeader().GetDeposit()
	isStandingDeposit := deposit != nil && deposit.GetMix() == 0
	if pause == nil && !isConsentChange(command) && command.GetSetProfile() == nil && command.GetAddDepositKeys() == nil && !isStandingDeposit {
		return 0
	}
	_ = s.stateMachine.View(func(machine *state.Machine, _ kv.Reader) error { // It fails only until the state is loaded.
		mixCount := machine.CountLiveMixes(studioID)
		if pause != nil {
			mixCount = min(mixCount, len(pause.GetMixes()))
		}
		if costBytes = mixCount * visitedMixCostBytes; isConsentChange(command) {
			costBytes += machine.MeasureSharing(studioID)
		}
		return nil
	})
	return min(costBytes, maxStateCostBytes)
}
