package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
)

var defaultProxyPorts = map[string]string{"http": "80", "https": "443"}

func dialDirect(ctx context.Context, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// NewDialer returns a dialer that connects through the HTTP CONNECT proxy at proxyURL, or directly if it is empty.
// The URL has the form http[s]://[USER:PASSWORD@]HOST[:PORT].
func NewDialer(proxyURL string) (DialFunc, error) {
	if proxyURL == "" {
		return dialDirect, nil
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
		conn, err := dialDirect(ctx, proxyAddress)
		if err != nil {
			return nil, fmt.Errorf("proxy %s: %w", proxyAddress, err)
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
		tunnel, err := openTunnel(conn, proxy, address)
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
func openTunnel(conn net.Conn, proxy *url.URL, address string) (net.Conn, error) {
	if proxy.Scheme == "https" {
		conn = tls.Client(conn, &tls.Config{ServerName: proxy.Hostname(), MinVersion: tls.VersionTLS12})
	}
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{"User-Agent": {""}}}
	if proxy.User != nil {
		password, _ := proxy.User.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(proxy.User.Username()+":"+password)))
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
