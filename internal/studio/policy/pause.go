package policy

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// pauses accumulates the records that pause and resume the studio. A resume names the pauses that it ends, so it needs no coordinator,
// and one that an old home commits again ends no later pause.
type pauses struct{ startedIDs, endedIDs []uint64 }

func (p *pauses) applyRecord(record *policypb.Record) {
	if record.GetIsPause() && !slices.Contains(p.endedIDs, record.GetId()) {
		p.startedIDs = append(p.startedIDs, record.GetId())
	}
	p.endedIDs = append(p.endedIDs, record.GetEndedPauseIds()...)
	p.startedIDs = slices.DeleteFunc(p.startedIDs, func(id uint64) bool { return slices.Contains(record.GetEndedPauseIds(), id) })
}

// IsPaused reports whether the log has a pause that no resume has ended.
func (p *Policy) IsPaused() bool { return len(p.pauses.startedIDs) > 0 }

// HasResumed reports whether the log has ended a pause, so that no pause from before the log is in force.
func (p *Policy) HasResumed() bool { return len(p.pauses.endedIDs) > 0 }

// BuildPause returns the restriction that pauses the studio.
func (p *Policy) BuildPause() *policypb.Record {
	return &policypb.Record{IsPause: true, Summary: "paused the studio, which ends its deposits", WithdrawnStyles: ListStyleNames(p.Sharing)}
}

// BuildResume returns the record that ends the present pauses. It is committed as a restriction is. It also names the records for
// which an adopted pause stands, so that the original does not apply when it arrives.
func (p *Policy) BuildResume() *policypb.Record {
	endedIDs := slices.Clone(p.pauses.startedIDs)
	for _, id := range p.pauses.startedIDs {
		endedIDs = append(endedIDs, p.Records[id].GetAwaitedIds()...)
	}
	return &policypb.Record{EndedPauseIds: endedIDs, Summary: "resumed the studio"}
}

// findMissedPause returns a pause if the commit point has one that a stale home lacks. A resume that the coordinator has yet to confirm
// prevails, unless the home lacks other records than it did in previous.
func (p *Policy) findMissedPause(previous *Policy) *policypb.Record {
	if p.IsCurrent() || p.IsPaused() || !p.Point.GetLog().GetDigests().GetIsPaused() ||
		(!previous.IsCurrent() && slices.Equal(previous.staleness.missingIDs, p.staleness.missingIDs) &&
			slices.ContainsFunc(previous.uncommitted, isResume)) {
		return nil
	}
	pause := p.BuildPause()
	pause.Summary, pause.AwaitedIds = "adopted the pause that another copy of this home has decided", p.staleness.missingIDs
	return pause
}

func isResume(record *policypb.Record) bool { return len(record.GetEndedPauseIds()) > 0 }
