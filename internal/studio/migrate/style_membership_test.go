package migrate

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/decisions/decisionstest"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
)

func TestMigrationGivesNoPairAnotherStyle(t *testing.T) {
	heldCount := 0
	for _, fixture := range []string{"88e3997", "88e3997/taken"} {
		home := t.TempDir()
		require.NoError(t, os.CopyFS(home, os.DirFS("../../lab/compatibility/upgrade/testdata/identity/"+fixture)))
		old, _, err := readOldMembership(home)
		require.NoError(t, err)
		store, err := OpenHome(home, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		migrated := decisionstest.NewCoordinator().OpenLog(t, store).GetPolicy()
		require.NoError(t, store.Close())
		listing, err := pairfiles.ScanWithDefinitions(t.Context(), filepath.Join(home, "pairs"), migrated.Membership.ListDefinitions(), nil)
		require.NoError(t, err)
		identified, err := listing.IdentifyPairs(t.Context(), pairfiles.DecodeFingerprints(nil), time.Time{})
		require.NoError(t, err)
		scan := &membership.Scan{Sharing: migrated.Sharing}
		for _, source := range identified {
			style := membership.Style{Name: source.Name, IsDefinition: source.IsDefinition, Lines: source.Lines}
			for _, pair := range source.Pairs {
				style.Pairs = append(style.Pairs, membership.Pair{Path: pair.Path, ContentID: pair.ContentID})
			}
			scan.Styles = append(scan.Styles, style)
		}
		decision := membership.Decide(migrated.Membership, scan)
		require.Empty(t, decision.WithdrawnStyles, fixture)
		for _, style := range scan.Styles {
			for index, pair := range style.Pairs {
				expected := membership.Assigned
				if !slices.Contains(old.Styles[pair.ContentID], style.Name) {
					expected, heldCount = membership.Held, heldCount+1
				}
				require.Equal(t, expected, decision.Verdicts[style.Name][index].Outcome, "%s: %s", fixture, pair.Path)
			}
		}
	}
	require.Positive(t, heldCount)
}
