package client

import (
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

const (
	// downloadDialInterval is the least time between two attempts to open a download connection.
	downloadDialInterval = 5 * time.Second
	// downloadPingInterval detects a dead download connection, which has no heartbeats.
	downloadPingInterval = 15 * time.Second
)

// downloadRoute holds a connection's optional second connection to the same node, for large versions. On one connection,
// acknowledgements and window updates queue behind the downloads, and the uplink idles meanwhile. The node closes the
// second connection when it is idle.
type downloadRoute struct {
	mutex      sync.Mutex
	connection *connection
	isDialing  bool
}

// selectDownloadConnection returns the download connection if it is open, and otherwise c.
func (c *connection) selectDownloadConnection() *connection {
	c.downloads.mutex.Lock()
	defer c.downloads.mutex.Unlock()
	if second := c.downloads.connection; second != nil && second.ctx.Err() == nil {
		return second
	}
	return c
}

// prepareLargeDownloads starts to open conn's download connection if response is large and there is none.
func (c *Client) prepareLargeDownloads(conn *connection, response *apiv1.GetVersionsResponse) {
	route := &conn.downloads
	route.mutex.Lock()
	defer route.mutex.Unlock()
	if route.isDialing || (route.connection != nil && route.connection.ctx.Err() == nil) ||
		proto.Size(response) <= apiv1.MaxInlineBytes {
		return
	}
	// The client's mutex orders the start of the goroutine with Close.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if conn.ctx.Err() != nil {
		return
	}
	route.isDialing = true
	c.goroutines.Go(func() {
		second, err := c.openSecondConnection(conn.ctx, conn, downloadPingInterval)
		if err == nil {
			second.primary.Store(conn)
		}
		route.mutex.Lock()
		route.connection = second
		route.mutex.Unlock()
		_ = clock.Sleep(conn.ctx, downloadDialInterval)
		route.mutex.Lock()
		route.isDialing = false
		route.mutex.Unlock()
	})
}
