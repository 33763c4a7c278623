package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

const (
	// MinUplinkBytesPerSecond is the smallest uplink cap: twice the rate below which a node refuses a body.
	MinUplinkBytesPerSecond = 4096
	uplinkBurstBytes        = 4096
	// maxRetryAfterMs is the longest retry hint that the client follows. The caller decides about a longer wait.
	maxRetryAfterMs = 5000
)

// errKeyRejected is the result of a linearizable read, so unlike a TLS alert it holds for every node.
var errKeyRejected = fmt.Errorf("%w", ErrNotAuthorized)

// Client is safe for concurrent use. Every call retries across failovers and overload until it has an answer or ctx
// ends. A refusal is returned as an error: see apiv1.FindRefusal.
type Client struct {
	// largeUploadCount is the number of unfinished uploads with a resumable body.
	largeUploadCount atomic.Int64
	// isLastUploadCancelled is set if the last such upload to return was cancelled. Its caller may repeat it in a later session.
	isLastUploadCancelled atomic.Bool

	config     Config
	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	// token identifies this client's claims.
	token                uint64
	instanceHeader       []string
	uplinkLimiter        atomic.Pointer[rate.Limiter] // nil without a cap
	byteCounts           ByteCounts
	backlogMs            atomic.Int64             // -1 until SetBacklog
	epoch                atomic.Uint64            // see apiv1.EpochHeader
	generation           atomic.Value             // a string, from the last session
	featureLevel         atomic.Uint32            // that of the last session
	restoreUnixMs        atomic.Int64             // that of the last page of ListMixes
	styleHolders         atomic.Pointer[[]string] // those of the last empty page of ListMixes
	requests             *requestQueue
	pending              pendingCalls
	offerSlots, bodySlot *semaphore.Weighted

	mutex        sync.Mutex // guards the fields below
	addresses    []string
	supervisor   *supervisor
	subscription *subscription
	stopStream   context.CancelCauseFunc
	lastFailure  error // nil while the session is synchronized
}

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) {
	if len(config.Addresses) == 0 || config.TLS == nil {
		return nil, errors.New("client.Config needs TLS and at least one entry in Addresses")
	}
	for _, address := range config.Addresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("coordinator address %q is invalid, expected HOST:PORT", address)
		}
	}
	if config.Dial == nil {
		config.Dial = dialDirect
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Observer == nil {
		config.Observer = NopObserver{}
	}
	client := &Client{
		config: config, token: rand.Uint64() | 1, addresses: slices.Compact(slices.Sorted(slices.Values(config.Addresses))),
		requests: newRequestQueue(), offerSlots: semaphore.NewWeighted(offerSlotCount), bodySlot: semaphore.NewWeighted(1),
	}
	if err := client.SetUplinkLimit(config.MaxUplinkBytesPerSecond); err != nil {
		return nil, err
	}
	if len(config.Instances) > 0 {
		var fields []string
		for _, instance := range config.Instances[:min(len(config.Instances), apiv1.MaxInstanceCount)] {
			fields = append(fields, strconv.FormatUint(instance, 16))
		}
		client.instanceHeader = []string{strings.Join(fields, ",")}
	}
	client.backlogMs.Store(-1)
	client.pending.overdue = time.NewTimer(probeInterval)
	client.ctx, client.stop = context.WithCancelCause(context.Background())
	return client, nil
}

// Close ends all calls with ErrClosed and closes the connection.
func (c *Client) Close() {
	c.mutex.Lock()
	c.stop(ErrClosed)
	c.mutex.Unlock()
	c.goroutines.Wait()
}

// SetBacklog sets the queued work that the next message reports.
func (c *Client) SetBacklog(backlog time.Duration) {
	c.backlogMs.Store(min(max(backlog.Milliseconds(), 0), 1<<32-1))
}

// SetUplinkLimit replaces Config.MaxUplinkBytesPerSecond.
func (c *Client) SetUplinkLimit(bytesPerSecond int) error {
	switch {
	case bytesPerSecond == 0:
		c.uplinkLimiter.Store(nil)
	case bytesPerSecond < MinUplinkBytesPerSecond:
		return fmt.Errorf("the uplink cap is %d bytes per second, expected at least %d", bytesPerSecond, MinUplinkBytesPerSecond)
	default:
		// The node answers only while bytes arrive, so the pause between two bursts must be far below silenceTimeout.
		burstBytes := max(min(uplinkBurstBytes, bytesPerSecond/10), bytesPerSecond/50)
		c.uplinkLimiter.Store(rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes))
	}
	return nil
}

// GetByteCounts returns the bytes on the wire so far, TLS included.
func (c *Client) GetByteCounts() (sent, received uint64) {
	return c.byteCounts.Sent.Load(), c.byteCounts.Received.Load()
}

func (c *Client) getAddresses() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.addresses
}

func (c *Client) setAddresses(addresses []string) {
	addresses = slices.Sorted(slices.Values(addresses))
	c.mutex.Lock()
	hasChanged := !slices.Equal(c.addresses, addresses)
	c.addresses = addresses
	c.mutex.Unlock()
	if hasChanged && c.config.OnAddressesChanged != nil {
		c.config.OnAddressesChanged(slices.Clone(addresses))
	}
}

// reportDisconnect logs only the first failure of an outage above the debug level.
func (c *Client) reportDisconnect(err error) {
	if c.ctx.Err() != nil {
		return
	}
	c.mutex.Lock()
	level, subscription := slog.LevelDebug, c.subscription
	if c.lastFailure == nil && !errors.Is(err, errMoved) {
		level = slog.LevelWarn
	}
	c.lastFailure = err
	c.mutex.Unlock()
	c.config.Logger.Log(c.ctx, level, "no session with the coordinator; retrying", "error", err)
	subscription.reportDisconnect(err)
}

func (c *Client) reportConnect(address string) {
	c.mutex.Lock()
	c.lastFailure = nil
	c.mutex.Unlock()
	c.config.Logger.Info("connected to the coordinator", "address", address)
}

// explainTimeout returns the error of ctx, with the reason why the client is disconnected.
func (c *Client) explainTimeout(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lastFailure == nil {
		return ctx.Err()
	}
	return fmt.Errorf("%w (%s)", ctx.Err(), c.lastFailure.Error())
}

// callWithFailover repeats attempt, on whichever connection is open, until it succeeds or fails for a lasting reason.
func (c *Client) callWithFailover(ctx context.Context, attempt func(context.Context, *connection) error) error {
	c.pending.addCall()
	defer c.pending.endCall(ctx)
	supervisor := c.startSupervisor()
	for {
		conn, err := supervisor.waitForConnection(ctx)
		if err != nil {
			return err
		}
		// The attempt does not inherit the deadline of ctx, which would cost a header in every request.
		attemptCtx, cancel := context.WithCancel(conn.ctx)
		stop := context.AfterFunc(ctx, cancel)
		err = translateError(attempt(attemptCtx, conn))
		stop()
		cancel()
		switch refusal := apiv1.FindRefusal(err); {
		case err == nil:
			return nil
		case isTransient(refusal):
			c.config.Logger.Debug("retrying a refused call", "error", err)
			if err := waitForRetry(ctx, refusal); err != nil {
				return err
			}
		case refusal.GetCode() == apiv1.RefusalCode_REFUSAL_CODE_INSTANCE_FENCED:
			conn.fail(refusal)
		case refusal != nil, errors.Is(err, errKeyRejected):
			return err
		case ctx.Err() != nil:
			return c.explainTimeout(ctx)
		// ctx is still live here, so a cancellation comes from a node that is shutting down.
		case connect.CodeOf(err) == connect.CodeUnavailable, connect.CodeOf(err) == connect.CodeCanceled:
			conn.fail(err)
		case connect.CodeOf(err) == connect.CodeDeadlineExceeded:
			c.config.Logger.Debug("retrying a call whose request did not reach the node in time", "error", err)
		case conn.ctx.Err() == nil:
			return err
		}
	}
}

// translateError converts a Connect error to a refusal or a permanent failure where it is one.
func translateError(err error) error {
	if refusal := rpc.DecodeRefusal(err); refusal != nil {
		return refusal
	}
	if connect.CodeOf(err) == connect.CodeUnauthenticated {
		return fmt.Errorf("%w: %w", errKeyRejected, err)
	}
	return err
}

// isTransient reports whether the client repeats the request by itself.
func isTransient(refusal *apiv1.Refusal) bool {
	return refusal.GetRetryAfterMs() > 0 && refusal.GetRetryAfterMs() <= maxRetryAfterMs
}

func waitForRetry(ctx context.Context, refusal *apiv1.Refusal) error {
	delay := time.Duration(refusal.GetRetryAfterMs()) * time.Millisecond
	if err := clock.Sleep(ctx, delay+rand.N(delay)); err != nil {
		return fmt.Errorf("%w (%s)", err, refusal.GetMessage())
	}
	return nil
}
