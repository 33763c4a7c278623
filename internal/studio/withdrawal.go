package studio

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// withdrawalReason is what the coordinator and the cohort read. It is never built from an error, which can hold file names
// and a trainer's output.
type withdrawalReason string

const (
	reasonVetoed          withdrawalReason = "its owner vetoed the mix"
	reasonNotShared       withdrawalReason = "it does not share its style with "
	reasonModelDisabled   withdrawalReason = "its owner disabled the model"
	reasonModelNotEnabled withdrawalReason = "the model is not enabled there; see `sketchmix studio model enable` and `sketchmix studio run --models`"
	reasonModelDiffers    withdrawalReason = "its model differs from the coordinator's; it needs the consortium's release of sketchmix"
	reasonUnusableData    withdrawalReason = "its data set is unreadable or has too few distinct sketches; see `sketchmix dataset check`"
	reasonNotPretrained   withdrawalReason = "its base generator is not pretrained yet"
	reasonInvalidVersion  withdrawalReason = "it received a version that does not verify"
	reasonWorkFailed      withdrawalReason = "its training failed; its agent's log has the error"
)

// withdrawal is why the studio leaves a mix. The zero value means that it stays. detail goes only to the agent's log.
type withdrawal struct {
	reason withdrawalReason
	detail string
}

// findWithdrawal applies the consent only to other studios' mixes: no other member is served the requester's row.
func (m *liveMix) findWithdrawal() withdrawal {
	if m.record.GetIsVetoed() {
		return withdrawal{reason: reasonVetoed}
	}
	if studio := m.agent.consent.sharing.FindForbiddenStudio(m.agent.studio, m.spec.GetRequest().GetCohort()); studio != "" && m.memberIndex != 0 {
		return withdrawal{reason: reasonNotShared + withdrawalReason(studio)}
	}
	if m.getStatus().GetHasFinishedRounds() && m.memberIndex != 0 {
		return withdrawal{} // The mix needs no more training from this studio.
	}
	switch data := m.agent.catalog.getData(); {
	case data.isPretrained || m.failure.reason != "":
		return m.failure
	case data.problem != "":
		return withdrawal{reasonUnusableData, data.problem}
	default:
		return withdrawal{reason: reasonNotPretrained}
	}
}

func (m *liveMix) withdrawFromMix(ctx context.Context, cause withdrawal) {
	m.agent.logger.Warn("leaving a mix", "mix", m.spec.GetNumber(), "reason", cause.reason, "detail", cause.detail)
	request := &apiv1.DropMembersRequest{Mix: m.spec.GetNumber(), Studios: []string{m.agent.studio}, Reason: string(cause.reason)}
	_, err := callWithRetry(ctx, func() (*apiv1.Mix, error) { return m.agent.client.DropMembers(ctx, request) })
	if err != nil && ctx.Err() == nil {
		m.agent.logger.Warn("cannot leave the mix", "mix", m.spec.GetNumber(), "error", err)
	}
}
