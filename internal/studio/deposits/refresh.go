package deposits

// A refresh needs a deposit with the pairs that the style had at the request. It waits once for their import and training, so that further
// additions cannot prolong the wait.

import (
	"context"
	"sync/atomic"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// refresh is the studio's part in one such mix.
type refresh struct {
	target slot
	cancel context.CancelFunc
	// isTrained is set once the base has the pairs. revisions holds those that the style has had since.
	isTrained atomic.Bool
	revisions map[uint64]bool
	// isUnreadable is set while the agent can make no deposit of the style, as if it were stopped. The present one then serves.
	isUnreadable bool
	// needsConfirmation is set if the coordinator takes one. confirmedDigest was confirmed in confirmedSession.
	needsConfirmation bool
	confirmedDigest   []byte
	confirmedSession  uint64
}

// followRefreshes returns needs without the refreshes whose pairs are not trained yet.
func (p *Publisher) followRefreshes(ctx context.Context, studio string, needs []*apiv1.MixSpec) (ready []*apiv1.MixSpec) {
	library, previous := p.config.Compute.Styles, p.refreshes
	p.refreshes = map[uint64]*refresh{}
	for _, spec := range needs {
		if !spec.GetRequest().GetIsRefresh() {
			ready = append(ready, spec)
			continue
		}
		followed := previous[spec.GetNumber()]
		if delete(previous, spec.GetNumber()); followed == nil {
			followed = p.startRefresh(ctx, studio, spec)
		}
		if p.refreshes[spec.GetNumber()] = followed; followed.isTrained.Load() {
			if base := library.FindBase(followed.target.Model, followed.target.Style); base != nil {
				followed.revisions[base.GetRevision()] = true
			}
			followed.revisions[library.GetLatestRevision(followed.target.Style)] = true
			followed.isUnreadable = library.IsUnusable(followed.target.Style)
			ready = append(ready, spec)
		}
	}
	for _, ended := range previous {
		ended.cancel()
	}
	return ready
}

func (p *Publisher) startRefresh(ctx context.Context, studio string, spec *apiv1.MixSpec) *refresh {
	request := spec.GetRequest()
	started := &refresh{
		target:    slot{Style: request.GetCohort()[spec.FindMember(studio)].GetStyle(), Model: request.GetModel()},
		revisions: map[uint64]bool{}, needsConfirmation: spec.GetFeatureLevel() >= 5,
	}
	ctx, started.cancel = context.WithCancel(ctx)
	p.config.Group.StartGoroutine(func() {
		waitForUpdate := func() error {
			return p.config.Compute.Styles.WaitForUpdate(ctx, started.target.Model, started.target.Style)
		}
		if waitWithinSession(ctx, p.config.Decisions, waitForUpdate) == nil {
			started.isTrained.Store(true)
			p.RequestPlan()
		}
	})
	return started
}

// waitWithinSession repeats wait until one call has run in a single synchronized session. Without one, added pairs are not admitted, so
// no import or training is pending for them.
func waitWithinSession(ctx context.Context, log *decisions.Log, wait func() error) error {
	for {
		initial, err := log.WaitUntil(ctx, func(current *policy.Policy) bool { return current.IsSynchronized })
		if err == nil {
			err = wait()
		}
		if err != nil || log.GetPolicy().Session == initial.Session {
			return err
		}
	}
}

// findConfirmation returns a listed standing deposit, and the refreshes that have yet to learn that it has their pairs.
func (p *Publisher) findConfirmation(current *policy.Policy, isDiscarded func(*apiv1.Deposit) bool) (_ *apiv1.Deposit, numbers []uint64) {
	isListed := map[string]bool{}
	for _, deposit := range p.listing.deposits {
		isListed[string(deposit.GetDigest())] = true
	}
	for _, deposit := range p.listing.deposits {
		if getSlot(deposit).Mix != 0 {
			continue
		}
		for number, followed := range p.refreshes {
			isConfirmed := followed.confirmedSession == current.Session && isListed[string(followed.confirmedDigest)]
			hasPairs := followed.revisions[deposit.GetStyleRevision()] && !isDiscarded(deposit) || followed.isUnreadable
			if followed.needsConfirmation && !isConfirmed && followed.target == getSlot(deposit) && hasPairs {
				numbers = append(numbers, number)
			}
		}
		if len(numbers) > 0 {
			return deposit, numbers[:min(len(numbers), apiv1.MaxRefreshedMixCount)]
		}
	}
	return nil, nil
}

func (p *Publisher) confirmRefreshes(ctx context.Context, current *policy.Policy, deposit *apiv1.Deposit, numbers []uint64) error {
	if err := p.config.Client.ConfirmRefreshes(ctx, current.Point.GetToken(), deposit.GetDigest(), numbers); err != nil {
		return err
	}
	for _, number := range numbers {
		p.refreshes[number].confirmedDigest, p.refreshes[number].confirmedSession = deposit.GetDigest(), current.Session
	}
	return nil
}
