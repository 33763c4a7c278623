package localapi

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"

	"github.com/sketchmix/sketchmix/internal/common/descriptors"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

// endpoints are the addresses of the local API. Each serves both the API and the page.
type endpoints struct {
	listeners []net.Listener
	// apiURL is that of Config.ListenAddress, or else pageURL.
	apiURL string
	// pageURL is on loopback, and has a new port at each start. Another local user can listen on the previous port in the
	// meantime, and leave a script in the browser that would read a later sign-in link of that origin.
	pageURL string
	// The fields below are empty without Config.LANListenAddress.
	lanHost, lanPort string
	lanIdentity      *pki.LANIdentity
	// selectLANIdentity returns the one that the listener presents.
	selectLANIdentity func() *pki.LANIdentity
}

// GetURL returns the loopback URL of the local API.
func (s *Server) GetURL() string { return s.gateway.apiURL }

// GetLANListenAddress returns the HOST:PORT at which the gateway listens with TLS, or "".
func (e *endpoints) GetLANListenAddress() string {
	if e.lanPort == "" {
		return ""
	}
	return net.JoinHostPort(e.lanHost, e.lanPort)
}

// ListLANAddresses returns the HOST:PORT at which other machines reach the page.
func (e *endpoints) ListLANAddresses() (addresses []string) {
	if e.lanIdentity != nil {
		for _, host := range e.listLANHosts() {
			addresses = append(addresses, net.JoinHostPort(host, e.lanPort))
		}
	}
	return addresses
}

// listLANHosts is evaluated on each use, because a laptop's addresses change.
func (e *endpoints) listLANHosts() []string {
	if e.lanHost == "" || net.ParseIP(e.lanHost).IsUnspecified() {
		return pki.ListLANHosts()
	}
	return []string{e.lanHost}
}

func formatHTTPSURLs(addresses []string) (urls []string) {
	for _, address := range addresses {
		urls = append(urls, "https://"+address)
	}
	return urls
}

func (e *endpoints) listLANURLs() []string { return formatHTTPSURLs(e.ListLANAddresses()) }

func (e *endpoints) listPageURLs() []string { return append(e.listLANURLs(), e.pageURL) }

func (e *endpoints) getLANFingerprint() string {
	if e.lanIdentity == nil {
		return ""
	}
	return e.selectLANIdentity().GetFingerprint()
}

func (e *endpoints) listenOnLoopback(fixedAddress string) error {
	addresses := []string{"127.0.0.1:0"}
	if fixedAddress != "" {
		addresses = append(addresses, fixedAddress)
	}
	for _, address := range addresses {
		if !agentclient.IsLoopbackHost(address) {
			return fmt.Errorf("--listen is %q, expected a loopback address such as 127.0.0.1:7460, because it is not encrypted; "+
				"--lan-listen serves other machines", address)
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("local API (choose another address with --listen): %w", err)
		}
		e.listeners, e.apiURL = append(e.listeners, listener), "http://"+listener.Addr().String()
		e.pageURL = cmp.Or(e.pageURL, e.apiURL)
	}
	return nil
}

func (e *endpoints) listenOnLAN(home, address string, logger *slog.Logger) error {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("expected HOST:PORT or :PORT, such as :7443: %w", err)
	}
	e.lanHost = host
	e.lanIdentity, err = pki.OpenLANIdentity(home, e.listLANHosts()...)
	if err != nil {
		return err
	}
	e.selectLANIdentity = followRotations(home, e.lanIdentity)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	_, e.lanPort, _ = net.SplitHostPort(listener.Addr().String())
	config := e.lanIdentity.GetBrowserTLS()
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		return e.selectLANIdentity().GetBrowserTLS().GetCertificate(hello)
	}
	e.listeners = append(e.listeners, tls.NewListener(descriptors.LimitLANListener(listener, logger), config))
	return nil
}

// followRotations returns a function that selects the successor of original which no removed home has. It reads the keyring at each call,
// because the gateway outlasts the roles, and keeps its previous result while that file is lost or damaged.
func followRotations(home string, original *pki.LANIdentity) func() *pki.LANIdentity {
	var latest atomic.Pointer[pki.LANIdentity]
	latest.Store(original)
	return func() *pki.LANIdentity {
		if seeds, err := sealing.ReadWorkerPortSeeds(home); err == nil && len(seeds) > 0 {
			if rotated, err := original.SelectLatest(seeds); err == nil {
				latest.Store(rotated)
			}
		}
		return latest.Load()
	}
}
