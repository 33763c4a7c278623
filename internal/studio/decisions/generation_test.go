package decisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

func (l *Log) recordSummerStyle(t *testing.T, generation uint32) {
	style := &membershippb.Style{Name: "summer", Generation: generation}
	require.NoError(t, l.Restrict(&policypb.Record{
		Membership: &membershippb.Change{Styles: []*membershippb.Style{style}, Assignments: buildAssignments(style, string(rune('a'+generation)))},
	}))
}

func (l *Log) shareSummerStyle(t *testing.T, studios ...string) (generation uint32) {
	require.NoError(t, l.SetSharing(t.Context(), SharingCommand{Author: "owner", Style: "summer", Sharing: &apiv1.Sharing{Studios: studios}}))
	l.requireConfirmation(t)
	return l.GetPolicy().GetGeneration("summer")
}

func TestHomeThatLacksRecordsSharesNoStyleUnderAWithdrawnGeneration(t *testing.T) {
	t.Parallel()
	for _, isWithdrawn := range []bool{true, false} {
		coordinator, first := startSharingHome(t)
		backup := first.copyRecords()
		lost := coordinator.connectLogWithScanKey(t, "key", backup)
		lost.recordSummerStyle(t, 0)
		require.Equal(t, uint32(1), lost.shareSummerStyle(t, "paris"))
		if isWithdrawn {
			lost.shareSummerStyle(t)
		}

		restored := coordinator.openLogWithScanKey(t, "key", backup)
		restored.recordSummerStyle(t, 0) // The home is still offline, and cannot know that it lacks records.
		restored.requireConfirmation(t)
		generation := restored.shareSummerStyle(t, "paris")
		require.Equal(t, isWithdrawn, generation > 1)
		restored.shareSummerStyle(t)
		require.Equal(t, generation, restored.shareSummerStyle(t, "paris"), "the same style resumes")
		restored.shareSummerStyle(t)
		restored.recordSummerStyle(t, 1)
		require.Greater(t, restored.shareSummerStyle(t, "paris"), generation)
	}
}

// restoreBeforeReplacement returns a home with the first shared style "summer", and the generation of the lost home's later one.
func restoreBeforeReplacement(t *testing.T, isWithdrawn bool) (restored *Log, laterGeneration uint32) {
	coordinator, lost := startSharingHome(t)
	lost.recordSummerStyle(t, 0)
	lost.shareSummerStyle(t, "paris")
	backup := lost.copyRecords()
	lost.shareSummerStyle(t)
	lost.recordSummerStyle(t, 1)
	laterGeneration = lost.shareSummerStyle(t, "paris")
	if isWithdrawn {
		lost.shareSummerStyle(t)
	}
	restored = coordinator.openLog(backup)
	restored.requireConfirmation(t)
	return restored, laterGeneration
}

func TestSharingABackupsStyleEndsNoWithdrawalOfALaterOne(t *testing.T) {
	t.Parallel()
	restored, laterGeneration := restoreBeforeReplacement(t, true)
	generation := restored.shareSummerStyle(t, "paris")
	require.Greater(t, generation, laterGeneration)
	restored.shareSummerStyle(t)
	require.Equal(t, generation, restored.shareSummerStyle(t, "paris"), "the same style resumes")
}

func TestSharingABackupsStyleEndsNoWithdrawalOfTheRestoredHome(t *testing.T) {
	t.Parallel()
	restored, laterGeneration := restoreBeforeReplacement(t, false)
	restored.shareSummerStyle(t)
	generation := restored.shareSummerStyle(t, "paris")
	require.Greater(t, generation, laterGeneration)
	require.False(t, restored.GetPolicy().MayRepeatGeneration("summer"))
}
