package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestOnlyKeysFromBeforeARestoreShowThatABackupIsForeign(t *testing.T) {
	for joinUnixMs, isForeign := range map[int64]bool{50: true, 150: false} {
		restored := &apiv1.Roster{
			FormatVersion: apiv1.RosterFormatVersion, RestoreCount: 1, RestoreUnixMs: 100, Studios: []*apiv1.Studio{newTestStudio("new", 1)},
		}
		restored.GetOrAddHistory("a").JoinUnixMs = joinUnixMs
		records := restoreRecords{backup: &apiv1.Roster{Studios: []*apiv1.Studio{newTestStudio("old", 1)}}, rosters: []*apiv1.Roster{restored}}
		require.Equal(t, isForeign, records.isBackupForeign(), joinUnixMs)
	}
}

func TestReplacedKeysOfANewAuthorityShowThatABackupIsForeign(t *testing.T) {
	restored := &apiv1.Roster{
		FormatVersion: apiv1.RosterFormatVersion, RestoreCount: 1, RestoreUnixMs: 100, Studios: []*apiv1.Studio{newTestStudio("", 1)},
	}
	records := restoreRecords{backup: &apiv1.Roster{Studios: []*apiv1.Studio{newTestStudio("other", 1)}}, rosters: []*apiv1.Roster{restored}}
	history := restored.GetOrAddHistory("a")
	history.JoinUnixMs, history.KeyFingerprints = 50, [][]byte{[]byte("old")}
	require.True(t, records.isBackupForeign(), "before the studio has joined again")
	restored.Studios[0].KeyFingerprint = []byte("new")
	history.JoinUnixMs, history.KeyFingerprints = 150, [][]byte{[]byte("old"), []byte("new")}
	require.True(t, records.isBackupForeign())
}
