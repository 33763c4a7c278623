package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

const (
	// The next node is dialed in parallel after hedgeDelay plus hedgeRoundTripCount round trips without a handshake.
	hedgeDelay          = 250 * time.Millisecond
	hedgeRoundTripCount = 3
	initialRoundTrip    = 200 * time.Millisecond
	minBackoff          = 100 * time.Millisecond
	maxBackoff          = 2 * time.Second
	// maxBusyBackoff replaces maxBackoff while a node refuses handshakes, because each refusal also costs it time.
	maxBusyBackoff = 8 * time.Second
	// stableLifetime is the age at which a connection's failure no longer counts toward the backoff.
	stableLifetime = 2 * time.Second
	// drainDelay lets calls finish after a permanent failure, such as the Leave call that caused it.
	drainDelay = time.Second
	// maxReturnCount is how many connections in a row may fail without progress before the client stops returning to the node
	// that holds a partial upload.
	maxReturnCount = 3
	// A silent node with a partial upload gets 2.5 round trips plus returnProbeMargin for a new handshake, which takes 2. It gets
	// that once per returnProbeInterval, so that a node that completes handshakes but stalls connections is left.
	returnProbeMargin   = 50 * time.Millisecond
	returnProbeInterval = 10 * time.Second
)

// supervisor keeps a connection open, from the client's first use until a permanent failure.
type supervisor struct {
	client *Client
	// ctx ends with the permanent failure or ErrClosed as its cause.
	ctx  context.Context
	stop context.CancelCauseFunc

	// The client's mutex guards these three.
	connection  *connection
	reconnected chan struct{} // closed and replaced when connection changes
	// disconnectTime is when the last connection failed or the supervisor started. It is zero while a connection is in use.
	disconnectTime time.Time

	// Only run, or the watchSilence that it waits for and its earlyDial, uses these.
	failures           map[string]error // by address, since the last backoff or stable connection
	lastAddress        string
	prefersLastAddress bool
	roundTripTime      time.Duration
	// redialStartTime is when the client began to replace the last connection, or zero.
	redialStartTime time.Time
	// transferAddress is the node of the last failed connection on which a transfer had progressed, and remainingReturnCount
	// counts down from maxReturnCount since then.
	transferAddress      string
	remainingReturnCount int
	// isReturnProbeDue is set from the silence of a connection with a partial upload until the next dial.
	isReturnProbeDue bool
	returnProbeTime  time.Time
}

// startSupervisor returns the running supervisor, and starts one if there is none.
func (c *Client) startSupervisor() *supervisor {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.supervisor == nil || c.supervisor.ctx.Err() != nil {
		started := &supervisor{
			client: c, reconnected: make(chan struct{}), failures: map[string]error{}, roundTripTime: initialRoundTrip, disconnectTime: time.Now(),
		}
		started.ctx, started.stop = context.WithCancelCause(c.ctx)
		c.supervisor = started
		if c.ctx.Err() == nil {
			c.goroutines.Go(func() { started.stop(started.run()) })
		}
	}
	return c.supervisor
}

// waitForConnection returns a connection that has not failed yet.
func (s *supervisor) waitForConnection(ctx context.Context) (*connection, error) {
	for {
		s.client.mutex.Lock()
		conn, reconnected := s.connection, s.reconnected
		s.client.mutex.Unlock()
		if conn != nil && conn.ctx.Err() == nil && s.ctx.Err() == nil {
			return conn, nil
		}
		select {
		case <-reconnected:
		case <-s.ctx.Done():
			return nil, context.Cause(s.ctx)
		case <-ctx.Done():
			return nil, s.client.explainTimeout(ctx)
		}
	}
}

// run tries every node once, without a delay, before each backoff.
func (s *supervisor) run() error {
	backoff := minBackoff
	var replacement *connection
	var returnAddress string
	for s.ctx.Err() == nil {
		conn := replacement
		if conn == nil {
			conn = s.dialReplacement(s.ctx, returnAddress)
		}
		if conn == nil {
			if err := s.findPermanentFailure(); err != nil {
				return err
			}
			s.client.reportDisconnect(s.describeFailures())
			_ = clock.Sleep(s.ctx, backoff/2+rand.N(backoff))
			backoff = s.raiseBackoff(backoff)
			clear(s.failures)
			continue
		}
		s.lastAddress, s.roundTripTime, s.redialStartTime = conn.address, conn.roundTripTime, time.Time{}
		replacements, successors := make(chan *connection, 1), make(chan *connection, 1)
		s.client.goroutines.Go(func() { replacements <- s.watchSilence(conn) })
		s.client.goroutines.Go(func() { successors <- s.client.waitForMove(conn) })
		err := s.useConnection(conn)
		if errors.Is(err, errKeyRejected) {
			time.AfterFunc(drainDelay, func() { conn.fail(err) })
			return err
		}
		conn.fail(err)
		if replacement = <-replacements; s.redialStartTime.IsZero() {
			s.redialStartTime = time.Now()
		}
		if successor := <-successors; successor != nil {
			if replacement != nil {
				replacement.fail(errMoved)
			}
			replacement = successor
		}
		s.client.reportDisconnect(fmt.Errorf("node %s: %w", conn.address, err))
		returnAddress = s.getReturnAddress(conn)
		s.remainingReturnCount--
		if conn.hasPartialTransfer.Load() {
			s.transferAddress, s.remainingReturnCount = conn.address, maxReturnCount
		}
		// If only the link has failed, the same node is the best choice, because it holds the first part of an upload.
		s.prefersLastAddress = conn.isBroken.Load() && conn.address == returnAddress
		if time.Since(conn.startTime) < stableLifetime && !s.prefersLastAddress {
			s.failures[conn.address] = err
		} else {
			backoff = minBackoff
			clear(s.failures)
		}
	}
	return nil
}

func (s *supervisor) raiseBackoff(backoff time.Duration) time.Duration {
	for _, err := range s.failures {
		if errors.Is(err, errNodeBusy) {
			return min(2*backoff, maxBusyBackoff)
		}
	}
	return min(2*backoff, maxBackoff)
}

// useConnection publishes conn to the calls, and runs the session on it until it fails.
func (s *supervisor) useConnection(conn *connection) error {
	s.client.mutex.Lock()
	s.connection, s.disconnectTime = conn, time.Time{}
	close(s.reconnected)
	s.reconnected = make(chan struct{})
	s.client.mutex.Unlock()
	defer func() {
		s.client.mutex.Lock()
		defer s.client.mutex.Unlock()
		s.disconnectTime = time.Now()
	}()
	for {
		if err := s.client.runStream(conn); !errors.Is(err, errResubscribe) {
			return err
		}
	}
}

// listCandidates returns the addresses that have not failed, in random order. The node that was just left, and
// configured addresses that the coordinator does not list, come last.
func (s *supervisor) listCandidates() []string {
	announced := s.client.getAddresses()
	candidates := slices.Concat(announced, s.client.config.Addresses)
	slices.Sort(candidates)
	candidates = slices.DeleteFunc(slices.Compact(candidates), func(address string) bool { return s.failures[address] != nil })
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	getRank := func(address string) int {
		switch {
		case address == s.lastAddress && s.prefersLastAddress:
			return -1
		case address == s.lastAddress:
			return 2
		case !slices.Contains(announced, address):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(candidates, func(first, second string) int { return getRank(first) - getRank(second) })
	return candidates
}

// dialAnyNode returns the first connection that completes its handshake, or nil if every candidate has failed.
func (s *supervisor) dialAnyNode(ctx context.Context) *connection {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attempts := make(chan dialAttempt)
	candidates := s.listCandidates()
	for runningCount := 0; runningCount > 0 || len(candidates) > 0; {
		var timeout <-chan time.Time
		if len(candidates) > 0 {
			address := candidates[0]
			candidates = candidates[1:]
			runningCount++
			s.client.goroutines.Go(func() { s.client.attemptDial(ctx, address, attempts) })
		}
		if len(candidates) > 0 {
			timeout = time.After(s.getHedgeDelay())
		} else if len(s.failures) > 0 {
			// A silent node must not delay the next attempt on the nodes that have refused.
			timeout = time.After(silenceTimeout + hedgeRoundTripCount*s.roundTripTime)
		}
		select {
		case attempt := <-attempts:
			if attempt.err == nil {
				return attempt.connection
			}
			if ctx.Err() == nil {
				s.failures[attempt.address] = attempt.err
			}
			runningCount--
		case <-timeout:
			if len(candidates) == 0 {
				return nil
			}
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

func (s *supervisor) getHedgeDelay() time.Duration {
	return hedgeDelay + hedgeRoundTripCount*s.roundTripTime
}

// getReturnAddress returns the node that may hold the first part of an upload when failed ends, or "".
func (s *supervisor) getReturnAddress(failed *connection) string {
	switch {
	case failed.hasPartialTransfer.Load():
		return failed.address
	case s.remainingReturnCount > 0 && s.client.hasUnfinishedUpload():
		return s.transferAddress
	}
	return ""
}

func (c *Client) hasUnfinishedUpload() bool {
	return c.largeUploadCount.Load() > 0 || c.isLastUploadCancelled.Load()
}

// dialReplacement is dialAnyNode with a preference for returnAddress, which may be empty. After a silence, another node's prompt
// answer does not show whether that node has failed or an outage has just ended, so both are dialed at once.
func (s *supervisor) dialReplacement(ctx context.Context, returnAddress string) *connection {
	if !s.isReturnProbeDue {
		return s.returnAfterOutage(ctx, s.dialAnyNode(ctx), returnAddress)
	}
	s.isReturnProbeDue, s.returnProbeTime = false, time.Now()
	probeCtx, cancel := context.WithTimeout(ctx, returnProbeMargin+5*s.roundTripTime/2)
	defer cancel()
	probes := make(chan *connection, 1)
	s.client.goroutines.Go(func() {
		probed, _ := s.client.openConnection(probeCtx, returnAddress, 0)
		probes <- probed
	})
	conn := s.dialAnyNode(ctx)
	probed := <-probes
	if probed == nil || probed.ctx.Err() != nil {
		return s.returnAfterOutage(ctx, conn, returnAddress)
	}
	if conn != nil {
		conn.fail(context.Canceled)
	}
	return probed
}

// returnAfterOutage replaces conn with a connection to address, which may hold the first part of an upload, if no other node
// answered promptly either: then the link was down, not that node. conn may be nil, and address empty.
func (s *supervisor) returnAfterOutage(ctx context.Context, conn *connection, address string) *connection {
	if conn == nil || address == "" || conn.address == address || time.Since(s.redialStartTime) < s.getHedgeDelay() {
		return conn
	}
	ctx, cancel := context.WithTimeout(ctx, s.getHedgeDelay())
	defer cancel()
	returned, err := s.client.openConnection(ctx, address, 0)
	if err != nil {
		return conn
	}
	conn.fail(context.Canceled)
	return returned
}

type dialAttempt struct {
	address    string
	connection *connection
	err        error
}

func (c *Client) attemptDial(ctx context.Context, address string, attempts chan<- dialAttempt) {
	conn, err := c.openConnection(ctx, address, 0)
	select {
	case attempts <- dialAttempt{address, conn, err}:
	case <-ctx.Done():
		if err == nil {
			conn.fail(ctx.Err())
		}
	}
}

// findPermanentFailure returns a failure that a retry cannot resolve, if a majority of the nodes report it.
// One misconfigured or outdated node is not a permanent failure.
func (s *supervisor) findPermanentFailure() error {
	var permanent []error
	for address, err := range s.failures {
		isIncompatible := apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_INCOMPATIBLE_PROTOCOL
		if isIncompatible || errors.Is(err, ErrNotAuthorized) || errors.Is(err, ErrWrongAuthority) {
			permanent = append(permanent, fmt.Errorf("node %s: %w", address, err))
		}
	}
	if 2*len(permanent) <= len(s.client.getAddresses()) {
		return nil
	}
	return permanent[0]
}

func (s *supervisor) describeFailures() error {
	description := "no coordinator node is available"
	for _, address := range slices.Sorted(maps.Keys(s.failures)) {
		description += fmt.Sprintf("; %s: %s", address, rpc.DescribeError(s.failures[address]))
	}
	return errors.New(description)
}
