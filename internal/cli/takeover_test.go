package cli

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"filippo.io/age"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// takeoverHome is one of a studio's two homes. The first one loses its lease and its connection after one message of a stream.
type takeoverHome struct {
	apiv1connect.UnimplementedAgentServiceHandler
	index      int64
	agentIndex *atomic.Int64
}

func (h takeoverHome) endStream(sendErr error) error {
	if h.index == 0 {
		h.agentIndex.Store(1)
		panic(http.ErrAbortHandler)
	}
	return sendErr
}

func (takeoverHome) GetStatus(context.Context, *connect.Request[apiv1.GetAgentStatusRequest]) (*connect.Response[apiv1.AgentStatus], error) {
	return connect.NewResponse(&apiv1.AgentStatus{}), nil
}

func (h takeoverHome) ReadLedger(
	_ context.Context, _ *connect.Request[apiv1.ReadLedgerRequest], stream *connect.ServerStream[apiv1.ReadLedgerResponse],
) error {
	return h.endStream(stream.Send(&apiv1.ReadLedgerResponse{Entries: []*apiv1.LedgerEntry{{Mix: 7, SizeBytes: 100}}}))
}

func (h takeoverHome) CreateBackup(_ context.Context, _ *connect.Request[apiv1.CreateBackupRequest], stream *connect.ServerStream[apiv1.BackupChunk]) error {
	return h.endStream(stream.Send(&apiv1.BackupChunk{Data: fmt.Append(nil, "home ", h.index), Omissions: []string{"a file"}[h.index:]}))
}

// startTakeoverHomes returns the flags that select both homes.
func startTakeoverHomes(t *testing.T) []string {
	var urls []string
	var fingerprint [sha256.Size]byte
	agentIndex := new(atomic.Int64)
	for index := range int64(2) {
		_, handler := apiv1connect.NewAgentServiceHandler(takeoverHome{index: index, agentIndex: agentIndex}, connect.WithCompressMinBytes(math.MaxInt))
		server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if agentIndex.Load() != index {
				writer.Header().Set(agentclient.NotActingHeader, agentclient.NotExecuted)
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			handler.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		urls, fingerprint = append(urls, server.URL), sha256.Sum256(server.Certificate().Raw)
	}
	return []string{"--agent", strings.Join(urls, ","), "--token", "token", "--agent-fingerprint", fmt.Sprintf("%x", fingerprint)}
}

func TestLedgerListsEachEntryOnceAcrossATakeover(t *testing.T) {
	output := testHome{t, t.TempDir()}.requireSuccess(append(startTakeoverHomes(t), "studio", "ledger")...)
	require.Contains(t, output, "Total: 100 bytes")
}

func TestBackupHoldsOnlyTheSuccessorsArchiveAfterATakeover(t *testing.T) {
	scryptWorkFactor = 10
	path, passphrasePath := filepath.Join(t.TempDir(), "backup.age"), filepath.Join(t.TempDir(), "passphrase.txt")
	require.NoError(t, os.WriteFile(passphrasePath, []byte("a long passphrase"), 0o600))
	testHome{t, t.TempDir()}.requireSuccess(append(startTakeoverHomes(t), "studio", "backup", path, "--passphrase-file", passphrasePath)...)
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	identity, err := age.NewScryptIdentity("a long passphrase")
	require.NoError(t, err)
	decrypted, err := age.Decrypt(file, identity)
	require.NoError(t, err)
	archive, err := io.ReadAll(decrypted)
	require.NoError(t, err)
	require.Equal(t, "home 1", string(archive))
}
