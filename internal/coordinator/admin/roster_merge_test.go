package admin

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// newTestStudio returns a revoked studio for an empty key.
func newTestStudio(key string, sharingRevision uint64) *apiv1.Studio {
	return &apiv1.Studio{Id: "a", KeyFingerprint: []byte(key), SharingRevision: sharingRevision, Sharing: &apiv1.Sharing{}}
}

func newVersion1Roster(restoreCount uint32, lastMixNumber, auditEventCount uint64, studio *apiv1.Studio) *apiv1.Roster {
	return &apiv1.Roster{
		RestoreCount: restoreCount, LastMixNumber: lastMixNumber, AuditEventCount: auditEventCount, UnixMs: 100,
		Studios: []*apiv1.Studio{studio},
	}
}

func TestMergeAfterARestoreThatRecordedNoRosters(t *testing.T) {
	const clockMixNumber = 1_800_000_000_000
	removed := &apiv1.Studio{Id: "a", IsRemoved: true, SharingRevision: 1}
	revokedBackup := newVersion1Roster(0, 0, 3, newTestStudio("", 1))
	revokedBackup.GetOrAddHistory("a").KeyFingerprints = [][]byte{[]byte("old")}
	for name, test := range map[string]struct {
		rosters     []*apiv1.Roster
		expectedKey string
	}{
		"readmission": {
			[]*apiv1.Roster{newVersion1Roster(0, 0, 3, removed), newVersion1Roster(1, 60_000, 5, newTestStudio("new", 2))}, "new",
		},
		"replaced key": {
			[]*apiv1.Roster{newVersion1Roster(0, 0, 2, newTestStudio("old", 1)), newVersion1Roster(1, 60_000, 4, newTestStudio("new", 2))},
			"new",
		},
		"missed revocation of a key that has changed the consent since": {
			[]*apiv1.Roster{
				newVersion1Roster(0, 0, 2, newTestStudio("old", 1)), newVersion1Roster(0, 0, 3, newTestStudio("", 1)),
				newVersion1Roster(1, 60_000, 3, newTestStudio("old", 2)),
			}, "",
		},
		"missed revocation of a key that only the backup's history holds": {
			[]*apiv1.Roster{revokedBackup, newVersion1Roster(1, 60_000, 3, newTestStudio("old", 2))}, "",
		},
		"revocation after a restore of the first release": {
			[]*apiv1.Roster{newVersion1Roster(0, 0, 20, newTestStudio("old", 1)), newVersion1Roster(0, clockMixNumber, 4, newTestStudio("", 1))},
			"",
		},
		"revocation before a restore of the first release": {
			[]*apiv1.Roster{newVersion1Roster(0, 0, 3, newTestStudio("", 1)), newVersion1Roster(0, clockMixNumber, 20, newTestStudio("old", 1))},
			"",
		},
		"revocation after the second of two restores with one count": {
			[]*apiv1.Roster{newVersion1Roster(1, 60_000, 20, newTestStudio("old", 1)), newVersion1Roster(1, 60_500, 4, newTestStudio("", 1))},
			"",
		},
	} {
		t.Run(name, func(t *testing.T) {
			merged, _ := mergeRosters(test.rosters[0], test.rosters[1:], 0, 2, 200)
			require.Equal(t, test.expectedKey, string(merged.Studios[0].KeyFingerprint))
			require.False(t, merged.Studios[0].IsRemoved)

			newest := test.rosters[len(test.rosters)-1]
			intermediate, _ := mergeRosters(newest, nil, 0, 2, 200)
			merged, _ = mergeRosters(intermediate, test.rosters, 0, 3, 300)
			require.Equal(t, test.expectedKey, string(merged.Studios[0].KeyFingerprint), "after a restore without the other rosters")
			require.False(t, merged.Studios[0].IsRemoved)
		})
	}
}

func TestMergeDoesNotRemoveAStudioThatWasReadmittedAndThenRevoked(t *testing.T) {
	lost := &apiv1.Roster{
		FormatVersion: apiv1.RosterFormatVersion, AuditEventCount: 3, UnixMs: 100,
		Studios: []*apiv1.Studio{{Id: "a", IsRemoved: true, SharingRevision: 1}},
	}
	newest := &apiv1.Roster{
		FormatVersion: apiv1.RosterFormatVersion, RestoreCount: 1, RestoreUnixMs: 150, UnixMs: 300,
		Studios: []*apiv1.Studio{newTestStudio("", 2)},
	}
	lost.GetOrAddHistory("a").RemovalUnixMs = 50
	newest.GetOrAddHistory("a").RemovalUnixMs = 50
	for joinUnixMs, isRemoved := range map[int64]bool{10: true, 200: false} {
		newest.GetOrAddHistory("a").JoinUnixMs = joinUnixMs
		merged, _ := mergeRosters(newest, []*apiv1.Roster{lost}, 0, 2, 400)
		require.Equal(t, isRemoved, merged.Studios[0].IsRemoved)
		require.Empty(t, merged.Studios[0].KeyFingerprint)
	}
}

// The same two rosters result if the studio was revoked first and joined afterwards.
func TestMergeKeepsAMissedRevocationOfAnUnrecordedKey(t *testing.T) {
	revoked, restored := newVersion1Roster(0, 0, 3, newTestStudio("", 1)), newVersion1Roster(1, 60_000, 3, newTestStudio("old", 2))
	merged, _ := mergeRosters(restored, []*apiv1.Roster{revoked}, 0, 2, 200)
	var violation error
	if len(merged.Studios[0].KeyFingerprint) > 0 {
		violation = errors.New("the revoked key stays enrolled")
	}
	knownbug.ExpectFailure(t, "K9", violation)
}
