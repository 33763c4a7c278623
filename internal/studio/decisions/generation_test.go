package decisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

func TestHomeThatLacksRecordsSharesNoStyleUnderAWithdrawnGeneration(t *testing.T) {
	t.Parallel()
	for _, isWithdrawn := range []bool{true, false} {
		recordStyle := func(log *Log, generation uint32) {
			require.NoError(t, log.Restrict(&policypb.Record{
				Membership: &membershippb.Change{Styles: []*membershippb.Style{{Name: "summer", Generation: generation}}},
			}))
		}
		shareStyle := func(log *Log, studios ...string) (generation uint32) {
			require.NoError(t, log.SetSharing(t.Context(), SharingCommand{Author: "owner", Style: "summer", Sharing: &apiv1.Sharing{Studios: studios}}))
			log.requireConfirmation(t)
			return log.GetPolicy().GetGeneration("summer")
		}
		coordinator, lost := startSharingHome(t)
		backup := lost.copyRecords()
		recordStyle(lost, 0)
		require.Equal(t, uint32(1), shareStyle(lost, "paris"))
		if isWithdrawn {
			shareStyle(lost)
		}

		restored := coordinator.openLog(backup)
		recordStyle(restored, 0) // The home is still offline, and cannot know that it lacks records.
		restored.requireConfirmation(t)
		generation := shareStyle(restored, "paris")
		require.Equal(t, isWithdrawn, generation > 1)
		shareStyle(restored)
		require.Equal(t, generation, shareStyle(restored, "paris"), "the same style resumes")
		shareStyle(restored)
		recordStyle(restored, 1)
		require.Greater(t, shareStyle(restored, "paris"), generation)
	}
}
