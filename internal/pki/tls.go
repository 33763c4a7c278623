package pki

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"
)

// GetClientTLS returns the configuration of a connection to any node that has the pinned generation.
func (c *Credentials) GetClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		RootCAs:          newPool(c.authority),
		ServerName:       ServerName,
		VerifyConnection: c.checkCurrentNode,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate,
			error) {
			return c.loadHandshakeKeyPair(), nil
		},
	}
}

// GetNodeClientTLS returns the configuration of a connection to the named node, of any generation.
func (c *Credentials) GetNodeClientTLS(name string) *tls.Config {
	config := c.GetClientTLS()
	config.ServerName, config.VerifyConnection = formatNodeServerName(name), c.checkAnyNode
	return config
}

// GetExpiredNodeClientTLS is GetNodeClientTLS that also accepts an expired node certificate, in order to inspect or renew it.
func (c *Credentials) GetExpiredNodeClientTLS(name string) *tls.Config {
	return c.acceptExpiredServer(c.GetNodeClientTLS(name))
}

// GetProbeTLS is GetClientTLS that also accepts an outdated node, and an expired one, which serves its open connections.
func (c *Credentials) GetProbeTLS() *tls.Config {
	config := c.GetClientTLS()
	config.VerifyConnection = c.checkAnyNode
	return c.acceptExpiredServer(config)
}

func (c *Credentials) acceptExpiredServer(config *tls.Config) *tls.Config {
	pinAuthority(config, hashAuthority(c.authority), func(leaf *x509.Certificate) time.Time { return leaf.NotBefore })
	return config
}

// GetRenewalTLS returns the configuration with which a studio requests a new certificate. It proves the possession
// of the studio's key without the old certificate, which may have expired.
func (c *Credentials) GetRenewalTLS() (*tls.Config, error) {
	current := c.loadKeyPair()
	keyPair, err := certifyKey(newTemplate(RoleRenewal, current.Leaf.Subject.CommonName, MaxClockError),
		current.PrivateKey.(crypto.Signer), nil)
	if err != nil {
		return nil, err
	}
	config := c.GetClientTLS()
	config.GetClientCertificate, config.Certificates = nil, []tls.Certificate{*keyPair}
	return config, nil
}

// GetServerTLS returns the configuration of a node's listeners. It requires a client certificate and verifies the
// role that the certificate states. Each handler must still check that role with GetIdentity.
func (c *Credentials) GetServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.loadHandshakeKeyPair(), nil },
		ClientAuth:     tls.RequireAnyClientCert,
		// No client resumes sessions, and a ticket holds the client's whole chain.
		SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if role := parseIdentity(state.PeerCertificates[0]).Role; role == RoleInvitation || role == RoleRenewal {
				return nil
			}
			if err := verifyChain(state.PeerCertificates, c.authority, time.Now()); err != nil {
				return err
			}
			return c.checkPeerRevocation(state)
		},
	}
}

// chainLengths is the length of a verified chain, authority included, for each role that the authority certifies.
var chainLengths = map[Role]int{RoleAdmin: 2, RoleMonitor: 2, RoleNode: 2, RoleStudio: 3}

func verifyChain(certificates []*x509.Certificate, authority *x509.Certificate, now time.Time) error {
	identity := parseIdentity(certificates[0])
	chains, err := certificates[0].Verify(x509.VerifyOptions{
		Roots:         newPool(authority),
		Intermediates: newPool(certificates[1:]...),
		CurrentTime:   now,
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return fmt.Errorf("certificate of %s %q: %w", identity.Role, identity.Name, err)
	}
	if len(chains[0]) != chainLengths[identity.Role] {
		return fmt.Errorf("certificate %q states role %q, which %q may not certify", identity.Name,
			identity.Role, certificates[0].Issuer)
	}
	return nil
}

// pinAuthority replaces the standard verification of the server with one against the authority that ends the
// server's chain, which must have the given hash. getTime selects the time of validity.
func pinAuthority(config *tls.Config, authorityHash []byte, getTime func(leaf *x509.Certificate) time.Time) {
	serverName, checkRevocation := config.ServerName, config.VerifyConnection
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		leaf, authority := state.PeerCertificates[0], state.PeerCertificates[len(state.PeerCertificates)-1]
		if actual := hashAuthority(authority); !bytes.Equal(actual, authorityHash) {
			err := fmt.Errorf("the server belongs to authority %x, expected %x", actual, authorityHash)
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		options := x509.VerifyOptions{Roots: newPool(authority), DNSName: serverName, CurrentTime: getTime(leaf)}
		if _, err := leaf.Verify(options); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		if checkRevocation != nil {
			return checkRevocation(state)
		}
		return nil
	}
}

func hashAuthority(authority *x509.Certificate) []byte {
	return HashPublicKey(authority.RawSubjectPublicKeyInfo)[:authorityHashBytes]
}

func newPool(certificates ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
