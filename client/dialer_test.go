package client

import (
	"context"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startEchoProxy accepts a CONNECT to node:1 with the password "secret", and then echoes. It never answers for node:2.
func startEchoProxy(t *testing.T, startServer func(http.Handler) *httptest.Server) *httptest.Server {
	proxy := startServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodConnect || request.Header.Get("Proxy-Authorization") != "Basic b3duZXI6c2VjcmV0" {
			writer.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		conn, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		defer conn.Close()
		if request.Host == "node:1" {
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\n")
		}
		_, _ = io.Copy(conn, conn)
	}))
	t.Cleanup(proxy.Close)
	return proxy
}

func TestDialerTunnelsThroughProxy(t *testing.T) {
	dial, err := NewDialer(addPassword(startEchoProxy(t, httptest.NewServer), "secret"))
	require.NoError(t, err)
	requireTunnel(t, dial)
}

func TestDialerVerifiesAndTunnelsThroughHTTPSProxy(t *testing.T) {
	proxy, authorities := startEchoProxy(t, httptest.NewTLSServer), x509.NewCertPool()
	dial, err := socketDialer{dial: dialDirect, proxyAuthorities: authorities}.useProxy(addPassword(proxy, "secret"))
	require.NoError(t, err)
	_, err = dial(t.Context(), "node:1")
	require.ErrorContains(t, err, "unknown authority")
	authorities.AddCert(proxy.Certificate())
	requireTunnel(t, dial)
}

func addPassword(proxy *httptest.Server, password string) string {
	return strings.Replace(proxy.URL, "://", "://owner:"+password+"@", 1)
}

func requireTunnel(t *testing.T, dial DialFunc) {
	ctx, cancel := context.WithCancel(t.Context())
	conn, err := dial(ctx, "node:1")
	cancel()
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "ping")
	require.NoError(t, err)
	echoed, err := io.ReadAll(io.LimitReader(conn, 4))
	require.NoError(t, err)
	require.Equal(t, "ping", string(echoed))

	ctx, cancel = context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err = dial(ctx, "node:2")
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestDialerErrorsOmitThePassword(t *testing.T) {
	dial, err := NewDialer(addPassword(startEchoProxy(t, httptest.NewServer), "incorrect"))
	require.NoError(t, err)
	_, err = dial(t.Context(), "node:1")
	require.ErrorContains(t, err, "407")
	require.NotContains(t, err.Error(), "incorrect")

	for _, invalid := range []string{"socks5://owner:incorrect@proxy", "proxy:8080", "http://", "http://owner:incorrect@[::"} {
		_, err := NewDialer(invalid)
		require.ErrorContains(t, err, "expected http[s]://")
		require.NotContains(t, err.Error(), "incorrect")
	}
}
