// Package agentclient connects to the local API of a running studio agent.
package agentclient

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
)

// GetAddressPath returns the file in which a running agent publishes two lines: the URL of its local API, and the
// owner's session token. After a crash the file is stale, and that token is worthless to whoever listens at the URL.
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

// ReadAddress returns the URL of the agent that runs in home, and its owner's session token.
func ReadAddress(home string) (url, token string, err error) {
	published, err := os.ReadFile(GetAddressPath(home))
	if errors.Is(err, fs.ErrNotExist) {
		return "", "", fmt.Errorf("no agent is running with --home %s; start one with `sketchmix studio run`, or select another with --home or --agent", home)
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

// New returns a client of the agent at url that authenticates with token.
func New(url, token string) apiv1connect.AgentServiceClient {
	return newClient(url, token, directTransport)
}

// NewPinned is New for the agent's LAN listener. It accepts only the certificate whose SHA-256 is fingerprint, in
// hexadecimal with optional spaces or colons.
func NewPinned(url, token, fingerprint string) (apiv1connect.AgentServiceClient, error) {
	expected, err := hex.DecodeString(strings.Join(strings.Fields(strings.ReplaceAll(fingerprint, ":", "")), ""))
	if err != nil || len(expected) != sha256.Size {
		return nil, fmt.Errorf("fingerprint %q is not the %d hexadecimal digits that `sketchmix studio page` prints", fingerprint, 2*sha256.Size)
	}
	if !strings.HasPrefix(url, "https://") {
		return nil, fmt.Errorf("the agent's URL is %q, expected https:// with a fingerprint", url)
	}
	transport := directTransport.Clone()
	transport.TLSClientConfig = &tls.Config{
		InsecureSkipVerify: true, // VerifyConnection replaces the check of the chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if actual := sha256.Sum256(state.PeerCertificates[0].Raw); !bytes.Equal(actual[:], expected) {
				return errors.New("the agent's certificate has another fingerprint; ask the owner for the one that `sketchmix studio page` prints")
			}
			return nil
		},
	}
	return newClient(url, token, transport), nil
}

func newClient(url, token string, base http.RoundTripper) apiv1connect.AgentServiceClient {
	transport := bearerTransport{base: base, authorization: "Bearer " + strings.TrimSpace(token)}
	return apiv1connect.NewAgentServiceClient(&http.Client{Transport: transport}, url)
}

// directTransport ignores proxy variables, because local requests hold photos and tokens, and it disables compression,
// which costs more than it saves on loopback.
var directTransport = &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true}

type bearerTransport struct {
	base          http.RoundTripper
	authorization string
}

func (b bearerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", b.authorization)
	return b.base.RoundTrip(request)
}

// GenerateMixID returns a random mix ID of 50 bits. A caller that chooses the ID can repeat CreateMix safely.
func GenerateMixID() string { return "mix-" + strings.ToLower(rand.Text()[:10]) }
