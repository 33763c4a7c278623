package pki

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createLANIdentity(t *testing.T) (string, *LANIdentity) {
	home := t.TempDir()
	require.NoError(t, os.Mkdir(GetIdentityDirectory(home), 0o700))
	identity, err := OpenLANIdentity(home)
	require.NoError(t, err)
	return home, identity
}

// requestOverTLS makes one request to a new server, and returns the client's identity as the server saw it.
func requestOverTLS(t *testing.T, serverConfig, clientConfig *tls.Config) (Identity, error) {
	callers := make(chan Identity, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		caller, _ := GetIdentity(request.TLS)
		callers <- caller
	}))
	server.TLS = serverConfig
	server.StartTLS()
	defer server.Close()
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: clientConfig}}).Get(server.URL)
	if err != nil {
		return Identity{}, err
	}
	require.NoError(t, response.Body.Close())
	return <-callers, nil
}

func TestLANCertificateChangesOnlyForANewHost(t *testing.T) {
	home, first := createLANIdentity(t)
	reopened, err := OpenLANIdentity(home)
	require.NoError(t, err)
	require.Equal(t, first.GetFingerprint(), reopened.GetFingerprint())

	renamed, err := OpenLANIdentity(home, "agent.example.com")
	require.NoError(t, err)
	require.NotEqual(t, first.GetFingerprint(), renamed.GetFingerprint())
	require.False(t, renamed.keyPair.Leaf.IsCA)
	roots := x509.NewCertPool()
	roots.AddCert(renamed.keyPair.Leaf)
	_, err = requestOverTLS(t, renamed.GetBrowserTLS(), &tls.Config{RootCAs: roots, ServerName: "agent.example.com"})
	require.NoError(t, err)
}

// localSocket is a connection that has arrived at the address ip.
type localSocket struct {
	net.Conn
	ip string
}

func (s localSocket) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.ip)} }

func TestLANCertificateFollowsTheAddressAndTheClock(t *testing.T) {
	_, identity := createLANIdentity(t)
	getCertificate := func(ip string) *x509.Certificate {
		keyPair, err := identity.GetBrowserTLS().GetCertificate(&tls.ClientHelloInfo{Conn: localSocket{ip: ip}})
		require.NoError(t, err)
		_, err = keyPair.Leaf.Verify(x509.VerifyOptions{Roots: newPool(keyPair.Leaf), DNSName: ip})
		require.NoError(t, err)
		return keyPair.Leaf
	}
	getCertificate("192.0.2.1")
	require.Equal(t, getCertificate("198.51.100.1").Raw, getCertificate("192.0.2.1").Raw, "a return changes nothing")
	for _, offsetYears := range []int{-10, 10} {
		template := newLANTemplate([]string{"localhost", "127.0.0.1"})
		template.NotBefore, template.NotAfter = time.Now().AddDate(offsetYears, 0, 0), time.Now().AddDate(offsetYears+2, 0, 0)
		var err error
		identity.keyPair, err = certifyKey(template, identity.keyPair.PrivateKey.(crypto.Signer), nil)
		require.NoError(t, err)
		getCertificate("127.0.0.1")
	}
}

func TestWorkerTokenPinsTheAgentKey(t *testing.T) {
	home, identity := createLANIdentity(t)
	issued := identity.NewWorkerToken("studio-01", []string{"agent.example.com:7461"})
	_, err := ParseToken(issued.Encode())
	require.ErrorContains(t, err, "admin invite")
	token, err := ParseWorkerToken(" " + issued.Encode() + "\r\n")
	require.NoError(t, err)
	require.Equal(t, issued.GetAddresses(), token.GetAddresses())
	clientConfig, err := token.GetClientTLS()
	require.NoError(t, err)

	renamed, err := OpenLANIdentity(home, "agent.example.com")
	require.NoError(t, err)
	caller, err := requestOverTLS(t, renamed.GetWorkerTLS(), clientConfig)
	require.NoError(t, err)
	require.Equal(t, issued.GetFingerprint(), caller.KeyFingerprint)

	_, other := createLANIdentity(t)
	_, err = requestOverTLS(t, other.GetWorkerTLS(), clientConfig)
	require.ErrorContains(t, err, "not the agent of studio-01")
}

func TestOnlyARemovalEndsTheLANKey(t *testing.T) {
	home, first := createLANIdentity(t)
	require.NoError(t, os.Remove(GetLANKeyPath(home)))
	repaired, err := OpenLANIdentity(home)
	require.NoError(t, err)
	require.Equal(t, first.GetFingerprint(), repaired.GetFingerprint())
	require.FileExists(t, GetLANKeyPath(home))

	require.NoError(t, RemoveLANIdentity(home))
	replaced, err := OpenLANIdentity(home)
	require.NoError(t, err)
	require.NotEqual(t, first.HashPublicKey(), replaced.HashPublicKey())
}
