package deposits

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

const (
	// listingIntervalPerStudio spaces the listings that other studios' joins cause, whose cost at a node grows with the consortium.
	listingIntervalPerStudio = 10 * time.Millisecond
	// listingIntervalPerDeposit bounds the listings to about 30 KB/s of the downlink.
	listingIntervalPerDeposit = 10 * time.Millisecond
	// A deferral follows a refusal that a new listing does not explain, and a failure to encode or to store a deposit. Its duration
	// doubles, because each attempt uploads the whole deposit, and a refusal can last for days.
	minDeferralDuration, maxDeferralDuration = 30 * time.Second, time.Hour
)

// Config holds the dependencies of a Publisher.
type Config struct {
	Records   *records.Store
	Decisions *decisions.Log
	Client    *client.Client
	Compute   *compute.Engine
	Mixes     *mixes.Runner
	Keyring   *sealing.Keyring
	Group     *lifecycle.Group
	Logger    *slog.Logger
}

// listing is the coordinator's list, with the effects of the publisher's later calls.
type listing struct {
	// session and commitToken are those of the policy under which it was read.
	session, commitToken uint64
	// changeCount is Publisher.changeCount before the read.
	changeCount uint64
	readTime    time.Time
	deposits    []*apiv1.Deposit
	keySets     map[string]*apiv1.DepositKeySet
	headKeys    map[string][]byte
	keyValidity map[string]bool
	imageSizes  []uint32
	successions map[string]*apiv1.HeadKeySuccession
	isGranted   map[uint64]bool
}

func (l *listing) getDeposits() []*apiv1.Deposit {
	if l == nil {
		return nil
	}
	return l.deposits
}

// settlement is the result of the last plan. It holds only under the same commit point, listing and pause.
type settlement struct {
	commitToken, changeCount uint64
	isPaused                 bool
	// baseVersions identifies the bases whose style is paused, or has their deposit and those of the smaller models that partners need.
	baseVersions []string
}

// deferral is the latest failure of a slot. It ends with a success, and with the session or the commit point that it names.
type deferral struct {
	session, commitToken uint64
	cause                error
	duration             time.Duration
	endTime              time.Time
	// changeCount is that of the listing. A later change, such as the end of an invitation, causes another attempt.
	changeCount uint64
}

// extend returns the deferral that follows d, which may be the zero value.
func (d deferral) extend(current *policy.Policy, cause error, now time.Time) deferral {
	duration := min(max(2*d.duration, minDeferralDuration), maxDeferralDuration)
	return deferral{session: current.Session, commitToken: current.Point.GetToken(), cause: cause, duration: duration, endTime: now.Add(duration)}
}

// Publisher executes the plans. It is safe for concurrent use.
type Publisher struct {
	config  Config
	trigger chan struct{}
	// changeCount counts the changes that the coordinator has announced.
	changeCount atomic.Uint64
	status      atomic.Pointer[[]*apiv1.StyleDeposit]
	settled     atomic.Pointer[settlement]
	problem     atomic.Pointer[string]

	// The remaining fields belong to Run. listing is nil after an error, and after the upload of a new key set.
	listing *listing
	records map[slot]record
	// deferrals keeps one after its end, for the next duration.
	deferrals map[slot]deferral
	// refreshes is by mix number.
	refreshes map[uint64]*refresh
	// unsent is the latest deposit whose upload has failed, or nil.
	unsent *sealedDeposit
	// grantables is by standing slot.
	grantables map[slot]grantableDeposit
	// baseWaits cancels the call that gives precedence to each missing base.
	baseWaits map[slot]context.CancelFunc
	// endedStyles holds the styles whose deposits have been ended since one of their pairs could last be checked.
	endedStyles []string
	// wakeTime is when the next step is due without any event, or zero.
	wakeTime time.Time
}

// NewPublisher returns a publisher that sends nothing before Run.
func NewPublisher(config Config) *Publisher {
	publisher := &Publisher{config: config, trigger: make(chan struct{}, 1), deferrals: map[slot]deferral{}, baseWaits: map[slot]context.CancelFunc{}}
	publisher.grantables = map[slot]grantableDeposit{}
	publisher.status.Store(new([]*apiv1.StyleDeposit))
	publisher.settled.Store(&settlement{})
	publisher.problem.Store(new(""))
	return publisher
}

// RequestPlan follows a change of the pause, or of what a mix needs. It does not block.
func (p *Publisher) RequestPlan() { lifecycle.SendTrigger(p.trigger) }

// RequestListing follows a change at the coordinator that no commit point shows. It does not block.
func (p *Publisher) RequestListing() {
	p.changeCount.Add(1)
	p.RequestPlan()
}

// ListDeposits returns the value of AgentStatus.deposits, which the caller must not modify.
func (p *Publisher) ListDeposits() []*apiv1.StyleDeposit { return *p.status.Load() }

// GetProblem says why a style or a mix lacks its deposit, or returns "".
func (p *Publisher) GetProblem() string { return *p.problem.Load() }

// IsReady is false while the agent is connected and the coordinator lacks a standing deposit, or its keys, for the present bases, decisions
// and partners. After that, the owner can turn the machine off.
func (p *Publisher) IsReady() bool {
	current := p.config.Decisions.GetPolicy()
	bases, _ := p.config.Compute.Styles.ListBases()
	settled := p.settled.Load()
	isUnchanged := current.IsConfirmed() && settled.commitToken == current.Point.GetToken() && settled.changeCount == p.changeCount.Load() &&
		settled.isPaused == p.config.Compute.GetLimits().GetIsPaused()
	return !current.IsSynchronized || current.Point.GetToken() == 0 || !slices.ContainsFunc(bases, func(base *styles.Base) bool {
		isSettled := isUnchanged && slices.Contains(settled.baseVersions, base.Version)
		return !isSettled && p.config.Compute.UsesDeposits(base.Model) && current.CheckStandingDeposit(base.Style, base.Sources) == nil
	})
}

// Run follows the policy, the bases and the mixes until ctx ends.
func (p *Publisher) Run(ctx context.Context) error {
	p.config.Group.StartGoroutine(func() {
		p.config.Compute.Styles.FollowChanges(ctx, func() bool { return len(p.ListDeposits()) > 0 })
	})
	for ctx.Err() == nil {
		current, policyChanged := p.config.Decisions.WatchPolicy()
		bases, basesChanged := p.config.Compute.Styles.ListBases()
		p.wakeTime = time.Time{}
		hasProgressed, err := p.runStep(ctx, current, bases)
		if err != nil {
			p.config.Logger.Debug("cannot update the deposits", "error", err)
			if p.listing = nil; decisions.IsOutdated(err) {
				p.config.Decisions.RequestSynchronization()
			}
			p.scheduleStep(time.Now().Add(lifecycle.RetryInterval))
			basesChanged = nil
		} else if hasProgressed {
			continue
		}
		var wake <-chan time.Time
		if !p.wakeTime.IsZero() {
			wake = time.After(time.Until(p.wakeTime))
		}
		select {
		case <-ctx.Done():
		case <-p.trigger:
		case <-policyChanged:
		case <-basesChanged:
		case <-wake:
		}
	}
	return nil
}

func (p *Publisher) scheduleStep(dueTime time.Time) {
	if p.wakeTime.IsZero() || dueTime.Before(p.wakeTime) {
		p.wakeTime = dueTime
	}
}

// runStep executes the first step of a new plan.
func (p *Publisher) runStep(ctx context.Context, current *policy.Policy, bases []*styles.Base) (hasProgressed bool, err error) {
	if !current.IsSynchronized || !current.IsConfirmed() || current.Point.GetToken() == 0 { // Below feature level 4, it is 0.
		return false, nil
	}
	waiting := p.config.Mixes.ListWaitingMixes()
	if err := p.updateListing(ctx, current, waiting); err != nil {
		return false, err
	}
	needs, isBlocked := selectNeeds(waiting, p.listing.deposits)
	in := p.collectInputs(current, bases, needs)
	in.needs, in.isBlocked = p.followRefreshes(ctx, current.Studio, needs), isBlocked
	next := buildPlan(in)
	p.publishStatus(next)
	p.publishSettlement(in, next, bases)
	p.waitForBases(ctx, next.missingBases)
	refreshed, refreshedMixes := p.findConfirmation(current, in.isDiscarded)
	endorsedPins := listEndorsedPins(current, p.listing.successions)
	switch {
	case len(next.withdrawnStyles) > 0:
		err := p.config.Decisions.EndDeposits(ctx, current.Point, next.withdrawnStyles)
		if p.listing = nil; err == nil {
			p.endedStyles = append(p.endedStyles, next.withdrawnStyles...)
		}
		return true, err
	case len(endorsedPins) > 0:
		return true, p.config.Mixes.PinEndorsedKeys(endorsedPins)
	case refreshed != nil:
		return true, p.confirmRefreshes(ctx, current, refreshed, refreshedMixes)
	case len(next.firstKeys) > 0:
		return true, p.config.Mixes.PinFirstKeys(next.firstKeys)
	case len(next.tasks) > 0:
		return true, p.runTask(ctx, current, next.tasks[0])
	}
	return false, p.deleteUnusedRecords(needs)
}

func (p *Publisher) publishSettlement(in inputs, next plan, bases []*styles.Base) {
	settled := &settlement{commitToken: in.policy.Point.GetToken(), changeCount: p.listing.changeCount, isPaused: in.isPaused}
	isSettled := func(target slot) bool {
		code := apiv1.FindRefusal(p.deferrals[target].cause).GetCode() // No partner can request a model that the cluster lacks.
		return next.currentSlots[target] || code == apiv1.RefusalCode_REFUSAL_CODE_MODEL_UNKNOWN
	}
	lacksDeposit := map[string]bool{}
	for _, expected := range in.expectedSlots {
		if !isSettled(expected) && in.allowsStandingDeposit(expected) {
			lacksDeposit[expected.Style] = true
		}
	}
	for _, base := range bases {
		if isSettled(slot{Style: base.Style, Model: base.Model}) && !lacksDeposit[base.Style] || in.isPaused {
			settled.baseVersions = append(settled.baseVersions, base.Version)
		}
	}
	p.settled.Store(settled)
}

// updateListing reads the list under each commit point. While a mix waits it does so every second, because the list may be what is wrong.
func (p *Publisher) updateListing(ctx context.Context, current *policy.Policy, waiting []mixes.WaitingMix) error {
	needs, _ := selectNeeds(waiting, p.listing.getDeposits())
	isAwaited, changeCount := len(needs) > 0, p.changeCount.Load()
	if held := p.listing; held != nil && held.session == current.Session && held.commitToken == current.Point.GetToken() {
		interval := time.Duration(len(held.deposits)) * listingIntervalPerDeposit
		for _, keySet := range held.keySets {
			interval = max(interval, time.Duration(keySet.GetKeyCount())*listingIntervalPerStudio)
		}
		if held.changeCount == changeCount {
			if interval = max(interval, lifecycle.RetryInterval); !isAwaited {
				return nil
			}
		}
		if dueTime := held.readTime.Add(interval); time.Now().Before(dueTime) {
			p.scheduleStep(dueTime)
			return nil
		}
	}
	response, err := p.config.Client.ListDeposits(ctx)
	if err != nil {
		return err
	}
	p.listing = &listing{
		session: current.Session, commitToken: current.Point.GetToken(), changeCount: changeCount, readTime: time.Now(),
		deposits: response.GetDeposits(), headKeys: response.GetHeadKeys(), imageSizes: response.GetImageSizes(),
		keySets: map[string]*apiv1.DepositKeySet{}, keyValidity: map[string]bool{}, successions: response.GetKeySuccessions(),
		isGranted: map[uint64]bool{},
	}
	for _, keySet := range response.GetKeySets() {
		p.listing.keySets[string(keySet.GetId())] = keySet
	}
	if isAwaited {
		p.scheduleStep(time.Now().Add(lifecycle.RetryInterval))
	}
	p.records, err = readRecords(p.config.Records)
	return err
}

func (p *Publisher) collectInputs(current *policy.Policy, bases []*styles.Base, needs []*apiv1.MixSpec) inputs {
	library := p.config.Compute.Styles
	in := inputs{
		policy: current, isPaused: p.config.Compute.GetLimits().GetIsPaused(), styles: library, bases: map[slot]baseState{},
		listed: p.listing.deposits, headKeys: p.listing.headKeys, records: p.records, isDeferred: map[slot]bool{},
		keySets: p.listing.keySets, keyValidity: p.listing.keyValidity, uncheckedStyles: p.listUncheckedStyles(),
		rotationCount: p.config.Keyring.CountRotations(), isGranted: p.listing.isGranted,
	}
	if p.config.Client.GetFeatureLevel() >= 5 {
		in.grantables = p.grantables
	}
	for _, base := range bases {
		if !p.config.Compute.UsesDeposits(base.Model) {
			continue
		}
		in.bases[slot{Style: base.Style, Model: base.Model}] = baseState{base.Sources}
		for _, imageSize := range p.listing.imageSizes {
			if smaller := library.SelectMethod(library.LimitModel(base.Model, int(imageSize)), true); p.config.Compute.UsesDeposits(smaller) {
				in.expectedSlots = append(in.expectedSlots, slot{Style: base.Style, Model: smaller})
			}
		}
	}
	isNeeded := map[uint64]bool{0: true}
	for _, spec := range needs {
		isNeeded[spec.GetNumber()] = true
	}
	for target, deferred := range p.deferrals {
		if deferred.session != current.Session || deferred.commitToken != current.Point.GetToken() || !isNeeded[target.Mix] {
			delete(p.deferrals, target)
		} else if deferred.changeCount == p.listing.changeCount && time.Now().Before(deferred.endTime) {
			in.isDeferred[target] = true
			p.scheduleStep(deferred.endTime)
		}
	}
	return in
}

func (p *Publisher) publishStatus(next plan) {
	var listed []*apiv1.StyleDeposit
	for _, deposit := range slices.Backward(p.listing.deposits) {
		target := getSlot(deposit)
		isSameSlot := func(newer *apiv1.StyleDeposit) bool {
			return newer.GetStyle() == target.Style && newer.GetModel() == target.Model
		}
		if target.Mix == 0 && !slices.ContainsFunc(listed, isSameSlot) {
			listed = append(listed, &apiv1.StyleDeposit{
				Style: target.Style, Model: target.Model, Revision: deposit.GetStyleRevision(), IsCurrent: next.currentSlots[target],
				KeyCount: p.listing.keySets[string(deposit.GetKeySetID())].GetKeyCount(), SizeBytes: deposit.GetSizeBytes(), UnixMs: deposit.GetUnixMs(),
			})
		}
	}
	slices.SortFunc(listed, func(first, second *apiv1.StyleDeposit) int {
		return compareSlots(slot{Style: first.GetStyle(), Model: first.GetModel()}, slot{Style: second.GetStyle(), Model: second.GetModel()})
	})
	p.status.Store(&listed)
	problem := ""
	if deferred := slices.SortedFunc(maps.Keys(p.deferrals), compareSlots); len(deferred) > 0 && deferred[0].Mix == 0 {
		problem = fmt.Sprintf("the agent cannot deposit %s, so partners' mixes may have to wait for it: %v",
			policy.DescribeStyle(deferred[0].Style), p.deferrals[deferred[0]].cause)
	} else if len(deferred) > 0 {
		problem = fmt.Sprintf("the agent cannot deposit %s for mix %d, which waits for it: %v",
			policy.DescribeStyle(deferred[0].Style), deferred[0].Mix, p.deferrals[deferred[0]].cause)
	}
	p.problem.Store(&problem)
}

// waitForBases starts the one-time training of missing, and gives it precedence until the plan no longer lists it.
func (p *Publisher) waitForBases(ctx context.Context, missing []slot) {
	for target, cancel := range p.baseWaits {
		if !slices.Contains(missing, target) {
			cancel()
			delete(p.baseWaits, target)
		}
	}
	for _, target := range missing {
		if _, isWaiting := p.baseWaits[target]; !isWaiting && p.config.Compute.UsesDeposits(target.Model) {
			waitCtx, cancel := context.WithCancel(ctx)
			p.baseWaits[target] = cancel
			p.config.Group.StartGoroutine(func() { p.config.Compute.Styles.RequireBase(waitCtx, target.Model, target.Style) })
		}
	}
}

// deleteUnusedRecords forgets the key of each per-mix deposit that no mix needs any more.
func (p *Publisher) deleteUnusedRecords(needs []*apiv1.MixSpec) error {
	var unused []slot
	for target := range p.records {
		if target.Mix != 0 && !slices.ContainsFunc(needs, func(spec *apiv1.MixSpec) bool { return spec.GetNumber() == target.Mix }) {
			unused = append(unused, target)
		}
	}
	if len(unused) == 0 {
		return nil
	}
	return p.config.Records.Update(func(batch *records.Batch) error {
		for _, target := range unused {
			recordTable.Delete(batch, target.formatKey())
			delete(p.records, target)
		}
		return nil
	})
}
