// Package nodepool makes single calls to whichever coordinator node answers. It serves the callers that have no studio
// session: administrators, and studios that enroll or renew. A search among the homes of a studio uses it too.
package nodepool

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

const (
	connectTimeout = 5 * time.Second
	// pingInterval detects a paused or partitioned node, without limiting the duration of a large transfer.
	pingInterval = 3 * time.Second
)

// Pool sends each call to one node, and repeats it on the others until it has an answer.
type Pool struct {
	HTTPClient *http.Client
	// CheckCaller, if set, ends a failing call with its error. A TLS alert does not say why a certificate was refused.
	CheckCaller  func() error
	getAddresses func() []string

	mutex       sync.Mutex // guards lastAddress
	lastAddress string     // the node that answered last
}

// New returns a pool that calls getAddresses before each pass over the nodes.
func New(config *tls.Config, dial client.DialFunc, getAddresses func() []string) *Pool {
	return &Pool{HTTPClient: NewHTTPClient(config, dial), getAddresses: getAddresses}
}

// Close closes the pool's idle connections.
func (p *Pool) Close() { p.HTTPClient.CloseIdleConnections() }

// SelectDialer returns dial or, if that is nil, a dialer that uses the proxy of the environment.
func SelectDialer(dial client.DialFunc) client.DialFunc {
	if dial == nil {
		dial, _ = client.NewDialer("") // cannot fail without a proxy URL
	}
	return dial
}

// NewHTTPClient returns an HTTP/2 client that detects a silent node.
func NewHTTPClient(config *tls.Config, dial client.DialFunc) *http.Client {
	dial = SelectDialer(dial)
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig:     config,
		TLSHandshakeTimeout: connectTimeout,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: connectTimeout},
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			return dial(ctx, address)
		},
	}}
}

// PreferAddress makes the next call begin with the node at address.
func (p *Pool) PreferAddress(address string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastAddress = address
}

// listAddresses returns all addresses, beginning with the node that answered last.
func (p *Pool) listAddresses() []string {
	addresses := p.getAddresses()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := max(slices.Index(addresses, p.lastAddress), 0)
	return slices.Concat(addresses[index:], addresses[:index])
}

// findPermanentError returns the error to report if every node would answer with err, and otherwise nil.
func (p *Pool) findPermanentError(err error) error {
	if p.CheckCaller != nil {
		if callerErr := p.CheckCaller(); callerErr != nil {
			return callerErr
		}
	}
	if refusal := rpc.DecodeRefusal(err); refusal != nil {
		if refusal.GetCode() == apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED {
			return nil
		}
		return refusal
	}
	switch connect.CodeOf(err) {
	case connect.CodePermissionDenied, connect.CodeUnauthenticated, connect.CodeInvalidArgument,
		connect.CodeFailedPrecondition, connect.CodeResourceExhausted:
		return err
	case connect.CodeUnimplemented:
		return fmt.Errorf("a node runs an older release, so upgrade all nodes first: %w", err)
	default:
		return nil
	}
}
