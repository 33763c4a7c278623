//go:build unix

package upgrade

import (
	"bytes"
	"flag"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/access"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

var homeCommitFlag = flag.String("new-home-fixture", "", "write testdata/home/`COMMIT` with that commit's build")

// TestWriteNewHomeFixture keeps the records and the caches of a home that was restored from before an account's removal.
func TestWriteNewHomeFixture(t *testing.T) {
	if *homeCommitFlag == "" {
		t.Skip("needs -new-home-fixture")
	}
	binary, directory := buildCommit(t, *homeCommitFlag), filepath.Join("testdata", "home", *homeCommitFlag)
	require.NoDirExists(t, directory)
	c := initCluster(t, binary, 1)
	c.restartNodes(binary, c.nodes...)
	waitForOutput := func(expected string, arguments ...string) {
		coordinatortest.WaitUntil(t, expected, func() bool {
			output, _ := exec.CommandContext(t.Context(), binary, arguments...).Output()
			return strings.Contains(string(output), expected)
		})
	}
	c.joinWithPairs(binary, "paris", 0)
	c.restartAgent(binary, "paris")
	waitForOutput("ready", "studio", "status", "--home", c.getPath("paris"))
	require.NoError(t, os.WriteFile(c.getPath("passphrase"), []byte("fixture passphrase"), 0o600))
	runCommand(t, c.directory, binary, "studio", "account", "add", "maria", "--home", "paris")
	runCommand(t, c.directory, binary, "studio", "backup", "paris.age", "--passphrase-file", "passphrase", "--home", "paris")
	runCommand(t, c.directory, binary, "studio", "account", "remove", "maria", "--home", "paris")
	c.processes["paris"].Kill()
	runCommand(t, c.directory, binary, "studio", "restore", "paris.age", "--passphrase-file", "passphrase", "--home", "restored")
	c.restartProcess("restored", binary, "studio", "run", "--listen", "127.0.0.1:0", "--data", c.getPath("paris-pairs"))
	waitForOutput("suspended all earlier", "studio", "history", "--home", c.getPath("restored"))
	c.processes["restored"].Kill()
	for name, home := range map[string]string{"identity/records": "restored", "state/fingerprints-v1": "paris", "state/data-directory-v1": "paris"} {
		content, err := os.ReadFile(filepath.Join(c.getPath(home), name))
		require.NoError(t, err)
		if home == "restored" {
			content = bytes.TrimRight(content, "\x00")
		}
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o644))
	}
}

func TestKilledStaleHomeKeepsItsSuspension(t *testing.T) {
	t.Parallel()
	directories, err := filepath.Glob("testdata/home/*")
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	for _, directory := range directories {
		home := t.TempDir()
		require.NoError(t, os.CopyFS(home, os.DirFS(directory)))
		store, err := records.Open(home, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		suspensions, err := access.SuspensionTable.ListInWriteOrder(store)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		require.Len(t, suspensions, 1)
		require.Equal(t, policypb.AccessKind_ACCESS_KIND_TOKENS, suspensions[0].Kind)
		require.NotEmpty(t, suspensions[0].MissingIDs)
	}
}
