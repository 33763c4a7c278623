// Package nodepool makes single calls to whichever coordinator node answers. It serves the callers that have no studio
// session: administrators, and studios that enroll or renew.
package nodepool

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/rpc"
)

const (
	connectTimeout = 5 * time.Second
	// pingInterval detects a paused or partitioned node, without limiting the duration of a large transfer.
	pingInterval  = 3 * time.Second
	retryInterval = 100 * time.Millisecond
	// maxRetryInterval bounds the exponential backoff between passes over the nodes.
	maxRetryInterval = time.Second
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

// UnaryMethod is a method expression of a generated client, such as apiv1connect.AdminServiceClient.Invite.
type UnaryMethod[Service, Request, Response any] = func(
	Service, context.Context, *connect.Request[Request],
) (*connect.Response[Response], error)

// CallUnary is CallAnyNode for one unary method.
func CallUnary[Service, Request, Response any](
	ctx context.Context, pool *Pool, newService func(connect.HTTPClient, string, ...connect.ClientOption) Service,
	method UnaryMethod[Service, Request, Response], request *Request,
) (*Response, error) {
	var message *Response
	err := pool.CallAnyNode(ctx, func(url string) error {
		response, err := method(newService(pool.HTTPClient, url), ctx, connect.NewRequest(request))
		if err == nil {
			message = response.Msg
		}
		return err
	})
	return message, err
}

// CallAnyNode calls attempt with the URL of one node after another, until it succeeds, fails permanently or ctx ends.
func (p *Pool) CallAnyNode(ctx context.Context, attempt func(url string) error) error {
	failures := map[string]error{}
	for interval := retryInterval; ; interval = min(2*interval, maxRetryInterval) {
		addresses, certificateErrorCount := p.listAddresses(), 0
		for _, address := range addresses {
			err := attempt("https://" + address)
			if err == nil {
				p.PreferAddress(address)
				return nil
			}
			if permanentErr := p.findPermanentError(err); permanentErr != nil {
				return permanentErr
			}
			if ctx.Err() == nil || failures[address] == nil {
				failures[address] = ExplainCertificateError(err)
			}
			if _, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err); isCertificateError {
				certificateErrorCount++
			}
		}
		if certificateErrorCount == len(addresses) {
			return fmt.Errorf("no coordinator node has a valid certificate:\n%w", joinFailures(addresses, failures))
		}
		if clock.Sleep(ctx, interval) != nil {
			return fmt.Errorf("no coordinator node answered (%w); "+
				"check that a majority of the nodes is running and reachable:\n%w",
				ctx.Err(), joinFailures(addresses, failures))
		}
	}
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

func joinFailures(addresses []string, failures map[string]error) error {
	var joined error
	for _, address := range addresses {
		joined = errors.Join(joined, fmt.Errorf("  %s: %w", address, failures[address]))
	}
	return joined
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

// ExplainCertificateError adds the remedy to the error of an expired certificate.
func ExplainCertificateError(err error) error {
	if invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); isInvalid && invalid.Reason == x509.Expired {
		return fmt.Errorf("%w: correct this machine's clock, or have the administrator run `sketchmix cluster renew`", err)
	}
	return err
}
