package admin

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// The ports of a node whose specification names none.
const (
	defaultClientPort = "7400"
	defaultPeerPort   = "7401"
)

var nodePattern = regexp.MustCompile(`^([^=]+)=(?:\[([0-9A-Fa-f:.]+)\]|([0-9A-Za-z._-]+))(?::(\d+):(\d+))?$`)

// ParseNode parses NAME=HOST:CLIENT_PORT:PEER_PORT or NAME=HOST. An IPv6 address is in square brackets.
func ParseNode(specification string) (pki.Node, error) {
	match := nodePattern.FindStringSubmatch(strings.TrimSpace(specification))
	if match == nil {
		return pki.Node{}, fmt.Errorf("node %q is invalid: expected NAME=HOST or NAME=HOST:CLIENT_PORT:PEER_PORT", specification)
	}
	host, clientPort, peerPort := strings.ToLower(match[2]+match[3]), match[4], match[5]
	if clientPort == "" {
		clientPort, peerPort = defaultClientPort, defaultPeerPort
	}
	return pki.Node{
		Name: match[1], ClientAddress: net.JoinHostPort(host, clientPort), PeerAddress: net.JoinHostPort(host, peerPort),
	}, nil
}

// validateNodes checks that the names are valid and that no name or address occurs twice.
func validateNodes(nodes []pki.Node) error {
	owners := map[string]string{}
	for i, node := range nodes {
		if err := pki.ValidateName("node name", node.Name); err != nil {
			return err
		}
		if node.Name == AdminHomeName {
			return fmt.Errorf("node name %q is reserved for the administrator's home: choose another name", node.Name)
		}
		if findNode(nodes, node.Name) != i {
			return fmt.Errorf("node name %q occurs twice", node.Name)
		}
		for _, address := range []string{node.ClientAddress, node.PeerAddress} {
			if err := validateAddress(address); err != nil {
				return fmt.Errorf("node %q: %w", node.Name, err)
			}
			if owner, isUsed := owners[address]; isUsed {
				return fmt.Errorf("node %q: address %s is already used by node %q", node.Name, address, owner)
			}
			owners[address] = node.Name
		}
	}
	return nil
}

func validateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return fmt.Errorf("port %q is invalid: expected 1 to 65535", port)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("host %q is not a destination: "+
			"pass the name or address at which studios and other nodes reach this node", host)
	}
	return nil
}

// findNode returns the index of the named node, or -1.
func findNode(nodes []pki.Node, name string) int {
	return slices.IndexFunc(nodes, func(node pki.Node) bool { return node.Name == name })
}

func sortNodes(nodes []pki.Node) []pki.Node {
	return slices.SortedFunc(slices.Values(nodes), func(left, right pki.Node) int {
		return strings.Compare(left.Name, right.Name)
	})
}

func decodeNodes(members []*apiv1.NodeAddress) []pki.Node {
	nodes := make([]pki.Node, len(members))
	for i, member := range members {
		nodes[i] = decodeNode(member)
	}
	return sortNodes(nodes)
}

func decodeNode(member *apiv1.NodeAddress) pki.Node {
	return pki.Node{Name: member.GetName(), ClientAddress: member.GetClientAddress(), PeerAddress: member.GetPeerAddress()}
}

// getHost returns the host of a validated node.
func getHost(node pki.Node) string {
	host, _, _ := net.SplitHostPort(node.ClientAddress)
	return host
}
