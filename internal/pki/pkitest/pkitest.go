// Package pkitest provides an in-memory authority for tests.
package pkitest

import (
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
)

// Authority issues credentials with a new key on every call. Use their GetServerTLS, GetClientTLS, GetNodeClientTLS
// and GetIdentity methods.
type Authority struct {
	t      testing.TB
	root   *pki.Authority
	issuer *pki.Credentials
}

// NewAuthority returns a new authority.
func NewAuthority(t testing.TB) *Authority {
	t.Helper()
	root, err := pki.NewAuthority()
	require.NoError(t, err)
	authority := &Authority{t: t, root: root}
	authority.issuer = authority.IssueNode("issuer")
	return authority
}

// IssueNode returns the credentials of a node on 127.0.0.1.
func (a *Authority) IssueNode(name string) *pki.Credentials {
	a.t.Helper()
	credentials, err := a.root.IssueNode(name, "127.0.0.1")
	require.NoError(a.t, err)
	return credentials
}

// IssueAdmin returns the credentials of an administrator.
func (a *Authority) IssueAdmin() *pki.Credentials {
	a.t.Helper()
	credentials, err := a.root.IssueClient(pki.RoleAdmin, "admin")
	require.NoError(a.t, err)
	return credentials
}

// IssueStudio returns the credentials of a studio. A coordinator accepts them once their key fingerprint is enrolled.
func (a *Authority) IssueStudio(studio string) *pki.Credentials {
	a.t.Helper()
	key, err := pki.GenerateKey()
	require.NoError(a.t, err)
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(a.t, err)
	chain, err := a.issuer.IssueStudio(studio, publicKey, pki.StudioLifetime, 0)
	require.NoError(a.t, err)
	credentials, err := pki.NewCredentials(chain, key)
	require.NoError(a.t, err)
	return credentials
}
