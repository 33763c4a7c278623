package admin

import apiv1 "github.com/sketchmix/sketchmix/api/v1"

// selectCommittedLog returns the studio's longest log in heads, or nil. It ignores the clusters before the newest one to which
// the studio has reported, because that report has repeated their restrictions.
func selectCommittedLog(heads []*apiv1.Roster, studioID string) (longest *apiv1.CommittedLog) {
	for _, head := range heads {
		history := head.Histories[studioID]
		if log := history.GetCommittedLog(); longest == nil || log.CountIDs() > longest.CountIDs() {
			longest = log
		}
		if history.GetIsReported() {
			break
		}
	}
	return longest
}
