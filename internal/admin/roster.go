package admin

import (
	"context"
	"path/filepath"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/atomicfile"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func getRosterPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), "latest.roster")
}

// refreshRoster adopts the cluster's revocation list, and keeps its roster in the home for a later restore.
func (c *Client) refreshRoster(ctx context.Context) (*apiv1.Roster, error) {
	roster, err := callAdmin(ctx, c, apiv1connect.AdminServiceClient.GetRoster, &apiv1.GetRosterRequest{})
	if connect.CodeOf(err) == connect.CodeUnimplemented { // The node runs a release without rosters.
		overview, err := c.GetOverview(ctx)
		return &apiv1.Roster{Studios: overview.GetStudios()}, err
	} else if err != nil {
		return nil, err
	}
	// A read-only home must not fail the command. The nodes keep both the list and the roster too.
	_ = c.credentials.InstallRevocationList(roster.GetRevocationList())
	c.rosterMutex.Lock()
	defer c.rosterMutex.Unlock()
	if stored, err := backup.ReadRoster(getRosterPath(c.home), c.home); err != nil || roster.Compare(stored) > 0 {
		if encoded, err := proto.Marshal(roster); err == nil {
			_ = atomicfile.WriteFile(getRosterPath(c.home), encoded)
		}
	}
	return roster, nil
}

// findNewestRoster returns the newest roster in home or beside the backup, or nil.
func findNewestRoster(home, backupPath string) (newest *apiv1.Roster) {
	for _, directory := range []string{pki.GetIdentityDirectory(home), filepath.Dir(backupPath)} {
		for _, roster := range backup.ReadRosters(directory, home) {
			if roster.Compare(newest) > 0 {
				newest = roster
			}
		}
	}
	return newest
}
