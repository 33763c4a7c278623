// Package agentclient connects to the local API of a running studio agent. It authenticates the agent before it sends a
// token or a request.
package agentclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
)

const (
	// defaultConnectTimeout is long, because a machine that simulates a whole consortium can stall for many seconds.
	defaultConnectTimeout = 2 * time.Minute
	// maxIdleConnectionCount lets a burst of concurrent calls reuse its connections.
	maxIdleConnectionCount = 64
)

// ErrNotRunning is wrapped by the error for a home in which no agent has published its address.
var ErrNotRunning = errors.New("no agent is running")

// GetAddressPath returns the file in which a running agent publishes two lines: the URL of its local API, and a token
// of the owner that ends with the agent.
func GetAddressPath(home string) string { return filepath.Join(home, "agent-address") }

// GetOwnerTokenPath returns the file that holds the token of the account that the agent creates for its owner.
func GetOwnerTokenPath(home string) string { return filepath.Join(home, "identity", "owner-token") }

// Open returns a client that acts as the owner of the agent that runs in home. It fails until the
// agent listens. The client is valid until the agent stops.
func Open(home string) (apiv1connect.AgentServiceClient, error) {
	url, token, err := ReadAddress(home)
	if err != nil {
		return nil, err
	}
	return New(url, token), nil
}

// ReadOwnerToken returns the token of the built-in owner of the agent in home.
func ReadOwnerToken(home string) (string, error) {
	token, err := os.ReadFile(GetOwnerTokenPath(home))
	if err != nil {
		return "", fmt.Errorf("read the owner token: %w", err)
	}
	return strings.TrimSpace(string(token)), nil
}

// ReadAddress returns the URL of the agent that runs in home, and the token that it has published.
func ReadAddress(home string) (url, token string, err error) {
	published, err := os.ReadFile(GetAddressPath(home))
	if errors.Is(err, fs.ErrNotExist) {
		return "", "", fmt.Errorf("%w with --home %s; start one with `sketchmix studio run`, or select another with --home or --agent",
			ErrNotRunning, home)
	}
	url, token, _ = strings.Cut(strings.TrimSpace(string(published)), "\n")
	return url, token, err
}

// IsLoopbackHost reports whether HOST or HOST:PORT is on this machine. Only there does an agent serve without TLS.
func IsLoopbackHost(hostAndPort string) bool {
	host := (&url.URL{Host: hostAndPort}).Hostname()
	address, err := netip.ParseAddr(host)
	return host == "localhost" || (err == nil && address.IsLoopback())
}

// New returns a client of the agent at a loopback url that authenticates with token.
func New(url, token string) apiv1connect.AgentServiceClient {
	target := Target{URL: url, Token: token}
	return target.newClient([]endpoint{{url, token, target.newTransport(nil)}})
}

// NewForStandby returns a client of the procedures at HomeServicePrefix. url and token are those that the standby has published.
func NewForStandby(url, token string) apiv1connect.AgentServiceClient {
	transport := endpoint{url, token, Target{URL: url, Token: token}.newTransport(nil)}
	return apiv1connect.NewAgentServiceClient(&http.Client{Transport: transport}, url+HomeServicePrefix)
}

// RoundTrip implements http.RoundTripper.
func (e endpoint) RoundTrip(request *http.Request) (*http.Response, error) {
	return e.sendRequest(request.Context(), request)
}

// Target selects an agent and an account.
type Target struct {
	// URL may list the URLs of both homes of a studio with a standby, separated by commas.
	URL, Token string
	// Fingerprint is the SHA-256 of the only certificate that an https URL may present, in hexadecimal with optional spaces
	// or colons, or a list of them with commas. If it is empty, the system must trust the certificate.
	Fingerprint string
	// ConnectTimeout bounds each connection's setup, which includes authenticating the agent. 0 selects a default.
	ConnectTimeout time.Duration
	// AgentOffTimeout is how long the client waits for an agent that is off while its standby does not take over.
	AgentOffTimeout time.Duration
	// CacheDirectory, if set, keeps the addresses of the studio's homes for later clients of the target.
	CacheDirectory string
	// Home is set if URL is the one that this home has published, or is empty because it has published none.
	Home string
	// IsTokenPublished is set if Token is also from Home. The owner's token replaces it at the other home.
	IsTokenPublished bool
	// GuardsWidenings keeps a request that arrives late, as through a stalled tunnel, from undoing a later restriction.
	GuardsWidenings bool
}

// Client follows a takeover by the studio's standby.
type Client struct {
	apiv1connect.AgentServiceClient
	transport *failoverTransport
}

// HasStandby reports whether the client knows of a further home of the studio, which may have no address.
func (c *Client) HasStandby() bool { return c.transport.hasStandby() }

// IsStandbyKnown reports whether an earlier client of the target has learned of a standby.
func (t Target) IsStandbyKnown() bool { return len(t.readKnownHomes().listURLs()) > 0 }

func (t Target) getAccountToken() string {
	if t.IsTokenPublished {
		token, _ := ReadOwnerToken(t.Home) // The other home refuses an empty token.
		return token
	}
	return t.Token
}

// NewClient returns a client of the target, or says why the target is invalid. It makes no connection.
func (t Target) NewClient() (*Client, error) {
	t.Token = strings.TrimSpace(t.Token)
	if t.URL == "" && t.IsStandbyKnown() {
		return t.newClient(nil), nil
	}
	var configured []endpoint
	for text := range strings.SplitSeq(t.URL, ",") {
		config, err := t.selectTLS(text)
		if err != nil {
			return nil, err
		}
		configured = append(configured, endpoint{strings.TrimSuffix(text, "/"), t.Token, t.newTransport(config)})
	}
	return t.newClient(configured), nil
}

func (t Target) newClient(configured []endpoint) *Client {
	transport := &failoverTransport{target: t, configured: configured, successorTimeout: probeTimeout}
	transport.setKnownLocked(t.readKnownHomes())
	markRepeatable := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			switch message := request.Any().(type) {
			case *apiv1.CreateLocalMixRequest, *apiv1.RepeatMixRequest:
				if message.(interface{ GetId() string }).GetId() != "" {
					ctx = context.WithValue(ctx, repeatableKey{}, true)
				}
			}
			return next(ctx, request)
		}
	})
	created := &Client{transport: transport}
	created.AgentServiceClient = apiv1connect.NewAgentServiceClient(&http.Client{Transport: transport}, transport.endpoints[0].url,
		connect.WithInterceptors(connect.UnaryInterceptorFunc(created.addRestrictionTag), markRepeatable))
	return created
}

// selectTLS returns nil for a loopback URL without TLS.
func (t Target) selectTLS(text string) (*tls.Config, error) {
	switch parsed, err := url.Parse(text); {
	case err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https"):
		return nil, fmt.Errorf("--agent is %q, expected a URL such as http://127.0.0.1:7460", text)
	case parsed.Scheme == "https":
		return newPinnedTLS(t.Fingerprint)
	case t.Fingerprint != "":
		return nil, fmt.Errorf("the agent's URL is %q, expected https:// with a fingerprint", text)
	case !IsLoopbackHost(parsed.Host):
		return nil, fmt.Errorf("--agent is %q, which would send the token unencrypted to another machine; "+
			"use https:// and the agent's --lan-listen address", text)
	}
	return nil, nil
}

func newPinnedTLS(fingerprints string) (*tls.Config, error) {
	if fingerprints == "" {
		return &tls.Config{}, nil
	}
	isExpected := map[string]bool{}
	for fingerprint := range strings.SplitSeq(fingerprints, ",") {
		expected, err := hex.DecodeString(strings.Join(strings.Fields(strings.ReplaceAll(fingerprint, ":", "")), ""))
		if err != nil || len(expected) != sha256.Size {
			return nil, fmt.Errorf("fingerprint %q is not the %d hexadecimal digits that `sketchmix studio page` prints",
				fingerprint, 2*sha256.Size)
		}
		isExpected[string(expected)] = true
	}
	return &tls.Config{
		InsecureSkipVerify: true, // VerifyConnection replaces the check of the chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if actual := sha256.Sum256(state.PeerCertificates[0].Raw); !isExpected[string(actual[:])] {
				return connect.NewError(connect.CodeUnauthenticated, errors.New(
					"the agent's certificate has another fingerprint; ask the owner for the one that `sketchmix studio page` prints"))
			}
			return nil
		},
	}, nil
}

// newTransport authenticates the agent with config or, if that is nil, with a proof. It ignores proxy variables, because
// requests hold photos and tokens, and it disables compression, which costs more than it saves inside a studio.
func (t Target) newTransport(config *tls.Config) *http.Transport {
	timeout := cmp.Or(t.ConnectTimeout, defaultConnectTimeout)
	transport := &http.Transport{
		MaxIdleConnsPerHost: maxIdleConnectionCount, DisableCompression: true,
		TLSClientConfig: config, TLSHandshakeTimeout: timeout, DialContext: NewDiscardingDialer(timeout),
	}
	if config == nil {
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			return dialAgent(ctx, address, t.Token, timeout)
		}
	}
	return transport
}

// NewDiscardingDialer returns a dialer whose connections discard their unsent bytes when they are closed, or their process ends. The kernel
// would otherwise deliver a failed request once the link returns, which could undo a later decision. timeout may be 0.
func NewDiscardingDialer(timeout time.Duration) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: timeout}).DialContext(ctx, network, address)
		if err == nil {
			_ = connection.(*net.TCPConn).SetLinger(0) // It fails only on a closed connection, and then so does the request.
		}
		return connection, err
	}
}

// GenerateMixID returns a random mix ID of 50 bits. A caller that chooses the ID can repeat CreateMix safely.
func GenerateMixID() string { return "mix-" + strings.ToLower(rand.Text()[:10]) }
