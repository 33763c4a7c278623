package migrate

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func writeOldConsent(t *testing.T, sharing, mixDecisions string) (home string) {
	home = t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(home, "identity"), 0o700))
	for name, contents := range map[string]string{
		"identity/profile.json": `{"format_version": 1, "sharing": ` + sharing + `}`,
		sealingKeysFile:         `{"format_version": 1, "pinned_keys": {"a": "a2V5"}}`,
		mixDecisionsFile:        `{"format_version": 1, ` + mixDecisions + `}`,
	} {
		require.NoError(t, os.WriteFile(filepath.Join(home, name), []byte(contents), 0o600))
	}
	return home
}

func TestOldHomeAndOldBackupShareOnlyWhatBothAllow(t *testing.T) {
	t.Parallel()
	const flats = `{"style": "flats", "sharing": {"is_shared_with_all": true}}`
	const coats = `{"style": "coats", "sharing": {"is_shared_with_all": true}}`
	logger := slog.New(slog.DiscardHandler)
	home, err := OpenHome(writeOldConsent(t,
		`{"studios": ["a", "b"], "requires_approval": true, "styles": [`+flats+`]}`, `"approvals": {"01": 1, "02": 2}`), logger)
	require.NoError(t, err)
	defer home.Close()
	backup, err := OpenExtractedBackup(writeOldConsent(t, `{"studios": ["a", "c"], "styles": [`+coats+`]}`, `"departures": {"02": "vetoed"}`), logger)
	require.NoError(t, err)
	defer backup.Close()
	log, err := decisions.Open(decisions.Config{Studio: "own", Store: home})
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b"}, log.GetPolicy().Sharing.GetStudios())
	require.Equal(t, []string{"", "flats"}, policy.ListStyleNames(log.GetPolicy().Sharing))
	history := log.GetPolicy().ListDecisions(&apiv1.ListDecisionsRequest{}).GetDecisions()
	require.Len(t, history, 1)
	require.Regexp(t, `earlier release \(the default style: a,b \(after approval\); style flats: all\)`, history[0].GetSummary())

	require.NoError(t, home.Update(func(batch *records.Batch) error {
		batch.Merge(backup.ListRecords()...)
		return nil
	}))
	log, err = decisions.Open(decisions.Config{Studio: "own", Store: home})
	require.NoError(t, err)
	merged := log.GetPolicy()
	require.Equal(t, []string{"a"}, merged.Sharing.GetStudios())
	require.Equal(t, []string{""}, policy.ListStyleNames(merged.Sharing))
	require.Equal(t, "key", string(merged.GetPinnedKey("a")))
	for hash, expected := range map[byte]policy.Decision{1: {}, 2: {Refusal: "vetoed"}, 3: {IsApprovalPending: true}} {
		spec := &apiv1.MixSpec{GenesisHash: []byte{hash}, Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "own"}}}}
		require.Equal(t, expected, merged.DecideMix(spec))
	}
}
