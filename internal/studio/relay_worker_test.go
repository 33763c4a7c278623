package studio

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/worker"
)

func TestWorkerIsOnlineWhileItRelaysATrainer(t *testing.T) {
	relay, directory := startStudiosWithWorkerPort(t, nil).addWorker("relay"), t.TempDir()
	relay.setPermission(true)
	ctx, stopRelay := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stopRelay()
	running.Go(func() { _ = worker.RunRelay(ctx, relay.config, directory) })
	require.Zero(t, relay.getStatus().GetSlotCount())
	coordinatortest.WaitUntil(t, "the relay is online", func() bool {
		url, token, err := agentclient.ReadAddress(directory)
		if err != nil {
			return false
		}
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, url+apiv1connect.ExecutorServiceRenewLeaseProcedure, strings.NewReader("{}"))
		request.Header, request.Close = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}}, true
		if response, err := http.DefaultClient.Do(request); err == nil {
			_ = response.Body.Close()
		}
		return relay.getStatus().GetSlotCount() == 1
	})
	relay.setPermission(false)
	require.Zero(t, relay.getStatus().GetSlotCount())
}
