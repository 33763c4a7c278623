package worker

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

const (
	dialTimeout = 3 * time.Second
	// pingTimeout applies twice: to the silence before a ping, and to its answer.
	pingTimeout = 15 * time.Second
)

// newTransport returns a transport that connects to the first address at which the token's agent answers.
func newTransport(config Config) (*http.Transport, error) {
	tlsConfig, err := config.Token.GetClientTLS()
	if err != nil {
		return nil, err
	}
	tlsConfig.NextProtos = []string{"h2"}
	dialer := &tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout}, Config: tlsConfig}
	dialAgent := func(ctx context.Context, _, _ string) (_ net.Conn, failures error) {
		addresses := config.Addresses
		for index := 0; index < len(addresses); index++ {
			connection, err := dialer.DialContext(ctx, "tcp", addresses[index])
			if err == nil {
				return connection, nil
			}
			if failures = errors.Join(failures, err); index == len(config.Addresses)-1 {
				addresses = slices.Concat(addresses, discoverAddresses(ctx, config))
			}
		}
		return nil, failures
	}
	return &http.Transport{
		DialTLSContext: dialAgent, ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout, MaxReadFrameSize: 1 << 18},
	}, nil
}

// discoverAddresses searches for an agent that has moved to another address and kept its port.
func discoverAddresses(ctx context.Context, config Config) []string {
	_, portText, _ := net.SplitHostPort(config.Addresses[0])
	port, err := strconv.Atoi(portText)
	if err != nil || config.ListDiscoveryHosts == nil {
		return nil
	}
	return workerport.DiscoverAgents(ctx, config.ListDiscoveryHosts(), port)
}
