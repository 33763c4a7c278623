package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"strconv"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// MaxClockError is how far certificates are backdated, so that a peer whose clock is behind accepts them.
	MaxClockError = 7 * 24 * time.Hour
	// StudioLifetime is the validity of a studio certificate.
	StudioLifetime = 90 * 24 * time.Hour
	// OperatorLifetime is the validity of node, administrator and monitor certificates.
	OperatorLifetime = 2 * 365 * 24 * time.Hour
	// ServerName is in every node certificate. Clients verify it instead of a host name, so that NAT, proxies and
	// changed addresses need no new certificate.
	ServerName = apiv1.NodeServerName

	authorityLifetime = 25 * 365 * 24 * time.Hour
)

// ErrNoAuthorityKey reports an administrator's home without the authority's key.
var ErrNoAuthorityKey = errors.New("this command needs the authority's key")

// Authority is the root key of a consortium.
type Authority struct {
	root *tls.Certificate
	// generation is written into the certificates that the authority issues. See RevocationList.
	generation uint64
}

// NewAuthority generates an authority.
func NewAuthority() (*Authority, error) {
	template := newTemplate(roleAuthority, "sketchmix", authorityLifetime)
	template.IsCA, template.MaxPathLen, template.KeyUsage, template.ExtKeyUsage = true, 1, x509.KeyUsageCertSign, nil
	root, err := generateCertificate(template, nil)
	return &Authority{root: root}, err
}

// OpenAuthority reads the authority from the administrator's home.
func OpenAuthority(home string) (*Authority, error) {
	root, err := readKeyPair(filepath.Join(GetIdentityDirectory(home), authorityKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: pass the --home that holds it, or copy the file back from its backup: %w",
			ErrNoAuthorityKey, err)
	} else if err != nil {
		return nil, err
	}
	holder := &Credentials{authority: root.Leaf}
	err = holder.readRevocationList(home)
	return &Authority{root: root, generation: holder.GetRevocationList().Sequence}, err
}

// Save writes the authority's key into the administrator's home, which must exist.
func (a *Authority) Save(home string) error {
	return writeKeyPair(filepath.Join(GetIdentityDirectory(home), authorityKeyFile), a.root)
}

// IssueClient generates the credentials of an administrator or a monitor.
func (a *Authority) IssueClient(role Role, name string) (*Credentials, error) {
	keyPair, err := generateCertificate(a.newOperatorTemplate(role, name), a.root)
	return &Credentials{authority: a.root.Leaf, keyPair: keyPair}, err
}

// IssueNode generates the credentials of a node, including its issuer of studio certificates. host is the node's
// DNS name or IP address.
func (a *Authority) IssueNode(name, host string) (*Credentials, error) {
	keyPair, err := generateCertificate(a.newNodeTemplate(name, host), a.root)
	if err != nil {
		return nil, err
	}
	// The issuer inherits the template's extended key usage, so nothing that it signs is valid as a server.
	template := newTemplate(roleIssuer, name, time.Until(a.root.Leaf.NotAfter))
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	issuer, err := generateCertificate(template, a.root)
	return &Credentials{authority: a.root.Leaf, keyPair: keyPair, issuer: issuer}, err
}

// RenewNode returns a new certificate chain for the existing key of a node.
func (a *Authority) RenewNode(name, host string, publicKey crypto.PublicKey) ([][]byte, error) {
	return signCertificate(a.newNodeTemplate(name, host), publicKey, a.root)
}

// IssueStudio returns a certificate chain for a studio's DER-encoded public key. c must be a node's credentials. originUnixMs
// is 0 if the consortium's origin is unknown.
func (c *Credentials) IssueStudio(studio string, publicKey []byte, lifetime time.Duration, originUnixMs int64) ([][]byte, error) {
	if c.issuer == nil {
		return nil, fmt.Errorf("role %q cannot issue studio certificates", c.GetIdentity().Role)
	}
	key, err := x509.ParsePKIXPublicKey(publicKey)
	if err != nil {
		return nil, fmt.Errorf("public key of studio %q: %w", studio, err)
	}
	template := newTemplate(RoleStudio, studio, lifetime)
	addOrigin(template, originUnixMs)
	return signCertificate(template, key, c.issuer)
}

// GetAuthorityID returns a short identifier of the consortium's authority.
func (c *Credentials) GetAuthorityID() string {
	return formatAuthorityID(hashAuthority(c.authority))
}

func formatAuthorityID(authorityHash []byte) string { return hex.EncodeToString(authorityHash[:8]) }

// GenerateKey returns a new private key. P-256 is the key type that every TLS and gRPC library supports.
func GenerateKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

func newTemplate(role Role, name string, lifetime time.Duration) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{
		Subject:               pkix.Name{OrganizationalUnit: []string{string(role)}, CommonName: name},
		NotBefore:             now.Add(-MaxClockError),
		NotAfter:              now.Add(lifetime),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
}

func (a *Authority) newOperatorTemplate(role Role, name string) *x509.Certificate {
	template := newTemplate(role, name, OperatorLifetime)
	if a.generation > 0 {
		template.Subject.SerialNumber = strconv.FormatUint(a.generation, 10)
	}
	return template
}

func (a *Authority) newNodeTemplate(name, host string) *x509.Certificate {
	template := a.newOperatorTemplate(RoleNode, name)
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	template.DNSNames = []string{ServerName, formatNodeServerName(name)}
	if address := net.ParseIP(host); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = append(template.DNSNames, host)
	}
	return template
}

func formatNodeServerName(name string) string { return name + ".node.sketchmix.internal" }

// generateCertificate returns a new key with its certificate. A nil parent selects a self-signed certificate.
func generateCertificate(template *x509.Certificate, parent *tls.Certificate) (*tls.Certificate, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	return certifyKey(template, key, parent)
}

func certifyKey(template *x509.Certificate, key crypto.Signer, parent *tls.Certificate) (*tls.Certificate, error) {
	if parent == nil {
		parent = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	chain, err := signCertificate(template, key.Public(), parent)
	if err != nil {
		return nil, err
	}
	return newKeyPair(chain, key)
}

// signCertificate returns the new certificate followed by parent's chain, which ends with the authority.
func signCertificate(template *x509.Certificate, publicKey crypto.PublicKey, parent *tls.Certificate) ([][]byte, error) {
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent.Leaf, publicKey, parent.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("sign certificate %q: %w", template.Subject.CommonName, err)
	}
	return append([][]byte{certificate}, parent.Certificate...), nil
}
