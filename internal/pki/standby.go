package pki

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"errors"
	"path/filepath"
)

const standbyTokenPrefix = "sms1_"

// StandbyToken admits one home as a studio's standby. It is a WorkerToken with the prefix "sms1_".
type StandbyToken struct{ WorkerToken }

// ParseStandbyToken is ParseToken for a standby's token.
func ParseStandbyToken(text string) (StandbyToken, error) {
	token, err := parseToken(text, standbyTokenPrefix, "studio standby add")
	return StandbyToken{WorkerToken{token}}, err
}

// Encode returns the text of the token, which is a secret.
func (s StandbyToken) Encode() string { return s.token.encodeWithPrefix(standbyTokenPrefix) }

// GetStudio returns the ID of the studio that has issued the token.
func (s StandbyToken) GetStudio() string { return s.token.Studio }

// PrepareKey is Token.PrepareKey.
func (s StandbyToken) PrepareKey(home string) (crypto.Signer, error) { return s.token.PrepareKey(home) }

// DiscardKey is Token.DiscardKey.
func (s StandbyToken) DiscardKey(home string) error { return s.token.DiscardKey(home) }

// GetLANKeyPath returns the file of the LANIdentity in home. A studio's two homes have the same key.
func GetLANKeyPath(home string) string { return filepath.Join(GetIdentityDirectory(home), lanKeyFile) }

// GetPeerTLS returns the configuration with which a standby connects to its agent's worker port. It proves the key of credentials,
// and accepts only the key of l.
func (l *LANIdentity) GetPeerTLS(credentials *Credentials) *tls.Config {
	expected := hashAuthority(l.getKeyPair().Leaf)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*credentials.loadKeyPair()}, InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !bytes.Equal(hashAuthority(state.PeerCertificates[0]), expected) {
				return errors.New("the server is not this studio's agent")
			}
			return nil
		},
	}
}

// HomeKeySuffix ends the TLS server name of a standby that asks for the key of CertifyHomeKey. No host has such a name.
const HomeKeySuffix = ".home.invalid"

// RequireHomeKey makes config, a result of GetPeerTLS with a server name, accept only the home with keyFingerprint. A removed home has
// the LAN key too. A rotated key would not do, because the standby must be able to repair the agent's lost seeds.
func RequireHomeKey(config *tls.Config, keyFingerprint []byte) {
	config.ServerName += HomeKeySuffix
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !bytes.Equal(parseIdentity(state.PeerCertificates[0]).KeyFingerprint, keyFingerprint) {
			return errors.New("the server is not this studio's agent")
		}
		return nil
	}
}

// GetAuthorityCertificate returns the DER-encoded root certificate.
func (c *Credentials) GetAuthorityCertificate() []byte { return c.authority.Raw }

// NewUncertifiedCredentials returns credentials that serve only for GetRenewalTLS, with which a standby gets its first certificate.
func NewUncertifiedCredentials(studio string, key crypto.Signer, authority []byte) (*Credentials, error) {
	keyPair, err := certifyKey(newTemplate(RoleRenewal, studio, MaxClockError), key, nil)
	if err != nil {
		return nil, err
	}
	return NewCredentials([][]byte{keyPair.Leaf.Raw, authority}, key)
}

// GetEnrollmentFingerprint identifies the studio's latest `studio join` by its key. It is the same in both of a studio's homes.
func (c *Credentials) GetEnrollmentFingerprint() []byte {
	if inherited := c.GetProfile().EnrollmentFingerprint; len(inherited) > 0 {
		return inherited
	}
	return c.GetIdentity().KeyFingerprint
}
