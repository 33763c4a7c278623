package pki

// A removed home keeps the LAN key, which every worker's token pins. So a running worker also learns of a key that only the remaining
// homes have, and asks for it by its pin as the TLS server name.

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
)

// FormatRotatedKeyPin returns the pin of the Ed25519 key with seed.
func FormatRotatedKeyPin(seed []byte) string {
	publicKey, _ := x509.MarshalPKIXPublicKey(ed25519.NewKeyFromSeed(seed).Public()) // It cannot fail for Ed25519.
	return hex.EncodeToString(HashPublicKey(publicKey)[:authorityHashBytes])
}

// AddRotatedKeys makes config, a result of GetWorkerTLS, prove the key of listSeeds that a client names.
func AddRotatedKeys(config *tls.Config, listSeeds func() [][]byte) {
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		for _, seed := range listSeeds() {
			if hello.ServerName == FormatRotatedKeyPin(seed) {
				return certifyKey(newLANTemplate(nil), ed25519.NewKeyFromSeed(seed), nil)
			}
		}
		return &config.Certificates[0], nil
	}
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
