package pki

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

const (
	lanKeyFile = "lan.pem"
	// lanKeyCopyFile replaces a lost lanKeyFile. Its leading dot keeps it out of backups.
	lanKeyCopyFile = ".lan-copy.pem"
	// lanLifetime and MaxClockError together stay below the 825 days that Apple's systems accept.
	lanLifetime = 800 * 24 * time.Hour
	// maxLANAddressCount bounds the earlier addresses that a certificate keeps.
	maxLANAddressCount = 64
)

// LANIdentity authenticates an agent within its studio. It is a self-signed certificate that cannot sign others, so a
// browser that trusts it trusts nothing else, and the consortium's authority has no part in it. Workers pin its key,
// which never changes. SelectLatest gives its successor after the removal of a home.
type LANIdentity struct {
	path string
	// extraHosts are in every certificate.
	extraHosts []string
	// rotatedIdentities holds the results of SelectLatest by seed.
	rotatedIdentities sync.Map

	mutex   sync.Mutex // guards keyPair and the file at path
	keyPair *tls.Certificate
}

// OpenLANIdentity reads or creates the LAN identity in home, with a certificate for ListLANHosts and extraHosts.
func OpenLANIdentity(home string, extraHosts ...string) (*LANIdentity, error) {
	identity := &LANIdentity{path: filepath.Join(GetIdentityDirectory(home), lanKeyFile), extraHosts: extraHosts}
	var err error
	if identity.keyPair, err = readKeyPair(identity.path); errors.Is(err, fs.ErrNotExist) {
		if identity.keyPair, err = readKeyPair(identity.getCopyPath()); err == nil {
			err = writeKeyPair(identity.path, identity.keyPair)
		} else {
			identity.keyPair, err = generateCertificate(newLANTemplate(nil), nil)
		}
	}
	if err != nil {
		return nil, err
	} else if err := identity.updateCertificate(ListLANHosts()); err != nil {
		return identity, err
	}
	identity.updateCopy()
	return identity, nil
}

// RemoveLANIdentity ends the LAN key of home. The copy is first, so that an interruption cannot make the removal look like a loss.
func RemoveLANIdentity(home string) error {
	for _, name := range []string{rotatedKeyFile, lanKeyCopyFile} {
		if err := atomicfile.RemoveAll(filepath.Join(GetIdentityDirectory(home), name)); err != nil {
			return err
		}
	}
	return atomicfile.RemoveAll(GetLANKeyPath(home))
}

func (l *LANIdentity) getCopyPath() string {
	return filepath.Join(filepath.Dir(l.path), lanKeyCopyFile)
}

// updateCopy ignores a write error, because a full disk must not close the listeners. The next OpenLANIdentity tries again.
func (l *LANIdentity) updateCopy() {
	if copied, err := readKeyPair(l.getCopyPath()); err != nil || !copied.Leaf.Equal(l.keyPair.Leaf) {
		_ = writeKeyPair(l.getCopyPath(), l.keyPair)
	}
}

func newLANTemplate(hosts []string) *x509.Certificate {
	template := newTemplate(roleAgent, "sketchmix agent", lanLifetime)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for index, host := range hosts {
		if slices.Index(hosts, host) < index {
			continue
		}
		if address := net.ParseIP(host); address == nil {
			template.DNSNames = append(template.DNSNames, host)
		} else if len(template.IPAddresses) < maxLANAddressCount {
			template.IPAddresses = append(template.IPAddresses, address)
		}
	}
	return template
}

// updateCertificate signs a new certificate for the same key only if the present one lacks one of hosts, is not valid yet or is past
// half of its lifetime, because a browser asks again about each new one. It keeps the earlier hosts, to which a laptop returns.
func (l *LANIdentity) updateCertificate(hosts []string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	present := l.keyPair.Leaf
	hosts = slices.Concat([]string{"localhost", "127.0.0.1"}, l.extraHosts, hosts)
	if time.Now().After(present.NotBefore) && time.Until(present.NotAfter) > lanLifetime/2 &&
		!slices.ContainsFunc(hosts, func(host string) bool { return present.VerifyHostname(host) != nil }) {
		return nil
	}
	for _, address := range present.IPAddresses {
		hosts = append(hosts, address.String())
	}
	keyPair, err := certifyKey(newLANTemplate(append(hosts, present.DNSNames...)), l.keyPair.PrivateKey.(crypto.Signer), nil)
	if err != nil {
		return err
	}
	l.keyPair = keyPair
	return writeKeyPair(l.path, keyPair)
}

func (l *LANIdentity) getKeyPair() *tls.Certificate {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.keyPair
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

// GetFingerprint returns the SHA-256 of the certificate, as a browser shows it at any of ListLANHosts.
func (l *LANIdentity) GetFingerprint() string {
	_ = l.updateCertificate(ListLANHosts()) // A certificate that cannot be stored still serves until the next start.
	return fmt.Sprintf("% X", sha256.Sum256(l.getKeyPair().Leaf.Raw))
}

// GetBrowserTLS returns the configuration of a listener that asks for no client certificate. Its certificate follows changes of the
// machine's addresses and clock.
func (l *LANIdentity) GetBrowserTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		var hosts []string
		if local, isTCP := hello.Conn.LocalAddr().(*net.TCPAddr); isTCP && local.IP.To4() != nil {
			hosts = []string{local.IP.String()}
		}
		_ = l.updateCertificate(hosts) // as in GetFingerprint
		return l.getKeyPair(), nil
	}}
}

// GetWorkerTLS returns the configuration of the listener for workers. The handshake proves only that the client holds
// its certificate's key: the handler must compare Identity.KeyFingerprint with those of the issued tokens.
func (l *LANIdentity) GetWorkerTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*l.getKeyPair()},
		ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
	}
}

// WorkerToken is a worker's whole credential, so a worker stores nothing. It has the encoding of a Token with the prefix
// "smw1_", the hash of the agent's LAN key and the agent's addresses.
type WorkerToken struct{ token *Token }

// NewWorkerToken returns a random token for the agent at addresses.
func (l *LANIdentity) NewWorkerToken(studio string, addresses []string) WorkerToken {
	seed := make([]byte, seedBytes)
	rand.Read(seed)
	return WorkerToken{&Token{Studio: studio, Addresses: addresses, authorityHash: hashAuthority(l.getKeyPair().Leaf), seed: seed}}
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
		VerifyConnection: verifyPin, ServerName: hex.EncodeToString(w.token.authorityHash),
	}, nil
}
