package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// RestoreRequest describes a new cluster with the state of a backup. That cluster fails every mix that was live.
type RestoreRequest struct {
	BackupPath string
	// OutputDirectory receives the home of each node.
	OutputDirectory string
	Nodes           []pki.Node
	// IsTrial keeps the nodes from writing scheduled backups.
	IsTrial bool
}

// RestoreReport says which changes after the backup a restore has kept.
type RestoreReport struct {
	// HasRoster is false if the backup was the only record.
	HasRoster bool
	// KeptPositions has the last known position of the backup's cluster, followed by those of the clusters of later restores.
	KeptPositions []*apiv1.RosterPosition
	// ConflictingStudios differ between the records of two clusters, and have received the restrictions of both.
	ConflictingStudios []string
	// SkippedRemovals are the studios whose removal after the backup a new authority has not repeated.
	SkippedRemovals []string
	// IgnoredRosters name the files that were not applied, each with the reason.
	IgnoredRosters []string
	// ReplacedAddresses are the client addresses at which the new nodes stop old ones.
	ReplacedAddresses []string
}

// RestoreCluster creates a cluster that replaces the present one, and points the administrator's home at it. It revokes
// the present nodes, and refuses while they serve.
func (c *Client) RestoreCluster(ctx context.Context, request RestoreRequest) (*RestoreReport, error) {
	isRemote := func(node pki.Node) bool {
		return getHost(node) != "localhost" && !net.ParseIP(getHost(node)).IsLoopback()
	}
	if slices.ContainsFunc(c.credentials.GetProfile().Nodes, isRemote) && !slices.ContainsFunc(request.Nodes, isRemote) {
		return nil, errors.New("studios cannot reach nodes on a loopback address: pass --trial to test the backup")
	}
	authority, err := pki.OpenAuthority(c.home)
	if err = cmp.Or(err, validateInitialNodes(request.Nodes)); err != nil {
		return nil, err
	}
	records, err := readRestoreRecords(request, c.home, c.credentials)
	defer records.removeTemporaryFile()
	if err != nil {
		return nil, err
	} else if records.isBackupForeign() {
		return nil, fmt.Errorf("restore %s: the backup belongs to another consortium, because none of its studios' keys is in the "+
			"rosters of this one; choose another backup or home, or if the backup is right, move the *.roster files out of the home's "+
			"identity directory and the backup's directory", request.BackupPath)
	}
	plan := restorePlan{RestoreRequest: request, records: records, keyHome: c.home, authority: authority}
	if plan.replacedAddresses, err = c.checkStopped(ctx, records.addresses, listClientAddresses(request.Nodes)); err != nil {
		return nil, err
	}
	// The handshakes may have delivered a list too.
	if plan.revocations, err = authority.SignRestore(records.revocations.MergeList(c.credentials.GetRevocationList())); err != nil {
		return nil, err
	}
	// The home learns of the restore before the new nodes can run, so that a repetition of an interrupted one replaces them too.
	return plan.createHomes(c.credentials.GetIdentity().Name, func(restored pki.Profile) error {
		err := c.credentials.UpdateProfile(func(profile *pki.Profile) {
			restored.IssuedSubjects, restored.RestoreCount = profile.IssuedSubjects, plan.revocations.RestoreCount
			*profile = restored
		})
		if err = errors.Join(err, c.credentials.InstallRevocationList(plan.revocations.Signed)); err != nil {
			return err
		}
		return c.renewUnusableCertificate()
	})
}

// renewUnusableCertificate gives the home a new certificate if its own is revoked or has expired.
func (c *Client) renewUnusableCertificate() error {
	if c.credentials.CheckOwnRevocation() != nil || time.Now().After(c.credentials.GetExpiry()) {
		return c.reissueOwnCertificate()
	}
	return nil
}

// checkStopped refuses a restore while a node serves, because it is probably meant as a test of the backup. It returns
// oldAddresses together with those of the members that an answering node knows.
func (c *Client) checkStopped(ctx context.Context, oldAddresses, newAddresses []string) ([]string, error) {
	for checked := map[string]bool{}; ; {
		if err := c.renewUnusableCertificate(); err != nil { // Serving nodes would otherwise appear unreachable.
			return nil, err
		}
		addresses := slices.DeleteFunc(sortUnique(oldAddresses, newAddresses), func(address string) bool { return checked[address] })
		if len(addresses) == 0 || ctx.Err() != nil {
			return oldAddresses, ctx.Err()
		}
		for i, status := range c.probeAddresses(ctx, addresses) {
			if status.GetCanServe() {
				return nil, fmt.Errorf("node %q is still serving at %s, and a restore would replace its cluster: "+
					"pass --trial to test the backup, or stop the nodes first", status.GetName(), addresses[i])
			}
			oldAddresses = sortUnique(oldAddresses, listClientAddresses(decodeNodes(status.GetMembers())))
			checked[addresses[i]] = c.credentials.CheckOwnRevocation() == nil
		}
	}
}

// probeAddresses returns the status of whichever node answers at each client address, or nil.
func (c *Client) probeAddresses(ctx context.Context, addresses []string) []*apiv1.NodeStatus {
	nodes := make([]pki.Node, len(addresses))
	for i, address := range addresses {
		nodes[i].ClientAddress = address
	}
	return c.probeNodes(ctx, nodes, func(string) *tls.Config { return c.credentials.GetProbeTLS() })
}

// RestoreWithNewAuthority creates a cluster that is independent of the present one, for a trial or after the loss of the
// authority's key. It has its own administrator's home in OutputDirectory, and every studio in it is revoked. keyHome is
// only read: it supplies rosters, and the key of an encrypted backup.
func RestoreWithNewAuthority(keyHome string, request RestoreRequest) (*RestoreReport, error) {
	authority, err := pki.NewAuthority()
	if err = cmp.Or(err, validateInitialNodes(request.Nodes)); err != nil {
		return nil, err
	}
	credentials, err := pki.ReadCertificates(keyHome)
	if err != nil && !errors.Is(err, pki.ErrNoIdentity) { // An unencrypted backup needs no home.
		return nil, fmt.Errorf("%w\nthe restore needs the certificates of home %q to skip the mix numbers of earlier restores: pass "+
			"another --home, or move the unreadable file away and put the rosters of those restores beside the backup", err, keyHome)
	}
	records, err := readRestoreRecords(request, keyHome, credentials)
	defer records.removeTemporaryFile()
	if err != nil {
		return nil, err
	}
	plan := restorePlan{RestoreRequest: request, records: records, keyHome: keyHome, authority: authority, isNewAuthority: true}
	return plan.createHomes(AdminHomeName, func(pki.Profile) error { return nil })
}

type restorePlan struct {
	RestoreRequest
	records           *restoreRecords
	keyHome           string
	authority         *pki.Authority
	isNewAuthority    bool
	revocations       pki.RevocationList
	replacedAddresses []string
}

// createHomes calls commit with the nodes' profile once all homes are complete, and before they appear in OutputDirectory.
func (p restorePlan) createHomes(administrator string, commit func(pki.Profile) error) (*RestoreReport, error) {
	profile := pki.Profile{
		Nodes: sortNodes(p.Nodes), ReplacedAddresses: p.replacedAddresses, RestoreTime: time.Now(), IsTrial: p.IsTrial,
	}
	restoreCount := max(p.revocations.RestoreCount, p.records.revocations.RestoreCount+1)
	roster, conflicts := mergeRosters(p.records.backup, p.records.rosters, p.records.foreignMixNumber, restoreCount,
		profile.RestoreTime.UnixMilli())
	var skippedRemovals []string
	replacesAuthority := p.isNewAuthority && !p.IsTrial
	if replacesAuthority {
		skippedRemovals = discardUntrustedChanges(roster, p.records.backup)
	}
	for _, position := range roster.MergedRosters {
		position.HasReplacedAuthority = replacesAuthority || p.records.hasReplacedAuthority(position)
	}
	roster.RevocationList, roster.RevocationSequence = p.revocations.Signed, p.revocations.Sequence
	firstCommand, err := p.encodeFirstCommand(administrator, roster)
	if err != nil {
		return nil, err
	}
	names, clusterID := listNames(p.Nodes), rand.Text()
	if p.isNewAuthority {
		names = append([]string{AdminHomeName}, names...)
	}
	err = createHomes(p.OutputDirectory, names, func(name, home string) error {
		if name == AdminHomeName {
			return saveAdminHome(p.authority, home, pki.Profile{Nodes: profile.Nodes, IsTrial: p.IsTrial, RestoreCount: roster.RestoreCount})
		}
		if err := saveNodeHome(p.authority, home, name, profile, p.revocations); err != nil {
			return err
		}
		err := backup.ReadFile(p.records.backupPath, p.keyHome, func(reader io.Reader) error {
			return replica.Restore(reader, pki.GetStateDirectory(home), name, clusterID, convertToPeers(p.Nodes), firstCommand)
		})
		if err != nil {
			return fmt.Errorf("restore %s: %w", p.BackupPath, err)
		} else if name == names[len(names)-1] {
			return commit(profile)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	isEarlier := func(position *apiv1.RosterPosition) bool {
		return position.Compare(p.records.backup.GetPosition()) < 0
	}
	return &RestoreReport{
		HasRoster: len(p.records.rosters) > 0, KeptPositions: slices.DeleteFunc(roster.MergedRosters, isEarlier),
		ConflictingStudios: conflicts, SkippedRemovals: skippedRemovals,
		IgnoredRosters: p.records.ignoredRosters, ReplacedAddresses: p.replacedAddresses,
	}, nil
}

func (p restorePlan) encodeFirstCommand(administrator string, roster *apiv1.Roster) ([]byte, error) {
	encoded, err := proto.Marshal(roster)
	if err != nil {
		return nil, err
	}
	epoch := &statepb.StartEpoch{
		UnixMs: roster.RestoreUnixMs, RevokesStudios: p.isNewAuthority, Roster: encoded, RestoreCount: roster.RestoreCount,
	}
	command := state.NewRestoreCommand(epoch, roster)
	command.Administrator = administrator
	return proto.Marshal(command)
}
