package admin

import (
	"fmt"
	"slices"

	"github.com/sketchmix/sketchmix/internal/pki"
)

// ChangeAddresses stores new addresses of nodes in the home of a node, an administrator or a studio. It contacts no
// node. A running process uses the addresses after its next start.
func ChangeAddresses(home string, moved []pki.Node) error {
	credentials, err := pki.OpenCredentials(home)
	if err == nil {
		err = validateNodes(moved)
	}
	if err != nil {
		return err
	}
	profile := credentials.GetProfile()
	if credentials.GetIdentity().Role == pki.RoleStudio {
		// A studio knows no node names. Its next session replaces the list, which drops the outdated addresses.
		addresses := slices.Clone(profile.Addresses)
		for _, node := range moved {
			addresses = append(addresses, node.ClientAddress)
		}
		slices.Sort(addresses)
		return credentials.SetAddresses(slices.Compact(addresses))
	}
	nodes, changes := slices.Clone(profile.Nodes), slices.Clone(profile.AddressChanges)
	for _, node := range moved {
		index := findNode(nodes, node.Name)
		if index < 0 {
			return fmt.Errorf("node %q is not a member: the members are %v", node.Name, listNames(nodes))
		}
		for i := range changes {
			if changes[i].To == nodes[index] {
				changes[i].To = node
			}
		}
		changes = slices.DeleteFunc(changes, func(change pki.AddressChange) bool { return change.From == nodes[index] })
		changes, nodes[index] = append(changes, pki.AddressChange{From: nodes[index], To: node}), node
	}
	if err := validateNodes(nodes); err != nil {
		return err
	}
	return credentials.UpdateProfile(func(profile *pki.Profile) { profile.Nodes, profile.AddressChanges = nodes, changes })
}
