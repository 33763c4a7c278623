// Package pki is the consortium's certificate authority, and the identity that each process keeps in its home directory.
//
//	authority (its key is only in the administrator's home)
//	├── administrator, monitor and node certificates
//	└── one issuer per node
//	    └── studio certificates
//
// A certificate states its role in the subject's organizational unit. The handshake accepts a role only at its
// position in this tree, so the issuer key of a node cannot create an administrator or another node. Two roles are
// self-signed and prove only the possession of a key, which the coordinator compares with a replicated fingerprint.
package pki

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strconv"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Role determines which calls a certificate may make.
type Role string

// The roles.
const (
	RoleAdmin Role = "admin"
	// RoleMonitor may only read metrics and health.
	RoleMonitor Role = "monitor"
	RoleNode    Role = "node"
	RoleStudio  Role = "studio"
	// RoleInvitation is self-signed with the key of an invitation token. It may only enroll.
	RoleInvitation Role = "invitation"
	// RoleRenewal is self-signed with a studio's key. It may only request a certificate for that key.
	RoleRenewal Role = "renewal"

	roleAuthority Role = "authority"
	roleIssuer    Role = "issuer"
	// roleRevocationList marks the signed form of a RevocationList.
	roleRevocationList Role = "revocations"
	// roleAgent and roleWorker are self-signed and used only within a studio. See LANIdentity.
	roleAgent  Role = "agent"
	roleWorker Role = "worker"
)

// Identity is the subject of a certificate.
type Identity struct {
	Role Role
	// Name is the studio ID or the node name.
	Name string
	// PublicKey is DER-encoded.
	PublicKey []byte
	// KeyFingerprint is the SHA-256 of PublicKey.
	KeyFingerprint []byte
	// Generation is 0 for a studio. See RevocationList.
	Generation uint64
}

// GetIdentity returns the peer of a connection. state must come from a TLS configuration of this package, because
// these verify the role during the handshake.
func GetIdentity(state *tls.ConnectionState) (Identity, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the connection has no peer certificate")
	}
	return parseIdentity(state.PeerCertificates[0]), nil
}

// GetNodeName returns the name of a connection's peer, or an error if the peer is not a coordinator node.
func GetNodeName(state tls.ConnectionState) (string, error) {
	identity, err := GetIdentity(&state)
	if err != nil {
		return "", err
	}
	if identity.Role != RoleNode {
		return "", fmt.Errorf("certificate %q has role %q, expected %q", identity.Name, identity.Role, RoleNode)
	}
	return identity.Name, nil
}

// HashPublicKey returns the fingerprint of a DER-encoded public key.
func HashPublicKey(publicKey []byte) []byte {
	digest := sha256.Sum256(publicKey)
	return digest[:]
}

// ValidatePublicKey checks that a studio's public key is an ECDSA key in the DER encoding that its certificate will have.
func ValidatePublicKey(publicKey []byte) error {
	key, _ := x509.ParsePKIXPublicKey(publicKey)
	if _, isECDSA := key.(*ecdsa.PublicKey); isECDSA {
		if encoded, _ := x509.MarshalPKIXPublicKey(key); bytes.Equal(encoded, publicKey) {
			return nil
		}
	}
	return errors.New("public_key is not a DER-encoded ECDSA public key")
}

// ValidateName checks the name in a certificate, which has the syntax of a studio ID. parameter names the value in the error.
func ValidateName(parameter, name string) error {
	if apiv1.CheckStudioID(name) != nil {
		return fmt.Errorf("%s %q is invalid: use 1 to 63 characters of a-z, 0-9 and '-', beginning with a letter or digit",
			parameter, name)
	}
	return nil
}

func parseIdentity(certificate *x509.Certificate) Identity {
	publicKey := certificate.RawSubjectPublicKeyInfo
	identity := Identity{Name: certificate.Subject.CommonName, PublicKey: publicKey, KeyFingerprint: HashPublicKey(publicKey)}
	identity.Generation, _ = strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64) // absent in generation 0
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		identity.Role = Role(units[0])
	}
	return identity
}

// AuthorityHolderName is the name of the administrator whose home has the authority's key. No other home is issued that name.
const AuthorityHolderName = "admin"
