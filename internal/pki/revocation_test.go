package pki

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakeSpreadsRevocationsAndRefusesTheRevokedNode(t *testing.T) {
	f, home := newFixture(t), t.TempDir()
	stolen, err := f.authority.IssueNode("node-2", "127.0.0.1")
	require.NoError(t, err)
	studio := f.issueWithParent(t, newTemplate(RoleStudio, "a", time.Hour), f.node.issuer)
	require.NoError(t, studio.Save(home, Profile{}))
	near, far := net.Pipe()
	defer studio.CloseOnNodeRevocation(near).Close()
	list, err := f.authority.SignRevocation(RevocationList{}, Revocation{Role: RoleNode, Name: "node-2"})
	require.NoError(t, err)
	require.NoError(t, f.admin.InstallRevocationList(list.Signed))

	for _, client := range []*Credentials{f.admin, studio} {
		_, clientErr, serverErr := runHandshake(t, client.GetClientTLS(), f.node.GetServerTLS())
		require.NoError(t, clientErr)
		require.NoError(t, serverErr)
	}
	_, err = far.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF, "the established connection ends")
	restarted, err := OpenCredentials(home)
	require.NoError(t, err)
	_, err, _ = runHandshake(t, restarted.GetClientTLS(), stolen.GetServerTLS())
	require.ErrorIs(t, err, ErrRevoked)
	_, err, _ = runHandshake(t, f.admin.GetExpiredNodeClientTLS("node-2"), stolen.GetServerTLS())
	require.ErrorIs(t, err, ErrRevoked, "a revoked key is not renewed")
	_, _, err = runHandshake(t, stolen.GetClientTLS(), f.node.GetServerTLS())
	require.ErrorIs(t, err, ErrRevoked)
}

func TestOnlyANewerListOfTheAuthorityIsAdopted(t *testing.T) {
	f := newFixture(t)
	entry := Revocation{Role: RoleAdmin, Name: "admin"}
	for _, signer := range []*Authority{newFixture(t).authority, {root: f.node.issuer}} {
		forged, err := signer.SignRevocation(RevocationList{}, entry)
		require.NoError(t, err)
		require.ErrorContains(t, f.node.InstallRevocationList(forged.Signed), "is not signed by")
	}
	restored, err := f.authority.SignRestore(RevocationList{})
	require.NoError(t, err)
	replaced, err := f.authority.SignRevocation(RevocationList{Sequence: restored.Sequence}, entry)
	require.NoError(t, err)
	for _, list := range []RevocationList{replaced, restored, replaced} {
		require.NoError(t, f.node.InstallRevocationList(list.Signed))
	}
	require.Equal(t, restored.Signed, f.node.GetRevocationList().Signed)
	require.ErrorIs(t, f.node.CheckOwnRevocation(), ErrRevoked)
	successor, err := f.authority.IssueNode("node-1", "127.0.0.1")
	require.NoError(t, err)
	require.NoError(t, restored.CheckIdentity(successor.GetIdentity()))
}

func TestCertificateThatIsNotValidYetIsRefusedAndDueForRenewal(t *testing.T) {
	f := newFixture(t)
	template := newTemplate(RoleStudio, "a", StudioLifetime)
	studio := f.issueWithParent(t, template, f.node.issuer)
	template.NotBefore = template.NotBefore.AddDate(0, 0, 30)
	chain, err := signCertificate(template, studio.keyPair.Leaf.PublicKey, f.node.issuer)
	require.NoError(t, err)
	require.ErrorContains(t, studio.InstallCertificate(chain), "the issuer's clock is ahead")
	require.True(t, f.issueWithParent(t, template, f.node.issuer).GetRenewalTime().Before(time.Now()))
}

func TestEncryptedStreamOpensOnlyWithTheAuthorityOrItsWriter(t *testing.T) {
	f, nodeHome, adminHome := newFixture(t), t.TempDir(), t.TempDir()
	require.NoError(t, f.node.Save(nodeHome, Profile{}))
	require.NoError(t, f.admin.Save(adminHome, Profile{}))
	var encrypted bytes.Buffer
	writer, err := f.node.EncryptStream(&encrypted)
	require.NoError(t, err)
	_, err = io.WriteString(writer, "plain text")
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NotContains(t, encrypted.String(), "plain text")
	_, err = DecryptStream(adminHome, bytes.NewReader(encrypted.Bytes()))
	require.ErrorContains(t, err, "has no key for it")

	require.NoError(t, f.authority.Save(adminHome))
	for _, home := range []string{nodeHome, adminHome} {
		reader, err := DecryptStream(home, bytes.NewReader(encrypted.Bytes()))
		require.NoError(t, err)
		decrypted, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, "plain text", string(decrypted))
	}
}

func TestRevocationKeepsOnlyAnUncoveredExpiredPeerConnected(t *testing.T) {
	f := newFixture(t)
	openSocket := func(name string, lifetime time.Duration) (far net.Conn) {
		near, far := net.Pipe()
		socket := f.node.CloseOnNodeRevocation(near).(*revocableSocket)
		t.Cleanup(func() { _ = socket.Close() })
		socket.SetPeerCertificate(f.issueWithParent(t, newTemplate(RoleNode, name, lifetime), f.authority.root).loadKeyPair().Leaf)
		return far
	}
	expired, revoked, valid := openSocket("node-2", -time.Hour), openSocket("node-3", -time.Hour), openSocket("node-4", time.Hour)
	require.NoError(t, f.node.InstallRevocationList(signRevocations(t, f.authority, RevocationList{}, RoleNode, "node-3").Signed))
	require.NoError(t, expired.SetDeadline(time.Time{}))
	require.ErrorIs(t, revoked.SetDeadline(time.Time{}), io.ErrClosedPipe)
	require.ErrorIs(t, valid.SetDeadline(time.Time{}), io.ErrClosedPipe, "the next handshake spreads the list")
}
