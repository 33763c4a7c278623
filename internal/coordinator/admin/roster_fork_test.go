package admin

import (
	"errors"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/pki/pkitest"
)

// newVersion2Roster returns a roster of the original cluster, whose studio has joined with keys, last at joinUnixMs.
func newVersion2Roster(auditEventCount uint64, studio *apiv1.Studio, joinUnixMs int64, keys ...string) *apiv1.Roster {
	roster := &apiv1.Roster{FormatVersion: 2, AuditEventCount: auditEventCount, UnixMs: 200, Studios: []*apiv1.Studio{studio}}
	history := roster.GetOrAddHistory("a")
	history.JoinUnixMs = joinUnixMs
	for _, key := range keys {
		history.KeyFingerprints = append(history.KeyFingerprints, []byte(key))
	}
	return roster
}

// storeRosters returns the rosters that a home holds after it has received rosters in this order.
func storeRosters(t *testing.T, rosters ...*apiv1.Roster) []*apiv1.Roster {
	client := &Client{home: t.TempDir(), credentials: pkitest.NewAuthority(t).IssueStudio("a")}
	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(client.home), 0o700))
	for _, roster := range rosters {
		require.NoError(t, client.storeRoster(roster))
	}
	stored, failures := backup.ReadRosters(pki.GetIdentityDirectory(client.home), client.home)
	require.Empty(t, failures)
	return slices.Collect(maps.Values(stored))
}

// A recovery by release 178d49d has lost the change, and the recovered cluster has the same identity.
func TestRestoreKeepsRestrictionsThatAnEarlierReleaseLost(t *testing.T) {
	removed := &apiv1.Studio{Id: "a", IsRemoved: true, SharingRevision: 1}
	for name, test := range map[string]struct {
		lost      *apiv1.Studio
		recovered *apiv1.Roster
	}{
		"removal":                      {removed, newVersion2Roster(9, newTestStudio("old", 1), 10, "old")},
		"removal, with equal counters": {removed, newVersion2Roster(4, newTestStudio("old", 1), 10, "old")},
		"removal, with lower counters": {removed, newVersion2Roster(3, newTestStudio("old", 1), 10, "old")},
		"removal, and a later consent": {removed, newVersion2Roster(9, newTestStudio("old", 2), 10, "old")},
		"removal, before the upgrade":  {removed, newVersion1Roster(0, 0, 9, newTestStudio("old", 1))},
		"revocation":                   {newTestStudio("", 1), newVersion2Roster(9, newTestStudio("old", 1), 10, "old")},
		"revocation, and a consent":    {newTestStudio("", 1), newVersion2Roster(9, newTestStudio("old", 2), 10, "old")},
		"replaced key":                 {newTestStudio("new", 2), newVersion2Roster(9, newTestStudio("old", 1), 10, "old")},
	} {
		t.Run(name, func(t *testing.T) {
			rosters := storeRosters(t, newVersion1Roster(0, 0, 4, test.lost), test.recovered)
			merged, _ := mergeRosters(newVersion2Roster(2, newTestStudio("old", 1), 10, "old"), rosters, 0, 1, 300)
			require.Empty(t, merged.Studios[0].KeyFingerprint)
			require.Equal(t, test.lost.IsRemoved, merged.Studios[0].IsRemoved)
			require.Equal(t, test.lost.IsRemoved, merged.Histories["a"].GetRemovalUnixMs() != 0)
		})
	}
}

// A recovery by release 178d49d has lost the revocation of the studio's present key, and its consent has changed since. The same
// rosters result if an earlier key was revoked and the last join followed.
func TestKnownBugRestoreMissesALostRevocationAfterAConsent(t *testing.T) {
	for name, test := range map[string]struct {
		restoreCount uint32
		keys         []string
	}{
		"two joins":                      {0, []string{"earlier", "present"}},
		"one join in a restored cluster": {1, []string{"present"}},
	} {
		t.Run(name, func(t *testing.T) {
			isEnrolledAtRevision := func(sharingRevision uint64) bool {
				lost := newVersion1Roster(test.restoreCount, 0, 5, newTestStudio("", 2))
				recovered := newVersion2Roster(9, newTestStudio("present", sharingRevision), 10, test.keys...)
				recovered.RestoreCount = test.restoreCount
				merged, _ := mergeRosters(recovered, storeRosters(t, lost, recovered), 0, 2, 300)
				return len(merged.Studios[0].KeyFingerprint) > 0
			}
			require.False(t, isEnrolledAtRevision(2), "without a change of the consent, the restore repeats the revocation")
			var violation error
			if isEnrolledAtRevision(3) {
				violation = errors.New("the revoked key stays enrolled")
			}
			knownbug.ExpectFailure(t, "K9", violation)
		})
	}
}

func TestRestoreKeepsALostRemovalThatALaterClusterClaimsToInclude(t *testing.T) {
	lost := newVersion1Roster(0, 0, 4, &apiv1.Studio{Id: "a", IsRemoved: true, SharingRevision: 1})
	recovered := newVersion2Roster(9, newTestStudio("old", 1), 10, "old")
	restored := newVersion2Roster(10, newTestStudio("old", 1), 10, "old")
	restored.RestoreCount, restored.RestoreUnixMs, restored.MergedRosters = 1, 150, []*apiv1.RosterPosition{recovered.GetPosition()}
	merged, _ := mergeRosters(restored, []*apiv1.Roster{lost, recovered}, 0, 2, 300)
	require.True(t, merged.Studios[0].IsRemoved)
}

func TestRestoreRemovesAStudioThatAnEarlierReleaseReadmitted(t *testing.T) {
	removal := newVersion1Roster(0, 0, 3, &apiv1.Studio{Id: "a", IsRemoved: true, SharingRevision: 1})
	rosters := storeRosters(t, removal, newVersion1Roster(0, 0, 5, newTestStudio("old", 2)))
	merged, conflicts := mergeRosters(newVersion2Roster(2, newTestStudio("old", 1), 10, "old"), rosters, 0, 1, 300)
	require.Empty(t, conflicts)
	require.Equal(t, "old", string(merged.Studios[0].KeyFingerprint))
	require.False(t, merged.Studios[0].IsRemoved)
	require.Equal(t, removal.UnixMs, merged.Histories["a"].GetRemovalUnixMs())
}

func TestHomeKeepsOneRosterOfOneHistory(t *testing.T) {
	removed := newVersion2Roster(7, &apiv1.Studio{Id: "a", IsRemoved: true, SharingRevision: 2}, 0, "old", "new")
	readmitted := newVersion2Roster(9, newTestStudio("new", 3), 150, "old", "new", "new")
	removed.Histories["a"].RemovalUnixMs, readmitted.Histories["a"].RemovalUnixMs = 120, 120
	rosters := storeRosters(t, newVersion1Roster(0, 0, 1, &apiv1.Studio{Id: "a"}), newVersion2Roster(2, newTestStudio("old", 1), 10, "old"),
		newVersion1Roster(0, 0, 3, newTestStudio("", 1)), newVersion2Roster(5, newTestStudio("new", 2), 110, "old", "new"),
		removed, readmitted, removed)
	require.Len(t, rosters, 1)
	require.Equal(t, readmitted.AuditEventCount, rosters[0].AuditEventCount)
}

// The restore has taken the revoked studio from a roster, so its cluster has recorded no earlier join.
func TestFirstJoinInARestoredClusterIsNoFork(t *testing.T) {
	joined := newVersion2Roster(6, newTestStudio("new", 2), 200, "new")
	joined.RestoreCount = 1
	for _, revoked := range []*apiv1.Roster{newVersion1Roster(1, 0, 4, newTestStudio("", 1)), newVersion2Roster(4, newTestStudio("", 1), 0)} {
		revoked.RestoreCount = 1
		require.Len(t, storeRosters(t, revoked, joined), 1)
	}
}

func TestRestoreAndRecoveryTakeTheRemovedKeyFromTheNewestRoster(t *testing.T) {
	for _, fingerprint := range [][]byte{[]byte("new"), {}} { // The second studio was revoked before its removal.
		stored := newVersion2Roster(2, newTestStudio("old", 1), 10, "old")
		newest := newVersion2Roster(6, &apiv1.Studio{Id: "a", IsRemoved: true, SharingRevision: 2}, 0, "old", "new")
		newest.Histories["a"].RemovalUnixMs, newest.Histories["a"].RemovedKeyFingerprint = 150, fingerprint
		rosters := storeRosters(t, stored, newest)
		merged, _ := mergeRosters(stored, rosters, 0, 1, 300)
		require.Equal(t, fingerprint, merged.Histories["a"].GetRemovedKeyFingerprint())
		require.Equal(t, fingerprint, listEndedAccesses(rosters)[0].GetRemovedKeyFingerprint())
	}
}

// The studio has joined again before its removal. A change of its consent instead of that join gives the same studio record.
func TestKnownBugVersion1RosterLacksTheRemovedKey(t *testing.T) {
	newest := newVersion1Roster(0, 0, 5, &apiv1.Studio{Id: "a", IsRemoved: true, SharingRevision: 2})
	merged, _ := mergeRosters(newVersion2Roster(2, newTestStudio("old", 1), 10, "old"), storeRosters(t, newest), 0, 1, 300)
	require.True(t, merged.Studios[0].IsRemoved)
	var violation error
	if merged.Histories["a"].GetRemovedKeyFingerprint() == nil {
		violation = errors.New("the repeated removal answers the backup's key, which a later join has replaced")
	}
	knownbug.ExpectFailure(t, "review6-home/04", violation)
}
