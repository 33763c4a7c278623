package coordinator

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const membershipFormatVersion = 1

// membershipFile is outside state/, so that a node whose state/ is an old copy still knows the present members.
type membershipFile struct {
	FormatVersion int `json:"format_version"`
	replica.KnownMembership
}

func getMembershipPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), "membership.json")
}

func readKnownMembership(home string) (replica.KnownMembership, error) {
	var stored membershipFile
	err := jsonfile.ReadFile(getMembershipPath(home), membershipFormatVersion, &stored)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stored.KnownMembership, fmt.Errorf("read the last known members; if the file is damaged, delete it: %w", err)
	}
	return stored.KnownMembership, nil
}

func (n *node) storeKnownMembership(status replica.Status) {
	known := replica.KnownMembership{ClusterID: status.Log.ClusterID, Membership: status.Log.Committed}
	_, isMember := known.Membership.FindByID(status.Log.ID)
	if !isMember || known.ClusterID == n.knownMembership.ClusterID && known.Membership.Position == n.knownMembership.Membership.Position {
		return
	}
	err := jsonfile.WriteFile(getMembershipPath(n.config.Home), membershipFile{membershipFormatVersion, known})
	if err != nil {
		n.config.Logger.Warn("cannot store the members in the home", "error", err)
		return
	}
	n.knownMembership = known
}
