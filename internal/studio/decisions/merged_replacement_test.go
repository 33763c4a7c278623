package decisions

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func TestKnownBugSharingAnOlderStyleSharesItsWithdrawnSuccessorAfterAMerge(t *testing.T) {
	t.Parallel()
	coordinator, original := startSharingHome(t)
	original.recordSummerStyle(t, 0)
	original.shareSummerStyle(t, "paris")
	promoted := coordinator.openLog(original.copyRecords())
	original.shareSummerStyle(t)
	original.recordSummerStyle(t, 1)
	original.requireConfirmation(t)
	promoted.requireConfirmation(t)
	promoted.shareSummerStyle(t, "paris")

	merged := coordinator.openLog(append(promoted.copyRecords(), original.copyRecords()...))
	merged.requireConfirmation(t)
	require.True(t, merged.GetPolicy().IsCurrent())
	var violation error
	if !policy.IsPrivate(merged.GetPolicy().Sharing, "summer") {
		violation = errors.New("the later style has the consent that its owner has stated for the earlier one")
	}
	knownbug.ExpectFailure(t, "merged-replacement", violation)
}
