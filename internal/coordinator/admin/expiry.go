package admin

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// checkOwnExpiry fails if the home's certificate has expired, so that every node refuses the handshake.
func (c *Client) checkOwnExpiry() error {
	if expiry := c.credentials.GetExpiry(); time.Now().After(expiry) {
		return fmt.Errorf("the administrator's certificate expired on %s: run `sketchmix cluster renew`", expiry.Format(time.DateOnly))
	}
	return nil
}

// checkNodeValidity fails if the certificate in status is outside its validity period. Such a node still serves its open
// connections, and so may belong to a majority that no other node or client can reach.
func checkNodeValidity(status *apiv1.NodeStatus) error {
	certificate, _ := x509.ParseCertificate(status.GetCertificate())
	if now := time.Now(); certificate != nil && (now.After(certificate.NotAfter) || now.Before(certificate.NotBefore)) {
		return fmt.Errorf("node %s is running, but its certificate has expired or is not yet valid (%s to %s): "+
			"run `sketchmix cluster renew`, or correct this machine's clock", status.GetName(),
			certificate.NotBefore.Format(time.DateOnly), certificate.NotAfter.Format(time.DateOnly))
	}
	return nil
}

// checkRemainingValidity refuses the removal of the named member if an invalid certificate leaves the other voters without a
// majority that serves. The leader's own check counts every node that answers on an open connection.
func (c *Client) checkRemainingValidity(ctx context.Context, name string) error {
	members, err := c.refreshMembers(ctx)
	index := findNode(members, name)
	if err != nil || index < 0 {
		return err
	}
	reports := c.inspectNodes(ctx, slices.Delete(members, index, index+1))
	voters := slices.DeleteFunc(slices.Clone(reports), func(node NodeReport) bool {
		return !slices.ContainsFunc(reports, func(observer NodeReport) bool {
			return findReplicaMember(observer.replica, node.Name).GetIsVoter()
		})
	})
	healthy := slices.DeleteFunc(slices.Clone(voters), func(node NodeReport) bool { return node.Health != "healthy" })
	if err := findValidityError(voters); err != nil && 2*len(healthy) <= len(voters) {
		return fmt.Errorf("node %q is not removed, because %d of the other %d voters are healthy: %w", name, len(healthy), len(voters), err)
	}
	return nil
}
