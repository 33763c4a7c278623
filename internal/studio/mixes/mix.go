package mixes

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/partners"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// maxWorkRetryDelay bounds the doubling delay after which failed work starts again.
const maxWorkRetryDelay = time.Minute

// liveMix is a mix that has not ended. The runner's mutex guards its mutable fields.
type liveMix struct {
	runner      *Runner
	spec        *apiv1.MixSpec
	memberIndex int
	// style is the name of the studio's style, for which spec may have an alias.
	style string
	// ctx ends with the mix.
	ctx    context.Context
	cancel context.CancelFunc

	// plan, codec and weights are nil until the model is enabled, and are set once, before any work starts.
	plan    *model.Layout
	codec   Codec
	weights Weights
	// modelProblem is the reason for which the weights are missing or do not advance.
	modelProblem string

	record *storepb.MixRecord
	// isCurrent is as in mixInputs, and resumeVersion is the version of the first such status.
	isCurrent     bool
	resumeVersion uint32
	// deliveredVersion is the version that work may use. It is 0 until the weights have reached resumeVersion.
	deliveredVersion uint32
	// changed is closed and replaced whenever the status or the weights change.
	changed chan struct{}

	decision                  decision
	cancelWork, cancelPreview context.CancelFunc
	// hasWorkFailed is set from a failure of decision.work until that work is replaced.
	hasWorkFailed bool
	// needsTraining is set while the studio has yet to train for the mix. problem has prevented that since problemTime, or is zero.
	needsTraining bool
	problem       compute.Problem
	problemTime   time.Time
	// uploads holds the UploadDelta calls in progress.
	uploads map[*openUpload]struct{}
	// unansweredUploads also holds the aborted ones, whose bytes may still wait in the connection's buffers.
	unansweredUploads map[*openUpload]struct{}
	// skipRound is the latest round for which a skip was requested.
	skipRound       uint32
	sentPauseReason string
	sentPauseTime   time.Time

	// awaitedUpdate is the style for which waitForUpdates waits, or nil.
	awaitedUpdate *string
	// partnerUpdateOnce creates partnerUpdateDone, which is closed when waitForPartnerUpdate has no more to wait for.
	partnerUpdateOnce sync.Once
	partnerUpdateDone chan struct{}

	training    trainingState
	hasSentHead bool
	// computeTime is the CPU time of the mix's tasks in this process.
	computeTime time.Duration
	// preview is the latest intermediate generator, and generatorFraction is how far the final training has come.
	preview           *storepb.Generator
	generatorFraction float64
	// The mix was running at paceVersion at paceStart, and has been since. paceStart is zero otherwise.
	paceStart   time.Time
	paceVersion uint32
}

func (r *Runner) addLiveMix(record *storepb.MixRecord) *liveMix {
	spec := record.GetMix().GetSpec()
	mix := &liveMix{
		runner: r, spec: spec, memberIndex: spec.FindMember(r.studio), record: record, isCurrent: IsLocal(spec),
		changed: make(chan struct{}), cancelWork: func() {}, cancelPreview: func() {}, uploads: map[*openUpload]struct{}{},
		unansweredUploads: map[*openUpload]struct{}{}, style: GetMemberShare(record, r.studio).GetStyle(),
	}
	record.IsVetoed = record.GetIsVetoed() || r.getPolicy().DecideMix(spec).Refusal == reasonVetoed
	mix.ctx, mix.cancel = context.WithCancel(r.group.GetContext())
	mix.openModel()
	r.liveMixes[spec.GetNumber()] = mix
	return mix
}

func (m *liveMix) getStatus() *apiv1.MixStatus { return m.record.GetMix().GetStatus() }

func (m *liveMix) getMember() *apiv1.MemberStatus { return m.getStatus().GetMembers()[m.memberIndex] }

func (m *liveMix) getModelName() string { return m.spec.GetRequest().GetModel() }

// getStyle returns the studio's style that trains in the rounds.
func (m *liveMix) getStyle() string { return m.style }

func (m *liveMix) getBudgetBytes() int {
	return min(int(m.spec.GetRequest().GetBudgetBytes()), model.MaxPayloadBytes)
}

func (m *liveMix) isBuiltIn() bool { return m.runner.compute.GetImageSize(m.getModelName()) > 0 }

// explainDelay covers the requester's further styles once the generator needs them.
func (m *liveMix) explainDelay() compute.Delay {
	delay := m.runner.compute.ExplainDelay(m.spec.GetNumber(), m.getModelName(), m.getStyle())
	for _, own := range m.record.GetOwnStyles() {
		if delay.Reason == "" && m.getStatus().GetHasFinishedRounds() {
			delay = m.runner.compute.ExplainDelay(m.spec.GetNumber(), m.getModelName(), own.GetStyle())
		}
	}
	if delay.Reason == "" && m.awaitedUpdate != nil {
		if progress := m.runner.compute.Styles.ExplainUpdate(m.getModelName(), *m.awaitedUpdate); progress.Stage != "" {
			return compute.DescribePreparation(progress)
		}
	}
	return delay
}

// getMembership requires a plan.
func (m *liveMix) getMembership() scheduler.Membership {
	return scheduler.Membership{
		Spec:        m.spec,
		Layout:      m.plan,
		MemberIndex: m.memberIndex,
		Pool:        m.runner.compute.GetPool(m.getModelName()),
	}
}

// saveStatus replaces the status. The caller then calls reconcileWorkLocked.
func (m *liveMix) saveStatus(status *apiv1.MixStatus) error {
	record := proto.CloneOf(m.record)
	m.markUnrecordedUploads(record, status)
	record.Mix.Status, record.IsStatusUnconfirmed = mergeDrops(status, m.getStatus()), false
	if status.GetState() != apiv1.MixState_MIX_STATE_RUNNING {
		m.paceStart = time.Time{}
	} else if m.paceStart.IsZero() {
		m.paceStart, m.paceVersion = time.Now(), status.GetVersion()
	}
	if hasDroppedStyle(m.preview.GetInfo(), record.GetMix()) {
		m.preview = nil
	}
	return m.runner.saveRecordLocked(record)
}

// getRoundDuration is as in mixInputs.
func (m *liveMix) getRoundDuration() time.Duration {
	version := m.getStatus().GetVersion()
	if m.paceStart.IsZero() || version <= m.paceVersion {
		return 0
	}
	return time.Since(m.paceStart) / time.Duration(version-m.paceVersion)
}

func (m *liveMix) collectInputs() mixInputs {
	runner := m.runner
	inputs := mixInputs{
		spec: m.spec, status: m.getStatus(), memberIndex: m.memberIndex, isCurrent: m.isCurrent,
		plan: m.plan, isBuiltIn: m.isBuiltIn(), hasDepositModel: runner.compute.UsesDeposits(m.getModelName()), blockingReason: m.modelProblem,
		delayReason:   m.explainDelay().Reason,
		roundDuration: m.getRoundDuration(), hasTrained: len(m.training.localState) > 0, hasSentHead: m.hasSentHead,
	}
	current := runner.getPolicy()
	decided := current.DecideMix(m.spec, m.record.GetOwnStyles()...)
	inputs.isConsentUncompared, inputs.isSynchronized = !IsLocal(m.spec) && !current.WasSynchronized, current.IsSynchronized
	inputs.ownerRefusal, inputs.isApprovalPending, inputs.isPrivate = decided.Refusal, decided.IsApprovalPending, decided.IsPrivate
	switch {
	case m.record.GetIsVetoed():
		inputs.ownerRefusal = reasonVetoed
	case m.hasKeyChanged():
		inputs.blockingReason = ReasonKeyChanged
	case m.memberIndex == 0 && m.spec.IsSealed() && (!runner.config.Keyring.CanOpenHeads(m.spec) || IsBlendLost(m.record)):
		inputs.blockingReason = reasonKeyMissing
	case !IsLocal(m.spec) && !decided.IsPrivate && (!inputs.status.GetHasFinishedRounds() || needsDeposit(m.getMember())) &&
		current.CheckPairs(m.getStyle()) != nil:
		inputs.blockingReason = reasonUnconfirmed
	case m.hasWorkFailed:
		inputs.delayReason = reasonWorkFailed
	}
	for index, member := range inputs.status.GetMembers() {
		if index > 0 && member.IsActive() && m.weights != nil && m.weights.GetHead(index) != nil {
			inputs.partnerHeadCount++
		}
	}
	return inputs
}

// reconcileWorkLocked aborts the work that the mix no longer needs and starts the work that it does.
// So a goroutine that holds the mutex and whose ctx is not done knows that its work is still needed.
func (m *liveMix) reconcileWorkLocked() {
	inputs := m.collectInputs()
	m.updateProblemLocked(inputs)
	previous, next := m.decision, decideWork(inputs)
	if m.hasWorkFailed && next.work != previous.work {
		m.hasWorkFailed = false
		next = decideWork(m.collectInputs())
	}
	m.decision = next
	m.reconcileUploads(previous)
	if m.plan != nil {
		m.runner.compute.SetForecast(m.spec.GetNumber(), m.getMembership().BuildForecast(m.getStatus()))
	}
	close(m.changed)
	m.changed = make(chan struct{})
	if _, differsFromStatus := m.getPauseReasonLocked(); differsFromStatus {
		lifecycle.SendTrigger(m.runner.pauseTrigger)
	}
	if next.reason != previous.reason {
		m.runner.notifyWatchersLocked(m.spec)
		if next.reason != "" && next.work.kind != workWithdrawal {
			m.runner.logger.Warn("a mix is paused at this studio", "mix", m.spec.GetNumber(), "reason", next.reason)
		}
	}
	if next.work != previous.work {
		m.replaceWork()
	}
	if next.preview != previous.preview {
		m.replacePreview()
	}
}

func (m *liveMix) replaceWork() {
	m.cancelWork()
	ctx, cancel := context.WithCancel(m.ctx)
	m.cancelWork = cancel
	switch key, reason := m.decision.work, m.decision.reason; key.kind {
	case workDelta, workHead:
		job := m.getMembership().NewRoundJob(m.getStatus(), m.getStatus().GetVersion())
		m.startWork(ctx, func() error { return m.deliverPayload(ctx, key, job) })
	case workZeroDelta:
		job := m.getMembership().NewRoundJob(m.getStatus(), m.getStatus().GetVersion())
		m.startWork(ctx, func() error { return m.deliverZeroDelta(ctx, key, job) })
	case workGenerator:
		m.startWork(ctx, func() error { return m.deliverGenerator(ctx) })
	case workWithdrawal:
		m.startWork(ctx, func() error { return m.dropMember(ctx, m.runner.studio, reason) })
	case workApproval:
		m.startWork(ctx, func() error {
			return m.runner.runMemberCall(ctx, func() error {
				_, err := m.runner.client.ApproveMix(ctx, m.spec.GetNumber())
				return err
			})
		})
	case workNone:
	}
}

// startWork runs work in a goroutine. If it fails while it is still needed, the mix is paused and work is repeated.
func (m *liveMix) startWork(ctx context.Context, work func() error) {
	m.runner.group.StartGoroutine(func() {
		for delay := lifecycle.RetryInterval; ; delay = min(2*delay, maxWorkRetryDelay) {
			// Most refusals precede an event that ends ctx during the delay.
			err := work()
			if err == nil || clock.Sleep(ctx, delay) != nil {
				return
			}
			if errors.Is(err, partners.ErrDepositChanging) && delay < maxWorkRetryDelay { // The event is late, as on a congested link.
				continue
			}
			m.runner.logger.Warn("the work for a mix failed and is repeated", "mix", m.spec.GetNumber(), "error", err)
			_ = m.runner.runLocked(ctx, func() error {
				m.hasWorkFailed = true
				m.reconcileWorkLocked()
				return nil
			})
		}
	})
}

// waitUntil returns once condition, which is called with the mutex held, is true.
func (m *liveMix) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		m.runner.mutex.Lock()
		isTrue, changed := condition(), m.changed
		m.runner.mutex.Unlock()
		if isTrue {
			return ctx.Err()
		}
		if err := lifecycle.WaitForTrigger(ctx, changed); err != nil {
			return err
		}
	}
}
