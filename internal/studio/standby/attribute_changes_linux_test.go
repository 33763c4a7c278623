package standby

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/pki/pkitest"
)

// waitForFileClockTick returns once the kernel's file times, which advance in steps of some milliseconds, have changed.
func waitForFileClockTick(t *testing.T) {
	probe := t.TempDir()
	startTime := readBirthTime(probe)
	if startTime.IsZero() {
		t.Skip("the file system has no birth times")
	}
	for readBirthTime(probe).Equal(startTime) {
		require.NoError(t, os.Remove(probe))
		require.NoError(t, os.Mkdir(probe, 0o700))
	}
}

func TestOnlyCopiesAndRestoresChangeTheDirectoryID(t *testing.T) {
	t.Parallel()
	for script, isSameDirectory := range map[string]bool{
		"chmod -R go-rwx home":                             true,
		"chown -R $(id -u) home":                           true,
		"cp -al home new-links":                            true,
		"mv home moved && cp -a moved home":                false,
		"mv home moved && cp -r moved home":                false,
		"rm -r home && cp -a backup home":                  false,
		"cp -a backup/. home":                              false,
		"rm -rf home/state/*stop && cp -a backup/. home":   false,
		"cp -a running/. home":                             false,
		"cp -alf links/state/directory-stamp home/state":   false,
		"rm home/state/directory-id && chmod -R go-r home": false,
	} {
		for _, isRunning := range []bool{false, true} {
			home := filepath.Join(t.TempDir(), "home")
			runScript := func(text string) {
				waitForFileClockTick(t)
				command := exec.CommandContext(t.Context(), "sh", "-c", text)
				command.Dir = filepath.Dir(home)
				output, err := command.CombinedOutput()
				require.NoError(t, err, string(output))
			}
			startHome := func() *idKeeper {
				directoryID, err := identifyDirectory(home)
				require.NoError(t, err)
				return newIDKeeper(home, directoryID)
			}
			original := startHome()
			runScript("cp -a home running && cp -al home links")
			original.writeStopMarker()
			runScript("cp -a home backup")
			if keeper := startHome(); isRunning {
				runScript(script)
				keeper.updateStamp() // The process then crashes.
			} else {
				keeper.writeStopMarker()
				runScript(script)
			}
			nextID := startHome().directoryID
			require.Equal(t, isSameDirectory, nextID == original.directoryID, "script %q, isRunning %t", script, isRunning)
			require.Equal(t, nextID, startHome().directoryID, "the ID outlasts a crash")
		}
	}
}

func TestCommandAfterAChangeOfAttributesKeepsTheIDOfARunningHome(t *testing.T) {
	t.Parallel()
	config := Config{Home: t.TempDir(), Credentials: pkitest.NewAuthority(t).IssueStudio("studio-a")}
	synctest.Test(t, func(t *testing.T) {
		inspectDirectoryID := func() uint64 {
			inspected, err := Inspect(config)
			require.NoError(t, err)
			defer inspected.Close()
			return inspected.directoryID
		}
		running, err := Open(config)
		require.NoError(t, err)
		closeHome := sync.OnceFunc(running.Close)
		defer closeHome()
		waitForFileClockTick(t)
		require.NoError(t, errors.Join(os.Chmod(getDirectoryIDPath(config.Home), 0o600), os.Chmod(getStampPath(config.Home), 0o600)))
		require.Equal(t, running.directoryID, inspectDirectoryID())
		closeHome()
		require.Equal(t, running.directoryID, inspectDirectoryID())

		require.NoError(t, os.Chtimes(getStampPath(config.Home), time.Unix(1, 0), time.Unix(1, 0)))
		require.NotEqual(t, running.directoryID, inspectDirectoryID(), "a restore of the stopped home")
	})
}

func TestKnownBugChangedAttributesAfterACrashMakeACopy(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	directoryID, err := identifyDirectory(home)
	require.NoError(t, err)
	newIDKeeper(home, directoryID) // The process crashes, and leaves no stop marker.
	waitForFileClockTick(t)
	require.NoError(t, os.Chmod(getDirectoryIDPath(home), 0o400))
	nextID, err := identifyDirectory(home)
	require.NoError(t, err)
	var violation error
	if nextID != directoryID {
		violation = errors.New("chmod has changed the directory ID")
	}
	knownbug.ExpectFailure(t, "changed-attributes", violation)
}
