package adminserver

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResponseEndsWhenTheClientStopsReading(t *testing.T) {
	ended := make(chan struct{})
	server := httptest.NewUnstartedServer(limitWriteTime(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		defer close(ended)
		for chunk, err := make([]byte, backupChunkBytes), error(nil); err == nil; {
			_, err = writer.Write(chunk)
		}
	}), 100*time.Millisecond))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
	require.NoError(t, err)
	if response, err := server.Client().Do(request); err == nil { // On a slow host, the timeout may precede the header.
		defer response.Body.Close()
	}
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Fatal("the write is still blocked")
	}
}
