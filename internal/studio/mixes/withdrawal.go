package mixes

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// withdrawalReason is what the coordinator and the cohort read. It is never built from an error, which can hold file names
// and a trainer's output.
type withdrawalReason string

const (
	reasonVetoed          withdrawalReason = "its owner vetoed the mix"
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

func (m *liveMix) findWithdrawal() withdrawal {
	if m.record.GetIsVetoed() {
		return withdrawal{reason: reasonVetoed}
	}
	if refusal := m.runner.config.Consent.DecideMix(m.spec).Refusal; refusal != "" {
		return withdrawal{reason: withdrawalReason(refusal)}
	}
	if m.getStatus().GetHasFinishedRounds() && m.memberIndex != 0 {
		return withdrawal{} // The mix needs no more training from this studio.
	}
	return m.failure
}

func (m *liveMix) withdrawFromMix(ctx context.Context, cause withdrawal) {
	m.runner.logger.Warn("leaving a mix", "mix", m.spec.GetNumber(), "reason", cause.reason, "detail", cause.detail)
	request := &apiv1.DropMembersRequest{Mix: m.spec.GetNumber(), Studios: []string{m.runner.studio}, Reason: string(cause.reason)}
	_, err := lifecycle.CallWithRetry(ctx, func() (*apiv1.Mix, error) { return m.runner.client.DropMembers(ctx, request) })
	if err != nil && ctx.Err() == nil {
		m.runner.logger.Warn("cannot leave the mix", "mix", m.spec.GetNumber(), "error", err)
	}
}
