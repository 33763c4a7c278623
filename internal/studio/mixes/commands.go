package mixes

// This file holds the changes that a person makes to the studio's mixes.

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/protobuf/proto"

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

// DeleteMix deletes an ended mix and its generator. It then waits, until ctx ends, for the coordinator to record the deletion,
// which only then outlasts the loss of the whole home. The runner repeats an unconfirmed one.
func (r *Runner) DeleteMix(ctx context.Context, number uint64) error {
	err := r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		if mix := record.GetMix(); !mix.GetStatus().GetState().IsFinal() {
			return apiv1.NewInvalidRequest("mix %q has not ended; cancel it first with `sketchmix mix cancel`",
				mix.GetSpec().GetRequest().GetId())
		}
		return r.addDeletion(record.GetMix().GetSpec())
	})
	if err := errors.Join(err, r.store.Sync()); err != nil {
		return err
	}
	if r.sendDeletion(ctx, number) != nil {
		lifecycle.SendTrigger(r.historyTrigger)
	}
	return nil
}

// VetoMix stores a veto durably and stops the mix's uploads. It returns the request that tells the coordinator, which the
// runner also sends until it is answered.
func (r *Runner) VetoMix(number uint64) (*apiv1.DropMembersRequest, error) {
	err := r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		record.IsVetoed = true
		return r.updateOwnerDecisions(func(decisions ownerDecisions) { decisions.addDeparture(record.GetMix().GetSpec(), reasonVetoed) })
	})
	r.EnforceOwnerDecisions()
	if err := errors.Join(err, r.store.Sync()); err != nil {
		return nil, err
	}
	return &apiv1.DropMembersRequest{Mix: number, Studios: []string{r.studio}, Reason: string(reasonVetoed)}, nil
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
		// The stored status may be old, so a mix that has the studio's head may have completed with it. A mix whose end a
		// lost store has recorded takes its drops from the end log.
		hasSentHead := max(mix.record.GetDisclosure(), r.getLoggedDisclosure(mix.spec)) >= apiv1.Disclosure_DISCLOSURE_STYLE
		if mix.memberIndex != 0 && mix.getMember().IsActive() && !hasSentHead && r.loggedEnds[getMixKey(mix.spec)] == 0 {
			status := proto.CloneOf(mix.getStatus())
			status.Members[mix.memberIndex].DropReason = dropReasonLeft
			err = errors.Join(err, mix.saveStatus(status))
		}
		err = errors.Join(err, r.endLocally(mix, apiv1.MixState_MIX_STATE_FAILED, reason))
	}
	r.mutex.Unlock()
	return errors.Join(err, r.store.Sync())
}

// IsOutcomeUnknown reports whether record is of another studio's mix that EndLiveMixes has ended.
func IsOutcomeUnknown(record *storepb.MixRecord, studio string) bool {
	mix := record.GetMix()
	return mix.GetStatus().GetState() == apiv1.MixState_MIX_STATE_FAILED && mix.GetSpec().GetRequester() != studio &&
		strings.HasPrefix(mix.GetStatus().GetReason(), ReasonLeftConsortium)
}

// LeaveModelMixes makes the studio leave, permanently, the live mixes of a model that its owner has disabled.
func (r *Runner) LeaveModelMixes(modelName string) error {
	return r.leaveMixes(reasonModelDisabled, func(mix *liveMix) bool { return mix.getModelName() == modelName })
}

// LeaveReplacedModelMixes leaves the live mixes that have opened the copy of a model that its owner replaces. The others wait
// for the new copy.
func (r *Runner) LeaveReplacedModelMixes(modelName string) error {
	return r.leaveMixes(reasonModelOutdated, func(mix *liveMix) bool { return mix.getModelName() == modelName && mix.plan != nil })
}

func (r *Runner) leaveMixes(reason string, isSelected func(*liveMix) bool) error {
	defer r.EnforceOwnerDecisions()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.updateOwnerDecisions(func(decisions ownerDecisions) {
		for _, mix := range r.liveMixes {
			if isSelected(mix) {
				decisions.addDeparture(mix.spec, reason)
			}
		}
	})
}

// ApproveMix stores the approval of another studio's mix durably, and tells the coordinator. If the requester's key has changed,
// it needs acceptsNewKey, and pins the new key once the coordinator accepts the approval. A mix without a key pins none.
func (r *Runner) ApproveMix(ctx context.Context, number uint64, acceptsNewKey bool) (*apiv1.Mix, error) {
	defer r.ReconcileMixes()
	rekeyedSpec, err := r.storeApproval(number, acceptsNewKey)
	if err != nil {
		return nil, err
	}
	mix, err := r.client.ApproveMix(ctx, number)
	if err == nil && rekeyedSpec != nil {
		err = r.config.Keyring.PinKey(rekeyedSpec)
	}
	return mix, err
}

// storeApproval returns the mix's spec if the approval also covers a new key.
func (r *Runner) storeApproval(number uint64, acceptsNewKey bool) (*apiv1.MixSpec, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	mix := r.liveMixes[number]
	if mix == nil {
		return nil, nil
	}
	if departure, _ := mix.getOwnerDecision(); departure != "" {
		return nil, apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE,
			"studio %q has left mix %d: %s", r.studio, number, departure)
	}
	if mix.hasKeyChanged() && !acceptsNewKey && !mix.spec.IsSealed() {
		return nil, apiv1.NewInvalidRequest("mix %d has no key of %s to which the style would be encrypted, so it is not approved; ask its "+
			"owner whether an earlier release has requested it, and then use `sketchmix studio approve %[1]d --accept-new-key`",
			number, mix.spec.GetRequester())
	} else if mix.hasKeyChanged() && !acceptsNewKey {
		return nil, apiv1.NewInvalidRequest("the key of %s has changed, so mix %d is not approved; ask its owner whether it has joined "+
			"again, and then use `sketchmix studio approve %[2]d --accept-new-key`", mix.spec.GetRequester(), number)
	}
	err := r.updateOwnerDecisions(func(decisions ownerDecisions) { decisions.addApproval(mix.spec) })
	if mix.reconcileWork(); err != nil || !mix.hasKeyChanged() {
		return nil, err
	}
	return mix.spec, nil
}
