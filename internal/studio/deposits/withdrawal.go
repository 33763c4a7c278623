package deposits

// A task can wait for a scan, the uplink or a slow upload for any time, so the withdrawals have their own goroutine meanwhile. They do not
// cancel the task: its upload ends only if it has the withdrawn pairs, and the coordinator refuses its outdated commit point.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// followWithdrawals ends deposits as runStep would, until stop is called. It owns endedStyles and status for that time.
func (p *Publisher) followWithdrawals(ctx context.Context) (stop func()) {
	in := &inputs{styles: p.config.Compute.Styles, listed: slices.Clone(p.listing.deposits), records: maps.Clone(p.records)}
	stopped := make(chan struct{})
	var follower sync.WaitGroup
	follower.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(lifecycle.RetryInterval):
			}
			if err := p.endWithdrawnDeposits(ctx, in); err != nil {
				p.config.Logger.Debug("cannot end the withdrawn deposits", "error", err)
				if decisions.IsOutdated(err) {
					p.config.Decisions.RequestSynchronization()
				}
			}
		}
	})
	return func() {
		close(stopped)
		follower.Wait()
	}
}

// endWithdrawnDeposits updates in, and ends the deposits of its withdrawn styles.
func (p *Publisher) endWithdrawnDeposits(ctx context.Context, in *inputs) error {
	in.policy, in.isPaused, in.uncheckedStyles = p.config.Decisions.GetPolicy(), p.config.Compute.GetLimits().GetIsPaused(), p.listUncheckedStyles()
	if !in.policy.IsSynchronized || !in.policy.IsConfirmed() || len(in.listWithdrawnStyles()) == 0 {
		return nil
	}
	response, err := p.config.Client.ListDeposits(ctx) // A commit since the last listing may have ended them.
	if err != nil {
		return err
	}
	in.listed = response.GetDeposits()
	if withdrawn := in.listWithdrawnStyles(); len(withdrawn) > 0 {
		if err := p.config.Decisions.EndDeposits(ctx, in.policy.Point, withdrawn); err != nil {
			return err
		}
		p.endedStyles = append(p.endedStyles, withdrawn...)
		in.listed = slices.DeleteFunc(in.listed, func(deposit *apiv1.Deposit) bool { return slices.Contains(withdrawn, getSlot(deposit).Style) })
	}
	p.status.Store(new(slices.DeleteFunc(slices.Clone(p.ListDeposits()), func(shown *apiv1.StyleDeposit) bool {
		return !slices.ContainsFunc(in.listed, func(deposit *apiv1.Deposit) bool {
			return getSlot(deposit) == slot{Style: shown.GetStyle(), Model: shown.GetModel()}
		})
	})))
	return nil
}

// listUncheckedStyles returns inputs.uncheckedStyles.
func (p *Publisher) listUncheckedStyles() []string {
	unchecked := p.config.Compute.Styles.ListUncheckedStyles()
	p.endedStyles = slices.DeleteFunc(p.endedStyles, func(style string) bool { return !slices.Contains(unchecked, style) })
	return slices.DeleteFunc(unchecked, func(style string) bool { return slices.Contains(p.endedStyles, style) })
}
