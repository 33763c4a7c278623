package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/nodepool"
	"github.com/sketchmix/sketchmix/internal/pki"
)

// maxLostRevocationCount bounds the generations that a recovery by release 178d49d has lost. It stored no time.
const maxLostRevocationCount = 1000

// IssueCertificate writes the credentials of a named administrator or monitor into home, or renews those that it holds.
// The home does not receive the authority's key, so its holder can be revoked.
func IssueCertificate(adminHome, home string, role pki.Role, name string) error {
	if role != pki.RoleAdmin && role != pki.RoleMonitor {
		return fmt.Errorf("the role is %q, expected admin or monitor", role)
	}
	if err := pki.ValidateName("name", name); err != nil {
		return err
	}
	if role == pki.RoleAdmin && name == pki.AuthorityHolderName {
		if _, err := pki.OpenAuthority(home); err != nil {
			return fmt.Errorf("the name %q is reserved for the home with the authority's key; choose another name", name)
		}
	}
	issuer, err := pki.OpenRoleCredentials(adminHome, pki.RoleAdmin)
	if err != nil {
		return err
	}
	authority, err := pki.OpenAuthority(adminHome)
	if err != nil {
		return err
	}
	var pendingRevocations []pki.Revocation
	if existing, err := pki.OpenCredentials(home); err == nil {
		pendingRevocations = existing.GetProfile().PendingRevocations
		identity := existing.GetIdentity()
		if identity.Role != role || identity.Name != name {
			return fmt.Errorf("the output directory holds another identity: %s %q", identity.Role, identity.Name)
		} else if role == pki.RoleAdmin && existing.GetAuthorityID() != issuer.GetAuthorityID() {
			return errors.New("the output directory holds an administrator of another consortium")
		}
	} else if !errors.Is(err, pki.ErrNoIdentity) {
		return err
	}
	credentials, err := authority.IssueClient(role, name)
	if err != nil {
		return err
	}
	err = issuer.UpdateProfile(func(profile *pki.Profile) {
		profile.IssuedSubjects = slices.Compact(slices.Sorted(slices.Values(
			append(slices.Clone(profile.IssuedSubjects), pki.FormatSubject(role, name)))))
	})
	if err != nil {
		return err
	}
	return issuer.RunWithHomeLock(func() error { // home may be adminHome.
		if err := credentials.InstallRevocationLists(issuer.GetRevocationList().ListSignedForms()); err != nil {
			return err
		}
		profile := issuer.GetProfile()
		for _, entry := range pendingRevocations {
			if findNodeEntry(profile.PendingRevocations, entry.Name) < 0 {
				profile.PendingRevocations = append(slices.Clip(profile.PendingRevocations), entry)
			}
		}
		return credentials.Save(home, profile)
	})
}

// CertificateReport describes the holder of a certificate.
type CertificateReport struct {
	// Subject is the role and the name, separated by a space.
	Subject string `json:"subject"`
	// HasRevocation reports that the subject's certificates were revoked. It may have received a new one since.
	HasRevocation bool `json:"has_revocation"`
}

// ListCertificates returns the subjects that this home has issued or knows as revoked. It contacts no node.
func (c *Client) ListCertificates() []CertificateReport {
	// Homes of the first release kept no record of these two.
	subjects := map[string]bool{"admin admin": false, "monitor monitor": false}
	profile := c.credentials.GetProfile()
	for _, subject := range profile.IssuedSubjects {
		subjects[subject] = false
	}
	for _, node := range profile.Nodes {
		subjects[pki.FormatSubject(pki.RoleNode, node.Name)] = false
	}
	for _, entry := range profile.PendingRevocations {
		subjects[pki.FormatSubject(entry.Role, entry.Name)] = false
	}
	for _, entry := range c.credentials.GetRevocationList().Entries {
		subjects[pki.FormatSubject(entry.Role, entry.Name)] = true
	}
	var reports []CertificateReport
	for _, subject := range slices.Sorted(maps.Keys(subjects)) {
		reports = append(reports, CertificateReport{Subject: subject, HasRevocation: subjects[subject]})
	}
	return reports
}

// RevokeCertificate revokes all present certificates of an administrator, a monitor, or a node that is no longer a member.
// A home that revokes its own name gets a new certificate, so only its copies lose access.
func (c *Client) RevokeCertificate(ctx context.Context, role pki.Role, name string) error {
	if role != pki.RoleAdmin && role != pki.RoleMonitor && role != pki.RoleNode {
		return fmt.Errorf("the role is %q, expected admin, monitor or node; for a studio, use `sketchmix admin studio revoke`",
			role)
	}
	if err := pki.ValidateName("name", name); err != nil {
		return err
	}
	entry := pki.Revocation{Role: role, Name: name}
	if role == pki.RoleNode {
		members, err := c.refreshMembers(ctx)
		if err != nil {
			return err
		}
		if findNode(members, name) >= 0 {
			// Only the predecessor of a member that replaced it before the cluster could store revocations remains.
			if entry, _ = c.findPendingRevocation(name); entry.ExemptKeyFingerprint == nil {
				return fmt.Errorf("node %q is a member: `sketchmix cluster replace` and `sketchmix cluster remove` also revoke it", name)
			}
		}
		if _, err := c.publishRevocation(ctx, entry, 0); err != nil {
			return err
		}
		return c.setPendingRevocation(entry, false)
	}
	for {
		_, err := c.publishRevocation(ctx, entry, 0)
		if err == nil {
			_, _ = c.refreshRoster(ctx) // It is the home's second copy of the list. A failure does not affect the revocation.
		}
		if err == nil || role != pki.RoleAdmin || name != c.credentials.GetIdentity().Name {
			return err
		}
		// This call or an interrupted one may have revoked the home's own certificate before the answer arrived.
		if c.ExchangeRevocationLists(ctx); c.credentials.CheckOwnRevocation() == nil {
			return err
		}
		if reissueErr := c.reissueOwnCertificate(); reissueErr != nil {
			return errors.Join(err, reissueErr)
		}
	}
}

// publishRevocation extends the replicated list, repeats that after a conflict with another administrator, and returns the
// entry's sequence. baseSequence, unless 0, must still be that of the node's present entry.
func (c *Client) publishRevocation(ctx context.Context, entry pki.Revocation, baseSequence uint64) (sequence uint64, err error) {
	authority, err := pki.OpenAuthority(c.home)
	if err != nil {
		return 0, err
	}
	for {
		roster, err := c.refreshRoster(ctx)
		if err != nil {
			return 0, err
		}
		// An admission that the member check misses raises the sequence before it creates a home, and so causes a conflict.
		previous := c.credentials.GetRevocationList()
		if err := cmp.Or(checkNodeEntry(previous, entry.Name, baseSequence), c.checkRevocable(ctx, entry)); err != nil {
			return 0, err
		}
		// The Unix time of the latest recovery exceeds every sequence and generation of the history that it has lost. All
		// homes read the same value, so concurrent revocations still conflict.
		previous.Sequence = max(previous.Sequence, uint64(max(0, roster.GetRestoreUnixMs()/1000)))
		if roster.GetRestoreUnixMs() == 0 {
			previous.Sequence += maxLostRevocationCount
		}
		list, err := authority.SignRevocation(previous, entry)
		if err != nil {
			return 0, err
		}
		request := &apiv1.SetRevocationListRequest{SignedList: list.Signed}
		if _, err = callAdmin(ctx, c, apiv1connect.AdminServiceClient.SetRevocationList, request); err == nil {
			return list.Sequence, c.enforceRevocationList(ctx, list)
		} else if apiv1.FindRefusal(err).GetCode() != apiv1.RefusalCode_REFUSAL_CODE_CONFLICT {
			return 0, err
		}
	}
}

// checkNodeEntry fails if another command has revoked the named node since baseSequence, unless that is 0.
func checkNodeEntry(list pki.RevocationList, name string, baseSequence uint64) error {
	if index := findNodeEntry(list.Entries, name); baseSequence != 0 && index >= 0 && list.Entries[index].Sequence > baseSequence {
		return fmt.Errorf("node %q gets no home from this command: %w", name, errAddedMeanwhile)
	}
	return nil
}

// checkRevocable refuses to revoke the present key of a member, unless this home has admitted it and no node has joined as it.
func (c *Client) checkRevocable(ctx context.Context, entry pki.Revocation) error {
	if entry.Role != pki.RoleNode || entry.ExemptKeyFingerprint != nil {
		return nil
	}
	members, err := c.refreshMembers(ctx)
	index := findNode(members, entry.Name)
	if err != nil || index < 0 {
		return err
	}
	if isPending, err := c.isPendingAdmission(ctx, members[index]); err != nil || isPending {
		return err
	}
	return fmt.Errorf("node %q is not revoked: %w", entry.Name, errAddedMeanwhile)
}

// reissueOwnCertificate gives the home a new key and a certificate of the current generation.
func (c *Client) reissueOwnCertificate() error {
	defer c.pool.Close() // The open connections have the previous certificate.
	return IssueCertificate(c.home, c.home, pki.RoleAdmin, c.credentials.GetIdentity().Name)
}

// enforceRevocationList returns once every reachable node has the list. The others adopt it from their peers.
func (c *Client) enforceRevocationList(ctx context.Context, list pki.RevocationList) error {
	err := c.credentials.InstallRevocationList(list.Signed)
	if err == nil && c.credentials.CheckOwnRevocation() != nil {
		err = c.reissueOwnCertificate()
	}
	if err != nil {
		return err
	}
	c.ExchangeRevocationLists(ctx)
	return nil
}

// ExchangeRevocationLists gives the home and each reachable node the union of their lists.
func (c *Client) ExchangeRevocationLists(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, nodeStatusTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, address := range c.credentials.GetAddresses() {
		group.Go(func() { _ = c.credentials.ExchangeRevocationList(ctx, nodepool.SelectDialer(c.dial), address) })
	}
	group.Wait()
}
