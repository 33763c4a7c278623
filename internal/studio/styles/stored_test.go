package styles

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
)

func TestStoredMembershipVersion1StillHoldsItsPair(t *testing.T) {
	const home = "../../compatibility/upgrade/testdata/identity/f385925"
	stored, err := readMembership(home)
	require.NoError(t, err)
	listing, err := dataset.Scan(t.Context(), filepath.Join(home, "pairs"))
	require.NoError(t, err)
	pairsByStyle, _, err := listing.IdentifyPairs(t.Context(), nil)
	require.NoError(t, err)
	scanned := map[string]scannedStyle{}
	for name, pairs := range pairsByStyle {
		scanned[name] = scannedStyle{pairs: pairs}
	}
	next := stored.assignPairs(scanned, &apiv1.Sharing{IsSharedWithAll: true})
	require.True(t, next.isEqual(stored), "the files have other content IDs than the stored ones")
	problems := next.describeHolds(dataset.DefaultStyle, pairsByStyle[dataset.DefaultStyle])
	require.Len(t, problems, 1)
	require.Equal(t, "photos/moved.png", problems[0].Path)
}

func TestStoredDefinitionsVersion2AreRead(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.CopyFS(home, os.DirFS("../../compatibility/upgrade/testdata/identity/5e38936")))
	library := &Library{config: Config{Home: home}}
	definitions, err := library.readDefinitions()
	require.NoError(t, err)
	require.Equal(t, dataset.Definitions{"flats": {"000001.png"}}, definitions)
}

func TestStoredHistoryHasTheDigestsOfItsFiles(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.CopyFS(home, os.DirFS("../../compatibility/upgrade/testdata/identity/8c66fc6")))
	histories, err := readHistories(home, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	listing, err := dataset.Scan(t.Context(), filepath.Join(home, "pairs"))
	require.NoError(t, err)
	entries, err := listing.FindStyle(dataset.DefaultStyle).ListExpectedEntries(t.Context(), nil, true)
	require.NoError(t, err)
	require.Equal(t, "photos/000000.png", entries[0].Path)
	require.Equal(t, map[uint64][2]uint64{entries[0].ID: entries[0].FileDigests}, histories[dataset.DefaultStyle].FileDigests)
}

func TestStoredRecordsOfARejoinedHomeAreRead(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.CopyFS(home, os.DirFS("../../compatibility/upgrade/testdata/identity/8c66fc6/rejoined")))
	stored, err := readMembership(home)
	require.NoError(t, err)
	archived := &membership{RecordID: "NRNGFK4FB6ZVJJQ4CNCNSLUQ2U", WriteCount: 2}
	require.True(t, archived.isEarlierStateOf(stored))
	library := &Library{config: Config{Home: home, GetSharing: func() *apiv1.Sharing { return &apiv1.Sharing{IsSharedWithAll: true} }}}
	require.ErrorContains(t, library.checkFirstRevision(dataset.DefaultStyle, 1, &history{}), "does not know which were held back")
	require.NoError(t, library.checkFirstRevision(dataset.DefaultStyle, 1270777978, &history{}))
}

func TestStoredOriginsStillReceiveTheirLinesAndPairs(t *testing.T) {
	const fixtureDirectory = "../../compatibility/upgrade/testdata/identity/6021c4e/taken"
	for _, test := range []struct {
		changeStyles func(*fixture)
		clientSeeds  []string
	}{
		{func(f *fixture) { f.shareStyles("", "client") }, []string{"archive", "nda"}}, // Only origin_lines identifies a shared origin.
		{(*fixture).renameArchiveOfClientStyle, []string{"archive", "nda"}},
		{func(f *fixture) { require.NoError(f.t, f.DefineStyle(f.t.Context(), "final", []string{"nda"})) }, []string{"archive"}},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			require.NoError(t, os.CopyFS(f.home, os.DirFS(fixtureDirectory)))
			f.directory = filepath.Join(f.home, "pairs")
			f.restartLibrary()
			test.changeStyles(f)
			require.NoError(t, f.RemoveStyle(t.Context(), "trial"))
			f.requireSeeds("client", test.clientSeeds...)
			f.requireSeeds("", "catalog")
		})
	}
}
