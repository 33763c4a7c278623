package decisions

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// openLogWithScanKey is openLog for a home with Config.ScanKey.
func (c *fakeCoordinator) openLogWithScanKey(t *testing.T, scanKey string, stored []records.Record) *Log {
	store := records.NewInMemory()
	mergeRecords(store, stored)
	log, err := Open(Config{Studio: "own", Store: store, Coordinator: c, Logger: slog.New(slog.DiscardHandler), ScanKey: []byte(scanKey)})
	require.NoError(t, err)
	return log
}

func (c *fakeCoordinator) connectLogWithScanKey(t *testing.T, scanKey string, stored []records.Record) *Log {
	log := c.openLogWithScanKey(t, scanKey, stored)
	log.requireConfirmation(t)
	return log
}

// buildAssignments returns one assignment to style for each byte of pairs.
func buildAssignments(style *membershippb.Style, pairs string) (assignments []*membershippb.Assignment) {
	for _, pair := range []byte(pairs) {
		assignments = append(assignments, &membershippb.Assignment{
			Sketch: []byte{pair}, StyleId: membership.FormatStyleID(style), Status: membershippb.Status_STATUS_ASSIGNED,
			Locations: []*membershippb.Location{{ContentId: uint64(pair)}},
		})
	}
	return assignments
}

// replaceStyles records one scan that has found a new style of each name, with one pair for each byte of its value.
func (l *Log) replaceStyles(t *testing.T, pairsByName map[string]string) {
	scanDigest := []byte("replaced")
	record := &policypb.Record{Id: l.GenerateScanID(scanDigest), ScanDigest: scanDigest, Membership: &membershippb.Change{}}
	for name, pairs := range pairsByName {
		style := &membershippb.Style{Name: name, Generation: l.GetPolicy().Membership.CountStyles(name)}
		if record.Membership.Styles = append(record.Membership.Styles, style); style.GetGeneration() > 0 {
			record.Sharing = append(record.Sharing, policy.ListStyleSharing(nil, name)...)
		}
		record.Membership.Assignments = append(record.Membership.Assignments, buildAssignments(style, pairs)...)
	}
	require.NoError(t, l.Restrict(record))
	l.requireConfirmation(t)
}

func (l *Log) shareStyle(t *testing.T, style string, studios ...string) (generation uint32) {
	command := SharingCommand{Author: "owner", Style: style, Sharing: &apiv1.Sharing{Studios: studios}, MayConfirm: true}
	require.NoError(t, l.SetSharing(t.Context(), command))
	l.requireConfirmation(t)
	return l.GetPolicy().GetGeneration(style)
}

// loseHome returns a backup whose styles summer and winter have the pairs "ab" and "AB". The lost home has then replaced and shared
// those of laterPairsByName, and has made one more decision.
func loseHome(t *testing.T, laterPairsByName map[string]string) (_ *fakeCoordinator, backup []records.Record) {
	coordinator, first := startSharingHome(t)
	coordinator.listsAllIDs = true
	lost := coordinator.connectLogWithScanKey(t, "key", first.copyRecords())
	for _, pairsByName := range []map[string]string{{"summer": "ab", "winter": "AB"}, laterPairsByName} {
		backup = lost.copyRecords()
		lost.replaceStyles(t, pairsByName)
		for name := range pairsByName {
			lost.shareStyle(t, name, "paris", "rome")
		}
	}
	require.NoError(t, lost.SetForbidsPrivateRequests(t.Context(), "owner", true))
	lost.requireConfirmation(t)
	return coordinator, backup
}

func TestStaleHomeWithdrawsAReplacedStyleUnlessTheStudioSharesItsNewPairs(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		laterPairsByName map[string]string
		scanKey          string
		replacements     []string
		expectsShared    bool
	}{
		"first replacement":            {nil, "key", []string{"ef"}, false},
		"second replacement":           {map[string]string{"summer": "cd"}, "key", []string{"ef"}, false},
		"shared pairs":                 {map[string]string{"summer": "cd"}, "key", []string{"cd"}, true},
		"changed shared pairs":         {map[string]string{"summer": "cd"}, "key", []string{"de"}, true},
		"shared pairs, then others":    {map[string]string{"summer": "cd"}, "key", []string{"cd", "ef"}, false},
		"shared pairs and another key": {map[string]string{"summer": "cd"}, "other", []string{"cd"}, false},
	} {
		coordinator, backup := loseHome(t, test.laterPairsByName)
		stale := coordinator.connectLogWithScanKey(t, test.scanKey, backup)
		for _, pairs := range test.replacements {
			stale.replaceStyles(t, map[string]string{"summer": pairs})
		}
		require.Equal(t, test.expectsShared, !policy.IsPrivate(coordinator.point.GetSharing(), "summer"), name)
		require.False(t, policy.IsPrivate(coordinator.point.GetSharing(), "winter"), name)
	}
}

func TestRepeatedReplacementHidesNoOtherOfTheSameScan(t *testing.T) {
	t.Parallel()
	coordinator, backup := loseHome(t, map[string]string{"summer": "cd"})
	coordinator.connectLogWithScanKey(t, "key", backup).replaceStyles(t, map[string]string{"summer": "cd", "winter": "CD"})
	require.False(t, policy.IsPrivate(coordinator.point.GetSharing(), "summer"))
	require.True(t, policy.IsPrivate(coordinator.point.GetSharing(), "winter"))
	require.NotContains(t, coordinator.point.String(), "winter", "the commit point names no private style")
}

func TestHomeWithoutAScanKeyKeepsTheSamples(t *testing.T) {
	t.Parallel()
	coordinator, backup := loseHome(t, map[string]string{"summer": "cd"})
	coordinator.connectLogWithScanKey(t, "", backup).shareStyle(t, "winter", "paris")
	stale := coordinator.connectLogWithScanKey(t, "key", backup)
	require.True(t, stale.GetPolicy().MayRepeatGeneration("summer"))
	require.False(t, stale.GetPolicy().MayRepeatGeneration("winter"))
}

func TestBackupsStyleGetsANewGenerationOnlyIfTheCoordinatorSharesAnother(t *testing.T) {
	t.Parallel()
	for name, lists := range map[string][][]string{
		"confirmation":           {{"paris", "rome"}},
		"narrowing and widening": {{"rome"}, {"paris", "rome"}},
	} {
		coordinator, backup := loseHome(t, map[string]string{"summer": "cd"})
		restored := coordinator.connectLogWithScanKey(t, "key", backup)
		for _, studios := range lists {
			restored.shareStyle(t, "summer", studios...)
			restored.shareStyle(t, "winter", studios...)
		}
		require.Greater(t, restored.GetPolicy().GetGeneration("summer"), uint32(2), name)
		require.False(t, restored.GetPolicy().MayRepeatGeneration("summer"), name)
		restored.shareStyle(t, "winter")
		require.Equal(t, uint32(1), restored.shareStyle(t, "winter", "paris"), "after a %s, the same style resumes", name)
	}
}

func TestStaleHomeWithdrawsAStyleThatWasReplacedBeforeItsFirstScan(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		scanKey       string
		scans         []string
		expectsShared bool
	}{
		"other pairs":                 {"key", []string{"ef"}, false},
		"no pairs":                    {"key", []string{""}, true},
		"no pairs, then other pairs":  {"key", []string{"", "ef"}, false},
		"changed shared pairs":        {"key", []string{"de"}, true},
		"other pairs and another key": {"other", []string{"ef"}, true},
	} {
		coordinator, backup := loseHome(t, map[string]string{"spring": "cd"})
		stale := coordinator.connectLogWithScanKey(t, test.scanKey, backup)
		for _, pairs := range test.scans {
			change := &membershippb.Change{Styles: []*membershippb.Style{{Name: "spring"}}}
			change.Assignments = buildAssignments(change.GetStyles()[0], pairs)
			require.NoError(t, stale.Restrict(&policypb.Record{Membership: change}))
			stale.requireConfirmation(t)
		}
		require.Equal(t, test.expectsShared, !policy.IsPrivate(coordinator.point.GetSharing(), "spring"), name)
		require.False(t, policy.IsPrivate(coordinator.point.GetSharing(), "winter"), name)
	}
}

func TestConfirmationWithoutASampleComparesTheDigest(t *testing.T) {
	t.Parallel()
	coordinator, backup := loseHome(t, map[string]string{"summer": "cd"})
	restored := coordinator.connectLogWithScanKey(t, "", backup)
	require.Greater(t, restored.shareStyle(t, "summer", "paris", "rome"), uint32(2))
	require.Equal(t, uint32(1), restored.shareStyle(t, "winter", "paris", "rome"))
}

func TestRestoredHomeContinuesWithTheGenerationOfTheSharedStyle(t *testing.T) {
	t.Parallel()
	coordinator, first := startSharingHome(t)
	coordinator.listsAllIDs = true
	backup := first.copyRecords()
	lost := coordinator.connectLogWithScanKey(t, "key", backup)
	var generation uint32
	for _, pairs := range []string{"cd", "ef"} {
		lost.replaceStyles(t, map[string]string{"summer": pairs})
		generation = lost.shareStyle(t, "summer", "paris")
	}
	restored := coordinator.connectLogWithScanKey(t, "key", backup)
	restored.replaceStyles(t, map[string]string{"summer": "ef"})
	require.Equal(t, generation, restored.shareStyle(t, "summer", "paris"))
	restored.shareStyle(t, "summer")
	require.Equal(t, generation, restored.shareStyle(t, "summer", "paris"), "the same style resumes")
}

func TestKnownBugRecoveryCopyWithdrawsAStyleThatHasNoSample(t *testing.T) {
	t.Parallel()
	coordinator, backup := loseHome(t, map[string]string{"summer": "cd"})
	digests := coordinator.point.GetLog().GetDigests() // An agent of 2f407166 commits no sample.
	digests.Styles = slices.DeleteFunc(digests.Styles, func(digest *apiv1.StyleDigest) bool { return digest.GetStyle() == "#sample-summer" })
	coordinator.connectLogWithScanKey(t, "key", backup).replaceStyles(t, map[string]string{"summer": "cd"})
	var violation error
	if policy.IsPrivate(coordinator.point.GetSharing(), "summer") {
		violation = errors.New("the copy has withdrawn summer, although it has the pairs that the studio shares")
	}
	knownbug.ExpectFailure(t, "unsampled-replacement", violation)
}

func TestKnownBugStaleHomeWithdrawsAPartlyCopiedStyle(t *testing.T) {
	t.Parallel()
	coordinator, backup := loseHome(t, map[string]string{"spring": "cdefghijk"})
	coordinator.connectLogWithScanKey(t, "key", backup).replaceStyles(t, map[string]string{"spring": "k"}) // The sample has the first 8.
	var violation error
	if policy.IsPrivate(coordinator.point.GetSharing(), "spring") {
		violation = errors.New("the restored home has withdrawn spring, although it has only pairs that the studio shares")
	}
	knownbug.ExpectFailure(t, "partial-first-scan", violation)
}
