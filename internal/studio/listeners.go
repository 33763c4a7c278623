package studio

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// lanEndpoint serves the local API and the designer's page to other machines. It is zero without Config.LANListenAddress.
type lanEndpoint struct {
	listener    net.Listener
	urls        []string
	fingerprint string
}

// listen opens the listeners of the local API and publishes its loopback URL.
func (a *Agent) listen() (err error) {
	if a.listener, err = listenOnLoopback(a.config.Home, a.config.ListenAddress); err != nil {
		return err
	}
	if a.config.LANListenAddress != "" {
		if a.lan, err = listenOnLAN(a.config.Home, a.config.LANListenAddress); err != nil {
			return errors.Join(fmt.Errorf("--lan-listen is %q: %w", a.config.LANListenAddress, err), a.listener.Close())
		}
	}
	if err := atomicfile.WriteFile(agentclient.GetAddressPath(a.config.Home), []byte(a.GetURL()+"\n")); err != nil {
		if a.lan.listener != nil {
			_ = a.lan.listener.Close()
		}
		return errors.Join(err, a.listener.Close())
	}
	return nil
}

// listenOnLoopback reuses the previous port if address is empty, so that a designer's bookmark survives a restart.
func listenOnLoopback(home, address string) (net.Listener, error) {
	if address != "" {
		if !isLoopbackHost(address) {
			return nil, fmt.Errorf("--listen is %q, expected a loopback address such as 127.0.0.1:7460, because it is not encrypted; "+
				"--lan-listen serves other machines", address)
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return nil, fmt.Errorf("local API (choose another address with --listen): %w", err)
		}
		return listener, nil
	}
	portPath := filepath.Join(home, "agent-port")
	if port, err := os.ReadFile(portPath); err == nil {
		if listener, err := net.Listen("tcp", "127.0.0.1:"+strings.TrimSpace(string(port))); err == nil {
			return listener, nil
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	if err := atomicfile.WriteFile(portPath, fmt.Appendln(nil, listener.Addr().(*net.TCPAddr).Port)); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func listenOnLAN(home, address string) (lanEndpoint, error) {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return lanEndpoint{}, fmt.Errorf("expected HOST:PORT or :PORT, such as :7443: %w", err)
	}
	hosts := []string{host}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		hosts = pki.ListLANHosts()
	}
	identity, err := pki.OpenLANIdentity(home, hosts...)
	if err != nil {
		return lanEndpoint{}, err
	}
	listener, err := tls.Listen("tcp", address, identity.GetBrowserTLS())
	if err != nil {
		return lanEndpoint{}, err
	}
	endpoint := lanEndpoint{listener: listener, fingerprint: identity.GetFingerprint()}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	for _, host := range hosts {
		endpoint.urls = append(endpoint.urls, "https://"+net.JoinHostPort(host, port))
	}
	return endpoint, nil
}
