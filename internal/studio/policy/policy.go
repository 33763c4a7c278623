// Package policy derives what may leave a studio from its decision log. It is pure: no I/O, no clock and no lock.
//
// A home holds a set of records, and the coordinator a commit point, which orders the committed ones. The policy is the result of
// the baselines, then the committed records in the coordinator's order, then every uncommitted restriction. So a restriction
// that a rollback has lost applies again, and a lost widening does not.
//
// A home that lacks a committed record is stale. It cannot know what was withdrawn, so it shares a style only with exactly the
// pairs of the commit point's digest, until the owner confirms the style. That caution is no decision: the home sends the coordinator
// only its own records' changes of the consent.
package policy

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// Input is everything on which a Policy depends. Nobody may modify it after Derive.
type Input struct {
	Studio string
	// Records holds the home's records by ID.
	Records map[uint64]*policypb.Record
	// Point is the latest commit point that the home has read, or nil. Below feature level 4 its token is 0, and its log is the
	// home's own.
	Point *apiv1.CommitPoint
	// IsSynchronized is set if the home has read Point, and has reported, in the present session.
	IsSynchronized bool
	// WasSynchronized stays set in the process once IsSynchronized has been.
	WasSynchronized bool
	// DefersRevocations ignores the uncommitted revocations of tokens, workers and models, so that no report has them.
	DefersRevocations bool
	// ScanKey is the key of the samples of pairs. It is empty in a home that cannot read its keyring.
	ScanKey []byte
	// Session increases when a session begins or ends.
	Session uint64
}

// WithRecords returns a copy of i that also has added.
func (i Input) WithRecords(added ...*policypb.Record) Input {
	if len(added) == 0 {
		return i
	}
	records := make(map[uint64]*policypb.Record, len(i.Records)+len(added))
	maps.Copy(records, i.Records)
	for _, record := range added {
		records[record.GetId()] = record
	}
	i.Records = records
	return i
}

// Policy is an immutable snapshot of the owner's decisions.
type Policy struct {
	Input
	// Sharing is the consent, in the canonical form of apiv1.IntersectSharing.
	Sharing    *apiv1.Sharing
	Membership *membership.State
	// ReplacedPinCount increases whenever a pinned key stops being trusted.
	ReplacedPinCount int

	// applied holds the records that apply, in order. uncommitted holds those of them that a report must commit.
	applied, uncommitted []*policypb.Record
	// orderedIDs holds the IDs that baselines import, and then those of the commit point and of the insertions.
	orderedIDs []uint64
	// hasConsent is set once a record with a consent has applied.
	hasConsent bool
	// lastEarlierMixes has each KeyPin.last_earlier_mix that is not 0, by studio.
	lastEarlierMixes map[string]uint64
	// mixes is keyed by genesis hash, and pins by studio.
	mixes      map[string]mixDecision
	pins       map[string]string
	offlineUse offlineUse
	pauses     pauses
	// holdRecordID names the record that last required a release for new pairs.
	holdRecordID uint64
	// consents has the consent after each applied record that states one. cachedConsents is the unused part of an earlier policy's.
	consents, cachedConsents []step
	// lacksRecords is set if the home lacks a record of the commit point, even if the owner has confirmed every style since.
	lacksRecords bool
	// outdatedStepCount is the number of steps that precede the last such record.
	outdatedStepCount int
	// skippedScans is the result of indexSkippedScans.
	skippedScans map[uint64][]byte
	// staleness is nil in a current home.
	staleness *staleness
	// final is the result of applied, and committed that of the records before the uncommitted restrictions.
	final, committed fold
	// sharingByStyle indexes Sharing from the first call of GetConsent on.
	sharingByStyle map[string]*apiv1.Sharing
	indexOnce      sync.Once
}

// fold is the part of a policy of which the commit point has digests.
type fold struct {
	steps       []step
	membership  *membership.State
	revocations [accessKindCount]uint64
}

// step is a record that changes the membership or the consent, or confirms a style, with the consent that results.
type step struct {
	record  *policypb.Record
	sharing *apiv1.Sharing
}

// Derive returns the policy of input. previous, which may be nil, only saves work.
func Derive(input Input, previous *Policy) *Policy {
	p := &Policy{
		Input: input, Sharing: &apiv1.Sharing{}, mixes: map[string]mixDecision{}, pins: map[string]string{}, lastEarlierMixes: map[string]uint64{},
	}
	previous, p.skippedScans = cmp.Or(previous, &Policy{}), indexSkippedScans(input.Records)
	log := input.Point.GetLog()
	p.cachedConsents, p.lacksRecords = previous.consents, log.GetOmittedCount() > 0
	isCommitted := make(map[uint64]bool, len(log.GetIds()))
	for _, id := range log.GetIds() {
		isCommitted[id] = true
	}
	for _, baseline := range selectBaselines(input.Records, isCommitted) {
		p.applyRecord(baseline, isCommitted[baseline.GetId()])
		p.orderedIDs = append(p.orderedIDs, baseline.GetImportedIds()...)
	}
	if log.GetOmittedCount() > 0 {
		p.markStale(unknownID)
	}
	p.orderedIDs = append(p.orderedIDs, input.listOrderedIDs(isCommitted)...)
	for _, id := range p.orderedIDs {
		isCommitted[id] = true
		if record := input.Records[id]; p.LacksRecord(id) {
			p.lacksRecords, p.outdatedStepCount = true, len(p.final.steps)
			p.markStale(id)
		} else if record != nil && record.GetKind() != policypb.Kind_KIND_BASELINE {
			p.applyRecord(record, true)
		}
	}
	p.committed = p.final
	for _, record := range selectRecords(input.Records, func(record *policypb.Record) bool {
		kind := record.GetKind()
		isDeferred := input.DefersRevocations && kind == policypb.Kind_KIND_RESTRICTION && len(record.GetRevocations()) > 0
		return !isCommitted[record.GetId()] && !isDeferred && kind != policypb.Kind_KIND_WIDENING && kind != policypb.Kind_KIND_BASELINE
	}) {
		p.applyRecord(record, false)
	}
	if input.IsSynchronized {
		p.Sharing = apiv1.IntersectSharing(p.Sharing, input.Point.GetSharing())
	}
	p.cachedConsents = nil
	p.committed.buildMembership(previous.final, previous.committed)
	p.final.buildMembership(previous.final, p.committed)
	p.Membership = p.final.membership
	return p
}

// selectRecords returns the records for which isSelected is true, sorted by their order.
func selectRecords(records map[uint64]*policypb.Record, isSelected func(*policypb.Record) bool) (selected []*policypb.Record) {
	for _, record := range records {
		if isSelected(record) {
			selected = append(selected, record)
		}
	}
	slices.SortFunc(selected, func(first, second *policypb.Record) int {
		return cmp.Or(cmp.Compare(first.GetOrder(), second.GetOrder()), cmp.Compare(first.GetId(), second.GetId()))
	})
	return selected
}

// selectBaselines returns one baseline of each name, sorted by name: a committed one, or else the one of the highest order. The
// others come from old backups or copies, whose permissions may have been withdrawn since.
func selectBaselines(records map[uint64]*policypb.Record, isCommitted map[uint64]bool) (selected []*policypb.Record) {
	byName := map[string]*policypb.Record{}
	isBaseline := func(record *policypb.Record) bool { return record.GetKind() == policypb.Kind_KIND_BASELINE }
	for _, record := range selectRecords(records, isBaseline) {
		if name := record.GetBaselineName(); isCommitted[record.GetId()] || !isCommitted[byName[name].GetId()] {
			byName[name] = record
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		selected = append(selected, byName[name])
	}
	return selected
}

func (p *Policy) applyRecord(record *policypb.Record, isCommitted bool) {
	p.applied = append(p.applied, record)
	if !isCommitted && record.GetKind() != policypb.Kind_KIND_LOCAL {
		p.uncommitted = append(p.uncommitted, record)
	}
	if p.isObsoletePrecaution(record) {
		return
	}
	p.applyConsent(record)
	if record.GetMembership().GetHoldsAdditions() {
		p.holdRecordID = record.GetId()
	}
	if len(record.GetSharing()) > 0 || record.GetMembership() != nil || record.GetConfirmation() != nil {
		p.final.steps = append(p.final.steps, step{record, p.Sharing})
	}
	for _, decision := range record.GetMixes() {
		p.applyMixDecision(decision)
	}
	for _, pin := range record.GetPins() {
		p.applyPin(pin)
	}
	for _, revocation := range record.GetRevocations() {
		p.final.applyRevocation(record.GetId(), revocation)
	}
	p.offlineUse.applyRecord(record)
	p.pauses.applyRecord(record)
	p.applyStaleness(record, isCommitted)
}

// applyConsent takes the result from cachedConsents for as long as the records are the same.
func (p *Policy) applyConsent(record *policypb.Record) {
	switch {
	case !statesConsent(record):
		return
	case len(p.cachedConsents) > 0 && p.cachedConsents[0].record == record:
		p.Sharing, p.cachedConsents = p.cachedConsents[0].sharing, p.cachedConsents[1:]
	case record.GetKind() == policypb.Kind_KIND_JOIN && p.hasConsent:
		p.Sharing, p.cachedConsents = applyRepeatedJoin(p.Sharing, record), nil
	default:
		p.Sharing, p.cachedConsents = ApplySharing(p.Sharing, record), nil
	}
	p.consents, p.hasConsent = append(p.consents, step{record, p.Sharing}), p.hasConsent || len(record.GetSharing()) > 0
}

// buildMembership continues from the first of candidates whose steps are a prefix of those of f.
func (f *fold) buildMembership(candidates ...fold) {
	start := fold{membership: &membership.State{}}
	hasSameRecord := func(first, second step) bool { return first.record.GetId() == second.record.GetId() }
	for _, candidate := range slices.Backward(candidates) {
		stepCount := len(candidate.steps)
		if candidate.membership != nil && stepCount <= len(f.steps) && slices.EqualFunc(candidate.steps, f.steps[:stepCount], hasSameRecord) {
			start = candidate
		}
	}
	remaining := f.steps[len(start.steps):]
	if f.membership = start.membership; !slices.ContainsFunc(remaining, func(next step) bool { return next.record.GetMembership() != nil }) {
		return
	}
	builder := membership.NewBuilder(start.membership)
	for _, next := range remaining {
		isShared := func(style string) bool { return !IsPrivate(next.sharing, style) }
		builder.KeepsHolds = next.record.GetAuthor() == ""
		builder.Apply(next.record.GetMembership(), next.record.GetKind() != policypb.Kind_KIND_RESTRICTION, isShared)
	}
	f.membership = builder.Build()
}

// IsConfirmed reports whether the coordinator has committed every restriction of the home.
func (p *Policy) IsConfirmed() bool { return len(p.uncommitted) == 0 }
