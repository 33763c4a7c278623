package pki

// A removed home keeps the LAN key, which every earlier token pins. So each removal gives a further key that only the remaining homes
// have. Browsers and new tokens get the latest one, a running worker learns of it, and a client asks for it by its pin as the TLS server name.

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"path/filepath"
)

// rotatedKeyFile caches the browsers' certificate of the latest rotated key. Its leading dot keeps it out of backups.
const rotatedKeyFile = ".lan-rotated.pem"

// deriveRotatedKey depends on the LAN key, so that a join ends the rotated keys too. Browsers accept no Ed25519 key.
func (l *LANIdentity) deriveRotatedKey(seed []byte) (*ecdsa.PrivateKey, error) {
	secret, err := x509.MarshalPKCS8PrivateKey(l.getKeyPair().PrivateKey)
	if err != nil {
		return nil, err
	}
	mac := hmac.New(sha256.New, secret)
	mac.Write(seed)
	scalar := mac.Sum(nil)
	scalar[0] &= 0x7f // The scalar must be below the order of the group.
	return ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
}

// SelectLatest returns the identity of the last of seeds, which has one element for each removed home, or l if there is none.
func (l *LANIdentity) SelectLatest(seeds [][]byte) (*LANIdentity, error) {
	if len(seeds) == 0 {
		return l, nil
	}
	seed := seeds[len(seeds)-1]
	if cached, isCached := l.rotatedIdentities.Load(string(seed)); isCached {
		return cached.(*LANIdentity), nil
	}
	key, err := l.deriveRotatedKey(seed)
	if err != nil {
		return nil, err
	}
	rotated := &LANIdentity{path: filepath.Join(filepath.Dir(l.path), rotatedKeyFile), extraHosts: l.extraHosts}
	if rotated.keyPair, err = readKeyPair(rotated.path); err != nil || !key.Equal(rotated.keyPair.PrivateKey) {
		if rotated.keyPair, err = certifyKey(newLANTemplate(nil), key, nil); err != nil {
			return nil, err
		}
	}
	cached, _ := l.rotatedIdentities.LoadOrStore(string(seed), rotated)
	return cached.(*LANIdentity), nil
}

// FormatPin returns the TLS server name by which a client asks for the key of l.
func (l *LANIdentity) FormatPin() string {
	return hex.EncodeToString(hashAuthority(l.getKeyPair().Leaf))
}

// SelectCertificate returns that of the rotated key with pin, or else that of l.
func (l *LANIdentity) SelectCertificate(pin string, seeds [][]byte) (*tls.Certificate, error) {
	for index := range seeds {
		if rotated, err := l.SelectLatest(seeds[:index+1]); err != nil {
			return nil, err
		} else if rotated.FormatPin() == pin {
			return rotated.getKeyPair(), nil
		}
	}
	return l.getKeyPair(), nil
}

// CertifyHomeKey returns a certificate of the worker port for the key with which home connects to the coordinator.
func CertifyHomeKey(home string) (*tls.Certificate, error) {
	credentials, err := OpenRoleCredentials(home, RoleStudio)
	if err != nil {
		return nil, err
	}
	return certifyKey(newLANTemplate(nil), credentials.loadKeyPair().PrivateKey.(crypto.Signer), nil)
}

// RequireRotatedKey returns a copy of config, a result of WorkerToken.GetClientTLS, that accepts only the key with pin.
func RequireRotatedKey(config *tls.Config, pin string) *tls.Config {
	config = config.Clone()
	config.ServerName = pin
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if hex.EncodeToString(hashAuthority(state.PeerCertificates[0])) != pin {
			return errors.New("the server is a removed home, or was restored from before a `studio standby remove`; " +
				"if it is the studio's agent, restart this worker")
		}
		return nil
	}
	return config
}
