//go:build unix

package compatibility

import (
	"archive/zip"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/common/pebblelog"
	"github.com/sketchmix/sketchmix/internal/studio/migrate"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const migratedHomeVariable, migratedOwnerVariable = "MIGRATED_HOME", "MIGRATED_OWNER"

// migrateHome opens home as an agent does, and returns the digests of its records, mixes, ledger entries and generators by key.
func migrateHome(t *testing.T, home, owner string) map[string][sha256.Size]byte {
	logger, digests := slog.New(slog.DiscardHandler), map[string][sha256.Size]byte{}
	database, err := store.Open(vfs.Default, store.GetDirectory(home), owner, logger)
	require.NoError(t, err)
	tables, err := migrate.OpenHome(home, logger)
	require.NoError(t, err)
	require.NoError(t, database.AttachTables(tables))
	addDigest := func(key, value []byte) error {
		digests[string(key)] = sha256.Sum256(value)
		return nil
	}
	for _, record := range tables.ListRecords() {
		digests[record.Table+"/"+record.Key] = sha256.Sum256(record.Value)
	}
	require.NoError(t, database.Generators.VisitGenerators(func(record *storepb.MixRecord, generator []byte) error {
		return addDigest(fmt.Append(nil, "generators/", record.GetMix().GetSpec().GetNumber()), generator)
	}, func(cause error) { t.Error(cause) }))
	require.NoError(t, errors.Join(database.ExportRecords(addDigest), database.Close(), tables.Close()))
	return digests
}

// listStoredKeys returns the keys of the mixes, the ledger entries and the generator files of home, without this release's readers.
func listStoredKeys(t *testing.T, home string) []string {
	keys, err := fs.Glob(os.DirFS(filepath.Join(home, "state")), "generators/*")
	require.NoError(t, err)
	database, err := pebble.Open(store.GetDirectory(home), &pebble.Options{ReadOnly: true, Logger: pebblelog.New(slog.New(slog.DiscardHandler))})
	require.NoError(t, err)
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if key := iterator.Key(); key[0] == 'm' || key[0] == 'e' {
			keys = append(keys, string(key))
		}
	}
	require.NoError(t, errors.Join(iterator.Close(), database.Close()))
	return keys
}

func copyHome(t *testing.T, source fs.FS) string {
	home := t.TempDir()
	require.NoError(t, os.CopyFS(home, source))
	return home
}

func hashDirectory(t *testing.T, directory fs.FS) string {
	hash := sha256.New()
	require.NoError(t, fs.WalkDir(directory, ".", func(path string, _ fs.DirEntry, err error) error {
		content, _ := fs.ReadFile(directory, path) // A directory has none.
		fmt.Fprintf(hash, "%s %d %s", path, len(content), content)
		return err
	}))
	return string(hash.Sum(nil))
}

// interruptMigration migrates home in a process that it stops as often as it can. At each new state of the files,
// it sends SIGKILL if mustKill is true.
func interruptMigration(t *testing.T, home, owner string, mustKill func() bool) {
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^TestMigrationSurvivesAKillAtAnyStep$")
	child.Env = append(os.Environ(), migratedHomeVariable+"="+home, migratedOwnerVariable+"="+owner)
	require.NoError(t, child.Start())
	defer func() { _ = child.Wait() }() // It reports the signal, or that Wait4 has reaped the process.
	watchChanges, closeWatcher := newChangeWatcher(t, home, child.Process.Pid)
	defer closeWatcher()
	for previousHash := ""; ; {
		var status syscall.WaitStatus
		_, err := syscall.Wait4(child.Process.Pid, &status, syscall.WUNTRACED, nil)
		require.NoError(t, err)
		if status.Exited() || status.Signaled() {
			require.Zero(t, status.ExitStatus())
			return
		}
		if hash := hashDirectory(t, os.DirFS(home)); hash != previousHash {
			if previousHash = hash; mustKill() {
				require.NoError(t, child.Process.Kill())
				return
			}
		}
		watchChanges()
		require.NoError(t, child.Process.Signal(syscall.SIGCONT))
		for start := time.Now(); time.Since(start) < 100*time.Microsecond; { // time.Sleep would take a millisecond.
			runtime.Gosched()
		}
		_ = child.Process.Signal(syscall.SIGSTOP) // The process may have ended.
	}
}

func TestMigrationSurvivesAKillAtAnyStep(t *testing.T) {
	if home := os.Getenv(migratedHomeVariable); home != "" {
		require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGSTOP))
		migrateHome(t, home, os.Getenv(migratedOwnerVariable))
		return
	}
	t.Parallel()
	for _, name := range []string{"version-1.zip", "version-2.zip", "version-3-88e3997.zip"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			archive, err := zip.OpenReader(filepath.Join("testdata", name))
			require.NoError(t, err)
			defer archive.Close()
			original, err := fs.Sub(archive, studioIDs[0])
			require.NoError(t, err)
			home := copyHome(t, original)
			id, err := store.ReadConsortiumID(store.GetDirectory(home), studioIDs[0])
			require.NoError(t, err)
			owner, storedKeys := studioIDs[0]+" in consortium "+id, listStoredKeys(t, home)
			expected := migrateHome(t, home, owner)
			require.NotEmpty(t, storedKeys)
			for _, key := range storedKeys {
				require.Contains(t, expected, key)
			}
			var interruptedHomes []string
			home = copyHome(t, original)
			interruptMigration(t, home, owner, func() bool {
				interruptedHomes = append(interruptedHomes, copyHome(t, os.DirFS(home)))
				return false
			})
			// The repetition of each killed migration is killed too.
			for killedState, stateCount := 1, len(interruptedHomes); killedState < stateCount; killedState += 1 + stateCount/8 {
				home := copyHome(t, original)
				for _, remainingCount := range []int{killedState, stateCount - killedState} {
					interruptMigration(t, home, owner, func() bool {
						remainingCount--
						return remainingCount < 0
					})
				}
				interruptedHomes = append(interruptedHomes, home)
			}
			t.Logf("%d states of %d items", len(interruptedHomes), len(expected))
			require.Greater(t, len(interruptedHomes), 2)
			for _, interrupted := range interruptedHomes {
				require.Equal(t, expected, migrateHome(t, interrupted, owner))
			}
		})
	}
}
