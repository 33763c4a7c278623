package workerport

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"
)

// A worker that has lost its agent broadcasts discoveryQuery to the worker port's number over UDP. An answer only suggests an
// address: the TLS handshake decides whether the agent is there. The answer is no longer than the query, so it amplifies nothing.
const (
	discoveryQuery, discoveryAnswer = "sketchmix agent?", "sketchmix agent."
	// discoveryTimeout is many round trips of a wireless LAN.
	discoveryTimeout = 300 * time.Millisecond
	// maxDiscoveredCount bounds the handshakes that false answers can cause.
	maxDiscoveredCount = 8
)

// answerDiscovery returns when connection is closed.
func answerDiscovery(connection net.PacketConn) {
	buffer := make([]byte, len(discoveryQuery)+1)
	for {
		count, sender, err := connection.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if string(buffer[:count]) == discoveryQuery {
			_, _ = connection.WriteTo([]byte(discoveryAnswer), sender) // The worker asks again.
		}
	}
}

// DiscoverAgents sends a query to port at each of hosts, and returns the addresses that answer.
func DiscoverAgents(ctx context.Context, hosts []net.IP, port int) (addresses []string) {
	connection, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	for _, host := range hosts {
		_, _ = connection.WriteTo([]byte(discoveryQuery), &net.UDPAddr{IP: host, Port: port}) // Another host may be reachable.
	}
	for buffer := make([]byte, len(discoveryAnswer)+1); len(addresses) < maxDiscoveredCount; {
		count, sender, err := connection.ReadFrom(buffer)
		if err != nil {
			break
		}
		if string(buffer[:count]) == discoveryAnswer {
			addresses = append(addresses, sender.String())
		}
	}
	return addresses
}

// ListBroadcastHosts returns the IPv4 broadcast address of each of this machine's networks other than loopback.
func ListBroadcastHosts() (hosts []net.IP) {
	addresses, _ := net.InterfaceAddrs() // After an error, there is no network to search.
	for _, address := range addresses {
		if network, isIP := address.(*net.IPNet); isIP && network.IP.To4() != nil && network.IP.IsGlobalUnicast() {
			hosts = append(hosts, computeBroadcastHost(network))
		}
	}
	return hosts
}

func computeBroadcastHost(network *net.IPNet) net.IP {
	host, mask := slices.Clone(network.IP.To4()), network.Mask[len(network.Mask)-net.IPv4len:]
	for index := range host {
		host[index] |= ^mask[index]
	}
	return host
}
