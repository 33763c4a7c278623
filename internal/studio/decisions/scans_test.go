package decisions

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// recordScan stores the automatic record of a scan with scanDigest that has held pair.
func (l *Log) recordScan(scanDigest string, pair byte) {
	requireNoError(l.Restrict(&policypb.Record{
		Id: l.GenerateScanID([]byte(scanDigest)), ScanDigest: []byte(scanDigest), WithdrawnStyles: []string{""},
		Membership: buildAssignment(membershippb.Status_STATUS_HELD, pair),
	}))
	requireNoError(l.SkipRepeatedScans([]byte(scanDigest)))
	requireNoError(l.Synchronize(context.Background()))
}

func TestHomeSkipsOnlyTheScansThatItHasMadeInTheSameOrder(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		copyScans, laterScans []string
		expectsCurrent        bool
	}{
		"same directory":           {copyScans: []string{"first", "first"}, expectsCurrent: true},
		"change seen by both":      {[]string{"first", "second"}, []string{"second"}, true},
		"change after the copy":    {[]string{"first"}, []string{"second"}, true},
		"change only in the copy":  {[]string{"first", "second"}, []string{"first"}, false},
		"missed intermediate scan": {[]string{"second", "third"}, []string{"third"}, false},
		"lagging directory":        {[]string{"second", "first"}, []string{"second", "second"}, false},
		"earlier directory":        {[]string{"earlier"}, nil, false},
	} {
		coordinator, complete := startSharingHome(t)
		coordinator.listsAllIDs = true
		copied := coordinator.openLog(complete.copyRecords())
		copied.config.IsRestoredCopy = true
		complete.recordScan("earlier", 'w')
		complete.recordScan("first", 'x')
		for _, scanDigest := range test.copyScans {
			copied.recordScan(scanDigest, 'y')
		}
		complete.requireConfirmation(t)
		for _, scanDigest := range test.laterScans {
			complete.recordScan(scanDigest, 'z')
		}
		restarted := coordinator.openLog(complete.copyRecords())
		restarted.requireConfirmation(t)
		require.Equal(t, test.expectsCurrent, complete.GetPolicy().IsCurrent(), name)
		require.Equal(t, test.expectsCurrent, restarted.GetPolicy().IsCurrent(), name)
	}
}

func TestHomeSkipsNoOwnerDecision(t *testing.T) {
	t.Parallel()
	coordinator, complete := startSharingHome(t)
	copied := coordinator.openLog(complete.copyRecords())
	copied.config.IsRestoredCopy = true
	complete.recordScan("first", 'x')
	copied.recordScan("first", 'x')
	copied.holdPair('y')
	copied.recordScan("first", 'x')
	complete.requireConfirmation(t)
	require.ErrorIs(t, complete.GetPolicy().CheckAdmission(""), policy.ErrStale)
}
