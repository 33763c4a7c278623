//go:build !windows

package events

import (
	"bufio"
	"context"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (a *testAgent) openHook(command string) *Hook {
	hook, err := a.log.OpenHook(command)
	require.NoError(a.t, err)
	return hook
}

func TestHookReceivesTheEventsThatARestartInterrupted(t *testing.T) {
	t.Chdir(t.TempDir())
	const command, message = `cat >> received; printf '%s\n' "$SKETCHMIX_EVENT_MESSAGE" >> received`, "$(echo expanded)"
	agent := openTestAgent(t, "a", t.TempDir())
	agent.openHook("")
	agent.appendProblems(1, "before the hook")
	agent.openHook(command)
	agent.cutPower()
	agent.appendProblems(1, message)
	agent.cutPower()

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	hook := agent.openHook(command)
	running.Go(func() { _ = hook.Run(ctx) })
	var received []byte
	require.Eventually(t, func() bool {
		received, _ = os.ReadFile("received")
		return strings.Count(string(received), "\n") >= 2
	}, time.Minute, 10*time.Millisecond)
	require.Regexp(t, `^\{"sequence":2,.*"kind":"problem".*\}\n\$\(echo expanded\)\n$`, string(received))
}

func TestEventsAreKeptUntilTheHookHasReceivedThem(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	require.NoError(t, agent.openHook("true").storePosition(2))
	agent.appendProblems(maxEventCount+10, "")
	require.Equal(t, uint64(3), agent.listNewEvents()[0].GetSequence())

	agent.openHook("")
	agent.appendProblems(1, "")
	agent.lastSequence = 0
	require.Len(t, agent.listNewEvents(), maxEventCount)
}

func TestEndOfAHookKillsItsPipeline(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	process := newShellProcess(ctx, "true | (echo started; sleep 60; echo survived)")
	process.Stdout = writer
	require.NoError(t, process.Start())
	require.NoError(t, writer.Close())
	output := bufio.NewReader(reader)
	_, err = output.ReadString('\n')
	require.NoError(t, err)
	cancel()
	require.Error(t, process.Wait())
	remainder, err := io.ReadAll(output)
	require.NoError(t, err)
	require.Empty(t, string(remainder))
}
