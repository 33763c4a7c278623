package mixes

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// sendDeletions tells the coordinator, so that the mixes stay deleted if the studio loses its whole home.
func (r *Runner) sendDeletions(ctx context.Context) error {
	return r.store.VisitMixes(func(record *storepb.MixRecord) error {
		if !record.GetIsDeleted() {
			return nil
		}
		return r.sendDeletion(ctx, record.GetMix().GetSpec().GetNumber())
	})
}

// sendDeletion does nothing unless the mix is deleted and the coordinator has yet to confirm that.
func (r *Runner) sendDeletion(ctx context.Context, number uint64) error {
	record, err := r.store.GetMix(number)
	if err != nil || !record.GetIsDeleted() || IsLocal(record.GetMix().GetSpec()) || record.GetMix().GetStatus().GetIsDeleted() {
		return err
	}
	_, err = r.client.DeleteMix(ctx, number)
	if err != nil && apiv1.FindRefusal(err).GetCode() != apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN {
		return err
	}
	return r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		record.Mix.Status.IsDeleted = true
		return nil
	})
}

// repeatLostDeletions sends the confirmed deletions that a restored or recovered coordinator lacks.
func (r *Runner) repeatLostDeletions(ctx context.Context) error {
	var specs []*apiv1.MixSpec
	err := r.store.VisitMixes(func(record *storepb.MixRecord) error {
		if spec := record.GetMix().GetSpec(); record.GetIsDeleted() && r.isRequester(spec) && !IsLocal(spec) {
			specs = append(specs, spec)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, spec := range specs {
		reported, err := r.client.GetMix(ctx, spec.GetNumber())
		if err == nil && isSameMix(spec, reported.GetSpec()) && !reported.GetStatus().GetIsDeleted() {
			_, err = r.client.DeleteMix(ctx, spec.GetNumber())
		}
		if err != nil && apiv1.FindRefusal(err).GetCode() != apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN {
			return err
		}
	}
	return nil
}
