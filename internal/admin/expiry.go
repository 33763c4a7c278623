package admin

import (
	"crypto/x509"
	"fmt"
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
