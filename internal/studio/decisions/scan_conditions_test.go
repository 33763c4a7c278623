package decisions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

func buildPairScan(pairs ...membership.Pair) *membership.Scan {
	return &membership.Scan{Styles: []membership.Style{{Pairs: pairs}}}
}

// recordPairStatus stores the automatic record of a scan that gives the pair with contentID its status in the default style.
func (l *Log) recordPairStatus(contentID uint64, status membershippb.Status) {
	scanDigest := fmt.Append(nil, contentID, status, l.config.IsRestoredCopy) // The homes have no digest in common.
	record := &policypb.Record{Id: l.GenerateScanID(scanDigest), ScanDigest: scanDigest, Membership: buildAssignment(status, byte(contentID))}
	record.Membership.Assignments[0].Locations = []*membershippb.Location{{ContentId: contentID}}
	l.AddScanConditions(record, buildPairScan())
	requireNoError(l.Restrict(record))
}

func TestHomeSkipsAScanOnlyIfItsConditionsHold(t *testing.T) {
	t.Parallel()
	const deletedID, addedID, laterID = 1, 2, 3
	added := membership.Pair{ContentID: addedID}
	for name, test := range map[string]struct {
		scan                        *membership.Scan
		hasOtherKey, expectsCurrent bool
	}{
		"later addition":          {scan: buildPairScan(added, membership.Pair{ContentID: laterID}), expectsCurrent: true},
		"deleted pair is present": {scan: buildPairScan(added, membership.Pair{ContentID: deletedID})},
		"present under a new ID":  {scan: buildPairScan(added, membership.Pair{ContentID: laterID, FormerIDs: [2]uint64{deletedID}})},
		"unreadable pair":         {scan: buildPairScan(added, membership.Pair{IsUnreadable: true})},
		"added pair is unknown":   {scan: buildPairScan()},
		"other key":               {scan: buildPairScan(added), hasOtherKey: true},
	} {
		coordinator, complete := startSharingHome(t)
		coordinator.listsAllIDs = true
		complete.recordPairStatus(deletedID, membershippb.Status_STATUS_WAITING)
		require.NoError(t, complete.AddLocalRecord(&policypb.Record{Author: "owner"}, nil)) // It applies after every committed record.
		complete.requireConfirmation(t)
		copied := coordinator.openLog(complete.copyRecords())
		copied.config.IsRestoredCopy = true
		copied.recordPairStatus(deletedID, membershippb.Status_STATUS_UNSPECIFIED)
		copied.recordPairStatus(addedID, membershippb.Status_STATUS_HELD)
		copied.requireConfirmation(t)
		copied.recordPairStatus(addedID, membershippb.Status_STATUS_HELD)
		copied.requireConfirmation(t)

		if test.hasOtherKey {
			complete.config.ScanKey = []byte("other")
		}
		complete.recordPairStatus(deletedID, membershippb.Status_STATUS_UNSPECIFIED)
		complete.requireConfirmation(t) // This commit replaces the digests before the skip.
		require.False(t, complete.GetPolicy().IsCurrent(), name)
		require.NoError(t, complete.ObserveScan(test.scan))
		require.Equal(t, test.expectsCurrent, complete.GetPolicy().IsCurrent(), name)
	}
}
