package cli

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func TestShareWithoutAnAgentOnlyRestricts(t *testing.T) {
	enrolled := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a")
	owner := testHome{t, enrolled.Home}
	owner.startAgent("--data", t.TempDir())()
	owner.requireFailure("shares no style named", "studio", "share", "none", "--style", "misspelled")
	require.Contains(t, owner.requireSuccess("studio", "share", "studio-b,studio-c"), "Now sharing with studio-b")
	owner.requireFailure("wider sharing needs one", "studio", "share", "studio-c,studio-d")
	response, err := enrolled.NewClient(t).GetSharing(coordinatortest.NewContext(t))
	require.NoError(t, err)
	require.False(t, response.GetSharing().GetIsSharedWithAll())
	require.Equal(t, []string{"studio-c"}, response.GetSharing().GetStudios())
}

func TestScheduledBackupRestoresWithThePassphrase(t *testing.T) {
	owner, restored := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home}, testHome{t, t.TempDir()}
	stopAgent := owner.startAgent("--data", t.TempDir())
	owner.requireSuccess("studio", "account", "add", "kenji")
	require.Contains(t, owner.requireSuccess("studio", "status"), "studio backup-schedule DIR")
	scryptWorkFactor = 10
	directory, passphrase := t.TempDir(), filepath.Join(t.TempDir(), "passphrase.txt")
	require.NoError(t, os.WriteFile(passphrase, []byte("a long passphrase"), 0o600))
	owner.requireSuccess("studio", "backup-schedule", directory, "--passphrase-file", passphrase)
	require.Contains(t, owner.requireSuccess("studio", "backup-schedule", "--keep", "1"), "every 1d, keeping 1")
	stopAgent()
	paths, _ := filepath.Glob(filepath.Join(directory, "sketchmix-studio-a", "*"))
	require.Len(t, paths, 1)
	restored.requireSuccess("studio", "restore", paths[0], "--passphrase-file", passphrase)
	restored.startAgent("--data", t.TempDir())
	require.Contains(t, restored.requireSuccess("studio", "account", "list"), "kenji")
	require.Contains(t, restored.requireSuccess("studio", "backup-schedule"), "every 1d")
	require.Contains(t, restored.requireSuccess("studio", "backup-schedule", "--off"), "none")
}

func TestShareWithoutAnAgentCanBeRepeatedForANamedStyle(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...)
	enrolled := cluster.EnrollStudio("studio-a")
	owner, data := testHome{t, enrolled.Home}, t.TempDir()
	for _, name := range []string{"flats", "knits"} {
		require.NoError(t, os.MkdirAll(filepath.Join(data, "styles", name, "photos"), 0o700))
		require.NoError(t, os.MkdirAll(filepath.Join(data, "styles", name, "sketches"), 0o700))
	}
	stopAgent := owner.startAgent("--data", data)
	owner.requireSuccess("studio", "share", "all", "--style", "flats")
	owner.requireSuccess("studio", "share", "all", "--style", "knits")
	stopAgent()
	cluster.StopNode("node-1")
	owner.requireFailure("repeat the command", "studio", "share", "none", "--style", "flats")
	cluster.StartNode("node-1")
	cluster.WaitUntilServing("node-1")
	require.Contains(t, owner.requireSuccess("studio", "share", "none", "--style", "FLATS"), "Now sharing flats with none")
	response, err := enrolled.NewClient(t).GetSharing(coordinatortest.NewContext(t))
	require.NoError(t, err)
	require.False(t, response.GetSharing().FindStyle("flats").IsShared())
	require.Contains(t, owner.requireWarnings("studio", "share", "none"), "Style knits is still shared with all")
}

func TestBackupScheduleTakesANewPassphraseOnlyWithItsDirectory(t *testing.T) {
	owner := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home}
	owner.startAgent("--data", t.TempDir())
	owner.requireFailure("the passphrase is unchanged", "studio", "backup-schedule", "--passphrase-file", "new.txt")
	owner.requireFailure("the passphrase is unchanged", "studio", "backup-schedule", "--keep", "3", "--passphrase-file", "new.txt")
}

func TestAgentWaitsForACommandThatHoldsItsHome(t *testing.T) {
	for name, lockHome := range map[string]func(home string) (io.Closer, error){
		"records": func(home string) (io.Closer, error) { return records.Open(home, slog.Default()) },
		"store":   func(home string) (io.Closer, error) { return store.Lock(store.GetDirectory(home)) },
	} {
		t.Run(name, func(t *testing.T) {
			owner := testHome{t, coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home}
			lock, err := lockHome(owner.path)
			require.NoError(t, err)
			time.AfterFunc(500*time.Millisecond, func() { assert.NoError(t, lock.Close()) })
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			config := studio.Config{Home: owner.path, DataDirectory: t.TempDir()}
			require.NoError(t, studio.Run(ctx, config, func(ctx context.Context, agent *studio.Agent) error {
				cancel()
				return agent.Run(ctx)
			}))
		})
	}
}
