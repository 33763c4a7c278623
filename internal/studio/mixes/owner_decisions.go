package mixes

// This file applies the owner's decisions to the live mixes, whatever the coordinator reports.

import (
	"context"
	"errors"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// EventApprovalRequested is the kind of the event that asks the owner to approve a mix.
const EventApprovalRequested = "approval_requested"

func (r *Runner) getPolicy() *policy.Policy { return r.config.Decisions.GetPolicy() }

// listLiveSpecs returns the specs of the live mixes for which isSelected, which is called with the mutex held, is true.
func (r *Runner) listLiveSpecs(isSelected func(*liveMix) bool) (specs []*apiv1.MixSpec) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, mix := range r.liveMixes {
		if isSelected(mix) {
			specs = append(specs, mix.spec)
		}
	}
	return specs
}

// ListActiveMixes returns the mixes that a restriction of the consent can affect.
func (r *Runner) ListActiveMixes() (active []policy.LiveMix) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, mix := range r.liveMixes {
		if !IsLocal(mix.spec) && mix.getMember().IsActive() {
			// The replacement of an ended deposit needs the approval, so a mix of deposits is never exempt.
			active = append(active, policy.LiveMix{
				Spec: mix.spec, OwnStyles: mix.record.GetOwnStyles(), HasDeliveredDelta: mix.hasDeliveredDelta() && !mix.spec.UsesDeposits(),
			})
		}
	}
	return active
}

// hasDeliveredDelta requires both records to agree: the studio's also counts an upload that still waits for a connection.
func (m *liveMix) hasDeliveredDelta() bool {
	member := m.getMember()
	return m.record.GetDisclosure() >= apiv1.Disclosure_DISCLOSURE_DELTAS &&
		(member.GetContributionCount() > 0 || member.GetRole() == apiv1.MemberRole_MEMBER_ROLE_DELIVERED)
}

// hasKeyChanged exempts an unsealed mix that the policy accepts, or that the studio had joined before it pinned the requester's key.
func (m *liveMix) hasKeyChanged() bool {
	current := m.runner.getPolicy()
	isAccepted := m.record.GetDisclosure() >= apiv1.Disclosure_DISCLOSURE_DELTAS || current.AcceptsUnsealedMix(m.spec)
	return m.memberIndex != 0 && current.HasKeyChanged(m.spec.GetRequester(), current.SelectHeadKey(m.spec)) &&
		(m.spec.IsSealed() || !isAccepted)
}

// EnforceOwnerDecisions is ReconcileMixes, and also discards the forbidden payloads that wait in the connection's buffers.
func (r *Runner) EnforceOwnerDecisions() {
	r.enforcementMutex.Lock()
	defer r.enforcementMutex.Unlock()
	r.ReconcileMixes()
	mayHaveQueuedPayload := false
	abortForbiddenUploads := func(uploads map[*openUpload]struct{}) {
		for upload := range uploads {
			if _, err := r.getPolicy().CheckUpload(upload.content); err != nil && !errors.Is(err, policy.ErrOffline) {
				mayHaveQueuedPayload = true
				upload.cancel() // reconcileUploads lets one continue if the status shows a delivery.
				delete(uploads, upload)
			}
		}
	}
	r.mutex.Lock()
	abortForbiddenUploads(r.depositUploads)
	for _, mix := range r.liveMixes {
		abortForbiddenUploads(mix.unansweredUploads)
	}
	r.mutex.Unlock()
	if mayHaveQueuedPayload {
		r.client.AbortConnection()
	}
}

// PinFirstKeys pins the keys, by studio, of the studios that have no pin. A first key is no change for the live mixes that release
// 1dd2685 has requested without one.
func (r *Runner) PinFirstKeys(keys map[string][]byte) error {
	record, isNew := &policypb.Record{}, map[string]bool{}
	for studio, key := range keys {
		if isNew[studio] = len(r.getPolicy().GetPinnedKey(studio)) == 0; isNew[studio] {
			record.Pins = append(record.Pins, &policypb.KeyPin{Studio: studio, Key: key})
		}
	}
	if len(record.GetPins()) == 0 {
		return nil
	}
	for _, spec := range r.listLiveSpecs(func(mix *liveMix) bool { return isNew[mix.spec.GetRequester()] && !mix.spec.IsSealed() }) {
		record.Mixes = append(record.Mixes, &policypb.MixDecision{GenesisHash: spec.GetGenesisHash(), PredatesPin: true})
	}
	return r.config.Decisions.AddLocalRecord(record, nil)
}

// PinEndorsedKeys stores pins whose endorsements the caller has verified.
func (r *Runner) PinEndorsedKeys(pins []*policypb.KeyPin) error {
	defer r.ReconcileMixes()
	return r.config.Decisions.AddLocalRecord(&policypb.Record{Pins: pins}, nil)
}

// PinKey precedes the sealing of a head to key. It pins the first key of studio, and fails for any other.
func (r *Runner) PinKey(studio string, key []byte) error {
	if err := r.PinFirstKeys(map[string][]byte{studio: key}); err != nil {
		return err
	}
	if r.getPolicy().HasKeyChanged(studio, key) {
		return fmt.Errorf("key %x is not the pinned key of %s", key, studio)
	}
	return nil
}

func describeMix(spec *apiv1.MixSpec) string {
	return fmt.Sprintf("mix %d of %s", spec.GetNumber(), spec.GetRequester())
}

// VetoMix stores a veto durably and stops the mix's uploads. It returns the request that tells the coordinator, which the
// runner also sends until it is answered.
func (r *Runner) VetoMix(author string, spec *apiv1.MixSpec) (*apiv1.DropMembersRequest, error) {
	veto, drop := BuildVeto(author, r.studio, spec)
	err := errors.Join(
		r.config.Decisions.Restrict(veto),
		r.UpdateRecord(spec.GetNumber(), func(record *storepb.MixRecord) error {
			record.IsVetoed = true
			return nil
		}),
		r.store.Sync(),
	)
	return drop, err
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
	return r.config.Decisions.Restrict(buildDepartures(reason, r.listLiveSpecs(isSelected)...))
}

// ApproveMix commits the approval of another studio's mix, and tells the coordinator. If the requester's key has changed,
// it needs acceptsNewKey, and pins the new key once the coordinator accepts the approval. A mix without a key pins none.
func (r *Runner) ApproveMix(ctx context.Context, author string, spec *apiv1.MixSpec, acceptsNewKey bool) (*apiv1.Mix, error) {
	isLive, hasKeyChanged, err := r.checkApproval(spec, acceptsNewKey)
	if err == nil && isLive {
		err = r.config.Decisions.ApproveMix(ctx, decisions.Approval{Author: author, Subject: describeMix(spec), GenesisHash: spec.GetGenesisHash()})
	}
	if err != nil {
		return nil, err
	}
	mix, err := r.client.ApproveMix(ctx, spec.GetNumber())
	if requester := spec.GetRequester(); err == nil && hasKeyChanged && spec.IsSealed() {
		defer r.ReconcileMixes()
		err = r.config.Decisions.AddLocalRecord(&policypb.Record{
			Author: author, Summary: "accepted the new key of " + requester,
			Pins: []*policypb.KeyPin{{Studio: requester, Key: spec.GetRequest().GetHeadKey(), PreviousKey: r.getPolicy().GetPinnedKey(requester)}},
		}, nil)
	}
	return mix, err
}

func (r *Runner) checkApproval(spec *apiv1.MixSpec, acceptsNewKey bool) (isLive, hasKeyChanged bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	number := spec.GetNumber()
	mix := r.liveMixes[number]
	if mix == nil {
		return false, false, nil
	}
	switch refusal := r.getPolicy().DecideMix(spec).Refusal; {
	case refusal != "":
		err = apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE, "studio %q has left mix %d: %s", r.studio, number, refusal)
	case acceptsNewKey || !mix.hasKeyChanged():
	case spec.IsSealed():
		err = apiv1.NewInvalidRequest("the key of %s has changed, so mix %d is not approved; ask its owner whether it has joined "+
			"again, and then use `sketchmix studio approve %[2]d --accept-new-key`", spec.GetRequester(), number)
	default:
		err = apiv1.NewInvalidRequest("mix %d has no key of %s to which the style would be encrypted, so it is not approved; ask its "+
			"owner whether an earlier release has requested it, and then use `sketchmix studio approve %[1]d --accept-new-key`",
			number, spec.GetRequester())
	}
	return true, mix.hasKeyChanged(), err
}
