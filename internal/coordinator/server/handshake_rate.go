package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// handshakesPerCoreSecond leaves most of each core to Raft and the open sessions. journal/overload.md has the measurements.
	handshakesPerCoreSecond = 100
	// handshakeBurstCount spreads simultaneous handshakes. On two cores, 32 at once delayed all uploads by over 100 ms.
	handshakeBurstCount = 4
	// maxHandshakeDelay is below the delay after which a client also dials the next node and may abandon this handshake.
	maxHandshakeDelay = 200 * time.Millisecond
	// reservedHandshakesPerSecond are admitted beyond an exhausted limit, at most one per source address and second.
	reservedHandshakesPerSecond = 20
)

var errHandshakeRate = errors.New("the node has reached its rate of handshakes")

// handshakeRates refuses a TLS handshake before its cryptography, with the alert internal_error. Connections to a named node,
// which are those of administrators, have a limit of their own, so that `cluster status` works while all studios reconnect.
type handshakeRates struct {
	anyNode, namedNode *rate.Limiter
	reserve            *handshakeReserve
}

// handshakeReserve keeps the dials from one address from excluding all others. A limit per address would slow the studios behind a proxy.
type handshakeReserve struct {
	mutex sync.Mutex // guards the fields below
	// hosts have used the reserve in the second that began at startTime.
	hosts     []string
	startTime time.Time
}

func (r *handshakeReserve) admitSource(address net.Addr) bool {
	host, _, _ := net.SplitHostPort(address.String())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.startTime) >= time.Second {
		r.hosts, r.startTime = r.hosts[:0], time.Now()
	}
	if len(r.hosts) == reservedHandshakesPerSecond || slices.Contains(r.hosts, host) {
		return false
	}
	r.hosts = append(r.hosts, host)
	return true
}

func newHandshakeRates() handshakeRates {
	newLimiter := func() *rate.Limiter { return rate.NewLimiter(handshakesPerCoreSecond, handshakeBurstCount) }
	return handshakeRates{anyNode: newLimiter(), namedNode: newLimiter(), reserve: new(handshakeReserve)}
}

// admitHello is a tls.Config.GetConfigForClient that keeps the configuration.
func (r handshakeRates) admitHello(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	limiter := r.namedNode
	if hello.ServerName == pki.ServerName {
		limiter = r.anyNode
	}
	limiter.SetLimit(rate.Limit(handshakesPerCoreSecond * runtime.GOMAXPROCS(0))) // It follows the CPU quota and affinity.
	ctx, cancel := context.WithTimeout(context.Background(), maxHandshakeDelay)
	defer cancel()
	if limiter.Wait(ctx) != nil && !r.reserve.admitSource(hello.Conn.RemoteAddr()) {
		return nil, errHandshakeRate
	}
	return nil, nil //nolint:nilnil // crypto/tls defines this result.
}
