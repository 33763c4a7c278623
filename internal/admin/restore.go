package admin

import (
	"crypto/rand"
	"fmt"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// RestoreCluster creates the home outputDirectory/NAME of each node of a new cluster that has the state of a backup
// and the authority of adminHome, and points adminHome at it. The new cluster fails every mix that was live.
func RestoreCluster(adminHome, backupPath, outputDirectory string, nodes []pki.Node) error {
	credentials, err := pki.OpenRoleCredentials(adminHome, pki.RoleAdmin)
	if err != nil {
		return err
	}
	authority, err := pki.OpenAuthority(adminHome)
	if err != nil {
		return err
	}
	if err := restoreHomes(authority, false, backupPath, outputDirectory, nodes); err != nil {
		return err
	}
	return credentials.UpdateProfile(func(profile *pki.Profile) { profile.Nodes = sortNodes(nodes) })
}

// RestoreWithNewAuthority is RestoreCluster for a consortium whose keys were stolen or lost. It needs none of them, and the new
// cluster accepts none: it has a new authority with the home outputDirectory/admin, and every studio is revoked.
func RestoreWithNewAuthority(backupPath, outputDirectory string, nodes []pki.Node) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	return restoreHomes(authority, true, backupPath, outputDirectory, nodes)
}

func restoreHomes(authority *pki.Authority, isNewAuthority bool, backupPath, outputDirectory string, nodes []pki.Node) error {
	if err := validateInitialNodes(nodes); err != nil {
		return err
	}
	epoch := &statepb.StartEpoch{UnixMs: time.Now().UnixMilli(), RevokesStudios: isNewAuthority}
	firstCommand, err := proto.Marshal(&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: epoch}})
	if err != nil {
		return err
	}
	names, clusterID := listNames(nodes), rand.Text()
	if isNewAuthority {
		names = append(names, AdminHomeName)
	}
	return createHomes(outputDirectory, names, func(name, home string) error {
		if name == AdminHomeName {
			return saveAdminHome(authority, home, nodes)
		}
		backup, err := os.Open(backupPath)
		if err != nil {
			return err
		}
		defer backup.Close()
		if err := saveNodeHome(authority, home, name, nodes); err != nil {
			return err
		}
		if err := replica.Restore(backup, pki.GetStateDirectory(home), name, clusterID, convertToPeers(nodes), firstCommand); err != nil {
			return fmt.Errorf("restore %s: %w", backupPath, err)
		}
		return nil
	})
}
