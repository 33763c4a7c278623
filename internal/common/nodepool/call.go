package nodepool

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/client"
)

const (
	// hedgeDelay is how long a node may take to begin its response before the next node is asked too.
	hedgeDelay = time.Second
	// uploadTimePerByte extends hedgeDelay by the request's time at 1 Mbps, so that attempts do not share an uplink.
	uploadTimePerByte = 8 * time.Microsecond
	retryInterval     = 100 * time.Millisecond
	// maxRetryInterval bounds the exponential backoff between passes over the nodes.
	maxRetryInterval = time.Second
)

// UnaryMethod is a method expression of a generated client, such as apiv1connect.AdminServiceClient.Invite.
type UnaryMethod[Service, Request, Response any] = func(
	Service, context.Context, *connect.Request[Request],
) (*connect.Response[Response], error)

// CallUnary is CallAnyNode for one unary method.
func CallUnary[Service, Request, Response any](
	ctx context.Context, pool *Pool, newService func(connect.HTTPClient, string, ...connect.ClientOption) Service,
	method UnaryMethod[Service, Request, Response], request *Request,
) (*Response, error) {
	return CallAnyNode(ctx, pool, proto.Size(any(request).(proto.Message)), func(ctx context.Context, url string) (*Response, error) {
		response, err := method(newService(pool.HTTPClient, url), ctx, connect.NewRequest(request))
		if err != nil {
			return nil, err
		}
		return response.Msg, nil
	})
}

// CallAnyNode calls attempt with the URL of one node after another, until it succeeds, fails permanently or ctx ends. An attempt
// without a response after hedgeDelay continues beside the next one, because a node with a stalled disk still answers pings.
func CallAnyNode[Response any](
	ctx context.Context, pool *Pool, requestBytes int, attempt func(ctx context.Context, url string) (*Response, error),
) (*Response, error) {
	c := &call[Response]{
		pool: pool, attempt: attempt, results: make(chan attemptResult[Response]),
		isResponding: map[string]*atomic.Bool{}, failures: map[string]error{},
	}
	attemptCtx, cancel := context.WithCancel(ctx)
	defer c.attempts.Wait()
	defer cancel()
	for interval := retryInterval; ; interval = min(2*interval, maxRetryInterval) {
		addresses := pool.listAddresses()
		for _, address := range addresses {
			if c.answer == nil && ctx.Err() == nil && c.canStartAttempt(address) {
				c.startAttempt(attemptCtx, address)
				c.collectResults(ctx, address, hedgeDelay+time.Duration(requestBytes)*uploadTimePerByte)
			}
		}
		if c.answer == nil && !slices.ContainsFunc(addresses, c.mayHaveValidCertificate) {
			return nil, fmt.Errorf("no coordinator node has a valid certificate:\n%w", c.joinFailures(addresses))
		}
		if c.collectResults(ctx, "", interval); c.answer != nil {
			return c.answer.response, c.answer.err
		} else if ctx.Err() != nil {
			return nil, fmt.Errorf("no coordinator node answered (%w); check that a majority of the nodes is running and reachable:\n%w",
				ctx.Err(), c.joinFailures(addresses))
		}
	}
}

type attemptResult[Response any] struct {
	address  string
	response *Response
	err      error
}

type call[Response any] struct {
	pool     *Pool
	attempt  func(ctx context.Context, url string) (*Response, error)
	attempts sync.WaitGroup
	results  chan attemptResult[Response]
	// isResponding has an entry for the address of each running attempt.
	isResponding map[string]*atomic.Bool
	// failures holds the latest error of each address.
	failures map[string]error
	// answer is the first success or permanent failure.
	answer *attemptResult[Response]
}

// canStartAttempt is false while any response arrives, so that a large one is downloaded once.
func (c *call[Response]) canStartAttempt(address string) bool {
	for runningAddress, isResponding := range c.isResponding {
		if runningAddress == address || isResponding.Load() {
			return false
		}
	}
	return true
}

func (c *call[Response]) startAttempt(ctx context.Context, address string) {
	isResponding := new(atomic.Bool)
	c.isResponding[address] = isResponding
	trace := &httptrace.ClientTrace{GotFirstResponseByte: func() { isResponding.Store(true) }}
	c.attempts.Go(func() {
		response, err := c.attempt(httptrace.WithClientTrace(ctx, trace), "https://"+address)
		select {
		case c.results <- attemptResult[Response]{address, response, err}:
		case <-ctx.Done():
		}
	})
}

// collectResults returns when the call has its answer, the attempt at address has ended, timeout has passed or ctx ends.
func (c *call[Response]) collectResults(ctx context.Context, address string, timeout time.Duration) {
	expired := time.After(timeout)
	for c.answer == nil {
		select {
		case result := <-c.results:
			if c.recordResult(ctx, result); result.address == address {
				return
			}
		case <-expired:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (c *call[Response]) recordResult(ctx context.Context, result attemptResult[Response]) {
	delete(c.isResponding, result.address)
	if result.err == nil {
		c.pool.PreferAddress(result.address)
		c.answer = &result
	} else if permanentErr := c.pool.findPermanentError(result.err); permanentErr != nil {
		c.answer = &attemptResult[Response]{err: permanentErr}
	} else if ctx.Err() == nil {
		c.failures[result.address] = client.ExplainHandshakeError(result.err)
	}
}

func (c *call[Response]) mayHaveValidCertificate(address string) bool {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](c.failures[address])
	return !isCertificateError
}

func (c *call[Response]) joinFailures(addresses []string) (joined error) {
	for _, address := range addresses {
		failure := c.failures[address]
		if failure == nil {
			failure = errors.New("no response")
		}
		joined = errors.Join(joined, fmt.Errorf("  %s: %w", address, failure))
	}
	return joined
}
