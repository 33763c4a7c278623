package admin

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// AdminHomeName is the name of the administrator's home in the output directory of InitCluster.
const AdminHomeName = "admin"

// InitCluster creates a new authority, the administrator's home outputDirectory/admin, and the home
// outputDirectory/NAME of each node. It never replaces a file. If outputDirectory already holds a cluster of the
// same nodes, it changes nothing and returns false. In particular it does not recreate a node's home that has moved
// to its machine, because a second copy of an initial member could vote twice.
func InitCluster(outputDirectory string, nodes []pki.Node) (isCreated bool, err error) {
	if err := validateInitialNodes(nodes); err != nil {
		return false, err
	}
	if existing, err := pki.OpenCredentials(filepath.Join(outputDirectory, AdminHomeName)); err == nil {
		if existingNodes := existing.GetProfile().Nodes; !slices.Equal(sortNodes(existingNodes), sortNodes(nodes)) {
			return false, fmt.Errorf("%s already holds a cluster with the nodes %v: "+
				"change it with `sketchmix cluster add` and `remove`, or pass another --output", outputDirectory, existingNodes)
		}
		return false, nil
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return false, err
	}
	clusterID := rand.Text()
	err = createHomes(outputDirectory, append(listNames(nodes), AdminHomeName), func(name, home string) error {
		if name == AdminHomeName {
			return saveAdminHome(authority, home, pki.Profile{Nodes: sortNodes(nodes)})
		}
		if err := saveNodeHome(authority, home, name, pki.Profile{Nodes: nodes}, pki.RevocationList{}); err != nil {
			return err
		}
		return replica.Bootstrap(pki.GetStateDirectory(home), name, clusterID, convertToPeers(nodes))
	})
	return err == nil, err
}

func validateInitialNodes(nodes []pki.Node) error {
	if count := len(nodes); count != 1 && count != 3 && count != 5 {
		return fmt.Errorf("the node count is %d, expected 1, 3 or 5: pass --node once for each", count)
	}
	return validateNodes(nodes)
}

// createHomes calls create for each name in a temporary directory, and then renames the homes into outputDirectory.
// It refuses to start if one of them exists.
func createHomes(outputDirectory string, names []string, create func(name, home string) error) error {
	if err := prepareOutputDirectory(outputDirectory, names); err != nil {
		return err
	}
	temporaryDirectory, remove, err := createTemporaryDirectory(outputDirectory)
	if err != nil {
		return err
	}
	defer remove()
	for _, name := range names {
		if err := create(name, filepath.Join(temporaryDirectory, name)); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := atomicfile.Rename(filepath.Join(temporaryDirectory, name), filepath.Join(outputDirectory, name)); err != nil {
			return err
		}
	}
	return nil
}

// prepareOutputDirectory creates outputDirectory, and refuses if it holds one of the named homes.
func prepareOutputDirectory(outputDirectory string, names []string) error {
	for _, name := range names {
		home := filepath.Join(outputDirectory, name)
		if _, err := os.Lstat(home); err == nil {
			return fmt.Errorf("%s exists and is never replaced: pass another --output", home)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.MkdirAll(outputDirectory, 0o700)
}

func saveAdminHome(authority *pki.Authority, home string, profile pki.Profile) error {
	credentials, err := authority.IssueClient(pki.RoleAdmin, pki.AuthorityHolderName)
	if err != nil {
		return err
	}
	if err := credentials.Save(home, profile); err != nil {
		return err
	}
	return authority.Save(home)
}

// saveNodeHome writes the identity of the node that has the given name in profile.
func saveNodeHome(authority *pki.Authority, home, name string, profile pki.Profile, revocations pki.RevocationList) error {
	credentials, err := authority.IssueNode(name, getHost(profile.Nodes[findNode(profile.Nodes, name)]))
	if err == nil {
		err = credentials.InstallRevocationLists(revocations.ListSignedForms())
	}
	if err != nil {
		return err
	}
	profile.Nodes = sortNodes(profile.Nodes)
	return credentials.Save(home, profile)
}

func listNames(nodes []pki.Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.Name
	}
	return names
}

func listClientAddresses(nodes []pki.Node) []string {
	addresses := make([]string, len(nodes))
	for i, node := range nodes {
		addresses[i] = node.ClientAddress
	}
	return addresses
}

func convertToPeers(nodes []pki.Node) []replica.Peer {
	peers := make([]replica.Peer, len(nodes))
	for i, node := range nodes {
		peers[i] = replica.Peer(node)
	}
	return peers
}
