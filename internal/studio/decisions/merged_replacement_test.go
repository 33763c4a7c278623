package decisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/policy"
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
