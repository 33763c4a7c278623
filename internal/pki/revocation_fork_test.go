package pki

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func signRevocations(t *testing.T, authority *Authority, list RevocationList, role Role, names ...string) RevocationList {
	for _, name := range names {
		var err error
		list, err = authority.SignRevocation(list, Revocation{Role: role, Name: name})
		require.NoError(t, err)
	}
	return list
}

func TestForkedListsAreEnforcedStoredAndSentUntilOneIncludesThem(t *testing.T) {
	for _, isLongerFirst := range []bool{false, true} {
		f, home := newFixture(t), t.TempDir()
		require.NoError(t, f.admin.Save(home, Profile{}))
		longer := signRevocations(t, f.authority, RevocationList{}, RoleMonitor, "a", "b")
		lists := []RevocationList{signRevocations(t, f.authority, RevocationList{}, RoleMonitor, "c"), longer}
		if isLongerFirst {
			lists[0], lists[1] = lists[1], lists[0]
		}
		for _, list := range lists {
			require.NoError(t, f.admin.InstallRevocationList(list.Signed))
		}
		restarted, err := OpenCredentials(home)
		require.NoError(t, err)
		chain := restarted.loadHandshakeKeyPair().Certificate
		require.Equal(t, longer.Signed, chain[1], "release 178d49d reads only the first list")
		_, clientErr, serverErr := runHandshake(t, restarted.GetClientTLS(), f.node.GetServerTLS())
		require.NoError(t, clientErr)
		require.NoError(t, serverErr)

		successor := signRevocations(t, f.authority, f.node.GetRevocationList(), RoleMonitor, "d")
		for _, name := range []string{"a", "b", "c"} {
			identity := Identity{Role: RoleMonitor, Name: name, KeyFingerprint: []byte("key")}
			require.ErrorIs(t, f.node.GetRevocationList().CheckIdentity(identity), ErrRevoked)
			require.ErrorIs(t, successor.CheckIdentity(identity), ErrRevoked)
		}
		require.NoError(t, restarted.InstallRevocationList(successor.Signed))
		restarted, err = OpenCredentials(home)
		require.NoError(t, err)
		require.Len(t, restarted.loadHandshakeKeyPair().Certificate, len(chain)-1)
	}
}

func TestNodeEntryOfAnOlderForkClosesConnections(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.admin.InstallRevocationList(signRevocations(t, f.authority, RevocationList{}, RoleMonitor, "a", "b").Signed))
	near, far := net.Pipe()
	defer f.admin.CloseOnNodeRevocation(near).Close()
	require.NoError(t, f.admin.InstallRevocationList(signRevocations(t, f.authority, RevocationList{}, RoleNode, "node-1").Signed))
	require.ErrorIs(t, f.admin.GetRevocationList().CheckIdentity(f.node.GetIdentity()), ErrRevoked)
	require.ErrorIs(t, far.SetDeadline(f.node.GetExpiry()), io.ErrClosedPipe)
}

func TestListOfAReplacedClusterRevokesNoNodeOfTheRestoredOne(t *testing.T) {
	f := newFixture(t)
	restored, err := f.authority.SignRestore(RevocationList{})
	require.NoError(t, err)
	successor, err := f.authority.IssueNode("node-1", "127.0.0.1")
	require.NoError(t, err)
	replaced := signRevocations(t, f.authority, RevocationList{Sequence: restored.Sequence}, RoleNode, "node-1")
	replaced = signRevocations(t, f.authority, replaced, RoleAdmin, "admin")
	for _, list := range []RevocationList{replaced, restored, replaced} {
		require.NoError(t, successor.InstallRevocationList(list.Signed))
	}
	require.NoError(t, successor.CheckOwnRevocation())
	require.ErrorIs(t, successor.GetRevocationList().CheckIdentity(f.admin.GetIdentity()), ErrRevoked)
}
