package standby

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

const peerConnectTimeout = 3 * time.Second

var errUnreachable = errors.New("the agent's worker port does not answer")

// connectToPeer returns a client, and the URL of the first of addresses at which a handshake succeeds. It uses no proxy.
func connectToPeer(ctx context.Context, config *tls.Config, addresses []string) (_ *http.Client, baseURL string, err error) {
	ctx, cancel := context.WithTimeout(ctx, peerConnectTimeout)
	defer cancel()
	connection, address, err := nodepool.DialFirst(ctx, addresses, 0, (&tls.Dialer{Config: config}).DialContext)
	if connection == nil {
		return nil, "", errors.Join(errUnreachable, err)
	}
	_ = connection.Close()
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return nodepool.NewHTTPClient(config, dial), "https://" + address, nil
}

// Connect returns a client of the worker port of holder. A copy of that directory refuses its requests. The caller closes its idle
// connections.
func (h *Home) Connect(ctx context.Context, holder *apiv1.StudioHome) (_ *http.Client, baseURL string, err error) {
	identity, err := pki.OpenLANIdentity(h.config.Home)
	if err != nil {
		return nil, "", err
	}
	config := identity.GetPeerTLS(h.config.Credentials)
	config.ServerName = formatDirectoryID(holder.GetDirectoryId())
	// An agent of 2f407166 cannot prove its own key, and has no rotations. The agent repairs an unreadable keyring.
	if seeds, _ := sealing.ReadWorkerPortSeeds(h.config.Home); len(seeds) > 0 {
		pki.RequireHomeKey(config, holder.GetKeyFingerprint())
	}
	return connectToPeer(ctx, config, holder.GetWorkerAddresses())
}

// deriveListenAddress returns an address with the port of published, which is on loopback if they are, or "" for none.
func deriveListenAddress(published []string) string {
	if len(published) == 0 {
		return ""
	}
	host, port, _ := net.SplitHostPort(published[0])
	if !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	return net.JoinHostPort(host, port)
}

// ResolveListenAddresses returns the addresses for --worker-listen and --lan-listen. An empty one becomes the default of the join, and a
// home with a standby always has a worker port.
func (h *Home) ResolveListenAddresses(workerAddress, lanAddress string) (string, string, error) {
	file := h.getFile()
	var own *apiv1.StudioHome
	if index := file.Lease.FindHome(h.keyFingerprint); index >= 0 {
		own = file.Lease.Homes[index]
		file.WorkerListenAddress = cmp.Or(file.WorkerListenAddress, deriveListenAddress(own.WorkerAddresses), ":0")
	}
	workerAddress, workerErr := resolveListenAddress(workerAddress, file.WorkerListenAddress, own.GetWorkerAddresses())
	lanAddress, lanErr := resolveListenAddress(lanAddress, file.LANListenAddress, own.GetPageAddresses())
	return workerAddress, lanAddress, cmp.Or(workerErr, lanErr)
}

// resolveListenAddress keeps the published port unless the owner has chosen one, because workers and browsers know it.
func resolveListenAddress(configured, fallback string, published []string) (string, error) {
	host, port, err := net.SplitHostPort(cmp.Or(configured, fallback))
	if err != nil || configured != "" && (port != "0" || len(published) == 0) {
		return configured, nil //nolint:nilerr // The listener explains an invalid address.
	} else if len(published) > 0 {
		_, port, _ = net.SplitHostPort(published[0])
	}
	return findFreeAddress(host, port)
}

// findFreeAddress prefers port.
func findFreeAddress(host, port string) (string, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
	if err != nil {
		if listener, err = net.Listen("tcp", net.JoinHostPort(host, "0")); err != nil {
			return "", err
		}
	}
	_, port, _ = net.SplitHostPort(listener.Addr().String())
	return net.JoinHostPort(host, port), listener.Close()
}

// ListAddresses returns the HOST:PORT at which other machines may reach a listener at listenAddress, which may be "".
func ListAddresses(listenAddress string) (addresses []string) {
	host, port, err := net.SplitHostPort(listenAddress)
	if err != nil {
		return nil
	}
	hosts := []string{host}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		hosts = append(pki.ListLANHosts(), "127.0.0.1")
	}
	for _, host := range hosts {
		addresses = append(addresses, net.JoinHostPort(host, port))
	}
	return addresses
}
