package mixes

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

type workKind int

const (
	workNone workKind = iota
	workDelta
	workGenerator
	workWithdrawal
)

// workKey identifies a piece of work. Work continues across events for as long as its key stays the same.
type workKey struct {
	kind workKind
	// phase and base identify a delta, as in storepb.Delta. For a generator, base is the final version.
	phase, base uint32
	// activeCount identifies the styles of a generator, because members are only ever dropped.
	activeCount int
}

// liveMix is a mix that has not ended. The agent's mutex guards its mutable fields.
type liveMix struct {
	runner      *Runner
	spec        *apiv1.MixSpec
	memberIndex int
	// layout is nil if the model is not enabled. failure is then set.
	layout *model.Layout
	// ctx ends with the mix.
	ctx    context.Context
	cancel context.CancelFunc

	record *storepb.MixRecord
	// isCurrent is set once this process has received a status that is no older than the stored one.
	isCurrent bool
	// resumeVersion is the version of the first such status.
	resumeVersion uint32
	chain         *chain
	// deliveredVersion is the version that work may use. It is 0 until the chain has reached resumeVersion.
	deliveredVersion uint32
	// changed is closed and replaced whenever the status or the chain changes.
	changed chan struct{}
	// failure says why this studio cannot take part any longer.
	failure    withdrawal
	workKey    workKey
	cancelWork context.CancelFunc
	// upload is the latest upload, until reconcileUpload has cancelled or released it.
	upload *openUpload
	// skipRound is the latest round for which a skip was requested.
	skipRound  uint32
	localState []byte
	// preview is the latest intermediate generator, and generatorFraction is how far its training had come.
	preview           *storepb.Generator
	generatorFraction float64
	// The mix was running at paceVersion at paceStart, and has been since. paceStart is zero otherwise.
	paceStart   time.Time
	paceVersion uint32
}

func (r *Runner) addLiveMix(record *storepb.MixRecord) *liveMix {
	spec := record.GetMix().GetSpec()
	mix := &liveMix{runner: r, spec: spec, memberIndex: spec.FindMember(r.studio), record: record, changed: make(chan struct{}), cancelWork: func() {}}
	mix.ctx, mix.cancel = context.WithCancel(r.group.GetContext())
	var err error
	if mix.layout, err = r.compute.FindMixLayout(spec); err != nil {
		mix.failure = withdrawal{reasonModelNotEnabled, err.Error()}
		if errors.Is(err, compute.ErrModelDiffers) {
			mix.failure.reason = reasonModelDiffers
		}
	}
	mix.chain = r.newChain(spec, mix.layout)
	r.liveMixes[spec.GetNumber()] = mix
	return mix
}

func (m *liveMix) getStatus() *apiv1.MixStatus { return m.record.GetMix().GetStatus() }

func (m *liveMix) getMember() *apiv1.MemberStatus { return m.getStatus().GetMembers()[m.memberIndex] }

// getMembership requires a layout.
func (m *liveMix) getMembership() scheduler.Membership {
	return scheduler.Membership{Spec: m.spec, Layout: m.layout, MemberIndex: m.memberIndex, Pool: m.runner.compute.GetPool(m.spec.GetRequest().GetModel())}
}

func (m *liveMix) applyEvent(event client.Event) error {
	if err := m.runner.validateMix(&apiv1.Mix{Spec: m.spec, Status: event.Status}); err != nil {
		return err
	}
	var err error
	if event.Checkpoint != nil {
		err = m.applyLink(&apiv1.GetVersionsResponse{Checkpoint: event.Checkpoint})
	}
	for _, version := range event.Versions {
		err = errors.Join(err, m.applyLink(&apiv1.GetVersionsResponse{Version: version}))
	}
	if held := m.getStatus(); event.Status.GetVersion() >= held.GetVersion() && event.Status.GetRound() >= held.GetRound() {
		if !m.isCurrent {
			m.isCurrent, m.resumeVersion = true, event.Status.GetVersion()
		}
		err = errors.Join(err, m.saveStatus(event.Status))
	}
	m.deliverVersion()
	m.reconcileWork()
	return err
}

// saveStatus replaces the status. The caller then calls reconcileWork.
func (m *liveMix) saveStatus(status *apiv1.MixStatus) error {
	record := proto.CloneOf(m.record)
	record.Mix.Status = status
	defer m.updatePace()
	return m.runner.saveRecord(record)
}

// applyLink returns only errors of the store. A link that does not verify makes the studio leave the mix.
func (m *liveMix) applyLink(link *apiv1.GetVersionsResponse) error {
	if getReceipt(link).GetVersion() <= m.chain.version {
		return nil
	}
	if err := m.chain.applyLink(link); err != nil {
		m.failure = cmp.Or(m.failure, withdrawal{reasonInvalidVersion, err.Error()})
		return nil
	}
	return m.runner.store.PutVersion(m.spec.GetNumber(), m.chain.version, m.chain.getStoredForm(link))
}

func (m *liveMix) updatePace() {
	if m.getStatus().GetState() != apiv1.MixState_MIX_STATE_RUNNING {
		m.paceStart = time.Time{}
	} else if m.paceStart.IsZero() {
		m.paceStart, m.paceVersion = time.Now(), m.getStatus().GetVersion()
	}
}

// reconcileWork aborts the work that the mix no longer needs and starts the work that it does. The caller holds the mutex.
// So a goroutine that holds the mutex and whose ctx is not done knows that its work is still needed.
func (m *liveMix) reconcileWork() {
	key, cause := m.selectWork()
	m.reconcileUpload(key)
	if m.layout != nil {
		m.runner.compute.SetForecast(m.spec.GetNumber(), m.getMembership().BuildForecast(m.getStatus()))
	}
	close(m.changed)
	m.changed = make(chan struct{})
	if key == m.workKey {
		return
	}
	m.cancelWork()
	ctx, cancel := context.WithCancel(m.ctx)
	m.workKey, m.cancelWork = key, cancel
	switch key.kind {
	case workDelta:
		job := m.getMembership().NewRoundJob(m.getStatus(), m.getStatus().GetVersion())
		m.startWork(ctx, func() error { return m.deliverDelta(ctx, key, job) })
	case workGenerator:
		m.startWork(ctx, func() error { return m.deliverGenerator(ctx) })
	case workWithdrawal:
		m.runner.group.StartGoroutine(func() { m.withdrawFromMix(ctx, cause) })
	case workNone:
	}
}

// selectWork returns the work that the status asks of this studio and, for a withdrawal, the cause.
func (m *liveMix) selectWork() (workKey, withdrawal) {
	status, member, isRequester := m.getStatus(), m.getMember(), m.memberIndex == 0
	if !m.isCurrent || !member.IsActive() {
		return workKey{}, withdrawal{}
	}
	if cause := m.findWithdrawal(); cause.reason != "" {
		return workKey{kind: workWithdrawal}, cause
	}
	role := member.GetRole()
	switch {
	case status.GetHasFinishedRounds() && isRequester:
		return workKey{kind: workGenerator, base: status.GetVersion(), activeCount: status.CountActiveMembers()}, withdrawal{}
	case role != apiv1.MemberRole_MEMBER_ROLE_EXPECTED && role != apiv1.MemberRole_MEMBER_ROLE_OPTIONAL:
		return workKey{}, withdrawal{}
	case !isRequester && (member.GetNeedsApproval() || m.runner.config.Consent.DecideMix(m.spec).IsApprovalPending):
		return workKey{}, withdrawal{}
	case m.layout.IsPerMember(status.GetPhase()):
		return workKey{kind: workDelta, phase: status.GetPhase(), base: member.GetRowCount()}, withdrawal{}
	default:
		return workKey{kind: workDelta, phase: m.layout.FindPhase(status.GetVersion()), base: status.GetVersion()}, withdrawal{}
	}
}

// startWork runs work in a goroutine. If it fails while it is still needed, the studio leaves the mix.
func (m *liveMix) startWork(ctx context.Context, work func() error) {
	m.runner.group.StartGoroutine(func() {
		if err := work(); err != nil {
			_ = m.runner.runLocked(ctx, func() error {
				m.failure = withdrawal{reasonWorkFailed, err.Error()}
				m.reconcileWork()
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

// waitForWeights returns once the version in the current status, or a newer one, has been delivered.
func (m *liveMix) waitForWeights(ctx context.Context) error {
	m.runner.mutex.Lock()
	version := m.getStatus().GetVersion()
	m.runner.mutex.Unlock()
	return m.waitUntil(ctx, func() bool { return m.deliveredVersion >= version })
}
