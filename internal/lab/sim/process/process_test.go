//go:build linux || darwin

package process

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startShell(t *testing.T, script string) (*Process, <-chan error) {
	exits := make(chan error, 1)
	child := New(Config{
		Name: "shell", Executable: "/bin/sh", Arguments: []string{"-c", script},
		LogPath: filepath.Join(t.TempDir(), "shell.log"), OnUnexpectedExit: func(err error) { exits <- err },
	})
	require.NoError(t, child.Start())
	t.Cleanup(child.Kill)
	return child, exits
}

func TestUnexpectedExitQuotesTheLog(t *testing.T) {
	_, exits := startShell(t, "echo disk is full >&2; exit 3")
	err := <-exits
	require.ErrorContains(t, err, "shell exited unexpectedly (exit status 3)")
	require.ErrorContains(t, err, "disk is full")
}

func TestPausedProcessCanBeKilledAndRestarted(t *testing.T) {
	child, exits := startShell(t, "while :; do echo running; done")
	getLogSize := func() int64 {
		info, err := os.Stat(child.config.LogPath)
		require.NoError(t, err)
		return info.Size()
	}
	require.NoError(t, child.SetPaused(true))
	pausedSize := getLogSize()
	child.Kill()
	require.Equal(t, pausedSize, getLogSize())
	require.NoError(t, child.Start())
	require.Eventually(t, func() bool { return getLogSize() > pausedSize }, time.Minute, time.Millisecond)
	child.Kill()
	require.Empty(t, exits)
	require.Positive(t, child.GetUsage().PeakRSSBytes)
}

func TestReservedPortBlockIsExclusive(t *testing.T) {
	block, err := ReservePortBlock()
	require.NoError(t, err)
	defer block.Release()
	require.Len(t, block.Ports, blockPortCount-1)
	_, err = reservePortBlockAt(block.Ports[0] - 1)
	require.Error(t, err)
}

func TestPeakRSSExcludesTheMemoryOfTheParent(t *testing.T) {
	parentMemory := bytes.Repeat([]byte{1}, 64<<20)
	child, _ := startShell(t, "while :; do :; done")
	child.Kill()
	require.Less(t, child.GetUsage().PeakRSSBytes, int64(len(parentMemory)))
	runtime.KeepAlive(parentMemory)
}
