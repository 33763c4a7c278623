package server

import (
	"context"
	"crypto/tls"
	"errors"
	"runtime"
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
)

var errHandshakeRate = errors.New("the node has reached its rate of handshakes")

// handshakeRates refuses a TLS handshake before its cryptography, with the alert internal_error. Connections to a named node,
// which are those of administrators, have a limit of their own, so that `cluster status` works while all studios reconnect.
type handshakeRates struct{ anyNode, namedNode *rate.Limiter }

func newHandshakeRates() handshakeRates {
	newLimiter := func() *rate.Limiter { return rate.NewLimiter(handshakesPerCoreSecond, handshakeBurstCount) }
	return handshakeRates{anyNode: newLimiter(), namedNode: newLimiter()}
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
	if limiter.Wait(ctx) != nil {
		return nil, errHandshakeRate
	}
	return nil, nil //nolint:nilnil // crypto/tls defines this result.
}
