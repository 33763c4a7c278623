package admin

import (
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

// backupTransport sends the host's name three times, slowly. The host "stalled" stops after the first.
type backupTransport struct{}

func (backupTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	httptrace.ContextClientTrace(request.Context()).GotFirstResponseByte()
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	go func() {
		for range 3 {
			encoded, _ := proto.Marshal(&apiv1.GetBackupResponse{Data: []byte(request.URL.Host)})
			if _, err := writer.Write(append([]byte{0, 0, 0, 0, byte(len(encoded))}, encoded...)); err != nil || request.URL.Host == "stalled" {
				return
			}
			time.Sleep(backupStallTimeout - time.Second)
		}
		_, _ = writer.Write([]byte("\x02\x00\x00\x00\x02{}")) // The end of a Connect stream.
		_ = writer.Close()
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {rpc.StreamContentType}}, Body: reader}, nil
}

func TestBackupLeavesANodeThatStallsInItsStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := nodepool.New(nil, nil, func() []string { return []string{"stalled", "slow"} })
		pool.HTTPClient = &http.Client{Transport: backupTransport{}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		path := filepath.Join(t.TempDir(), "backup")
		require.NoError(t, (&Client{pool: pool}).WriteBackup(ctx, path))
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "slowslowslow", string(contents))
	})
}
