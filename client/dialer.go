package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"

	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

var defaultProxyPorts = map[string]string{"http": "80", "https": "443"}

// dialDirect returns a socket that discards its unsent bytes when it is closed or the process ends. The kernel would otherwise
// go on to send an upload that was aborted.
func dialDirect(ctx context.Context, address string) (net.Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if err := socket.(*net.TCPConn).SetLinger(0); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return rpc.PaceSocket(socket), nil
}

// ByteCounts are the bytes that passed through sockets.
type ByteCounts struct {
	Sent, Received atomic.Uint64
	// PrepareWrite, if set before the first connection, is called before each write. Its error fails that write.
	PrepareWrite func(sizeBytes int) error
}

type countedSocket struct {
	net.Conn
	counts *ByteCounts
	// writeMutex lets Close wait until a write in progress is counted.
	writeMutex sync.Mutex
}

func (s *countedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.counts.Received.Add(uint64(count))
	return count, err
}

func (s *countedSocket) Close() error {
	err := s.Conn.Close()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return err
}

func (s *countedSocket) Write(buffer []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.counts.PrepareWrite != nil {
		if err := s.counts.PrepareWrite(len(buffer)); err != nil {
			return 0, err
		}
	}
	count, err := s.Conn.Write(buffer)
	s.counts.Sent.Add(uint64(count))
	return count, err
}

// NewDialer returns a dialer that connects through the HTTP CONNECT proxy at proxyURL, which has the form
// http[s]://[USER:PASSWORD@]HOST[:PORT]. If it is empty, the variables HTTPS_PROXY and NO_PROXY select the proxy.
func NewDialer(proxyURL string) (DialFunc, error) {
	return socketDialer{dial: dialDirect}.useProxy(proxyURL)
}

// NewCountingDialer is NewDialer, and adds the bytes of all its TCP connections to counts, those for the proxy included.
func NewCountingDialer(proxyURL string, counts *ByteCounts) (DialFunc, error) {
	return socketDialer{dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dialDirect(ctx, address)
		if err != nil {
			return nil, err
		}
		return &countedSocket{Conn: conn, counts: counts}, nil
	}}.useProxy(proxyURL)
}

// socketDialer opens the TCP connections to a node or a proxy.
type socketDialer struct {
	dial DialFunc
	// proxyAuthorities is nil for the system's, except in tests.
	proxyAuthorities *x509.CertPool
}

// dialFromEnvironment uses the proxy of HTTPS_PROXY, unless NO_PROXY covers address or it is a loopback address.
func (d socketDialer) dialFromEnvironment(ctx context.Context, address string) (net.Conn, error) {
	proxy, err := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
	if err != nil {
		return nil, err
	}
	if proxy == nil {
		return d.dial(ctx, address)
	}
	dial, err := d.useProxy(proxy.String())
	if err != nil {
		return nil, fmt.Errorf("HTTPS_PROXY: %w", err)
	}
	return dial(ctx, address)
}

func (d socketDialer) useProxy(proxyURL string) (DialFunc, error) {
	if proxyURL == "" {
		return d.dialFromEnvironment, nil
	}
	proxy, err := url.Parse(proxyURL)
	if err != nil || defaultProxyPorts[proxy.Scheme] == "" || proxy.Hostname() == "" {
		// The message omits the value, which may contain a password.
		return nil, errors.New("the proxy URL is invalid, expected http[s]://[USER:PASSWORD@]HOST[:PORT]")
	}
	proxyAddress := proxy.Host
	if proxy.Port() == "" {
		proxyAddress = net.JoinHostPort(proxy.Hostname(), defaultProxyPorts[proxy.Scheme])
	}
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := d.dial(ctx, proxyAddress)
		if err != nil {
			return nil, fmt.Errorf("proxy %s: %w", proxyAddress, err)
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		tunnel, err := d.openTunnel(conn, proxy, address)
		if !stop() {
			err = ctx.Err()
		}
		if err != nil {
			_ = conn.Close()
			return nil, fmt.Errorf("proxy %s: CONNECT %s: %w", proxyAddress, address, err)
		}
		return tunnel, nil
	}, nil
}

// openTunnel sends the CONNECT request. The target must not send first, which holds for a TLS server.
func (d socketDialer) openTunnel(conn net.Conn, proxy *url.URL, address string) (net.Conn, error) {
	if proxy.Scheme == "https" {
		conn = tls.Client(conn, &tls.Config{ServerName: proxy.Hostname(), RootCAs: d.proxyAuthorities, MinVersion: tls.VersionTLS12})
	}
	request := &http.Request{
		Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{"User-Agent": {""}},
	}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		request.Header.Set("Proxy-Authorization",
			"Basic "+base64.StdEncoding.EncodeToString([]byte(proxy.User.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), request) //nolint:bodyclose // The body is the tunnel.
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("status %q, expected 200", response.Status)
	}
	return conn, nil
}
