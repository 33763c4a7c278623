package decisions

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// requireSummerPartners checks the home's consent and the coordinator's.
func (l *Log) requireSummerPartners(t *testing.T, expected []string) {
	l.requireConfirmation(t)
	require.ElementsMatch(t, expected, policy.ExtractStyle(l.GetPolicy().Sharing, "summer").GetStudios())
	require.ElementsMatch(t, expected, policy.ExtractStyle(l.GetPolicy().Point.GetSharing(), "summer").GetStudios())
}

func TestMergeAppliesNoWideningToALaterStyleOfTheName(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		isReplaced                      bool
		laterPartners, expectedPartners []string
	}{
		"withdrawn successor": {isReplaced: true},
		"shared successor":    {isReplaced: true, laterPartners: []string{"paris"}, expectedPartners: []string{"paris"}},
		"same style":          {expectedPartners: []string{"milan", "paris", "tokyo"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			coordinator, original := startSharingHome(t)
			original.recordSummerStyle(t, 0)
			original.shareSummerStyle(t, "paris")
			promoted := coordinator.openLog(original.copyRecords())
			original.shareSummerStyle(t)
			if testCase.isReplaced {
				original.recordSummerStyle(t, 1)
			}
			original.shareSummerStyle(t, testCase.laterPartners...)
			promoted.requireConfirmation(t)
			promoted.shareSummerStyle(t, "milan", "paris")
			promoted.shareSummerStyle(t, "milan", "paris", "tokyo")

			merged := coordinator.openLog(append(promoted.copyRecords(), original.copyRecords()...))
			merged.requireSummerPartners(t, testCase.expectedPartners)
			require.True(t, merged.GetPolicy().IsCurrent())

			merged.shareSummerStyle(t, "london")
			merged.requireSummerPartners(t, []string{"london"})
		})
	}
}

func TestMergeKeepsASharingThatAStaleHomeHasOnlyRepeated(t *testing.T) {
	t.Parallel()
	coordinator, first := startSharingHome(t)
	coordinator.listsAllIDs = true
	original := coordinator.connectLogWithScanKey(t, "key", first.copyRecords())
	replaceAndShare := func(log *Log, pairs string) {
		log.replaceStyles(t, map[string]string{"summer": pairs})
		log.shareStyle(t, "summer", "paris")
		log.requireSummerPartners(t, []string{"paris"})
	}
	replaceAndShare(original, "ab")
	backup := original.copyRecords()
	replaceAndShare(original, "cd")
	replaceAndShare(original, "ef")
	promoted := coordinator.connectLogWithScanKey(t, "key", backup)
	replaceAndShare(promoted, "ef") // It counts one replacement fewer.

	merged := coordinator.connectLogWithScanKey(t, "key", append(promoted.copyRecords(), original.copyRecords()...))
	merged.requireSummerPartners(t, []string{"paris"})
}

func TestKnownBugMergeWithdrawsAStyleWhoseReplacementBothHomesHaveScanned(t *testing.T) {
	t.Parallel()
	coordinator, first := startSharingHome(t)
	coordinator.listsAllIDs = true
	original := coordinator.connectLogWithScanKey(t, "key", first.copyRecords())
	var backup []records.Record
	for _, pairs := range []string{"ab", "cd"} {
		backup = original.copyRecords()
		original.replaceStyles(t, map[string]string{"summer": pairs})
		original.shareStyle(t, "summer", "paris")
	}
	promoted := coordinator.connectLogWithScanKey(t, "key", backup)
	promoted.replaceStyles(t, map[string]string{"summer": "cd"})
	require.False(t, policy.IsPrivate(coordinator.point.GetSharing(), "summer"))

	coordinator.connectLogWithScanKey(t, "key", append(promoted.copyRecords(), original.copyRecords()...))
	var violation error
	if policy.IsPrivate(coordinator.point.GetSharing(), "summer") {
		violation = errors.New("the merge has withdrawn summer, although both homes have the pairs that the studio shares")
	}
	knownbug.ExpectFailure(t, "rescanned-replacement", violation)
}
