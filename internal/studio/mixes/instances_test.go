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
	require.True(t, restarted.IsTentative(), "its predecessor may not have connected")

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
	instance.recordRefusal(now, 0)
	require.True(t, instance.IsTentative())
	instance.recordRefusal(now.Add(DefaultConflictCheckInterval), 0)
	require.False(t, instance.IsTentative())
}

func TestTentativePeriodLastsUntilTheActingAgentIsHeard(t *testing.T) {
	instance, now := &Instance{}, time.Now()
	instance.isTentative.Store(true)
	instance.recordRefusal(now, 1000)
	instance.recordRefusal(now.Add(time.Hour), 2000)
	require.True(t, instance.IsTentative(), "the last heartbeat of a dead agent can be recorded late")
	instance.recordRefusal(now.Add(time.Hour), 1000+minHeardIntervalMs)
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
	runner := &session{config: &Config{Instance: &Instance{}}}
	runner.config.Instance.isTentative.Store(true)
	require.False(t, runner.IsTentativelyFenced())
	runner.config.Instance.recordRefusal(time.Now(), 0)
	require.True(t, runner.IsTentativelyFenced())
}
