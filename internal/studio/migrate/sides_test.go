package migrate

import (
	"log/slog"
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func TestLastUsedPhotoSideBecomesTheDeclaration(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	require.NoError(t, os.CopyFS(home, fstest.MapFS{
		"identity/revisions-.json": {Data: []byte(`{"format_version": 2, "changes": [
			{"revision": 1, "added": {"1": ["trainA/deleted.png"]}},
			{"revision": 2, "added": {"2": ["trainB/a.png"]}, "removed": [1]}
		], "file_digests": {"1": [10, 20], "2": [30, 40]}}`)},
		"identity/revisions-61.json": {Data: []byte(`{"format_version": 2, "changes": [{"revision": 3, "added": {
			"3": ["styles/halves/train/a.png"], "4": ["styles/named/photos/A/a.png"], "5": ["styles/unconfirmed/A/a.png"],
			"6": ["styles/mixed/A/a.png"], "7": ["styles/mixed/B/b.png"]
		}}], "file_digests": {"3": [52, 51], "4": [60, 70], "6": [80, 90], "7": [100, 110]}}`)},
	}))
	store, err := OpenHome(home, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer store.Close()
	sides, err := styles.PhotoSides.List(store)
	require.NoError(t, err)
	require.Equal(t, map[string]pairfiles.Side{"": pairfiles.SideB, "halves": pairfiles.SideRight}, sides)
}
