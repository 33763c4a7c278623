package agentclient

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const testToken, testPhoto = "SECRETTOKEN", "private photo"

// drawThrough sends a photo to a new server that runs handler, and returns all requests that the server received.
func drawThrough(t *testing.T, handler http.Handler) (string, error) {
	var mutex sync.Mutex
	var received strings.Builder
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		dump, _ := httputil.DumpRequest(request, true)
		mutex.Lock()
		received.Write(dump)
		mutex.Unlock()
		handler.ServeHTTP(writer, request)
	}))
	request := connect.NewRequest(&apiv1.DrawRequest{Photos: [][]byte{[]byte(testPhoto)}})
	_, err := New(server.URL, testToken).Draw(t.Context(), request)
	server.Close()
	return received.String(), err
}

func TestClientSendsNothingUntilTheAgentIsAuthenticated(t *testing.T) {
	agentHandler := NewProofHandler(func(string) []byte { return HashToken(testToken) })
	received, _ := drawThrough(t, agentHandler)
	require.Contains(t, received, testPhoto)
	require.Contains(t, received, testToken)

	restartedAgent := httptest.NewServer(agentHandler)
	defer restartedAgent.Close()
	restartedURL, err := url.Parse(restartedAgent.URL)
	require.NoError(t, err)
	for name, handler := range map[string]http.Handler{
		"another program":       http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		"another studio":        NewProofHandler(func(string) []byte { return HashToken("other") }),
		"a relay on a new port": httputil.NewSingleHostReverseProxy(restartedURL),
	} {
		received, err := drawThrough(t, handler)
		require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), name)
		require.NotContains(t, received, testPhoto, name)
		require.NotContains(t, received, testToken, name)
	}
}
