package mixes

// This file holds the changes that a person makes to the studio's mixes.

import (
	"context"
	"errors"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// RenameMix stores the name of a recorded mix durably.
func (r *Runner) RenameMix(number uint64, name string) error {
	err := r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		record.Name = name
		return nil
	})
	return errors.Join(err, r.store.Sync())
}

// DeleteMix deletes an ended mix and its generator.
func (r *Runner) DeleteMix(number uint64) error {
	err := r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		if mix := record.GetMix(); !mix.GetStatus().GetState().IsFinal() {
			return apiv1.NewInvalidRequest("mix %q has not ended; cancel it first with `sketchmix mix cancel`",
				mix.GetSpec().GetRequest().GetId())
		}
		return r.addDeletion(record.GetMix().GetSpec())
	})
	lifecycle.SendTrigger(r.historyTrigger)
	return errors.Join(err, r.store.Sync())
}

// VetoMix stores a veto durably and stops the mix's uploads. It returns the request that tells the coordinator, which the
// runner also sends until it is answered.
func (r *Runner) VetoMix(number uint64) (*apiv1.DropMembersRequest, error) {
	err := r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		record.IsVetoed = true
		return nil
	})
	if err := errors.Join(err, r.store.Sync()); err != nil {
		return nil, err
	}
	r.ReconcileMixes()
	return &apiv1.DropMembersRequest{Mix: number, Studios: []string{r.studio}, Reason: string(reasonVetoed)}, nil
}

// EndLiveMixes fails all live mixes, after the studio has left the consortium.
func (r *Runner) EndLiveMixes(reason string) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, mix := range r.liveMixes {
		if !IsLocal(mix.spec) {
			err = errors.Join(err, r.endLocally(mix, apiv1.MixState_MIX_STATE_FAILED, reason))
		}
	}
	return err
}

// LeaveModelMixes makes the studio leave the live mixes of a model that its owner has disabled.
func (r *Runner) LeaveModelMixes(modelName string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, mix := range r.liveMixes {
		if mix.spec.GetRequest().GetModel() == modelName {
			mix.isModelDisabled = true
			mix.reconcileWork()
		}
	}
}

// ApproveMix approves another studio's mix. If its requester's key has changed, the new key is pinned.
func (r *Runner) ApproveMix(ctx context.Context, number uint64) (*apiv1.Mix, error) {
	r.mutex.Lock()
	mix := r.liveMixes[number]
	hasKeyChanged := mix != nil && mix.hasKeyChanged()
	r.mutex.Unlock()
	if hasKeyChanged {
		if err := r.config.Keyring.PinKey(mix.spec); err != nil {
			return nil, err
		}
		r.ReconcileMixes()
	}
	return r.client.ApproveMix(ctx, number)
}
