package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/rosterdelta"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func getRosterPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), "latest.roster")
}

// fetchRoster returns the cluster's roster. If the node knows the one in the home, it downloads only the changes.
func (c *Client) fetchRoster(ctx context.Context) (*apiv1.Roster, error) {
	if base, err := backup.ReadRoster(getRosterPath(c.home), c.home); err == nil {
		request := &apiv1.GetRosterRequest{BaseDigest: rosterdelta.ComputeDigest(base)}
		response, err := callAdmin(ctx, c, apiv1connect.AdminServiceClient.GetRoster, request)
		if err != nil {
			return nil, err
		}
		if roster := rosterdelta.ApplyResponse(base, response); roster != nil {
			return roster, nil
		}
	}
	return callAdmin(ctx, c, apiv1connect.AdminServiceClient.GetRoster, &apiv1.GetRosterRequest{})
}

// refreshRoster adopts the cluster's revocation list, and keeps its roster in the home for a later restore.
// The result is read-only.
func (c *Client) refreshRoster(ctx context.Context) (*apiv1.Roster, error) {
	return c.refreshes.runRefresh(ctx, c.fetchAndStoreRoster)
}

func (c *Client) fetchAndStoreRoster(ctx context.Context) (*apiv1.Roster, error) {
	roster, err := c.fetchRoster(ctx)
	if err != nil {
		return nil, err
	}
	// A read-only home must not fail the command. The nodes keep both the list and the roster too.
	_ = c.credentials.InstallRevocationLists(roster.ListSignedForms())
	_ = c.storeRoster(roster)
	isChanged, err := c.repeatLostRestrictions(ctx, roster)
	if isChanged && err == nil {
		return c.fetchAndStoreRoster(ctx)
	}
	return roster, err
}

// restoreRevocationList adopts the lists in the rosters of home, because one of the home's files may be lost or damaged, and the nodes
// that survive a loss may have an older list.
func restoreRevocationList(home string, credentials *pki.Credentials) {
	rosters, _ := backup.ReadRosters(pki.GetIdentityDirectory(home), home) // A recovery and a restore report an unreadable one.
	for _, roster := range rosters {
		// The list of another authority is void, and one that cannot be stored still takes effect.
		_ = credentials.InstallRevocationLists(roster.ListSignedForms())
	}
}

// storeRoster keeps the newest roster of each history, because a restore may not have applied that of the replaced one. It also
// keeps one whose removals the new roster does not show.
func (c *Client) storeRoster(roster *apiv1.Roster) error {
	path := getRosterPath(c.home)
	stored, readErr := backup.ReadRoster(path, c.home)
	switch {
	case errors.Is(readErr, backup.ErrNewerRoster):
		return readErr
	case readErr != nil:
	case roster.Compare(stored) < 0 && includesRoster(stored, roster) || roster.Compare(stored) == 0 && roster.HasSameContents(stored):
		return nil
	default:
		if err := c.recordFormerNodes(stored, roster); err != nil { // It takes the home's lock itself.
			return err
		}
	}
	encoded, err := backup.EncodeRoster(roster)
	if err != nil {
		return err
	}
	var isReplaced bool
	err = c.credentials.RunWithHomeLock(func() error {
		current, err := backup.ReadRoster(path, c.home)
		if isReplaced = errors.Is(err, backup.ErrNewerRoster) || err == nil && !proto.Equal(current, stored); isReplaced {
			return nil
		}
		if readErr == nil && (!includesRoster(roster, stored) || lacksRemoval(roster, stored)) {
			name := fmt.Sprintf("restore-%d-%d.roster", stored.GetRestoreCount(), cmp.Or(stored.GetRestoreUnixMs(), stored.GetUnixMs()))
			if err := atomicfile.Rename(path, filepath.Join(filepath.Dir(path), name)); err != nil {
				return err
			}
		}
		return atomicfile.WriteFile(path, encoded)
	})
	if isReplaced { // Another command has stored a roster since the first read.
		return c.storeRoster(roster)
	}
	return err
}

// recordFormerNodes stores a pending revocation for each node that has left the members since previous, and was not revoked since.
// A home without the authority's key may have removed it.
func (c *Client) recordFormerNodes(previous, latest *apiv1.Roster) error {
	list, members := c.credentials.GetRevocationList(), decodeNodes(latest.GetMembers())
	for _, node := range previous.GetMembers() {
		name, sequence := node.GetName(), previous.GetRevocationSequence()
		index := findNodeEntry(list.Entries, name)
		isRevoked := list.RestoreSequence > sequence || index >= 0 && list.Entries[index].Sequence > sequence
		pending, _ := c.findPendingRevocation(name)
		if len(members) > 0 && findNode(members, name) < 0 && !isRevoked && pending.ExemptKeyFingerprint == nil {
			if err := c.setPendingRevocation(pki.Revocation{Role: pki.RoleNode, Name: name}, true); err != nil {
				return err
			}
		}
	}
	return nil
}

// IsRestoredOrRolledBack reports whether a restore or a recovery that warned has created the cluster, according to the last roster
// that the home has stored.
func (c *Client) IsRestoredOrRolledBack() bool {
	roster, _ := backup.ReadRoster(getRosterPath(c.home), c.home)
	return roster.GetRestoreCount() > 0 || roster.GetRestoreUnixMs() != 0 || c.credentials.GetRevocationList().RestoreCount > 0
}
