package agentclient

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func startServer(t *testing.T, handler http.HandlerFunc) Target {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	return Target{URL: server.URL, Token: "token", Fingerprint: formatDigest(server.Certificate().Raw)}
}

func TestWriteWaitsForAnAgentThatIsOff(t *testing.T) {
	t.Parallel()
	for _, timeout := range []time.Duration{0, time.Hour} {
		var requestCount atomic.Int64
		target := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if writer.Header().Set("Content-Type", request.Header.Get("Content-Type")); requestCount.Add(1) <= 4 {
				writer.Header().Set(AgentOffHeader, "true")
				writer.WriteHeader(http.StatusBadRequest)
			}
		})
		target.AgentOffTimeout = timeout
		require.Equal(t, timeout > 0, addAccount(t.Context(), newTestClient(t, target)) == nil)
	}
}

// One agent has both URLs. Its stall ends when the search reaches the second, and the search's probe of the first stays unanswered.
func TestAnswerAtAnotherURLOfAStalledAgentIsNoTakeover(t *testing.T) {
	t.Parallel()
	var isResumed atomic.Bool
	probedAgain := make(chan struct{})
	reportProbe := sync.OnceFunc(func() { close(probedAgain) })
	first := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		switch {
		case request.URL.Path != ProbePath:
			select {
			case <-probedAgain:
			case <-t.Context().Done():
			}
		case isResumed.Load():
			reportProbe()
		default:
			<-request.Context().Done()
		}
	})
	second := startServer(t, func(http.ResponseWriter, *http.Request) { isResumed.Store(true) })
	first.URL += "," + second.URL
	require.NoError(t, addAccount(t.Context(), newTestClient(t, first)))
}

func TestCutOffAgentAnswersAReadOnlyWithoutASuccessor(t *testing.T) {
	t.Parallel()
	for _, hasSuccessor := range []bool{false, true} {
		var successorReadCount atomic.Int64
		startHome := func(isCutOff, isActing bool) Target {
			return startServer(t, func(writer http.ResponseWriter, request *http.Request) {
				switch writer.Header().Set("Content-Type", request.Header.Get("Content-Type")); {
				case request.URL.Path == ProbePath && !isActing:
					writer.Header().Set(NotActingHeader, NotExecuted)
				case isCutOff:
					writer.Header().Set(CutOffHeader, "true")
				case request.URL.Path != ProbePath:
					successorReadCount.Add(1)
				}
			})
		}
		target := startHome(true, false)
		target.URL += "," + startHome(false, hasSuccessor).URL
		client := newTestClient(t, target)
		client.transport.successorTimeout = map[bool]time.Duration{false: time.Millisecond, true: time.Hour}[hasSuccessor]
		_, err := client.ListMixes(t.Context(), connect.NewRequest(&apiv1.ListLocalMixesRequest{}))
		require.NoError(t, err)
		require.Equal(t, hasSuccessor, successorReadCount.Load() == 1)
	}
}
