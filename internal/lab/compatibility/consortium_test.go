package compatibility

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/model/gan"
	"github.com/sketchmix/sketchmix/internal/model/retired"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio"
)

// The stored data holds the node's addresses, so they are fixed. They never resolve: every connection is redirected.
var node = pki.Node{Name: "node-1", ClientAddress: "node-1.invalid:7400", PeerAddress: "node-1.invalid:7401"}

// studioIDs begins with the requester.
var studioIDs = []string{"paris", "lagos"}

// namedStyle is the requester's second style.
const namedStyle = "flats"

// runningNode is the node whose home, like the administrator's, is in a given directory.
type runningNode struct {
	t        *testing.T
	admin    *admin.Client
	listener net.Listener
	proxyURL string
	stopNode func()
}

func startNode(t *testing.T, directory string, models ...*apiv1.Model) *runningNode {
	listeners := map[string]net.Listener{}
	for _, address := range []string{node.ClientAddress, node.PeerAddress} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners[address] = listener
	}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() {
		result <- coordinator.Run(ctx, coordinator.Config{
			Home: filepath.Join(directory, node.Name), Models: models, RetiredModels: retired.ListModelNames(),
			Listen: func(address string) (net.Listener, error) { return listeners[address], nil },
			Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
		})
	}()
	n := &runningNode{t: t, listener: listeners[node.ClientAddress], stopNode: sync.OnceFunc(func() {
		cancel()
		assert.NoError(t, <-result)
	})}
	t.Cleanup(n.stopNode)
	proxy := httptest.NewServer(http.HandlerFunc(n.relayConnection))
	t.Cleanup(proxy.Close)
	n.proxyURL = proxy.URL
	var err error
	n.admin, err = admin.NewClient(filepath.Join(directory, admin.AdminHomeName), n.dialNode)
	require.NoError(t, err)
	t.Cleanup(n.admin.Close)
	require.Eventually(t, func() bool {
		status, _ := n.admin.GetNodeStatus(t.Context(), node.Name)
		return status.GetCanServe()
	}, coordinatortest.Timeout, 20*time.Millisecond)
	return n
}

func (n *runningNode) dialNode(ctx context.Context, _ string) (net.Conn, error) {
	return (&net.Dialer{}).DialContext(ctx, "tcp", n.listener.Addr().String())
}

// relayConnection answers a CONNECT request.
func (n *runningNode) relayConnection(writer http.ResponseWriter, request *http.Request) {
	upstream, err := n.dialNode(request.Context(), request.Host)
	if err != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	defer upstream.Close()
	downstream, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer downstream.Close()
	_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
	go func() {
		_, _ = io.Copy(upstream, downstream)
		_ = upstream.Close()
	}()
	_, _ = io.Copy(downstream, upstream)
}

// enrollStudio gives the studio a new key in home.
func (n *runningNode) enrollStudio(id, home string) *pki.Credentials {
	ctx := coordinatortest.NewContext(n.t)
	invitation, err := n.admin.InviteAgain(ctx, id, time.Hour)
	require.NoError(n.t, err)
	credentials, err := enrollment.Join(ctx, enrollment.JoinRequest{
		Token: invitation.Token, Home: home, Sharing: &apiv1.Sharing{Studios: studioIDs}, Dial: n.dialNode,
	})
	require.NoError(n.t, err)
	return credentials
}

func (n *runningNode) getAgentConfig(directory string, studioIndex int) studio.Config {
	data := simdata.NewDrawnSource(1, studioIndex, 256)
	if studioIndex == 0 {
		data[namedStyle] = simdata.NewDrawnSource(1, len(studioIDs), dataset.MinPairCount)[pairfiles.DefaultStyle]
	}
	return studio.Config{
		Home: filepath.Join(directory, studioIDs[studioIndex]), SlotCount: 1, ProxyURL: n.proxyURL,
		Data: data, Models: gan.ListTestModels(),
	}
}
