package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

func TestDownloadAboveTheStudiosLimitIsRefusedBeforeItsRead(t *testing.T) {
	server := New(Config{StateMachine: NewStateMachine()})
	require.NoError(t, server.stateMachine.Load(kv.Memory{}))
	ctx, readCount := context.WithValue(t.Context(), callKey{}, &call{studio: &studio{id: "a"}}), 0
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
