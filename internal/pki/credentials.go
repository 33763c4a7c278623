package pki

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

// The files of an identity directory.
const (
	credentialsFile  = "credentials.pem"
	profileFile      = "profile.json"
	authorityFile    = "authority.pem" // the root certificate, for other programs such as curl and Prometheus
	authorityKeyFile = "authority-key.pem"
	issuerFile       = "issuer.pem"
	revocationFile   = "revocations.der"
	forksFile        = "revocation-forks.der" // the concatenated lists of the latest union, which may since be superseded
)

// ErrNoIdentity reports a home without credentials.
var ErrNoIdentity = errors.New("no identity")

// GetIdentityDirectory returns the directory of a home that holds its keys and profile.
func GetIdentityDirectory(home string) string { return filepath.Join(home, "identity") }

// GetStateDirectory returns the directory of a home that holds its data.
func GetStateDirectory(home string) string { return filepath.Join(home, "state") }

// Credentials are the key, the certificate and the profile of one process. They are safe for concurrent use.
// Credentials that have a home read it again on use, so a change by another process needs no restart.
type Credentials struct {
	authority   *x509.Certificate
	issuer      *tls.Certificate // nil unless the role is RoleNode
	revocations revocationState
	pins        pinState

	mutex   sync.Mutex // guards the fields below
	home    string     // empty until Save
	keyPair *tls.Certificate
	// parsedFile spares each handshake from parsing an unchanged file.
	parsedFile []byte
	profile    Profile
}

// NewCredentials returns credentials without a home. chain must certify key and end with the authority.
func NewCredentials(chain [][]byte, key crypto.Signer) (*Credentials, error) {
	keyPair, err := newKeyPair(chain, key)
	if err != nil {
		return nil, err
	}
	authority, err := x509.ParseCertificate(chain[len(chain)-1])
	return &Credentials{authority: authority, keyPair: keyPair}, err
}

// OpenCredentials reads the identity directory of home.
func OpenCredentials(home string) (*Credentials, error) {
	credentials, err := ReadCertificates(home)
	if err != nil {
		return nil, err
	}
	if credentials.profile, err = readProfile(home); err != nil {
		return nil, err
	}
	if credentials.GetIdentity().Role == RoleNode {
		if credentials.issuer, err = readKeyPair(filepath.Join(GetIdentityDirectory(home), issuerFile)); err != nil {
			return nil, err
		}
	}
	credentials.home = home
	return credentials, nil
}

// ReadCertificates returns the key pair and the revocation list in home, as credentials without a profile or a home.
func ReadCertificates(home string) (*Credentials, error) {
	keyPair, err := readKeyPair(filepath.Join(GetIdentityDirectory(home), credentialsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil,
			fmt.Errorf("home %q has %w: pass the --home that `sketchmix cluster init` or `sketchmix studio join` created",
				home, ErrNoIdentity)
	} else if err != nil {
		return nil, err
	}
	credentials, err := NewCredentials(keyPair.Certificate, keyPair.PrivateKey.(crypto.Signer))
	if err != nil {
		return nil, err
	}
	if err := credentials.readRevocationList(home); err != nil {
		return nil, err
	}
	return credentials, nil
}

// OpenRoleCredentials is OpenCredentials for a command that needs the given role.
func OpenRoleCredentials(home string, role Role) (*Credentials, error) {
	credentials, err := OpenCredentials(home)
	if err != nil {
		return nil, err
	}
	if identity := credentials.GetIdentity(); identity.Role != role {
		return nil, fmt.Errorf("home %q belongs to %s %q: pass a --home with role %q", home, identity.Role, identity.Name, role)
	}
	return credentials, nil
}

// Save writes the credentials and profile into home. The key is written last, so an interrupted first Save leaves
// a home with ErrNoIdentity.
func (c *Credentials) Save(home string, profile Profile) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	directory := GetIdentityDirectory(home)
	if err := atomicfile.CreateDirectory(directory, 0o700); err != nil {
		return err
	}
	err := errors.Join(writeProfile(home, profile), c.writeRevocationList(home),
		atomicfile.WriteFile(filepath.Join(directory, authorityFile), encodeChain(c.authority.Raw)))
	if err == nil && c.issuer != nil {
		err = writeKeyPair(filepath.Join(directory, issuerFile), c.issuer)
	}
	if err != nil {
		return err
	}
	c.home, c.profile = home, profile
	return writeKeyPair(filepath.Join(directory, credentialsFile), c.keyPair)
}

// GetIdentity returns the subject of the certificate.
func (c *Credentials) GetIdentity() Identity { return parseIdentity(c.loadKeyPair().Leaf) }

// GetCertificate returns the DER-encoded certificate.
func (c *Credentials) GetCertificate() []byte { return c.loadKeyPair().Leaf.Raw }

// GetExpiry returns the end of the certificate's validity.
func (c *Credentials) GetExpiry() time.Time { return c.loadKeyPair().Leaf.NotAfter }

// GetRenewalTime returns the time at which two thirds of the certificate's lifetime have passed. A certificate
// that a wrong clock has dated in the future is due at once.
func (c *Credentials) GetRenewalTime() time.Time {
	leaf := c.loadKeyPair().Leaf
	if CheckValidityStart(leaf) != nil {
		return time.Time{}
	}
	return leaf.NotAfter.Add(-leaf.NotAfter.Sub(leaf.NotBefore.Add(MaxClockError)) / 3)
}

// CheckValidityStart refuses a certificate that is not valid yet, which would lock its holder out.
func CheckValidityStart(certificate *x509.Certificate) error {
	if time.Now().Before(certificate.NotBefore) {
		return fmt.Errorf("the certificate is not valid before %s: the issuer's clock is ahead, or the holder's is behind",
			certificate.NotBefore.Format(time.DateOnly))
	}
	return nil
}

// InstallCertificate replaces the certificate with one for the same key, subject and authority. New connections use
// it; established connections continue.
func (c *Credentials) InstallCertificate(chain [][]byte) error {
	current := c.loadKeyPair()
	keyPair, err := newKeyPair(chain, current.PrivateKey)
	if err != nil {
		return fmt.Errorf("renewed certificate: %w", err)
	}
	renewed, expected := parseIdentity(keyPair.Leaf), parseIdentity(current.Leaf)
	if renewed.Role != expected.Role || renewed.Name != expected.Name {
		return fmt.Errorf("renewed certificate has subject %q, expected %q", keyPair.Leaf.Subject, current.Leaf.Subject)
	}
	if err := errors.Join(CheckValidityStart(keyPair.Leaf), c.GetRevocationList().CheckIdentity(renewed)); err != nil {
		return fmt.Errorf("renewed certificate: %w", err)
	}
	certificates, err := parseChain(chain)
	if err != nil {
		return err
	}
	if !hasAuthority(keyPair, c.authority) {
		return errors.New("renewed certificate belongs to another authority")
	}
	if err := verifyChain(certificates, c.authority, keyPair.Leaf.NotAfter); err != nil {
		return fmt.Errorf("renewed certificate: %w", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.home != "" {
		if err := writeKeyPair(filepath.Join(GetIdentityDirectory(c.home), credentialsFile), keyPair); err != nil {
			return err
		}
	}
	c.keyPair, c.parsedFile = keyPair, nil
	return nil
}

// loadKeyPair returns the key pair in the home, or the previous one while that file is unreadable.
func (c *Credentials) loadKeyPair() *tls.Certificate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.home != "" {
		path := filepath.Join(GetIdentityDirectory(c.home), credentialsFile)
		if encoded, err := os.ReadFile(path); err == nil && !bytes.Equal(encoded, c.parsedFile) {
			if keyPair, err := parseKeyPair(path, encoded); err == nil && hasAuthority(keyPair, c.authority) {
				c.keyPair, c.parsedFile = keyPair, encoded
			}
		}
	}
	return c.keyPair
}
