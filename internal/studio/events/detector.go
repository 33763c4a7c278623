package events

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// The values of StudioEvent.kind. A mix of this studio that ends has "mix_" and the name of its state.
const (
	kindApprovalRequested   = mixes.EventApprovalRequested
	kindApprovalExpired     = "approval_expired"
	kindMixWaiting          = "mix_waiting"
	kindStyleDelivered      = "style_delivered"
	kindStudioDropped       = "studio_dropped"
	kindStyleChanged        = "style_changed"
	kindStylePoor           = "style_poor"
	kindOfflineUseUndecided = "offline_use_undecided"
	kindProblem             = "problem"
	kindProblemResolved     = "problem_resolved"
	kindDisconnected        = "disconnected"
	kindConnected           = "connected"
	kindStandbyOutOfSync    = "standby_out_of_sync"
	kindStandbyInSync       = "standby_in_sync"
)

// minOutageDuration is how long the agent is disconnected, or a mix waits, before that is an event. A failover or a partner's
// restart is shorter.
const minOutageDuration = time.Minute

// Condition is the state of the agent apart from its mixes.
type Condition struct {
	Problems    []compute.Problem
	IsConnected bool
	// IsReady is false while a starting agent may not have found its problems yet.
	IsReady bool
	// Revisions holds the revision of each usable style.
	Revisions map[string]uint64
	// QualityProblems holds the verdict of each trained style, which is empty for a good one.
	QualityProblems map[string]string
	// IsOfflineUseUndecided is set while an upgraded home shares a style whose offline use its owner has not decided.
	IsOfflineUseUndecided bool
	// Standby is nil for a studio without one.
	Standby *apiv1.StandbyStatus
}

type waitingMix struct {
	record *storepb.MixRecord
	// since is zero until RecordCondition has seen the mix.
	since      time.Time
	isReported bool
}

// Detector derives events from the changes of mixes and of the agent's condition. It has no clock, and is safe for concurrent use.
type Detector struct {
	studio string
	store  *store.Store

	mutex   sync.Mutex
	waiting map[uint64]waitingMix
	// reportErr is the first error of ReportEvent.
	reportErr error
	// reported is the stored value.
	reported *storepb.ReportedCondition
	// inheritedProblems holds the entries of reported.Problems that only an earlier process has found.
	inheritedProblems                               map[string]string
	startTime, lastConnection, lastSynchronizedTime time.Time
}

// OpenDetector returns a detector for the agent of studio that continues from the condition which records has as reported.
func OpenDetector(studio string, records *store.Store) (*Detector, error) {
	reported, err := records.GetReportedCondition()
	liveRecords, listErr := records.ListLiveMixes()
	if err := errors.Join(err, listErr); err != nil {
		return nil, err
	}
	detector := &Detector{
		studio: studio, store: records, waiting: map[uint64]waitingMix{},
		reported: cmp.Or(reported, &storepb.ReportedCondition{}),
	}
	detector.inheritProblems()
	for _, record := range liveRecords {
		if number := record.GetMix().GetSpec().GetNumber(); detector.isOwnMixWaiting(record) {
			detector.waiting[number] = waitingMix{record: record, isReported: slices.Contains(reported.GetWaitingMixes(), number)}
		}
	}
	return detector, nil
}

func (d *Detector) isOwnMixWaiting(record *storepb.MixRecord) bool {
	mix := record.GetMix()
	return mix.GetStatus().GetState() == apiv1.MixState_MIX_STATE_WAITING && mix.GetSpec().GetRequester() == d.studio
}

func newMixEvent(kind string, record *storepb.MixRecord) *storepb.Event {
	spec := record.GetMix().GetSpec()
	return &storepb.Event{Record: record, Event: &apiv1.StudioEvent{
		Kind: kind, Mix: spec.GetNumber(), Requester: spec.GetRequester(), Designer: spec.GetRequest().GetDesigner(),
	}}
}

func (d *Detector) getOwnMember(record *storepb.MixRecord) *apiv1.MemberStatus {
	if record == nil {
		return nil
	}
	return record.GetMix().GetStatus().GetMembers()[record.GetMix().GetSpec().FindMember(d.studio)]
}

func needsApproval(member *apiv1.MemberStatus) bool {
	return member.GetNeedsApproval() || isPausedForApproval(member)
}

// isPausedForApproval is false once the mix has ended.
func isPausedForApproval(member *apiv1.MemberStatus) bool {
	return member.GetPauseReason() == mixes.ReasonKeyChanged || member.GetPauseReason() == mixes.ReasonNotApproved
}

func isPausedForKey(member *apiv1.MemberStatus) bool {
	return member.GetPauseReason() == mixes.ReasonKeyChanged
}

// hasSentUpload also counts the committed deltas, because record may be older than an upload.
func (d *Detector) hasSentUpload(record *storepb.MixRecord) bool {
	return record.GetDisclosure() >= apiv1.Disclosure_DISCLOSURE_DELTAS || d.getOwnMember(record).GetContributionCount() > 0
}

// classifyChange returns the kind of event that a change of a mix is, or "".
func (d *Detector) classifyChange(previous, current *storepb.MixRecord, isHistory bool) string {
	state, member, previousMember := current.GetMix().GetStatus().GetState(), d.getOwnMember(current), d.getOwnMember(previous)
	switch {
	case mixes.IsOutcomeUnknown(previous, d.studio) && previousMember.IsActive() && !member.IsActive() && !current.GetIsVetoed():
		return kindStudioDropped
	case previous.GetMix().GetStatus().GetState().IsFinal() || current.GetIsVetoed() || !previousMember.IsActive():
		return ""
	case (needsApproval(member) && state.IsFinal()) || (needsApproval(cmp.Or(previousMember, member)) && !member.IsActive()):
		return kindApprovalExpired
	case isPausedForApproval(previousMember) && state.IsFinal() && !d.hasSentUpload(current):
		return kindApprovalExpired
	case isHistory && state.IsFinal():
		return ""
	case needsApproval(member) && !needsApproval(previousMember), isPausedForKey(member) && !isPausedForKey(previousMember):
		return kindApprovalRequested
	case state.IsFinal() && current.GetMix().GetSpec().GetRequester() == d.studio:
		return "mix_" + state.GetName()
	case !member.IsActive():
		return kindStudioDropped
	}
	return ""
}

// hasSentStyle reports whether record, which may be nil, is of another studio's mix to which a head was sent. A head that this
// release has not recorded itself counts once the studio's part has ended, which is when earlier releases reported it.
func (d *Detector) hasSentStyle(record *storepb.MixRecord) bool {
	member, isRecorded := d.getOwnMember(record), record.GetDisclosure() == apiv1.Disclosure_DISCLOSURE_STYLE
	hasEnded := record.GetMix().GetStatus().GetState().IsFinal() || !member.IsActive()
	return record != nil && record.GetMix().GetSpec().GetRequester() != d.studio &&
		((isRecorded && record.GetDisclosureUnixMs() != 0) || (hasEnded && (isRecorded || member.GetRowCount() > 0)))
}

// RecordMixChange is a mixes.Config.OnChange.
func (d *Detector) RecordMixChange(previous, current *storepb.MixRecord, isHistory bool) (events []*storepb.Event) {
	wasLive := previous != nil && !previous.GetMix().GetStatus().GetState().IsFinal()
	isMissed := previous == nil && !isHistory && current.GetMix().GetSpec().UsesDeposits()
	if (wasLive || isMissed) && d.hasSentStyle(current) && !d.hasSentStyle(previous) {
		events = append(events, newMixEvent(kindStyleDelivered, current))
	}
	if kind := d.classifyChange(previous, current, isHistory); kind != "" {
		events = append(events, newMixEvent(kind, current))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if number := current.GetMix().GetSpec().GetNumber(); d.isOwnMixWaiting(current) {
		waiting := d.waiting[number]
		waiting.record = proto.CloneOf(current)
		d.waiting[number] = waiting
	} else {
		delete(d.waiting, number)
	}
	return events
}

// StoreEvent makes an event that concerns no mix durable. A caller stores its cause afterwards, so a crash repeats the event.
func (d *Detector) StoreEvent(kind, message string) error {
	event := &storepb.Event{Event: &apiv1.StudioEvent{Kind: kind, Message: strings.ToValidUTF8(message, "?")}}
	return errors.Join(d.store.AppendEvent(event), d.store.Sync())
}

// ReportEvent is StoreEvent, whose error the next RecordCondition returns.
func (d *Detector) ReportEvent(kind, message string) {
	err := d.StoreEvent(kind, message)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reportErr = cmp.Or(d.reportErr, err)
}

// RecordCondition stores the events by which condition and the long waits differ from what has been reported. Calls must not
// overlap.
func (d *Detector) RecordCondition(now time.Time, condition Condition) error {
	d.mutex.Lock()
	previous := d.reported
	d.reported = proto.CloneOf(previous)
	events := slices.Concat(d.compareCondition(now, condition), d.findLongWaits(now))
	current, err := d.reported, d.reportErr
	d.mutex.Unlock()
	if err != nil || len(events) == 0 && proto.Equal(previous, current) {
		return err
	}
	return d.store.PutReportedCondition(current, events...)
}

func (d *Detector) findLongWaits(now time.Time) (events []*storepb.Event) {
	d.reported.WaitingMixes = nil
	for _, number := range slices.Sorted(maps.Keys(d.waiting)) {
		waiting := d.waiting[number]
		if waiting.since = cmp.Or(waiting.since, now); !waiting.isReported && now.Sub(waiting.since) >= minOutageDuration {
			events, waiting.isReported = append(events, newMixEvent(kindMixWaiting, waiting.record)), true
		}
		if d.waiting[number] = waiting; waiting.isReported {
			d.reported.WaitingMixes = append(d.reported.WaitingMixes, number)
		}
	}
	return events
}

// DescribeMixEvent returns the message of an event that has a record. explanation describes that record.
func (d *Detector) DescribeMixEvent(event *storepb.Event, explanation string) string {
	record, spec := event.GetRecord(), event.GetRecord().GetMix().GetSpec()
	style := apiv1.FormatLabel(mixes.GetMemberShare(record, d.studio))
	subject := fmt.Sprintf("Mix %d of %s", spec.GetNumber(), spec.GetRequester())
	switch event.GetEvent().GetKind() {
	case kindApprovalRequested:
		if isPausedForKey(d.getOwnMember(record)) {
			return fmt.Sprintf("%s waits for your approval to use %s, with a changed key. First ask the owner of %s whether it has "+
				"joined again.", subject, style, spec.GetRequester())
		}
		return fmt.Sprintf("%s waits for your approval to use %s.", subject, style)
	case kindApprovalExpired:
		if d.hasSentUpload(record) {
			return fmt.Sprintf("%s no longer waits for your approval. It had already used %s; see `sketchmix studio mixes`.", subject, style)
		}
		return fmt.Sprintf("%s no longer waits for your approval, and has not used %s.", subject, style)
	case kindStyleDelivered:
		return fmt.Sprintf("%s was sent %s, and its requester can draw in it.", subject, style)
	case kindStudioDropped:
		return fmt.Sprintf("%s no longer includes this studio: %s.", subject, d.getOwnMember(record).GetDropReason())
	}
	return fmt.Sprintf(`Mix "%s": %s`, cmp.Or(record.GetName(), spec.GetRequest().GetId()), explanation)
}

func (d *Detector) compareCondition(now time.Time, condition Condition) (events []*storepb.Event) {
	addEvent := func(kind, message string) {
		events = append(events, &storepb.Event{Event: &apiv1.StudioEvent{Kind: kind, Message: message}})
	}
	d.startTime = cmp.Or(d.startTime, now)
	d.compareProblems(condition.Problems, !condition.IsReady && now.Sub(d.startTime) < minOutageDuration, addEvent)
	if condition.IsConnected || d.lastConnection.IsZero() {
		d.lastConnection = now
	}
	if condition.IsConnected && d.reported.IsDisconnected {
		addEvent(kindConnected, "The agent is connected to the coordinator again.")
		d.reported.IsDisconnected = false
	} else if now.Sub(d.lastConnection) >= minOutageDuration && !d.reported.IsDisconnected {
		addEvent(kindDisconnected, "The agent is not connected to the coordinator. Finished mixes still draw.")
		d.reported.IsDisconnected = true
	}
	for _, style := range slices.Sorted(maps.Keys(condition.Revisions)) {
		if reported := d.reported.Revisions[style]; reported != 0 && reported != condition.Revisions[style] {
			addEvent(kindStyleChanged, fmt.Sprintf("The pairs of %s have changed, so its finished mixes are outdated.",
				apiv1.FormatLabel(&apiv1.Share{Studio: d.studio, Style: style})))
		}
	}
	if d.reported.Revisions == nil {
		d.reported.Revisions = map[string]uint64{}
	}
	maps.Copy(d.reported.Revisions, condition.Revisions)
	d.compareStandby(now, condition.Standby, addEvent)
	d.compareQuality(condition.QualityProblems, addEvent)
	if condition.IsOfflineUseUndecided && !d.reported.HasAskedOfflineUse {
		addEvent(kindOfflineUseUndecided, policy.OfflineUseQuestion)
		d.reported.HasAskedOfflineUse = true
	}
	return events
}

// compareStandby reports a standby that has been out of sync for minOutageDuration, and the end of that.
func (d *Detector) compareStandby(now time.Time, standby *apiv1.StandbyStatus, addEvent func(kind, message string)) {
	isOutOfSync := standby != nil && !standby.GetIsSynchronized()
	if !isOutOfSync || d.lastSynchronizedTime.IsZero() {
		d.lastSynchronizedTime = now
	}
	switch {
	case isOutOfSync == d.reported.IsStandbyOutOfSync, isOutOfSync && now.Sub(d.lastSynchronizedTime) < minOutageDuration:
		return
	case isOutOfSync:
		addEvent(kindStandbyOutOfSync, fmt.Sprintf("The standby %s is out of sync, so it would not take over.", standby.GetStandbyName()))
	case standby == nil:
		addEvent(kindStandbyInSync, "The standby that was out of sync has been removed.")
	default:
		addEvent(kindStandbyInSync, fmt.Sprintf("The standby %s is in sync again.", standby.GetStandbyName()))
	}
	d.reported.IsStandbyOutOfSync = isOutOfSync
}

// compareQuality reports each new verdict of a poor style. A style that is in training keeps its reported verdict.
func (d *Detector) compareQuality(problems map[string]string, addEvent func(kind, message string)) {
	if d.reported.QualityProblems == nil {
		d.reported.QualityProblems = map[string]string{}
	}
	for _, style := range slices.Sorted(maps.Keys(problems)) {
		if problem := problems[style]; problem == "" {
			delete(d.reported.QualityProblems, style)
		} else if problem != d.reported.QualityProblems[style] {
			d.reported.QualityProblems[style] = problem
			addEvent(kindStylePoor, apiv1.FormatLabel(&apiv1.Share{Studio: d.studio, Style: style})+": "+problem)
		}
	}
}
