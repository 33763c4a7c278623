// Package agentclient connects to the local API of a running studio agent. It authenticates the agent before it sends a
// token or a request.
package agentclient

import (
	"bytes"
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
	return apiv1connect.NewAgentServiceClient(NewHTTPClient(token), url)
}

// NewHTTPClient returns a client for any service at an agent's loopback URL.
func NewHTTPClient(token string) *http.Client { return Target{Token: token}.newHTTPClient(nil) }

// Target selects an agent and an account.
type Target struct {
	URL, Token string
	// Fingerprint is the SHA-256 of the only certificate that an https URL may present, in hexadecimal with optional spaces
	// or colons. If it is empty, the system must trust the certificate.
	Fingerprint string
	// ConnectTimeout bounds each connection's setup, which includes authenticating the agent. 0 selects a default.
	ConnectTimeout time.Duration
}

// NewClient returns a client of the target, or says why the target is invalid. It makes no connection.
func (t Target) NewClient() (apiv1connect.AgentServiceClient, error) {
	parsed, err := url.Parse(t.URL)
	var config *tls.Config
	switch {
	case err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https"):
		return nil, fmt.Errorf("--agent is %q, expected a URL such as http://127.0.0.1:7460", t.URL)
	case parsed.Scheme == "https":
		if config, err = newPinnedTLS(t.Fingerprint); err != nil {
			return nil, err
		}
	case t.Fingerprint != "":
		return nil, fmt.Errorf("the agent's URL is %q, expected https:// with a fingerprint", t.URL)
	case !IsLoopbackHost(parsed.Host):
		return nil, fmt.Errorf("--agent is %q, which would send the token unencrypted to another machine; "+
			"use https:// and the agent's --lan-listen address", t.URL)
	}
	return apiv1connect.NewAgentServiceClient(t.newHTTPClient(config), t.URL), nil
}

func newPinnedTLS(fingerprint string) (*tls.Config, error) {
	if fingerprint == "" {
		return &tls.Config{}, nil
	}
	expected, err := hex.DecodeString(strings.Join(strings.Fields(strings.ReplaceAll(fingerprint, ":", "")), ""))
	if err != nil || len(expected) != sha256.Size {
		return nil, fmt.Errorf("fingerprint %q is not the %d hexadecimal digits that `sketchmix studio page` prints",
			fingerprint, 2*sha256.Size)
	}
	return &tls.Config{
		InsecureSkipVerify: true, // VerifyConnection replaces the check of the chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if actual := sha256.Sum256(state.PeerCertificates[0].Raw); !bytes.Equal(actual[:], expected) {
				return connect.NewError(connect.CodeUnauthenticated, errors.New(
					"the agent's certificate has another fingerprint; ask the owner for the one that `sketchmix studio page` prints"))
			}
			return nil
		},
	}, nil
}

// newHTTPClient authenticates the agent with config or, if that is nil, with a proof. It ignores proxy variables, because
// requests hold photos and tokens, and it disables compression, which costs more than it saves inside a studio.
func (t Target) newHTTPClient(config *tls.Config) *http.Client {
	token, timeout := strings.TrimSpace(t.Token), cmp.Or(t.ConnectTimeout, defaultConnectTimeout)
	transport := &http.Transport{
		MaxIdleConnsPerHost: maxIdleConnectionCount, DisableCompression: true,
		TLSClientConfig: config, TLSHandshakeTimeout: timeout, DialContext: (&net.Dialer{Timeout: timeout}).DialContext,
	}
	if config == nil {
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
			return dialAgent(ctx, address, token, timeout)
		}
	}
	return &http.Client{Transport: bearerTransport{Transport: transport, authorization: "Bearer " + token}}
}

type bearerTransport struct {
	*http.Transport
	authorization string
}

func (b bearerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", b.authorization)
	return b.Transport.RoundTrip(request)
}

// GenerateMixID returns a random mix ID of 50 bits. A caller that chooses the ID can repeat CreateMix safely.
func GenerateMixID() string { return "mix-" + strings.ToLower(rand.Text()[:10]) }
