package localapi

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// lanEndpoint serves the local API and the designer's page to other machines. It is zero without Config.LANListenAddress.
type lanEndpoint struct {
	listener    net.Listener
	urls        []string
	fingerprint string
}

// openListeners opens the listeners of the local API and publishes its loopback URL and the owner's session token.
func (s *Server) openListeners() (err error) {
	if s.listener, err = listenOnLoopback(s.config.ListenAddress); err != nil {
		return err
	}
	if s.config.LANListenAddress != "" {
		if s.lan, err = listenOnLAN(s.config.Home, s.config.LANListenAddress); err != nil {
			return errors.Join(fmt.Errorf("--lan-listen is %q: %w", s.config.LANListenAddress, err), s.listener.Close())
		}
	}
	published := fmt.Appendf(nil, "%s\n%s\n", s.GetURL(), s.accounts.GetSessionToken(account.OwnerName))
	if err := atomicfile.WriteFile(agentclient.GetAddressPath(s.config.Home), published); err != nil {
		if s.lan.listener != nil {
			_ = s.lan.listener.Close()
		}
		return errors.Join(err, s.listener.Close())
	}
	return nil
}

// listenOnLoopback takes a new port at each start if address is empty. Another local user can listen on the previous one
// in the meantime, and leave a script in the browser that outlives them on that origin.
func listenOnLoopback(address string) (net.Listener, error) {
	if address = cmp.Or(address, "127.0.0.1:0"); !agentclient.IsLoopbackHost(address) {
		return nil, fmt.Errorf("--listen is %q, expected a loopback address such as 127.0.0.1:7460, because it is not encrypted; "+
			"--lan-listen serves other machines", address)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("local API (choose another address with --listen): %w", err)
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
