package mixes

// This file requests a mix of deposits together with those deposits. See journal/round-trips.md.

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/partners"
)

// CanStartMix reports whether the cluster serves StartMix.
func (r *Runner) CanStartMix() bool { return r.client.GetFeatureLevel() >= 5 }

// startMix creates the mix at the coordinator. The caller passes the prefetch, which may be nil, to releaseAtEnd.
func (r *Runner) startMix(ctx context.Context, request Request) (*apiv1.Mix, *partners.Prefetch, error) {
	// A refresh waits for its partners' confirmations, so it has no version yet.
	if request.AssumedImageSize == 0 && (!request.Mix.GetUsesDeposits() || request.Mix.GetIsRefresh() || !r.CanStartMix()) {
		mix, err := r.client.CreateMix(ctx, request.Mix)
		return mix, nil, err
	}
	prefetch := r.partners.BeginPrefetch(request.Mix)
	mix, deposits, err := r.client.StartMix(ctx, &apiv1.StartMixRequest{
		Request: request.Mix, AssumedImageSize: uint32(request.AssumedImageSize), Deposits: prefetch.ListRequests(),
		MembersWithoutDownload: prefetch.ListMembersWithoutDownload(),
	})
	if err != nil || mix.GetStatus().GetVersion() == 0 {
		prefetch.FinishDeliveries()
		prefetch.Release()
	}
	if err != nil {
		return nil, nil, err
	}
	r.group.StartGoroutine(func() {
		defer prefetch.FinishDeliveries()
		if err := deposits.Visit(r.group.GetContext(), prefetch.AddDelivery); err != nil {
			r.logger.Debug("the remaining deposits are requested one by one", "mix", mix.GetSpec().GetNumber(), "error", err)
		}
	})
	return mix, prefetch, nil
}

// releaseAtEnd releases prefetch once mix, which may be nil, is not live.
func (r *Runner) releaseAtEnd(mix *apiv1.Mix, prefetch *partners.Prefetch) {
	r.mutex.Lock()
	live := r.liveMixes[mix.GetSpec().GetNumber()]
	r.mutex.Unlock()
	if live == nil {
		prefetch.Release()
	} else {
		context.AfterFunc(live.ctx, prefetch.Release)
	}
}
