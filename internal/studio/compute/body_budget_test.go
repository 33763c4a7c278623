package compute

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestLargeRequestsWaitForTheBodyBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount atomic.Int64
		finishRequest, body := make(chan struct{}), make([]byte, 2*unbudgetedBodyBytes)
		handler := queueLargeBodies(semaphore.NewWeighted(maxResultBytes), http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if _, err := io.Copy(io.Discard, request.Body); err == nil {
				readCount.Add(1)
			}
			<-finishRequest
		}))
		startRequest := func(content []byte) int64 {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", bytes.NewReader(content))
			request.ContentLength = -1
			go handler.ServeHTTP(httptest.NewRecorder(), request)
			synctest.Wait()
			return readCount.Load()
		}
		counts := []int64{startRequest(body), startRequest(body), startRequest(body[:1000])}
		close(finishRequest)
		synctest.Wait()
		require.Equal(t, []int64{1, 1, 2, 3}, append(counts, readCount.Load()))
	})
}
