package decisions

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// EndDeposits ends the deposits of styles unless the commit point has changed since base, which is that of a confirmed policy. It
// adds no record: what a home cannot check is no decision of the owner, so it makes no other home stale and changes no digest.
func (l *Log) EndDeposits(ctx context.Context, base *apiv1.CommitPoint, styles []string) error {
	if err := l.exchange.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.notifyChange()
	defer l.exchange.Release(1)
	ctx, cancel := context.WithTimeout(ctx, ConfirmationTimeout)
	defer cancel()
	return l.commitRequest(ctx, base, &apiv1.CommitDecisionsRequest{Sharing: base.GetSharing(), Digests: base.GetLog().GetDigests(), WithdrawnStyles: styles})
}

// ConfirmLease fails unless the studio's other home had not taken over before the call.
func (l *Log) ConfirmLease(ctx context.Context) error {
	if l.config.ConfirmLease == nil {
		return nil
	}
	return l.config.ConfirmLease(ctx)
}
