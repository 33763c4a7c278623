package events

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// The values of StudioEvent.kind. A mix of this studio that ends has "mix_" and the name of its state.
const (
	kindApprovalRequested = "approval_requested"
	kindApprovalExpired   = "approval_expired"
	kindMixWaiting        = "mix_waiting"
	kindStyleDelivered    = "style_delivered"
	kindStudioDropped     = "studio_dropped"
	kindStyleChanged      = "style_changed"
	kindProblem           = "problem"
	kindProblemResolved   = "problem_resolved"
	kindDisconnected      = "disconnected"
	kindConnected         = "connected"
)

// minOutageDuration is how long the agent is disconnected, or a mix waits, before that is an event. A failover or a partner's
// restart is shorter.
const minOutageDuration = time.Minute

// Condition is the state of the agent apart from its mixes.
type Condition struct {
	Problem     string
	IsConnected bool
	// Revisions holds the revision of each usable style.
	Revisions map[string]uint64
}

type mixEvent struct {
	kind   string
	record *storepb.MixRecord
}

type waitingMix struct {
	record *storepb.MixRecord
	// since is zero until DetectEvents has seen the mix.
	since      time.Time
	isReported bool
}

// Detector derives events from the changes of mixes and of the agent's condition. It has no clock and no I/O, and is safe for
// concurrent use.
type Detector struct {
	studio string

	mutex   sync.Mutex
	pending []mixEvent
	waiting map[uint64]waitingMix
	// reported is the condition that the events so far describe.
	reported       Condition
	lastConnection time.Time
}

// NewDetector returns a detector for the agent of studio.
func NewDetector(studio string) *Detector {
	return &Detector{
		studio: studio, waiting: map[uint64]waitingMix{}, reported: Condition{IsConnected: true, Revisions: map[string]uint64{}},
	}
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

// classifyChange returns the kind of event that a change of a mix is, or "".
func (d *Detector) classifyChange(previous, current *storepb.MixRecord) string {
	state, member, previousMember := current.GetMix().GetStatus().GetState(), d.getOwnMember(current), d.getOwnMember(previous)
	switch {
	case previous.GetMix().GetStatus().GetState().IsFinal() || current.GetIsVetoed() || !previousMember.IsActive():
		return ""
	case (needsApproval(member) && state.IsFinal()) || (needsApproval(cmp.Or(previousMember, member)) && !member.IsActive()):
		return kindApprovalExpired
	case isPausedForApproval(previousMember) && state.IsFinal() && current.GetDisclosure() < apiv1.Disclosure_DISCLOSURE_DELTAS:
		return kindApprovalExpired
	case previous == nil && state.IsFinal():
		return "" // The record is copied from the coordinator's history.
	case needsApproval(member) && !needsApproval(previousMember):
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

// RecordMixChange notes a change of a mix's record. previous is nil for a new mix. It does not block.
func (d *Detector) RecordMixChange(previous, current *storepb.MixRecord) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	wasLive := previous != nil && !previous.GetMix().GetStatus().GetState().IsFinal()
	if wasLive && d.hasSentStyle(current) && !d.hasSentStyle(previous) {
		d.pending = append(d.pending, mixEvent{kindStyleDelivered, proto.CloneOf(current)})
	}
	if kind := d.classifyChange(previous, current); kind != "" {
		d.pending = append(d.pending, mixEvent{kind, proto.CloneOf(current)})
	}
	spec := current.GetMix().GetSpec()
	if current.GetMix().GetStatus().GetState() != apiv1.MixState_MIX_STATE_WAITING || spec.GetRequester() != d.studio {
		delete(d.waiting, spec.GetNumber())
		return
	}
	waiting := d.waiting[spec.GetNumber()]
	waiting.record = proto.CloneOf(current)
	d.waiting[spec.GetNumber()] = waiting
}

// DetectEvents returns the events since its previous call. It calls explainMix without a lock.
func (d *Detector) DetectEvents(
	now time.Time, condition Condition, explainMix func(*storepb.MixRecord) string,
) []*apiv1.StudioEvent {
	d.mutex.Lock()
	events, mixEvents := d.compareCondition(now, condition), append(d.pending, d.findLongWaits(now)...)
	d.pending = nil
	d.mutex.Unlock()
	for _, event := range mixEvents {
		spec := event.record.GetMix().GetSpec()
		events = append(events, &apiv1.StudioEvent{
			Kind: event.kind, Message: d.describeMixEvent(event, explainMix(event.record)),
			Mix: spec.GetNumber(), Requester: spec.GetRequester(), Designer: spec.GetRequest().GetDesigner(),
		})
	}
	return events
}

func (d *Detector) findLongWaits(now time.Time) (events []mixEvent) {
	for _, number := range slices.Sorted(maps.Keys(d.waiting)) {
		waiting := d.waiting[number]
		if waiting.since = cmp.Or(waiting.since, now); !waiting.isReported && now.Sub(waiting.since) >= minOutageDuration {
			events, waiting.isReported = append(events, mixEvent{kindMixWaiting, waiting.record}), true
		}
		d.waiting[number] = waiting
	}
	return events
}

func (d *Detector) describeMixEvent(event mixEvent, explanation string) string {
	spec := event.record.GetMix().GetSpec()
	style := apiv1.FormatLabel(spec.GetRequest().GetCohort()[spec.FindMember(d.studio)])
	subject := fmt.Sprintf("Mix %d of %s", spec.GetNumber(), spec.GetRequester())
	switch event.kind {
	case kindApprovalRequested:
		return fmt.Sprintf("%s waits for your approval to use %s.", subject, style)
	case kindApprovalExpired:
		return fmt.Sprintf("%s no longer waits for your approval, and has not used %s.", subject, style)
	case kindStyleDelivered:
		return fmt.Sprintf("%s was sent %s, and its requester can draw in it.", subject, style)
	case kindStudioDropped:
		return fmt.Sprintf("%s no longer includes this studio: %s.", subject, d.getOwnMember(event.record).GetDropReason())
	}
	return fmt.Sprintf("Mix %q: %s", cmp.Or(event.record.GetName(), spec.GetRequest().GetId()), explanation)
}

func (d *Detector) compareCondition(now time.Time, condition Condition) (events []*apiv1.StudioEvent) {
	addEvent := func(kind, message string) {
		events = append(events, &apiv1.StudioEvent{Kind: kind, Message: strings.ToValidUTF8(message, "?")})
	}
	// The text of a lasting problem can change with each attempt, which is no new event.
	if condition.Problem != "" && d.reported.Problem == "" {
		addEvent(kindProblem, "The agent has a problem: "+condition.Problem+".")
	} else if condition.Problem == "" && d.reported.Problem != "" {
		addEvent(kindProblemResolved, "The agent's problem is resolved.")
	}
	if condition.IsConnected || d.lastConnection.IsZero() {
		d.lastConnection = now
	}
	isConnected := now.Sub(d.lastConnection) < minOutageDuration
	if isConnected && !d.reported.IsConnected {
		addEvent(kindConnected, "The agent is connected to the coordinator again.")
	} else if !isConnected && d.reported.IsConnected {
		addEvent(kindDisconnected, "The agent is not connected to the coordinator. Finished mixes still draw.")
	}
	d.reported.Problem, d.reported.IsConnected = condition.Problem, isConnected
	for _, style := range slices.Sorted(maps.Keys(condition.Revisions)) {
		if reported := d.reported.Revisions[style]; reported != 0 && reported != condition.Revisions[style] {
			addEvent(kindStyleChanged, fmt.Sprintf("The pairs of %s have changed, so its finished mixes are outdated.",
				apiv1.FormatLabel(&apiv1.Share{Studio: d.studio, Style: style})))
		}
	}
	maps.Copy(d.reported.Revisions, condition.Revisions)
	return events
}
