package policy

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// omitOnlineOnlyStyles returns the styles whose deposits the uncommitted record must end, of those that it names. Forbidding offline use again ends none:
// the commit that forbade it has ended the standing ones, and the others were made for a mix since.
func (p *Policy) omitOnlineOnlyStyles(record *policypb.Record, styles []string) []string {
	if !forbidsOfflineUse(record) || p.lacksRecords || !p.IsCurrent() { // A missing record may have allowed it again.
		return styles
	}
	var committed offlineUse
	for _, applied := range p.applied {
		if applied == p.uncommitted[0] { // The committed records precede it.
			break
		} else if len(applied.GetAwaitedIds()) == 0 { // A precaution ends no deposit.
			committed.applyRecord(applied)
		}
	}
	return slices.DeleteFunc(slices.Clone(styles), func(style string) bool { return forbidsOfflineUse(committed.findRecord(style)) })
}
