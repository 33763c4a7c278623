package decisions

// This file keeps a request that has been delayed, in the network or in the agent, from undoing a later restriction.

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// ErrLateWidening refuses a widening that was sent before a restriction.
var ErrLateWidening = apiv1.NewAgentError(apiv1.AgentErrorCode_AGENT_ERROR_CODE_SHARING_CHANGED,
	"an owner has restricted something meanwhile, so nothing was saved that allows more; repeat the change")

// wideningGuard describes the log at the arrival of a request.
type wideningGuard struct {
	isOutdated    bool
	lastMissingID uint64
}

type wideningGuardKey struct{}

// GuardWidenings returns a context in which Widen fails if a restriction follows tag, a result of policy.ComputeRestrictionTag. isOutdated
// is set if one already has. The request's own restrictions must precede its call of Widen.
func (l *Log) GuardWidenings(ctx context.Context, tag string) (_ context.Context, isOutdated bool) {
	current := l.GetPolicy()
	guard := wideningGuard{isOutdated: tag != current.ComputeRestrictionTag(), lastMissingID: current.FindLastMissingID()}
	return context.WithValue(ctx, wideningGuardKey{}, guard), guard.isOutdated
}

// checkWideningGuard takes the policies from before and after the wait of Widen for the coordinator.
func checkWideningGuard(ctx context.Context, initial, current *policy.Policy) error {
	guard, isGuarded := ctx.Value(wideningGuardKey{}).(wideningGuard)
	if !isGuarded {
		return nil
	}
	missingID := current.FindLastMissingID()
	if guard.isOutdated || (missingID != 0 && missingID != guard.lastMissingID) || initial.SumRestrictionIDs() != current.SumRestrictionIDs() {
		return ErrLateWidening
	}
	return nil
}
