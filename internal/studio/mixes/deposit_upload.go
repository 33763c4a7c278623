package mixes

// This file uploads what package deposits builds, under the rules of every other upload.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

// WaitingMix is a mix that lacks a deposit or a key of some member.
type WaitingMix struct {
	Spec *apiv1.MixSpec
	// Need is what it lacks of the studio, and may have.
	Need apiv1.DepositNeed
	// IsBlocked is set if it also waits for another studio that is offline, has paused it or has not approved it.
	IsBlocked bool
}

// ListWaitingMixes returns those that have a need or are blocked, oldest first.
func (r *Runner) ListWaitingMixes() (waiting []WaitingMix) {
	r.mutex.Lock()
	for _, mix := range r.liveMixes {
		if !mix.spec.UsesDeposits() || mix.plan == nil || !r.compute.UsesDeposits(mix.getModelName()) {
			continue
		}
		described, member := WaitingMix{Spec: mix.spec}, mix.getMember()
		if mix.isCurrent && member.IsActive() && !member.GetNeedsApproval() && !mix.record.GetIsVetoed() {
			described.Need = member.GetDepositNeed()
		}
		for index, other := range mix.getStatus().GetMembers() {
			isAbsent := other.GetIsOffline() || other.GetNeedsApproval() || other.GetPauseReason() != ""
			described.IsBlocked = described.IsBlocked || index != mix.memberIndex && isAbsent && (other.GetIsAwaited() || index == 0)
		}
		if described.Need != apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED || described.IsBlocked {
			waiting = append(waiting, described)
		}
	}
	r.mutex.Unlock()
	slices.SortFunc(waiting, func(first, second WaitingMix) int {
		return cmp.Compare(first.Spec.GetNumber(), second.Spec.GetNumber())
	})
	return waiting
}

// UploadDeposit makes one attempt, under the commit point that header names. Calls must not overlap.
func (r *Runner) UploadDeposit(ctx context.Context, content policy.Upload, header *apiv1.DeltaHeader, payload []byte) error {
	layout, err := r.compute.FindLayout(header.GetDeposit().GetModel())
	if err != nil {
		return err
	}
	var tensors []string
	for _, phase := range layout.GetManifest().GetPhases() {
		tensors = append(tensors, phase.GetTensors()...)
	}
	job := &scheduler.Job{
		Kind: scheduler.KindHead, Mix: content.Mix.GetNumber(), Model: header.GetDeposit().GetModel(), Requester: r.studio, RequestTime: time.Now(),
	}
	return r.compute.RunOnUplink(ctx, job, len(payload), func() error {
		return r.runDepositUpload(ctx, content, func(ctx context.Context) error {
			if err := r.recordDepositUpload(content); err != nil {
				return err
			}
			return r.sendPayload(ctx, job, header, tensors, payload)
		})
	})
}

// recordDepositUpload precedes the upload of a deposit for one mix. Its head counts only once the mix has it, in recordDepositUse.
func (r *Runner) recordDepositUpload(content policy.Upload) error {
	if content.Mix == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	mix := r.liveMixes[content.Mix.GetNumber()]
	if mix == nil {
		return fmt.Errorf("mix %d has ended before the upload of its deposit", content.Mix.GetNumber())
	}
	return r.group.CheckStoreError(mix.recordDisclosureLocked(apiv1.Disclosure_DISCLOSURE_DELTAS, content.Sources))
}

// UploadDepositKeys makes one attempt to add keys for content.Recipients to the deposit with digest.
func (r *Runner) UploadDepositKeys(ctx context.Context, content policy.Upload, commitToken uint64, digest []byte, keys []*apiv1.DepositKey) error {
	return r.runDepositUpload(ctx, content, func(ctx context.Context) error {
		return r.client.AddDepositKeys(ctx, commitToken, digest, keys)
	})
}

// runDepositUpload calls send for as long as the policy allows content and the session lasts. The coordinator decides whether a
// commit since the caller's commit point concerns the upload.
func (r *Runner) runDepositUpload(ctx context.Context, content policy.Upload, send func(context.Context) error) error {
	upload := &openUpload{content: content}
	upload.ctx, upload.cancel = context.WithCancel(ctx)
	defer upload.cancel()
	r.mutex.Lock()
	_, err := r.getPolicy().CheckUpload(content)
	if err == nil {
		r.depositUploads[upload] = struct{}{}
	}
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	err = r.runWhileValid(upload, send)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.depositUploads, upload)
	return err
}
