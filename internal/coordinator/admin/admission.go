package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// A change of the nodes has up to four steps: remove the old member, revoke it, admit the new member, and create its home. The
// administrator's profile records the second and the fourth before the step that makes each due, so that a repeated command
// finishes an interrupted one. A home therefore exists only after a complete command, and no earlier key is ever reused.
//
// Copies of the home share no lock, so the name's entry in the revocation list selects one of their commands: the last to revoke
// the name before its admission. That command confirms the admission by revoking the name again, which fails for the others, and
// conflicts with every revocation that was signed before the admission. Only then does it create the home.

// ErrNotRevoked reports a complete change of the members, after which the removed node's certificate is still valid.
var ErrNotRevoked = errors.New("its certificate is still valid")

var errAddedMeanwhile = errors.New("another command has added it in the meantime, or is adding it; " +
	"see `sketchmix cluster status`, and use `sketchmix cluster replace` if no command has created its home")

// AddNode admits a new node and creates its home outputDirectory/NAME. An interrupted call can be repeated.
func (c *Client) AddNode(ctx context.Context, node pki.Node, outputDirectory string) error {
	return c.ReplaceNode(ctx, "", node, outputDirectory)
}

// ReplaceNode is AddNode that first removes and revokes the node oldName, whose name and addresses the new node may have.
func (c *Client) ReplaceNode(ctx context.Context, oldName string, node pki.Node, outputDirectory string) error {
	if _, err := pki.OpenAuthority(c.home); err != nil {
		return err
	}
	lock, err := c.lockAdmission(node.Name)
	if err != nil {
		return err
	}
	defer lock.Close()
	profile, err := c.readNewNodeProfile(ctx)
	if err != nil {
		return err
	}
	isMember := slices.Contains(profile.Nodes, node) && oldName != node.Name
	isComplete := isMember && findNode(profile.Nodes, oldName) < 0 && c.isUnusedHome(filepath.Join(outputDirectory, node.Name), node)
	if isMember && !isComplete {
		if isMember, err = c.isPendingAdmission(ctx, node); err != nil {
			return err
		}
	}
	if err := c.checkRemovable(oldName, profile.Nodes); oldName != "" && err != nil {
		return err
	}
	profile.Nodes = append(slices.DeleteFunc(profile.Nodes, func(member pki.Node) bool {
		return member.Name == oldName || isMember && member == node
	}), node)
	if err := validateNodes(profile.Nodes); err != nil {
		return fmt.Errorf("the new node conflicts with a member or is invalid: %w", err)
	} else if profile.ResolveNode(node) != node {
		return fmt.Errorf("node %q was moved away from %s: choose another name or other ports", node.Name, node.ClientAddress)
	}
	if !isComplete {
		if err := prepareOutputDirectory(outputDirectory, []string{node.Name}); err != nil {
			return err
		}
	}
	var revocationErr error
	var sequence uint64 // of this command's revocation of node.Name
	if oldName != "" {
		if sequence, revocationErr = c.removeAndRevoke(ctx, oldName); revocationErr != nil && !errors.Is(revocationErr, ErrNotRevoked) {
			return revocationErr
		}
	}
	if !isComplete {
		if oldName != node.Name {
			if sequence, err = c.revokeEarlierHomes(ctx, node.Name, isMember); err != nil {
				return err
			}
		}
		if err := c.admitNode(ctx, node, sequence, profile, outputDirectory); err != nil {
			return err
		}
	}
	return errors.Join(revocationErr, c.setPendingAdmission(node, false))
}

// lockAdmission excludes other commands of this home that add a node of this name, because each would revoke the other's new home.
func (c *Client) lockAdmission(name string) (io.Closer, error) {
	home, err := filepath.Abs(c.home) // Within a process, a lock is identified by its path.
	if err = cmp.Or(err, pki.ValidateName("node name", name)); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(home, ".add-"+name+".lock"))
	if err != nil {
		return nil, fmt.Errorf("cannot lock the home; if another command is adding node %q, wait for it or end it: %w", name, err)
	}
	return lock, nil
}

// revokeEarlierHomes keeps an earlier home of this name from joining instead of the new one. Any administrator may have removed
// such a node, and the cluster keeps no record of that.
// It returns the sequence of the revocation, or 0 if this home cannot sign one.
func (c *Client) revokeEarlierHomes(ctx context.Context, name string, isAdmitted bool) (sequence uint64, err error) {
	entry := pki.Revocation{Role: pki.RoleNode, Name: name}
	if _, isPending := c.findPendingRevocation(name); !isPending && !isAdmitted {
		sequence, err = c.publishRevocation(ctx, entry, 0)
		return sequence, explainInterruption(err)
	}
	if sequence, err = c.revokeFormerNode(ctx, entry); errors.Is(err, ErrNotRevoked) {
		return 0, nil
	}
	return sequence, err
}

// readNewNodeProfile returns the present members, and what a new node must know beyond the replicated state. The nodes know
// that better than this home, which may have missed a `cluster move` or a restore.
func (c *Client) readNewNodeProfile(ctx context.Context) (pki.Profile, error) {
	roster, err := c.refreshRoster(ctx)
	if err != nil {
		return pki.Profile{}, err
	}
	own := c.credentials.GetProfile()
	profile := pki.Profile{
		AddressChanges: own.AddressChanges, ReplacedAddresses: own.ReplacedAddresses, RestoreTime: own.RestoreTime, IsTrial: own.IsTrial,
	}
	if roster.GetFormatVersion() >= 2 {
		profile.AddressChanges = nil
		for _, change := range roster.GetAddressChanges() {
			profile.AddressChanges = append(profile.AddressChanges,
				pki.AddressChange{From: decodeNode(change.GetFrom()), To: decodeNode(change.GetTo())})
		}
		if len(roster.GetReplacedAddresses()) > 0 {
			profile.ReplacedAddresses, profile.RestoreTime = roster.GetReplacedAddresses(), time.UnixMilli(roster.GetReplacementUnixMs())
		}
	}
	profile.Nodes, err = c.refreshMembers(ctx)
	return profile, err
}

// isPendingAdmission reports whether an interrupted command of this home has admitted node, and no node has joined in its place.
func (c *Client) isPendingAdmission(ctx context.Context, node pki.Node) (bool, error) {
	if !slices.Contains(c.credentials.GetProfile().PendingAdmissions, node) {
		return false, nil
	}
	status, err := callAdmin(ctx, c, apiv1connect.AdminServiceClient.GetNodeStatus, &apiv1.GetNodeStatusRequest{})
	return findReplicaMember(status.GetReplica(), node.Name).GetRaftId() == 0, err
}

// admitMember admits node and confirms that, unless another command has revoked its name since sequence.
func (c *Client) admitMember(ctx context.Context, node pki.Node, sequence uint64) error {
	checkSequence := func() error {
		_, err := c.refreshRoster(ctx)
		return cmp.Or(err, checkNodeEntry(c.credentials.GetRevocationList(), node.Name, sequence))
	}
	request := &apiv1.AddNodeRequest{Name: node.Name, ClientAddress: node.ClientAddress, PeerAddress: node.PeerAddress}
	err := changeMembership(ctx, c, apiv1connect.AdminServiceClient.AddNode, request, &request.BaseMembershipIndex, checkSequence)
	if err == nil && sequence != 0 {
		_, err = c.publishRevocation(ctx, pki.Revocation{Role: pki.RoleNode, Name: node.Name}, sequence)
		_, _ = c.refreshRoster(ctx) // It shows that this revocation precedes the member's certificate. A failure changes nothing else.
	}
	return err
}

func (c *Client) admitNode(ctx context.Context, node pki.Node, sequence uint64, profile pki.Profile, outputDirectory string) error {
	if err := c.setPendingAdmission(node, true); err != nil {
		return err
	}
	if err := c.admitMember(ctx, node, sequence); errors.Is(err, errAddedMeanwhile) {
		return errors.Join(err, c.setPendingAdmission(node, false)) // A repetition would revoke the other command's home.
	} else if err != nil {
		return explainInterruption(err)
	}
	authority, err := pki.OpenAuthority(c.home) // Its generation follows the revocations above.
	if err != nil {
		return err
	}
	err = createHomes(outputDirectory, []string{node.Name}, func(name, home string) error {
		if err := saveNodeHome(authority, home, name, profile, c.credentials.GetRevocationList()); err != nil {
			return err
		}
		entry, isPending := c.findPendingRevocation(name)
		if !isPending {
			return nil
		}
		successor, err := pki.OpenCredentials(home)
		if err != nil {
			return err
		}
		entry.ExemptKeyFingerprint = successor.GetIdentity().KeyFingerprint
		return c.setPendingRevocation(entry, true)
	})
	return explainInterruption(err)
}

// isUnusedHome reports whether home is what an earlier AddNode created for node, and has never been started or revoked.
func (c *Client) isUnusedHome(home string, node pki.Node) bool {
	credentials, err := pki.OpenRoleCredentials(home, pki.RoleNode)
	if err != nil {
		return false
	}
	_, err = os.Stat(pki.GetStateDirectory(home))
	return os.IsNotExist(err) && credentials.GetAuthorityID() == c.credentials.GetAuthorityID() &&
		credentials.GetIdentity().Name == node.Name && slices.Contains(credentials.GetProfile().Nodes, node) &&
		c.credentials.GetRevocationList().CheckIdentity(credentials.GetIdentity()) == nil
}

// RemoveNode removes the named node from the cluster and revokes its certificate. An interrupted call can be repeated.
func (c *Client) RemoveNode(ctx context.Context, name string) error {
	if _, err := c.refreshRoster(ctx); err != nil {
		return err
	}
	members, err := c.refreshMembers(ctx)
	if err = cmp.Or(err, c.checkRemovable(name, members)); err != nil {
		return err
	}
	_, err = c.removeAndRevoke(ctx, name)
	return err
}

// checkRemovable accepts a member, and a node whose removal an earlier command has begun or finished.
func (c *Client) checkRemovable(name string, members []pki.Node) error {
	if _, isPending := c.findPendingRevocation(name); isPending || findNode(members, name) >= 0 ||
		findNodeEntry(c.credentials.GetRevocationList().Entries, name) >= 0 {
		return nil
	}
	return fmt.Errorf("node %q is not a member: the members are %v; if it was one, revoke it with "+
		"`sketchmix cluster certificate revoke node %s --unlisted`", name, listNames(members), name)
}

// removeAndRevoke removes first, because a revoked voter stops, and the removal may be refused.
func (c *Client) removeAndRevoke(ctx context.Context, name string) (sequence uint64, err error) {
	if err := c.checkRemainingValidity(ctx, name); err != nil {
		return 0, err
	}
	entry := pki.Revocation{Role: pki.RoleNode, Name: name}
	_, wasPending := c.findPendingRevocation(name)
	if !wasPending {
		if err := c.setPendingRevocation(entry, true); err != nil {
			return 0, err
		}
	}
	request := &apiv1.RemoveNodeRequest{Name: name}
	err = changeMembership(ctx, c, apiv1connect.AdminServiceClient.RemoveNode, request, &request.BaseMembershipIndex, nil)
	if apiv1.FindRefusal(err) != nil && !wasPending {
		return 0, errors.Join(err, c.setPendingRevocation(entry, false))
	} else if err != nil {
		return 0, explainInterruption(err)
	}
	return c.revokeFormerNode(ctx, entry)
}

// revokeFormerNode returns ErrNotRevoked if a repetition with this home would fail too.
func (c *Client) revokeFormerNode(ctx context.Context, entry pki.Revocation) (sequence uint64, err error) {
	err = c.setPendingRevocation(entry, true)
	if err == nil {
		sequence, err = c.publishRevocation(ctx, entry, 0)
	}
	advice := fmt.Sprintf("run `sketchmix cluster certificate revoke node %s --unlisted`", entry.Name)
	switch {
	case errors.Is(err, pki.ErrNoAuthorityKey):
		return 0, fmt.Errorf("node %q is removed, but %w: %s with the home that holds the authority's key",
			entry.Name, ErrNotRevoked, advice)
	case errors.Is(err, errAddedMeanwhile):
		return 0, err
	case err != nil:
		return 0, fmt.Errorf("node %q may still have a valid certificate, so repeat the command: %w", entry.Name, err)
	}
	return sequence, c.setPendingRevocation(entry, false)
}

func explainInterruption(err error) error {
	if err == nil || apiv1.FindRefusal(err) != nil || errors.Is(err, errAddedMeanwhile) {
		return err
	}
	return fmt.Errorf("the change of the nodes is not finished, so repeat the command: %w", err)
}

// listPendingRevocationWarnings names the former nodes whose revocation this home has not finished.
func (c *Client) listPendingRevocationWarnings() (warnings []string) {
	profile, published := c.credentials.GetProfile(), c.credentials.GetRevocationList().Entries
	for _, entry := range profile.PendingRevocations {
		index := findNodeEntry(published, entry.Name)
		isFinished := index >= 0 && published[index].Sequence > entry.Sequence // by another home
		if !isFinished && (findNode(profile.Nodes, entry.Name) < 0 || entry.ExemptKeyFingerprint != nil) {
			warnings = append(warnings, fmt.Sprintf("the removed node %s may still have a valid certificate: "+
				"run `sketchmix cluster certificate revoke node %[1]s --unlisted` with the home that holds the authority's key", entry.Name))
		}
	}
	return warnings
}

func findNodeEntry(entries []pki.Revocation, name string) int {
	return slices.IndexFunc(entries, func(entry pki.Revocation) bool { return entry.Role == pki.RoleNode && entry.Name == name })
}

func (c *Client) findPendingRevocation(name string) (entry pki.Revocation, isPending bool) {
	pending := c.credentials.GetProfile().PendingRevocations
	if index := findNodeEntry(pending, name); index >= 0 {
		return pending[index], true
	}
	return entry, false
}

// setPendingRevocation stores entry with the sequence of the present list.
func (c *Client) setPendingRevocation(entry pki.Revocation, isPending bool) error {
	entry.Sequence = c.credentials.GetRevocationList().Sequence
	return c.credentials.UpdateProfile(func(profile *pki.Profile) {
		profile.PendingRevocations = slices.DeleteFunc(slices.Clone(profile.PendingRevocations),
			func(other pki.Revocation) bool { return other.Name == entry.Name })
		if isPending {
			profile.PendingRevocations = append(profile.PendingRevocations, entry)
		}
	})
}

func (c *Client) setPendingAdmission(node pki.Node, isPending bool) error {
	return c.credentials.UpdateProfile(func(profile *pki.Profile) {
		profile.PendingAdmissions = slices.DeleteFunc(slices.Clone(profile.PendingAdmissions),
			func(other pki.Node) bool { return other.Name == node.Name })
		if isPending {
			profile.PendingAdmissions = append(profile.PendingAdmissions, node)
		}
	})
}
