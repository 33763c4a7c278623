package consortium

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func TestStudioNamesAreValidAndDistinct(t *testing.T) {
	studios := []scenario.Studio{{ID: "Atelier É"}, {ID: "studio_b"}, {ID: "studio-01"}, {ID: "paris"}, {ID: "all"}}
	require.Equal(t, []string{"studio-02", "studio-03", "studio-01", "paris", "studio-05"}, assignStudioNames(studios))
}

func TestSecondCopyReflectsChangesSinceTheDraft(t *testing.T) {
	source, draft, destination := t.TempDir(), t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(source, fstest.MapFS{"db/table": {Data: []byte("table")}, "db/log": {Data: []byte("old")}, "deleted": {}}))
	unchangedBefore := time.Now().Add(-time.Hour)
	require.NoError(t, os.Chtimes(filepath.Join(source, "db/table"), time.Time{}, unchangedBefore.Add(-time.Hour)))
	require.NoError(t, copyTree(source, draft, "", time.Time{}))
	require.NoError(t, os.WriteFile(filepath.Join(source, "db/log"), []byte("new"), 0o600))
	require.NoError(t, os.Remove(filepath.Join(source, "deleted")))

	require.NoError(t, copyTree(source, destination, draft, unchangedBefore))
	for path, expected := range map[string]string{"db/table": "table", "db/log": "new"} {
		content, err := os.ReadFile(filepath.Join(destination, path))
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	require.NoFileExists(t, filepath.Join(destination, "deleted"))
	require.NoFileExists(t, filepath.Join(draft, "db/table"))
}

func TestCallsToOneStartOfAnAgentShareAClient(t *testing.T) {
	studio := &Studio{Member: Member{Home: t.TempDir()}}
	openAgent := func(address string) any {
		path := agentclient.GetAddressPath(studio.Home)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(address), 0o600))
		agent, err := studio.OpenAgent()
		require.NoError(t, err)
		return agent
	}
	first := openAgent("http://127.0.0.1:1\nfirst")
	require.Same(t, first, openAgent("http://127.0.0.1:1\nfirst"))
	require.NotSame(t, first, openAgent("http://127.0.0.1:1\nsecond"))
}
