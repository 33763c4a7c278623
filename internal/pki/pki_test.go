package pki

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type fixture struct {
	authority   *Authority
	node, admin *Credentials
}

func newFixture(t *testing.T) fixture {
	authority, err := NewAuthority()
	require.NoError(t, err)
	node, err := authority.IssueNode("node-1", "127.0.0.1")
	require.NoError(t, err)
	admin, err := authority.IssueClient(RoleAdmin, "admin")
	require.NoError(t, err)
	return fixture{authority, node, admin}
}

// issueWithParent returns credentials that state any role under any parent, which the exported API does not permit.
func (f fixture) issueWithParent(t *testing.T, template *x509.Certificate, parent *tls.Certificate) *Credentials {
	keyPair, err := generateCertificate(template, parent)
	require.NoError(t, err)
	return &Credentials{authority: f.authority.root.Leaf, keyPair: keyPair}
}

// runHandshake returns the client's identity as the server sees it, and the error of each side.
func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (identity Identity, clientErr, serverErr error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	require.NoError(t, err)
	clientResult := make(chan error)
	go func() { clientResult <- tls.Client(clientSocket, clientConfig).Handshake() }()
	server := tls.Server(serverSocket, serverConfig)
	if serverErr = server.Handshake(); serverErr == nil {
		state := server.ConnectionState()
		identity, serverErr = GetIdentity(&state)
	}
	require.NoError(t, serverSocket.Close())
	return identity, <-clientResult, serverErr
}

func TestRoleIsAcceptedOnlyAtItsPositionInTheChain(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	parents := map[string]*tls.Certificate{
		"authority": f.authority.root, "issuer": f.node.issuer, "node": f.node.keyPair, "self": nil,
		"other authority": other.authority.root, "other issuer": other.node.issuer,
	}
	for role, expectedParent := range map[Role]string{
		RoleAdmin: "authority", RoleMonitor: "authority", RoleNode: "authority", RoleStudio: "issuer", roleIssuer: "", "": "",
	} {
		for parentName, parent := range parents {
			client := f.issueWithParent(t, newTemplate(role, "subject", time.Hour), parent)
			identity, _, err := runHandshake(t, client.GetClientTLS(), f.node.GetServerTLS())
			if parentName != expectedParent {
				require.Error(t, err, "role %q signed by %s", role, parentName)
				continue
			}
			require.NoError(t, err, "role %q", role)
			require.Equal(t, client.GetIdentity(), identity)
		}
	}
}

func TestClientsAcceptOnlyNodesOfTheirAuthority(t *testing.T) {
	f := newFixture(t)
	tokenConfig, err := f.admin.NewToken("studio-01", nil).GetClientTLS()
	require.NoError(t, err)
	servers := map[string]*Credentials{
		"administrator":       f.admin,
		"other authority":     newFixture(t).node,
		"signed by an issuer": f.issueWithParent(t, f.authority.newNodeTemplate("node-1", "127.0.0.1"), f.node.issuer),
	}
	for _, config := range []*tls.Config{
		f.admin.GetClientTLS(), f.admin.GetNodeClientTLS("node-1"), f.admin.GetExpiredNodeClientTLS("node-1"), tokenConfig,
	} {
		_, clientErr, serverErr := runHandshake(t, config, f.node.GetServerTLS())
		require.NoError(t, clientErr)
		require.NoError(t, serverErr)
		for name, server := range servers {
			_, clientErr, _ = runHandshake(t, config, server.GetServerTLS())
			require.ErrorAs(t, clientErr, new(*tls.CertificateVerificationError), name)
		}
	}
	_, err, _ = runHandshake(t, f.admin.GetNodeClientTLS("node-2"), f.node.GetServerTLS())
	require.ErrorContains(t, err, "node-2")
}

func TestServerRequiresTLS13AndAClientCertificate(t *testing.T) {
	f := newFixture(t)
	outdated, anonymous := f.admin.GetClientTLS(), f.admin.GetClientTLS()
	outdated.MinVersion, outdated.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	anonymous.GetClientCertificate = nil
	for _, config := range []*tls.Config{outdated, anonymous} {
		_, _, err := runHandshake(t, config, f.node.GetServerTLS())
		require.Error(t, err)
	}
}

func TestExpiredNodeCertificateIsRenewedWithoutARestart(t *testing.T) {
	var f fixture
	issueTime := time.Now().Add(-OperatorLifetime - time.Hour)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(issueTime))
		f = newFixture(t)
	})
	serverConfig := f.node.GetServerTLS()
	_, _, err := runHandshake(t, f.admin.GetExpiredNodeClientTLS("node-1"), serverConfig)
	require.ErrorContains(t, err, "expired", "the administrator's certificate")
	admin, err := f.authority.IssueClient(RoleAdmin, "admin")
	require.NoError(t, err)
	_, err, _ = runHandshake(t, admin.GetClientTLS(), serverConfig)
	require.ErrorContains(t, err, "expired")
	_, _, err = runHandshake(t, admin.GetExpiredNodeClientTLS("node-1"), serverConfig)
	require.NoError(t, err)

	chain, err := f.authority.RenewNode("node-1", "127.0.0.1", f.node.keyPair.Leaf.PublicKey)
	require.NoError(t, err)
	require.NoError(t, f.node.InstallCertificate(chain))
	_, _, err = runHandshake(t, admin.GetClientTLS(), serverConfig)
	require.NoError(t, err)
}

func TestInstallCertificateRefusesAnotherKeySubjectOrAuthority(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	original, publicKey := f.node.GetCertificate(), f.node.keyPair.Leaf.PublicKey
	otherSubject, err := f.authority.RenewNode("node-2", "127.0.0.1", publicKey)
	require.NoError(t, err)
	otherAuthority, err := other.authority.RenewNode("node-1", "127.0.0.1", publicKey)
	require.NoError(t, err)
	otherKey, err := f.authority.RenewNode("node-1", "127.0.0.1", other.node.keyPair.Leaf.PublicKey)
	require.NoError(t, err)
	for _, chain := range [][][]byte{nil, otherSubject, otherAuthority, otherKey, {otherAuthority[0], otherKey[1]}} {
		require.Error(t, f.node.InstallCertificate(chain))
	}
	require.Equal(t, original, f.node.GetCertificate())
}

func TestCredentialsFollowTheirHome(t *testing.T) {
	f, home := newFixture(t), t.TempDir()
	_, err := OpenCredentials(home)
	require.ErrorIs(t, err, ErrNoIdentity)
	require.NoError(t, f.admin.Save(home, Profile{Addresses: []string{"127.0.0.1:1"}}))
	opened, err := OpenRoleCredentials(home, RoleAdmin)
	require.NoError(t, err)
	_, err = OpenRoleCredentials(home, RoleStudio)
	require.ErrorContains(t, err, `belongs to admin "admin"`)

	config := opened.GetClientTLS()
	replacement, err := f.authority.IssueClient(RoleAdmin, "admin")
	require.NoError(t, err)
	require.NoError(t, replacement.Save(home, Profile{Addresses: []string{"127.0.0.1:2"}}))
	identity, _, err := runHandshake(t, config, f.node.GetServerTLS())
	require.NoError(t, err)
	require.Equal(t, replacement.GetIdentity(), identity)
	require.Equal(t, []string{"127.0.0.1:2"}, opened.GetAddresses())

	info, err := os.Stat(filepath.Join(GetIdentityDirectory(home), credentialsFile))
	require.NoError(t, err)
	if runtime.GOOS != "windows" {
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
	require.NoError(t,
		os.WriteFile(filepath.Join(GetIdentityDirectory(home), profileFile), []byte(`{"format_version": 4, "nodes": 1}`), 0o600))
	_, err = OpenCredentials(home)
	require.ErrorContains(t, err, "format_version 4")
}

func TestTokenSurvivesMailAndDetectsDamage(t *testing.T) {
	token := newFixture(t).admin.NewToken("studio-07", []string{
		"a.example.org:7400", "b.example.org:7400", "c.example.org:7400",
	})
	text := token.Encode()
	require.Len(t, text, 141)
	for _, variant := range []string{
		text, " " + text + "\r\n", text[:72] + "\r\n " + text[72:], "“" + text + "”.", "`" + text + "`",
	} {
		parsed, err := ParseToken(variant)
		require.NoError(t, err)
		require.Equal(t, token, parsed)
	}
	for length := range len(text) {
		_, err := ParseToken(text[:length])
		require.Error(t, err, "prefix of %d characters", length)
	}
	_, err := ParseToken(text[:20] + strings.Repeat("A", 10) + text[30:])
	require.ErrorContains(t, err, "truncated or mistyped")
}

func TestPrepareKeyIsStablePerToken(t *testing.T) {
	f, home := newFixture(t), t.TempDir()
	token := f.admin.NewToken("studio-07", nil)
	first, err := token.PrepareKey(home)
	require.NoError(t, err)
	repeated, err := token.PrepareKey(home)
	require.NoError(t, err)
	require.Equal(t, first.Public(), repeated.Public())
	next, err := f.admin.NewToken("studio-07", nil).PrepareKey(home)
	require.NoError(t, err)
	require.NotEqual(t, first.Public(), next.Public())
}

func FuzzParseToken(f *testing.F) {
	f.Add((&Token{Studio: "studio-07", Addresses: []string{"a:1"}, authorityHash: make([]byte, authorityHashBytes),
		seed: make([]byte, seedBytes)}).Encode())
	f.Fuzz(func(t *testing.T, text string) {
		if token, err := ParseToken(text); err == nil {
			reparsed, err := ParseToken(token.Encode())
			require.NoError(t, err)
			require.Equal(t, token, reparsed)
		}
	})
}
