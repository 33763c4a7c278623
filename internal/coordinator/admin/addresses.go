package admin

import (
	"errors"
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
	role := credentials.GetIdentity().Role
	var moveErr error
	err = credentials.UpdateProfile(func(profile *pki.Profile) { moveErr = moveNodes(profile, role, moved) })
	return errors.Join(moveErr, err)
}

// moveNodes leaves profile unchanged if it fails.
func moveNodes(profile *pki.Profile, role pki.Role, moved []pki.Node) error {
	if role == pki.RoleStudio {
		// A studio knows no node names. Its next session replaces the list, which drops the outdated addresses.
		addresses := slices.Clone(profile.Addresses)
		for _, node := range moved {
			addresses = append(addresses, node.ClientAddress)
		}
		slices.Sort(addresses)
		profile.Addresses = slices.Compact(addresses)
		return nil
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
	profile.Nodes, profile.AddressChanges = nodes, changes
	return nil
}
