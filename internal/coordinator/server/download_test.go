package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

func TestDownloadAboveTheStudiosLimitIsRefusedBeforeItsRead(t *testing.T) {
	server := New(Config{StateMachine: NewStateMachine()})
	require.NoError(t, server.stateMachine.Load(kv.Memory{}))
	ctx, readCount := context.WithValue(t.Context(), callKey{}, &call{studio: newStudio("a")}), 0
	download := func() (func(), error) {
		response := new(apiv1.Model)
		return server.readDownload(ctx, response, func(*state.Machine, kv.Reader) error {
			response.InitialShared = make([]byte, server.downloadPool.studioLimitBytes)
			readCount++
			return nil
		})
	}
	release, err := download()
	require.NoError(t, err)
	_, err = download()
	require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, apiv1.FindRefusal(err).GetCode())
	require.Equal(t, 1, readCount)
	release()
	_, err = download()
	require.NoError(t, err)
}

func TestDownloadsThatAreNeverSentAreChargedForTheirRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := New(Config{StateMachine: NewStateMachine()})
		require.NoError(t, server.stateMachine.Load(kv.Memory{}))
		response, startTime := &apiv1.Model{InitialShared: make([]byte, 8_000_000)}, time.Now()
		download := func(caller *studio) {
			ctx := context.WithValue(t.Context(), callKey{}, &call{studio: caller})
			release, err := server.readDownload(ctx, response, func(*state.Machine, kv.Reader) error { return nil })
			require.NoError(t, err)
			release()
		}
		busy := newStudio("a")
		for range 50 {
			download(busy)
		}
		duration := time.Since(startTime)
		require.Greater(t, duration, 2*time.Second, "400 MB, at 64 MB per second after a burst of 256 MB")
		download(newStudio("b"))
		require.Equal(t, duration, time.Since(startTime))
	})
}
