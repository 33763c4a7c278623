package mixes

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARestartInTheSameDirectoryIsASuccessor(t *testing.T) {
	home := filepath.Join(t.TempDir(), "home")
	require.NoError(t, os.Mkdir(home, 0o700))
	first, err := RegisterInstance(home)
	require.NoError(t, err)
	restarted, err := RegisterInstance(home)
	require.NoError(t, err)
	require.Equal(t, first.Numbers, restarted.Numbers[1:])
	require.False(t, restarted.IsTentative())

	require.NoError(t, os.Rename(home, home+".original"))
	require.NoError(t, os.CopyFS(home, os.DirFS(home+".original")))
	cloned, err := RegisterInstance(home)
	require.NoError(t, err)
	require.Len(t, cloned.Numbers, 1)
	require.True(t, cloned.IsTentative(), "the original may have stopped")
}

func TestLastingFenceEndsTheTentativePeriod(t *testing.T) {
	instance, now := &Instance{}, time.Now()
	instance.isTentative.Store(true)
	instance.recordRefusal(now)
	require.True(t, instance.IsTentative())
	instance.recordRefusal(now.Add(DefaultConflictCheckInterval))
	require.False(t, instance.IsTentative())
}

func TestInstancesOfANewerFormatAreRefused(t *testing.T) {
	home := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(home, "instances.json"), []byte(`{"format_version": 99}`), 0o600))
	for range 2 {
		_, err := RegisterInstance(home)
		require.ErrorContains(t, err, "format_version 99")
	}
}

func TestTentativeProcessIsFencedOnlyAfterARefusal(t *testing.T) {
	runner := &Runner{config: Config{Instance: &Instance{}}}
	runner.config.Instance.isTentative.Store(true)
	require.False(t, runner.IsTentativelyFenced())
	runner.config.Instance.recordRefusal(time.Now())
	require.True(t, runner.IsTentativelyFenced())
}
