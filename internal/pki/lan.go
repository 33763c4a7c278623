package pki

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

const (
	lanKeyFile = "lan.pem"
	// lanLifetime and MaxClockError together stay below the 825 days that Apple's systems accept.
	lanLifetime = 800 * 24 * time.Hour
)

// LANIdentity authenticates an agent within its studio. It is a self-signed certificate that cannot sign others, so a
// browser that trusts it trusts nothing else, and the consortium's authority has no part in it. Workers pin its key,
// which never changes.
type LANIdentity struct{ keyPair *tls.Certificate }

// OpenLANIdentity reads or creates the LAN identity in home. It signs a new certificate for the same key only if the
// stored one is past half of its lifetime or lacks a host of ListLANHosts or extraHosts, because a browser asks again
// about each new certificate.
func OpenLANIdentity(home string, extraHosts ...string) (*LANIdentity, error) {
	path := filepath.Join(GetIdentityDirectory(home), lanKeyFile)
	hosts := slices.Concat(ListLANHosts(), []string{"localhost", "127.0.0.1"}, extraHosts)
	template := newTemplate(roleAgent, "sketchmix agent", lanLifetime)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	keyPair, err := readKeyPair(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		keyPair, err = generateCertificate(template, nil)
	case err != nil:
	case time.Until(keyPair.Leaf.NotAfter) > lanLifetime/2 &&
		!slices.ContainsFunc(hosts, func(host string) bool { return keyPair.Leaf.VerifyHostname(host) != nil }):
		return &LANIdentity{keyPair}, nil
	default:
		keyPair, err = certifyKey(template, keyPair.PrivateKey.(crypto.Signer), nil)
	}
	if err != nil {
		return nil, err
	}
	return &LANIdentity{keyPair}, writeKeyPair(path, keyPair)
}

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9.-]*$`)

// ListLANHosts returns this machine's IPv4 addresses other than loopback, and then its host name. IPv6 addresses are
// omitted because many systems replace them daily.
func ListLANHosts() []string {
	var hosts []string
	addresses, _ := net.InterfaceAddrs() // After an error, the host name remains.
	for _, address := range addresses {
		if network, isIP := address.(*net.IPNet); isIP && network.IP.To4() != nil && network.IP.IsGlobalUnicast() {
			hosts = append(hosts, network.IP.String())
		}
	}
	if name, _ := os.Hostname(); hostNamePattern.MatchString(name) {
		hosts = append(hosts, name)
	}
	return hosts
}

// GetFingerprint returns the SHA-256 of the certificate, as a browser shows it.
func (l *LANIdentity) GetFingerprint() string {
	return fmt.Sprintf("% X", sha256.Sum256(l.keyPair.Leaf.Raw))
}

// GetBrowserTLS returns the configuration of a listener that asks for no client certificate.
func (l *LANIdentity) GetBrowserTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*l.keyPair}}
}

// GetWorkerTLS returns the configuration of the listener for workers. The handshake proves only that the client holds
// its certificate's key: the handler must compare Identity.KeyFingerprint with those of the issued tokens.
func (l *LANIdentity) GetWorkerTLS() *tls.Config {
	config := l.GetBrowserTLS()
	config.ClientAuth, config.SessionTicketsDisabled = tls.RequireAnyClientCert, true
	return config
}

// WorkerToken is a worker's whole credential, so a worker stores nothing. It has the encoding of a Token with the prefix
// "smw1_", the hash of the agent's LAN key and the agent's addresses.
type WorkerToken struct{ token *Token }

// NewWorkerToken returns a random token for the agent at addresses.
func (l *LANIdentity) NewWorkerToken(studio string, addresses []string) WorkerToken {
	seed := make([]byte, seedBytes)
	rand.Read(seed)
	return WorkerToken{&Token{Studio: studio, Addresses: addresses, authorityHash: hashAuthority(l.keyPair.Leaf), seed: seed}}
}

// ParseWorkerToken is ParseToken for a worker's token.
func ParseWorkerToken(text string) (WorkerToken, error) {
	token, err := parseToken(text, workerTokenPrefix, "studio worker add")
	return WorkerToken{token}, err
}

// Encode returns the text of the token, which is a secret.
func (w WorkerToken) Encode() string { return w.token.encodeWithPrefix(workerTokenPrefix) }

// GetAddresses returns the agent's addresses at the time of issue.
func (w WorkerToken) GetAddresses() []string { return w.token.Addresses }

// GetFingerprint returns the fingerprint of the worker's key.
func (w WorkerToken) GetFingerprint() []byte { return w.token.GetFingerprint() }

// GetClientTLS returns the configuration of the worker's connection. It accepts only the agent's key, under any name
// and at any time.
func (w WorkerToken) GetClientTLS() (*tls.Config, error) {
	keyPair, err := certifyKey(newTemplate(roleWorker, w.token.Studio, lanLifetime), w.token.deriveKey(), nil)
	if err != nil {
		return nil, err
	}
	verifyPin := func(state tls.ConnectionState) error {
		if !bytes.Equal(hashAuthority(state.PeerCertificates[0]), w.token.authorityHash) {
			return fmt.Errorf("the server is not the agent of %s that issued this token", w.token.Studio)
		}
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*keyPair}, InsecureSkipVerify: true,
		VerifyConnection: verifyPin,
	}, nil
}
