//go:build !windows

package events

import (
	"bufio"
	"context"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func (a *testAgent) openHook(command string) *Hook {
	hook, err := a.log.OpenHook(command, nil, nil)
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

func TestFailedEventIsRetriedAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent := openTestAgent(t, "a", t.TempDir())
		agent.openHook("mail")
		agent.appendProblems(3, "")
		runHook := func(duration, outage time.Duration, failingSequences ...uint64) (delivered []uint64) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			hook, startTime := agent.openHook("mail"), time.Now()
			hook.deliverEvent = func(_ context.Context, event *apiv1.StudioEvent) error {
				if time.Since(startTime) < outage && slices.Contains(failingSequences, event.GetSequence()) {
					return os.ErrDeadlineExceeded
				}
				delivered = append(delivered, event.GetSequence())
				return nil
			}
			require.NoError(t, hook.Run(ctx))
			agent.cutPower()
			return delivered
		}
		const day = 24 * time.Hour
		require.Equal(t, []uint64{2}, runHook(time.Millisecond, day, 1, 3))
		require.Equal(t, []uint64{1, 3}, runHook(3*day, 2*day, 1, 3))
		agent.appendProblems(1, "")
		require.Empty(t, runHook(5*day, 4*day, 4), "the attempts end after three days")
		require.Empty(t, runHook(day, 0))
	})
}

func TestEventsAreKeptUntilTheHookHasReceivedThem(t *testing.T) {
	agent := openTestAgent(t, "a", t.TempDir())
	require.NoError(t, agent.openHook("true").storePosition(2))
	agent.appendProblems(MaxEventCount+10, "")
	require.Equal(t, uint64(3), agent.listNewEvents()[0].GetSequence())

	agent.openHook("")
	agent.appendProblems(1, "")
	agent.lastSequence = 0
	require.Len(t, agent.listNewEvents(), MaxEventCount)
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
