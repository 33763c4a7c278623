package worker

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
	"github.com/sketchmix/sketchmix/internal/studio/workerport"
)

const (
	dialTimeout = 3 * time.Second
	// dialInterval is the time for which a silent address, such as that of a closed laptop, delays the next one.
	dialInterval = 200 * time.Millisecond
	// A connection ends after a silence of pingInterval and pingTimeout, by when the agent has ended its leases too.
	pingInterval, pingTimeout = 3 * time.Second, lease.HeartbeatTimeout
	// maxLearnedAddressCount is several times the addresses of two homes.
	maxLearnedAddressCount = 32
)

// agentDialer finds the home that acts as the studio's agent.
type agentDialer struct {
	config Config

	mutex sync.Mutex // guards the fields below
	// tlsConfig accepts the key that has followed the removal of removedHomeCount homes.
	tlsConfig        *tls.Config
	removedHomeCount int
	// learned holds the addresses that agents have named for their other home, the latest last.
	learned []string
	// latest is the address of the latest connection.
	latest string
}

func newAgentDialer(config Config) (*agentDialer, error) {
	tlsConfig, err := config.Token.GetClientTLS()
	if err != nil {
		return nil, err
	}
	tlsConfig.NextProtos = []string{"h2"}
	return &agentDialer{config: config, tlsConfig: tlsConfig}, nil
}

// agentTransport learns of the removal of a home from each response.
type agentTransport struct {
	*http.Transport
	dialer *agentDialer
}

func (t *agentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		t.dialer.learnRotatedKey(response.Header.Get(workerport.RotatedKeyHeader))
	}
	return response, err
}

// learnRotatedKey ignores an empty header, and that of a response which a later one has overtaken.
func (d *agentDialer) learnRotatedKey(header string) {
	countText, pin, _ := strings.Cut(header, " ")
	count, _ := strconv.Atoi(countText) // It is 0 for an empty header.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if count > d.removedHomeCount {
		d.removedHomeCount, d.tlsConfig = count, pki.RequireRotatedKey(d.tlsConfig, pin)
	}
}

func (d *agentDialer) newTransport() *agentTransport {
	return &agentTransport{dialer: d, Transport: &http.Transport{
		DialTLSContext: d.dialAgent, ForceAttemptHTTP2: true,
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout, MaxReadFrameSize: 1 << 18},
	}}
}

func (d *agentDialer) learnAddresses(addresses []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.learned = append(slices.DeleteFunc(d.learned, func(known string) bool { return slices.Contains(addresses, known) }), addresses...)
	d.learned = d.learned[max(0, len(d.learned)-maxLearnedAddressCount):]
}

// listAddresses ends with the latest address, so that a home that answers but does not act cannot keep the worker.
func (d *agentDialer) listAddresses() []string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	addresses := slices.Clone(d.config.Addresses)
	for _, address := range d.learned {
		if !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	next := slices.Index(addresses, d.latest) + 1
	return slices.Concat(addresses[next:], addresses[:next])
}

func (d *agentDialer) dialAgent(ctx context.Context, _, _ string) (net.Conn, error) {
	connection, err := d.dialFirst(ctx, d.listAddresses())
	if connection == nil {
		connection, _ = d.dialFirst(ctx, discoverAddresses(ctx, d.config))
	}
	if connection == nil {
		return nil, err
	}
	return connection, nil
}

// dialFirst returns the first connection on which the token's agent answers, or nil.
func (d *agentDialer) dialFirst(ctx context.Context, addresses []string) (net.Conn, error) {
	d.mutex.Lock()
	dialer := &tls.Dialer{NetDialer: &net.Dialer{Timeout: dialTimeout}, Config: d.tlsConfig}
	d.mutex.Unlock()
	connection, address, err := nodepool.DialFirst(ctx, addresses, dialInterval, dialer.DialContext)
	if connection != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.latest = address
	}
	return connection, err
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
