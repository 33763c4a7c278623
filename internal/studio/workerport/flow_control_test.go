package workerport

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnreadBodyBlocksNoOtherRequestOfItsConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/unread" {
			<-request.Context().Done()
		}
		_, _ = io.Copy(io.Discard, request.Body)
	}))
	server.EnableHTTP2, server.Config.HTTP2 = true, newHTTP2Config()
	server.StartTLS()
	defer server.Close()
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	postBody := func(path string, body io.Reader) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+path, body)
		if err != nil {
			return err
		}
		response, err := server.Client().Do(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	reader, writer := io.Pipe()
	defer writer.Close()
	sender.Go(func() { _ = postBody("/unread", reader) })
	for _, sizeBytes := range []int{streamWindowBytes, 1} { // The transport reads the last byte after it has sent the others.
		_, err := writer.Write(make([]byte, sizeBytes))
		require.NoError(t, err)
	}
	require.NoError(t, postBody("/read", strings.NewReader("body")))
}
