package styles

// The event of an admission would be false before the coordinator's confirmation, and a crash or a lost answer can follow that. So its
// message is stored before the request, and any later scan that finds the admission in the log reports it.

import (
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// pendingAdmission is the event of an admission that may be committed.
type pendingAdmission struct {
	// ContentID is that of one admitted pair.
	ContentID uint64
	Message   string
}

// storePendingAdmission replaces the style's earlier one, whose pairs report also has unless they are gone.
func (s *scanner) storePendingAdmission(report styleReport) {
	index := slices.IndexFunc(report.verdicts, func(verdict membership.Verdict) bool { return verdict.Outcome == membership.Admitted })
	report.reportEvents(true, func(_, message string) {
		s.updateHistory(func(next *directoryHistory) {
			pending := map[string]pendingAdmission{}
			maps.Copy(pending, next.PendingAdmissions)
			pending[report.style.Name] = pendingAdmission{report.style.Pairs[index].ContentID, message}
			next.PendingAdmissions = pending
		})
	})
}

// reportAdmissions reports the pending admissions that the log has. It requires decisionMutex.
func (s *scanner) reportAdmissions() {
	s.trackingMutex.Lock()
	pending := maps.Clone(s.history.PendingAdmissions)
	s.trackingMutex.Unlock()
	if len(pending) == 0 {
		return
	}
	current := s.config.Decisions.GetPolicy()
	locations := current.Membership.ListLocations()
	for _, name := range slices.Sorted(maps.Keys(pending)) {
		if policy.IsPrivate(current.Sharing, name) {
			delete(pending, name) // The pair can enter this style without an admission.
		} else if locations[name].PathsInUse[pending[name].ContentID] != nil {
			s.config.ReportEvent(eventPairsShared, pending[name].Message)
			delete(pending, name)
		}
	}
	s.updateHistory(func(next *directoryHistory) { next.PendingAdmissions = pending })
}
