package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// RestoreRequest describes a new cluster with the state of a backup. That cluster fails every mix that was live.
type RestoreRequest struct {
	BackupPath string
	// OutputDirectory receives the home of each node.
	OutputDirectory string
	Nodes           []pki.Node
}

// RestoreCluster creates a cluster that replaces the present one, and points the administrator's home at it. It revokes
// the present nodes, and refuses while they serve. It returns the roster that the new cluster applies on top of the backup,
// or nil if it has found none.
func (c *Client) RestoreCluster(ctx context.Context, request RestoreRequest) (*apiv1.Roster, error) {
	if err := c.checkReplaceable(ctx, request.Nodes); err != nil {
		return nil, err
	}
	authority, err := pki.OpenAuthority(c.home)
	if err != nil {
		return nil, err
	}
	plan := restorePlan{
		RestoreRequest: request, keyHome: c.home, authority: authority, replacedAddresses: c.credentials.GetAddresses(),
	}
	plan.roster = findNewestRoster(c.home, request.BackupPath)
	_ = c.credentials.InstallRevocationList(plan.roster.GetRevocationList()) // A list of a replaced authority is void.
	list := c.credentials.GetRevocationList()
	list.RestoreCount = max(list.RestoreCount, plan.roster.GetRestoreCount()) // A new authority starts without a list.
	if plan.revocations, err = authority.SignRestore(list); err != nil {
		return nil, err
	}
	if err := plan.createHomes(); err != nil {
		return nil, err
	}
	return plan.roster, errors.Join(c.credentials.InstallRevocationList(plan.revocations.Signed),
		c.credentials.UpdateProfile(func(profile *pki.Profile) { *profile = pki.Profile{Nodes: sortNodes(request.Nodes)} }))
}

// checkReplaceable refuses a restore that is probably meant as a test of the backup.
func (c *Client) checkReplaceable(ctx context.Context, replacements []pki.Node) error {
	nodes := c.credentials.GetProfile().Nodes
	isRemote := func(node pki.Node) bool {
		return getHost(node) != "localhost" && !net.ParseIP(getHost(node)).IsLoopback()
	}
	if slices.ContainsFunc(nodes, isRemote) && !slices.ContainsFunc(replacements, isRemote) {
		return errors.New("studios cannot reach nodes on a loopback address: pass --trial to test the backup")
	}
	if c.credentials.CheckOwnRevocation() != nil || time.Now().After(c.credentials.GetExpiry()) {
		if err := c.reissueOwnCertificate(); err != nil { // Serving nodes would otherwise appear unreachable.
			return err
		}
	}
	for _, node := range c.inspectNodes(ctx, nodes) {
		if node.Health == "healthy" {
			return fmt.Errorf("node %q is still serving, and a restore would replace its cluster: "+
				"pass --trial to test the backup, or stop the nodes first", node.Name)
		}
	}
	return cmp.Or(ctx.Err(), c.credentials.CheckOwnRevocation())
}

// RestoreWithNewAuthority creates a cluster that is independent of the present one, for a trial or after the loss of the
// authority's key. It has its own administrator's home in OutputDirectory, and every studio in it is revoked. keyHome is
// only read: it supplies a roster, and the key of an encrypted backup.
func RestoreWithNewAuthority(keyHome string, request RestoreRequest) (*apiv1.Roster, error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	plan := restorePlan{RestoreRequest: request, keyHome: keyHome, authority: authority, isNewAuthority: true}
	plan.roster = findNewestRoster(keyHome, request.BackupPath)
	return plan.roster, plan.createHomes()
}

type restorePlan struct {
	RestoreRequest
	keyHome           string
	authority         *pki.Authority
	isNewAuthority    bool
	roster            *apiv1.Roster
	revocations       pki.RevocationList
	replacedAddresses []string
}

func (p restorePlan) createHomes() error {
	if err := validateInitialNodes(p.Nodes); err != nil {
		return err
	}
	if info, err := os.Stat(p.BackupPath); err == nil && !info.Mode().IsRegular() && len(p.Nodes) > 1 {
		return fmt.Errorf("%s is not a regular file, and a restore reads it once for each node", p.BackupPath)
	}
	firstCommand, err := p.encodeFirstCommand()
	if err != nil {
		return err
	}
	names, clusterID := listNames(p.Nodes), rand.Text()
	if p.isNewAuthority {
		names = append(names, AdminHomeName)
	}
	profile := pki.Profile{Nodes: p.Nodes, ReplacedAddresses: p.replacedAddresses, RestoreTime: time.Now()}
	return createHomes(p.OutputDirectory, names, func(name, home string) error {
		if name == AdminHomeName {
			return saveAdminHome(p.authority, home, p.Nodes)
		}
		if err := saveNodeHome(p.authority, home, name, profile, p.revocations); err != nil {
			return err
		}
		err := backup.ReadFile(p.BackupPath, p.keyHome, func(reader io.Reader) error {
			return replica.Restore(reader, pki.GetStateDirectory(home), name, clusterID, convertToPeers(p.Nodes), firstCommand)
		})
		if err != nil {
			return fmt.Errorf("restore %s: %w", p.BackupPath, err)
		}
		return nil
	})
}

func (p restorePlan) encodeFirstCommand() ([]byte, error) {
	roster, err := proto.Marshal(p.roster)
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: &statepb.StartEpoch{
		UnixMs: time.Now().UnixMilli(), RevokesStudios: p.isNewAuthority, Roster: roster,
		RestoreCount: max(p.revocations.RestoreCount, 1),
	}}})
}
