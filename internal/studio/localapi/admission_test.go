package localapi

import (
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/semaphore"

	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
)

func TestLargeRequestsWaitForMemoryAndSmallOnesDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const designerCount, photoBytes = 15, 72 << 20
		var startedCount atomic.Int32
		released, server := make(chan struct{}), &Server{bodyBudget: semaphore.NewWeighted(maxDrawRequestBytes)}
		handler := server.queueLargeRequests(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			startedCount.Add(1)
			<-released
		}))
		sendRequests := func(count int, sizeBytes int64) int32 {
			for range count {
				go handler.ServeHTTP(httptest.NewRecorder(), &http.Request{ContentLength: sizeBytes})
			}
			synctest.Wait()
			return startedCount.Swap(0)
		}
		require.EqualValues(t, 2, sendRequests(designerCount, photoBytes))
		require.Zero(t, sendRequests(1, -1))
		require.EqualValues(t, 1, sendRequests(1, 1000))
		close(released)
		require.EqualValues(t, designerCount-2+1, sendRequests(0, 0))
	})
}

func TestRequestWhoseBodyTimesOutCanBeRepeated(t *testing.T) {
	_, handler := apiv1connect.NewExecutorServiceHandler(apiv1connect.UnimplementedExecutorServiceHandler{})
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, apiv1connect.ExecutorServiceAcquireTaskProcedure,
		iotest.ErrReader(os.ErrDeadlineExceeded))
	request.Header.Set("Content-Type", "application/json")
	response := httptest.NewRecorder()
	endIdleTransfers(handler).ServeHTTP(response, request)
	require.Contains(t, response.Body.String(), `"code":"unavailable"`)
}

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }
