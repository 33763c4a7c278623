package mixes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// acknowledgementTimeout bounds the wait for the reply to an upload that an event has shown to be delivered.
const acknowledgementTimeout = 2 * time.Second

// errSessionEnded makes uploadPayload wait until the policy allows the upload again.
var errSessionEnded = errors.New("the session ended before the upload was acknowledged")

// openUpload is an UploadDelta call in progress.
type openUpload struct {
	content policy.Upload
	// round is 0 for a preview.
	round uint32
	// contributionCount is the member's count when the upload began.
	contributionCount uint32
	ctx               context.Context
	cancel            context.CancelFunc
	// isInterrupted is set by interruptUploadsLocked.
	isInterrupted bool
}

// describeUpload returns what policy.Policy.CheckUpload needs to know of delta. A built-in model's requester has an empty head, and
// only its zero delta has no sources.
func (m *liveMix) describeUpload(delta *storepb.Delta) policy.Upload {
	isEmpty := m.memberIndex == 0 && m.isBuiltIn() && (m.plan.IsPerMember(delta.GetPhase()) || len(delta.GetSources()) == 0)
	return policy.Upload{Mix: m.spec, Style: m.getStyle(), Sources: delta.GetSources(), IsEmpty: isEmpty}
}

// interruptUploadsLocked keeps the client from repeating uploads on its next connection. Training continues.
func (r *Runner) interruptUploadsLocked() {
	r.config.Decisions.EndSession()
	for _, mix := range r.liveMixes {
		for upload := range mix.uploads {
			upload.isInterrupted = true
			upload.cancel()
		}
	}
	for upload := range r.depositUploads {
		upload.cancel()
	}
}

// reconcileUploads aborts the uploads that the mix no longer accepts. An event can overtake the acknowledgement, so an
// upload that was delivered is given time to receive it.
func (m *liveMix) reconcileUploads(previous decision) {
	member := m.getMember()
	for upload := range m.uploads {
		isPreview := upload.round == 0
		isDelivered := member.GetRole() == apiv1.MemberRole_MEMBER_ROLE_DELIVERED ||
			member.GetContributionCount() > upload.contributionCount
		switch {
		case isPreview && m.decision.preview == previous.preview,
			!isPreview && m.decision.work == previous.work && upload.round == m.getStatus().GetRound():
			continue
		case !isPreview && isDelivered && m.decision.work.kind != workWithdrawal:
			time.AfterFunc(acknowledgementTimeout, upload.cancel)
		default:
			upload.cancel()
		}
		delete(m.uploads, upload)
	}
}

// uploadToRounds uploads delta to the open round, and again to each later round for as long as ctx says that it is valid.
func (m *liveMix) uploadToRounds(ctx context.Context, job *scheduler.Job, delta *storepb.Delta) error {
	for {
		round, err := m.uploadPayload(ctx, job, delta, false)
		hasRoundClosed := func() bool { return m.getStatus().GetRound() != round }
		switch code := apiv1.FindRefusal(err).GetCode(); {
		case errors.Is(err, styles.ErrInvalidSources):
		case code == apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA, code == apiv1.RefusalCode_REFUSAL_CODE_NORM_EXCEEDED,
			code == apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET:
			discardErr := m.runner.runLocked(
				ctx,
				func() error { return m.runner.store.PutDelta(m.spec.GetNumber(), &storepb.Delta{}) },
			)
			err = errors.Join(fmt.Errorf("the coordinator refused the payload: %w", err), discardErr)
		case err == nil, code == apiv1.RefusalCode_REFUSAL_CODE_CONFLICT, code == apiv1.RefusalCode_REFUSAL_CODE_ROUND_CLOSED:
			err = m.waitUntil(ctx, hasRoundClosed)
		default:
			m.runner.logger.Debug("upload failed", "mix", m.spec.GetNumber(), "round", round, "error", err)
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

// uploadPayload uploads delta once the policy allows it, and again if the session ends or the commit point changes first. It
// returns the round to which it was addressed.
func (m *liveMix) uploadPayload(ctx context.Context, job *scheduler.Job, delta *storepb.Delta, isPreview bool) (uint32, error) {
	for content := m.describeUpload(delta); ; {
		var commitToken uint64
		isAllowed := func(current *policy.Policy) bool {
			token, err := current.CheckUpload(content)
			commitToken = token
			return err == nil
		}
		log := m.runner.config.Decisions
		if _, err := log.WaitUntil(ctx, isAllowed); err != nil {
			return 0, err
		}
		if round, err := m.uploadInSession(ctx, job, delta, isPreview); decisions.IsOutdated(err) {
			log.WaitForNewPoint(ctx, commitToken)
		} else if !errors.Is(err, errSessionEnded) {
			return round, err
		}
	}
}

// uploadInSession waits for the uplink and uploads delta once.
func (m *liveMix) uploadInSession(ctx context.Context, job *scheduler.Job, delta *storepb.Delta, isPreview bool) (_ uint32, err error) {
	// The check waits while the data set is unreadable, and must not hold the uplink for that long.
	if err := m.runner.compute.Styles.CheckSourcesOnDisk(ctx, m.getStyle(), delta.GetSources()); err != nil {
		return 0, err
	}
	upload, isAnswered := &openUpload{content: m.describeUpload(delta)}, false
	upload.ctx, upload.cancel = context.WithCancel(m.ctx)
	defer func() {
		upload.cancel()
		m.runner.mutex.Lock()
		defer m.runner.mutex.Unlock()
		delete(m.uploads, upload)
		if isAnswered {
			delete(m.unansweredUploads, upload)
		} else if upload.isInterrupted {
			err = errSessionEnded
		}
	}()
	header := &apiv1.DeltaHeader{
		Mix: m.spec.GetNumber(), Phase: delta.GetPhase(), StyleRevision: delta.GetRevision(),
		AncestryDigest: m.runner.config.Keyring.DeriveAncestryDigest(m.getStyle(), delta.GetSources()),
	}
	err = m.runner.compute.RunOnUplink(ctx, job, len(delta.GetPayload()), func() error {
		err := m.runner.runLocked(ctx, func() error {
			var err error
			if header.CommitPoint, err = m.runner.getPolicy().CheckUpload(upload.content); err != nil {
				upload.isInterrupted = true
				upload.cancel()
				return nil //nolint:nilerr // uploadPayload waits for a policy that allows the upload.
			}
			if !isPreview {
				header.Round = m.getStatus().GetRound()
			}
			if header.BaseVersion = m.getStatus().GetVersion(); m.plan.IsLastOfPhase(header.GetBaseVersion()) {
				header.ComputeMs = uint64(m.computeTime.Milliseconds())
			}
			upload.round, upload.contributionCount = header.GetRound(), m.getMember().GetContributionCount()
			m.uploads[upload], m.unansweredUploads[upload] = struct{}{}, struct{}{}
			disclosure := apiv1.Disclosure_DISCLOSURE_DELTAS
			if m.plan.IsPerMember(delta.GetPhase()) && m.memberIndex != 0 {
				disclosure = apiv1.Disclosure_DISCLOSURE_STYLE
			}
			return m.recordDisclosureLocked(disclosure, delta.GetSources())
		})
		if err = cmp.Or(err, upload.ctx.Err()); err != nil {
			return err
		}
		tensors := m.plan.GetManifest().GetPhases()[header.GetPhase()].GetTensors()
		return m.runner.runWhileValid(upload, func(ctx context.Context) error {
			return m.runner.sendPayload(ctx, job, header, tensors, delta.GetPayload())
		})
	})
	isAnswered = err == nil
	return header.GetRound(), err
}

// runWhileValid calls send, and aborts it if a pair that shaped upload is deleted, as during the wait for the uplink or in an outage.
func (r *Runner) runWhileValid(upload *openUpload, send func(context.Context) error) error {
	return r.compute.Styles.RunWhileValid(upload.ctx, upload.content.Style, upload.content.Sources, func(ctx context.Context) error {
		err := send(ctx)
		if err != nil && ctx.Err() != nil && upload.ctx.Err() == nil {
			r.client.AbortConnection() // The sources are no longer valid.
		}
		return err
	})
}

// recordDisclosureLocked adds what an upload of sources reveals to the mix's record.
func (m *liveMix) recordDisclosureLocked(disclosure apiv1.Disclosure, sources []*apiv1.PairSource) error {
	usedRevisions := mergeRevisions(m.record.GetUsedRevisions(), m.runner.studio, sources)
	// A revision that had shaped only a generator is already listed, but not yet counted as uploaded.
	if disclosure <= m.record.GetDisclosure() && len(usedRevisions) == int(m.record.GetUploadedRevisionCount()) {
		return nil
	}
	record := proto.CloneOf(m.record)
	if disclosure > record.GetDisclosure() {
		record.DisclosureUnixMs = time.Now().UnixMilli()
	}
	record.Disclosure, record.UsedRevisions = max(disclosure, record.GetDisclosure()), usedRevisions
	record.UploadedRevisionCount = uint32(len(usedRevisions))
	return m.runner.saveRecordLocked(record)
}

// sendPayload is the only function that uploads weights. One fsync, shared with other mixes, first makes the delta, the mix's
// record and the ledger entry durable.
func (r *Runner) sendPayload(ctx context.Context, job *scheduler.Job, header *apiv1.DeltaHeader, tensors []string, payload []byte) error {
	entry, err := r.ledger.BeginUpload(header, tensors, payload, time.Now())
	if err == nil {
		err = r.ledger.Sync()
	}
	if err != nil {
		return r.group.CheckStoreError(err)
	}
	uploadDelta := r.client.UploadDelta
	if job.IsInterleaved() {
		uploadDelta = r.client.UploadDeltaInterleaved
	}
	if err = ctx.Err(); err == nil {
		err = uploadDelta(ctx, header, payload)
	}
	_ = r.group.CheckStoreError(r.ledger.EndUpload(entry))
	return err
}
