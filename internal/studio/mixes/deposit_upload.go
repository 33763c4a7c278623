package mixes

// This file uploads what package deposits builds, under the rules of every other upload.

import (
	"cmp"
	"context"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

// ListDepositNeeds returns the mixes that lack a deposit or a key of the studio, and may have it, oldest first.
func (r *Runner) ListDepositNeeds() []*apiv1.MixSpec {
	specs := r.listLiveSpecs(func(mix *liveMix) bool {
		member := mix.getMember()
		return needsDeposit(member) && mix.isCurrent && member.IsActive() &&
			!member.GetNeedsApproval() && !mix.record.GetIsVetoed() && mix.plan != nil
	})
	slices.SortFunc(specs, func(first, second *apiv1.MixSpec) int { return cmp.Compare(first.GetNumber(), second.GetNumber()) })
	return specs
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
		return r.runDepositUpload(ctx, content, header.GetCommitPoint(), func(ctx context.Context) error {
			return r.sendPayload(ctx, job, header, tensors, payload)
		})
	})
}

// UploadDepositKeys makes one attempt to add keys for content.Recipients to the deposit with digest.
func (r *Runner) UploadDepositKeys(ctx context.Context, content policy.Upload, commitToken uint64, digest []byte, keys []*apiv1.DepositKey) error {
	return r.runDepositUpload(ctx, content, commitToken, func(ctx context.Context) error {
		return r.client.AddDepositKeys(ctx, commitToken, digest, keys)
	})
}

// runDepositUpload calls send for as long as the policy allows content and the session lasts.
func (r *Runner) runDepositUpload(ctx context.Context, content policy.Upload, commitToken uint64, send func(context.Context) error) error {
	upload := &openUpload{content: content}
	upload.ctx, upload.cancel = context.WithCancel(ctx)
	defer upload.cancel()
	r.mutex.Lock()
	currentToken, err := r.getPolicy().CheckUpload(content)
	if err == nil && currentToken != commitToken {
		err = apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_COMMIT_POINT_OUTDATED, "commit point %x has been replaced", commitToken)
	} else if err == nil {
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
