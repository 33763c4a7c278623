package admin

import (
	"fmt"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
)

// backupStallTimeout is the longest wait for the next byte of a backup. A node with a stalled disk still answers pings.
const backupStallTimeout = 30 * time.Second

// stallDetector is the HTTP client of one call. It calls onStall, which must cancel that call, if a read of the response takes backupStallTimeout.
type stallDetector struct {
	connect.HTTPClient
	onStall func()
}

func (d stallDetector) Do(request *http.Request) (*http.Response, error) {
	response, err := d.HTTPClient.Do(request)
	if err == nil {
		response.Body = monitoredBody{response.Body, d.onStall}
	}
	return response, err
}

type monitoredBody struct {
	io.ReadCloser
	onStall func()
}

func (b monitoredBody) Read(buffer []byte) (int, error) {
	timer := time.AfterFunc(backupStallTimeout, b.onStall)
	defer timer.Stop()
	return b.ReadCloser.Read(buffer)
}

func newStallError() error {
	return connect.NewError(connect.CodeUnavailable, fmt.Errorf("the node has sent no byte of its backup for %v", backupStallTimeout))
}
