package standby

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const peerConnectTimeout = 3 * time.Second

var errUnreachable = errors.New("the agent's worker port does not answer")

// connectToPeer returns a client, and the URL of the first of addresses at which a handshake succeeds. It uses no proxy.
func connectToPeer(ctx context.Context, config *tls.Config, addresses []string) (_ *http.Client, baseURL string, err error) {
	ctx, cancel := context.WithTimeout(ctx, peerConnectTimeout)
	defer cancel()
	type attempt struct {
		address string
		err     error
	}
	attempts := make(chan attempt, len(addresses))
	for _, address := range addresses {
		go func() {
			connection, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
			if err == nil {
				_ = connection.Close()
			}
			attempts <- attempt{address, err}
		}()
	}
	err = errUnreachable
	for range addresses {
		result := <-attempts
		if result.err == nil {
			dial := func(ctx context.Context, address string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}
			return nodepool.NewHTTPClient(config, dial), "https://" + result.address, nil
		}
		err = errors.Join(err, fmt.Errorf("  %s: %w", result.address, result.err))
	}
	return nil, "", err
}

// Connect returns a client of the worker port of holder, which a copy of that directory refuses. The caller closes its idle connections.
func (h *Home) Connect(ctx context.Context, holder *apiv1.StudioHome) (_ *http.Client, baseURL string, err error) {
	identity, err := pki.OpenLANIdentity(h.config.Home)
	if err != nil {
		return nil, "", err
	}
	config := identity.GetPeerTLS(h.config.Credentials)
	config.ServerName = formatDirectoryID(holder.GetDirectoryId())
	return connectToPeer(ctx, config, holder.GetWorkerAddresses())
}

// selectListenAddress returns this machine's counterpart of the addresses of one listener of the other home, or "" for none. It has
// the same port if that is free, and is on loopback if they are.
func selectListenAddress(peerAddresses []string) (string, error) {
	if len(peerAddresses) == 0 {
		return "", nil
	}
	_, port, _ := net.SplitHostPort(peerAddresses[0])
	host := ""
	if first, _ := netip.ParseAddrPort(peerAddresses[0]); first.Addr().IsLoopback() {
		host = "127.0.0.1"
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
	if err != nil {
		if listener, err = net.Listen("tcp", net.JoinHostPort(host, "0")); err != nil {
			return "", err
		}
	}
	_, port, _ = net.SplitHostPort(listener.Addr().String())
	return net.JoinHostPort(host, port), listener.Close()
}

// ResolveListenAddresses returns the addresses for --worker-listen and --lan-listen. A home with a standby needs a worker port in either
// role, and its ports must be known before a takeover. So an address that is empty or has port 0 becomes the previous one.
func (h *Home) ResolveListenAddresses(ctx context.Context, workerAddress, lanAddress string) (string, string, error) {
	file := h.getFile()
	if !file.Lease.HasStandby() {
		return workerAddress, lanAddress, nil
	}
	var workerErr, lanErr error
	own := file.Lease.Homes[file.Lease.FindHome(h.keyFingerprint)]
	workerAddress, workerErr = resolveListenAddress(workerAddress, file.WorkerListenAddress,
		append(slices.Clip(own.WorkerAddresses), ":7461"))
	lanAddress, lanErr = resolveListenAddress(lanAddress, file.LANListenAddress, own.PageAddresses)
	if err := cmp.Or(workerErr, lanErr); err != nil || workerAddress == file.WorkerListenAddress && lanAddress == file.LANListenAddress {
		return workerAddress, lanAddress, err
	}
	return workerAddress, lanAddress, h.runExclusively(ctx, func() error {
		return h.updateFile(func(file *leaseFile) { file.WorkerListenAddress, file.LANListenAddress = workerAddress, lanAddress })
	})
}

func resolveListenAddress(configured, stored string, published []string) (string, error) {
	if _, port, _ := net.SplitHostPort(configured); configured != "" && port != "0" {
		return configured, nil
	} else if stored != "" {
		return stored, nil
	} else if len(published) == 0 && configured != "" {
		published = []string{configured}
	}
	return selectListenAddress(published)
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
