package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
)

const (
	// heartbeatInterval is the longest time between two messages of a subscribed session, on which the node sends a
	// heartbeat every 400 ms.
	heartbeatInterval = time.Second
	// probeInterval replaces it on an unsubscribed session while a call is pending and nothing arrives. There the node sends a
	// heartbeat only during another call, or echoDelay after bytes have arrived, so that an idle connection costs nothing.
	probeInterval = 500 * time.Millisecond
	echoDelay     = 200 * time.Millisecond
	// A node is silent after silenceTimeout plus silenceRoundTripCount round trips without a byte.
	silenceTimeout        = 1400 * time.Millisecond
	silenceRoundTripCount = 2
	// silenceRecheckDelay lets the reader drain the socket when this process, not the node, was suspended.
	silenceRecheckDelay = 100 * time.Millisecond
)

// pendingCalls counts the calls, requests and sessions that wait for the node.
type pendingCalls struct {
	// overdue fires once count has been positive for probeInterval.
	overdue *time.Timer

	mutex     sync.Mutex // guards the fields below
	count     int
	startTime time.Time // when count last became positive
}

func (p *pendingCalls) addCall() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count++; p.count == 1 {
		p.startTime = time.Now()
		p.overdue.Reset(probeInterval)
	}
}

// endCall keeps an abandoned call pending for a while, so that calls with short timeouts also detect a silent node.
func (p *pendingCalls) endCall(ctx context.Context) {
	if ctx.Err() == nil {
		p.removeCall()
	} else {
		time.AfterFunc(2*silenceTimeout, p.removeCall)
	}
}

func (p *pendingCalls) removeCall() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count--; p.count == 0 {
		p.overdue.Stop()
	}
}

func (p *pendingCalls) getCount() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.count
}

func (p *pendingCalls) getStartTime() (startTime time.Time, isPending bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.startTime, p.count > 0
}

// waitForSilence requests heartbeats while calls are pending. It returns the time of the last read once the node has
// been silent for timeout, and false if conn has failed. It calls reportSilence with the present duration of each silence that it finds.
func (c *Client) waitForSilence(conn *connection, timeout time.Duration, reportSilence func(time.Duration)) (int64, bool) {
	for conn.ctx.Err() == nil {
		startTime, isPending := c.pending.getStartTime()
		if !isPending {
			select {
			case <-c.pending.overdue.C:
			case <-conn.ctx.Done():
			}
			continue
		}
		now, pendingSince, lastRead := conn.getAge(), startTime.Sub(conn.startTime), conn.lastRead.Load()
		interval, idleSince := heartbeatInterval, max(time.Duration(conn.lastMessage.Load()), pendingSince)
		if c.getSubscription() == nil {
			interval, idleSince = probeInterval, max(idleSince, time.Duration(lastRead))
		}
		heartbeatDelay := idleSince + interval - now
		if heartbeatDelay <= 0 {
			conn.isHeartbeatDue.Store(true)
			sendSignal(c.requests.hasUnsent)
			heartbeatDelay = interval
		}
		// A call on an idle connection waits as long as it would after the average heartbeat of a subscribed session.
		silence := now - max(time.Duration(lastRead), pendingSince-echoDelay)
		if !conn.hasSessionResponse.Load() { // The first response takes a whole round trip, however long. Heartbeats then follow each other.
			silence -= conn.excessRoundTripTime
		}
		if reportSilence(silence); silence < silenceTimeout {
			_ = clock.Sleep(conn.ctx, min(heartbeatDelay, silenceTimeout-silence))
		} else if silence < timeout {
			_ = clock.Sleep(conn.ctx, min(heartbeatDelay, timeout-silence))
		} else if clock.Sleep(conn.ctx, silenceRecheckDelay) == nil && conn.lastRead.Load() == lastRead {
			return lastRead, true
		}
	}
	return 0, false
}

// watchSilence returns once conn has failed, and fails it if its node is silent. It may return conn's replacement.
func (s *supervisor) watchSilence(conn *connection) (replacement *connection) {
	timeout := silenceTimeout + silenceRoundTripCount*conn.roundTripTime
	for {
		var early *earlyDial
		lastRead, isSilent := s.client.waitForSilence(conn, timeout, func(silence time.Duration) {
			if silence < silenceTimeout {
				early.discardConnection()
				early = nil
			} else if early == nil && s.client.getSubscription() != nil && s.getReturnAddress(conn) == "" {
				early = s.startEarlyDial()
			}
		})
		if replacement = early.takeConnection(); !isSilent {
			return replacement
		}
		s.isReturnProbeDue = conn.hasPartialTransfer.Load() && s.client.hasUnfinishedUpload() &&
			time.Since(s.returnProbeTime) >= returnProbeInterval
		if s.client.getSubscription() == nil && replacement == nil {
			if replacement = s.dialWhileSilent(conn, lastRead); replacement == nil && conn.lastRead.Load() != lastRead {
				s.redialStartTime = time.Time{}
				continue
			}
		}
		conn.fail(fmt.Errorf("no data received for %v", timeout.Round(time.Millisecond)))
		return replacement
	}
}

// earlyDial opens the replacement of a subscribed session's connection during the round trips that follow silenceTimeout, which are as
// many as a handshake takes. Its methods accept a nil receiver.
type earlyDial struct {
	supervisor *supervisor
	cancel     context.CancelFunc
	result     chan *connection
}

func (s *supervisor) startEarlyDial() *earlyDial {
	ctx, cancel := context.WithCancel(s.ctx)
	dial := &earlyDial{supervisor: s, cancel: cancel, result: make(chan *connection, 1)}
	s.client.goroutines.Go(func() { dial.result <- s.dialAnyNode(ctx) })
	return dial
}

// takeConnection ends the dial. It returns nil if no handshake has ended, so that a link that is down does not delay HandleDisconnect.
func (d *earlyDial) takeConnection() *connection {
	if d == nil {
		return nil
	}
	d.cancel()
	defer clear(d.supervisor.failures)
	return <-d.result
}

func (d *earlyDial) discardConnection() {
	if conn := d.takeConnection(); conn != nil {
		conn.fail(context.Canceled)
	}
}

// dialWhileSilent returns a new connection, or nil if a byte arrives on conn first. The node of an unsubscribed session
// is also silent while the request waits in a congested uplink, and then the handshake waits behind that request.
func (s *supervisor) dialWhileSilent(conn *connection, lastRead int64) *connection {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	s.client.goroutines.Go(func() {
		for clock.Sleep(ctx, silenceRecheckDelay) == nil && conn.lastRead.Load() == lastRead {
			continue
		}
		cancel()
	})
	s.redialStartTime = time.Now()
	replacement := s.dialReplacement(ctx, s.getReturnAddress(conn))
	if replacement != nil && conn.lastRead.Load() != lastRead {
		replacement.fail(context.Canceled)
		return nil
	}
	return replacement
}
