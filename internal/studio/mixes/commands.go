package mixes

// This file holds the changes that a person makes to the studio's mixes.

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// RenameMix stores the name of a recorded mix durably.
func (r *Runner) RenameMix(number uint64, name string) error {
	err := r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		record.Name, record.RenamedUnixMs = name, max(time.Now().UnixMilli(), record.GetRenamedUnixMs()+1)
		return nil
	})
	return errors.Join(err, r.store.Sync())
}

// DeleteMix deletes an ended mix and its generator. It then waits, until ctx ends, for the coordinator to record the deletion,
// which only then outlasts the loss of the whole home. The runner repeats an unconfirmed one.
func (r *Runner) DeleteMix(ctx context.Context, number uint64) error {
	err := r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		if mix := record.GetMix(); !mix.GetStatus().GetState().IsFinal() {
			return apiv1.NewInvalidRequest("mix %q has not ended; cancel it first with `sketchmix mix cancel`",
				mix.GetSpec().GetRequest().GetId())
		}
		record.IsDeleted = true
		return nil
	})
	if err := errors.Join(err, r.store.Sync()); err != nil {
		return err
	}
	defer r.partners.RequestSweep()
	if r.sendDeletion(ctx, number) != nil {
		lifecycle.SendTrigger(r.historyTrigger)
	}
	return nil
}

// ReasonLeftConsortium begins the reason of each mix that EndLiveMixes has ended.
const ReasonLeftConsortium = "this studio left the consortium"

// EndLiveMixes durably fails all live mixes, after the studio has left the consortium. Those of other studios continue without
// it, and their records name the real outcome if it joins again.
func (r *Runner) EndLiveMixes(reason string) error {
	r.mutex.Lock()
	err := r.rewindListCursor()
	for _, mix := range r.liveMixes {
		if IsLocal(mix.spec) {
			continue
		}
		// The stored status may be old, so a mix that has the studio's head may have completed with it.
		hasSentHead := mix.record.GetDisclosure() >= apiv1.Disclosure_DISCLOSURE_STYLE
		if mix.memberIndex != 0 && mix.getMember().IsActive() && !hasSentHead {
			status := proto.CloneOf(mix.getStatus())
			status.Members[mix.memberIndex].DropReason = dropReasonLeft
			err = errors.Join(err, mix.saveStatus(status))
		}
		err = errors.Join(err, r.endMixLocallyLocked(mix, apiv1.MixState_MIX_STATE_FAILED, reason))
	}
	r.mutex.Unlock()
	return errors.Join(err, r.store.Sync(), r.partners.DeleteStyles())
}

// IsOutcomeUnknown reports whether record is of another studio's mix that EndLiveMixes has ended.
func IsOutcomeUnknown(record *storepb.MixRecord, studio string) bool {
	mix := record.GetMix()
	return mix.GetStatus().GetState() == apiv1.MixState_MIX_STATE_FAILED && mix.GetSpec().GetRequester() != studio &&
		strings.HasPrefix(mix.GetStatus().GetReason(), ReasonLeftConsortium)
}
