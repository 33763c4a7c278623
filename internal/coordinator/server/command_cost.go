package server

import (
	"cmp"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	// visitedMixCostBytes keeps a studio's commands to about a tenth of Apply's time. journal/costly-requests.md has the measurements.
	visitedMixCostBytes = 20
	// listBytesPerCostByte does the same for the lists of deposits that a command decodes and writes.
	listBytesPerCostByte = 16
	// consentBytesPerCostByte does the same for the members' consents, which a request for a mix searches.
	consentBytesPerCostByte = 8
	// lostReuseCostBytes does the same for a reported reuse, for which Apply reads a mix and an entry of each member.
	lostReuseCostBytes = 200
	// maxStateCostBytes lets the largest command fit into a burst.
	maxStateCostBytes = writeBurstBytes / 2
)

func isConsentChange(command *statepb.Command) bool {
	return command.GetCommitDecisions() != nil || command.GetSetSharing() != nil
}

// estimateStateCost returns what command costs beyond its own size, because Apply visits the studio's stored consent, its live mixes,
// lists of deposits, the consents of a cohort, or the mixes that a report names.
func (s *Server) estimateStateCost(studioID string, command *statepb.Command) (costBytes int) {
	pause, deposit := command.GetPauseMixes(), command.GetUpload().GetHeader().GetDeposit()
	isStandingDeposit := deposit != nil && deposit.GetMix() == 0
	visitsMixes := pause != nil || isConsentChange(command) || command.GetSetProfile() != nil || command.GetAddDepositKeys() != nil || isStandingDeposit
	mixNumber := cmp.Or(command.GetRecordDelivery().GetMix(), command.GetCompleteMix().GetMix())
	readsDeposits := mixNumber != 0 || deposit != nil || isConsentChange(command) || command.GetAddDepositKeys() != nil
	created := command.GetCreateMix()
	for _, mix := range command.GetReportLostMixes().GetMixes() {
		costBytes += len(mix.GetUsage().GetReusingMixes()) * lostReuseCostBytes
	}
	if !visitsMixes && !readsDeposits && created == nil {
		return min(costBytes, maxStateCostBytes)
	}
	_ = s.stateMachine.View(func(machine *state.Machine, store kv.Reader) error { // It fails only until the state is loaded.
		mixCount := machine.CountLiveMixes(studioID)
		if pause != nil {
			mixCount = min(mixCount, len(pause.GetMixes()))
		}
		if visitsMixes {
			costBytes = mixCount * visitedMixCostBytes
		}
		if readsDeposits {
			costBytes += machine.MeasureDepositLists(store, studioID, mixNumber) / listBytesPerCostByte
		}
		for _, share := range created.GetCohort()[:min(len(created.GetCohort()), apiv1.MaxCohortSize)] {
			costBytes += machine.MeasureSharing(share.GetStudio()) / consentBytesPerCostByte
			if created.GetUsesDeposits() {
				costBytes += machine.MeasureDepositLists(store, share.GetStudio(), 0) / listBytesPerCostByte
			}
		}
		if isConsentChange(command) {
			costBytes += machine.MeasureSharing(studioID)
		}
		return nil
	})
	return min(costBytes, maxStateCostBytes)
}
