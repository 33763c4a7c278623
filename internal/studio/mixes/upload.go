package mixes

import (
	"context"
	"fmt"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	// acknowledgementTimeout bounds the wait for the reply to an upload that an event has shown to be delivered.
	acknowledgementTimeout = 2 * time.Second
)

// openUpload is an UploadDelta call that may still be in progress.
type openUpload struct {
	round uint32
	// contributionCount is the member's count when the upload began.
	contributionCount uint32
	cancel            context.CancelFunc
}

// reconcileUpload aborts an upload that its round no longer accepts. An event can overtake the acknowledgement, so an
// upload that was delivered is given time to receive it.
func (m *liveMix) reconcileUpload(next workKey) {
	upload, member := m.upload, m.getMember()
	switch {
	case upload == nil || (next == m.workKey && upload.round == m.getStatus().GetRound()):
		return
	case next.kind != workWithdrawal &&
		(member.GetRole() == apiv1.MemberRole_MEMBER_ROLE_DELIVERED || member.GetContributionCount() > upload.contributionCount):
		time.AfterFunc(acknowledgementTimeout, upload.cancel)
	default:
		upload.cancel()
	}
	m.upload = nil
}

// uploadToRounds uploads delta to the open round, and again to each later round for as long as ctx says that it is valid.
func (m *liveMix) uploadToRounds(ctx context.Context, job *scheduler.Job, delta *storepb.Delta) error {
	for {
		header := &apiv1.DeltaHeader{Mix: m.spec.GetNumber(), Phase: delta.GetPhase()}
		err := m.runner.compute.RunOnUplink(ctx, job, len(delta.GetPayload()), func() error {
			return m.uploadDelta(ctx, header, delta.GetPayload())
		})
		hasRoundClosed := func() bool { return m.getStatus().GetRound() != header.GetRound() }
		switch code := apiv1.FindRefusal(err).GetCode(); {
		case code == apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA, code == apiv1.RefusalCode_REFUSAL_CODE_NORM_EXCEEDED,
			code == apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET:
			return fmt.Errorf("the coordinator refused its delta: %w", err)
		case err == nil, code == apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, code == apiv1.RefusalCode_REFUSAL_CODE_ROUND_CLOSED:
			err = m.waitUntil(ctx, hasRoundClosed)
		default:
			m.runner.logger.Debug("upload failed", "mix", header.GetMix(), "round", header.GetRound(), "error", err)
			retryCtx, cancel := context.WithTimeout(ctx, lifecycle.RetryInterval)
			_ = m.waitUntil(retryCtx, hasRoundClosed)
			cancel()
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
}

// uploadDelta completes header for the open round and uploads payload. One fsync, shared with other mixes, first makes the
// delta, the mix's high-water mark and the ledger entry durable.
func (m *liveMix) uploadDelta(ctx context.Context, header *apiv1.DeltaHeader, payload []byte) error {
	uploadCtx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	err := m.runner.runLocked(ctx, func() error {
		header.Round, header.BaseVersion = m.getStatus().GetRound(), m.getStatus().GetVersion()
		m.upload = &openUpload{round: header.GetRound(), contributionCount: m.getMember().GetContributionCount(), cancel: cancel}
		return nil
	})
	if err != nil {
		return err
	}
	entry, err := m.runner.ledger.BeginUpload(header, getPhaseTensors(m.layout, header.GetPhase()), payload, time.Now())
	if err == nil {
		err = m.runner.store.Sync()
	}
	if err != nil {
		return m.runner.group.CheckStoreError(err)
	}
	if err = uploadCtx.Err(); err == nil {
		err = m.runner.client.UploadDelta(uploadCtx, header, payload)
	}
	_ = m.runner.group.CheckStoreError(m.runner.ledger.EndUpload(entry))
	return err
}

func getPhaseTensors(layout *model.Layout, phase uint32) []string {
	return layout.GetManifest().GetPhases()[phase].GetTensors()
}
