package mixes

// This file uploads what package deposits builds, under the rules of every other upload.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

var errEndedBeforeDeposit = errors.New("it has ended before the upload of its deposit")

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
		return r.runDepositUpload(ctx, []policy.Upload{content}, func(ctx context.Context) error {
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
		return fmt.Errorf("mix %d: %w", content.Mix.GetNumber(), errEndedBeforeDeposit)
	}
	return r.group.CheckStoreError(mix.recordDisclosureLocked(apiv1.Disclosure_DISCLOSURE_DELTAS, content.Sources))
}

// UploadDepositKeys makes one attempt to add keys for content.Recipients to the deposit with digest.
func (r *Runner) UploadDepositKeys(ctx context.Context, content policy.Upload, commitToken uint64, digest []byte, keys []*apiv1.DepositKey) error {
	return r.runDepositUpload(ctx, []policy.Upload{content}, func(ctx context.Context) error {
		return r.client.AddDepositKeys(ctx, commitToken, digest, keys)
	})
}

// GrantDeposit makes one attempt to grant the deposit with digest to the mix of each of contents, which have the same style and sources.
func (r *Runner) GrantDeposit(ctx context.Context, contents []policy.Upload, commitToken uint64, digest []byte, keys []*apiv1.DepositKey) error {
	return r.runDepositUpload(ctx, contents, func(ctx context.Context) error {
		var numbers []uint64
		for _, content := range contents {
			if err := r.recordDepositUpload(content); err == nil {
				numbers = append(numbers, content.Mix.GetNumber())
			} else if !errors.Is(err, errEndedBeforeDeposit) {
				return err
			}
		}
		if err := r.group.CheckStoreError(r.store.Sync()); err != nil {
			return err
		}
		return r.client.GrantDeposit(ctx, commitToken, digest, keys, numbers)
	})
}

// runDepositUpload calls send for as long as the policy allows all of contents and the session lasts. The coordinator decides whether a
// commit since the caller's commit point concerns the upload.
func (r *Runner) runDepositUpload(ctx context.Context, contents []policy.Upload, send func(context.Context) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	uploads := make([]*openUpload, len(contents))
	r.mutex.Lock()
	for index, content := range contents {
		_, checkErr := r.getPolicy().CheckUpload(content)
		uploads[index], err = &openUpload{content: content, ctx: ctx, cancel: cancel}, cmp.Or(err, checkErr)
	}
	if err != nil {
		r.mutex.Unlock()
		return err
	}
	for _, upload := range uploads {
		r.depositUploads[upload] = struct{}{}
	}
	r.mutex.Unlock()
	err = r.runWhileValid(uploads[0], send)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, upload := range uploads {
		delete(r.depositUploads, upload)
	}
	return err
}
