package pki

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/common/generation"
)

type pinFixture struct {
	t         *testing.T
	authority *Authority
	home      string
}

func newPinFixture(t *testing.T) pinFixture {
	authority, err := NewAuthority()
	require.NoError(t, err)
	administrator, err := authority.IssueClient(RoleAdmin, "admin")
	require.NoError(t, err)
	home := t.TempDir()
	require.NoError(t, administrator.Save(home, Profile{}))
	return pinFixture{t, authority, home}
}

// openHome returns the credentials of a new process.
func (f pinFixture) openHome() *Credentials {
	credentials, err := OpenCredentials(f.home)
	require.NoError(f.t, err)
	return credentials
}

func (f pinFixture) connectToNode(name string, epoch uint64) error {
	node, err := f.authority.IssueNode(name, "localhost")
	require.NoError(f.t, err)
	_, err, _ = runHandshake(f.t, f.openHome().GetClientTLS(), node.GetAnnouncingServerTLS(func() Announcement {
		return Announcement{Generation: generation.Generation{Epoch: epoch}}
	}))
	return err
}

func (f pinFixture) requirePin(expectedEpoch uint64, isWitnessExpected bool) (proof []byte) {
	f.t.Helper()
	pinned, isWitness, err := f.openHome().GetPin()
	require.NoError(f.t, err)
	require.Equal(f.t, expectedEpoch, pinned.GetEpoch())
	require.Equal(f.t, isWitnessExpected, isWitness)
	return pinned.GetProof()
}

func TestHomeRefusesEveryGenerationBelowItsPin(t *testing.T) {
	t.Parallel()
	f := newPinFixture(t)
	require.NoError(t, f.connectToNode("node-1", 5))
	require.ErrorIs(t, f.connectToNode("node-2", 4), ErrOutdatedNode)
	require.ErrorIs(t, f.connectToNode("node-2", 0), ErrOutdatedNode)
	f.requirePin(5, false)
	require.NoError(t, f.openHome().MarkAsWitness())
	require.NoError(t, f.connectToNode("node-2", 6))
	proof := f.requirePin(6, true)

	pinned, signerName, err := f.openHome().VerifyPin(proof)
	require.NoError(t, err)
	require.Equal(t, "6.0 node-2", pinned.String()+" "+signerName)
	_, _, err = newPinFixture(t).openHome().VerifyPin(proof)
	require.Error(t, err, "another authority")
	proof[len(proof)-1] ^= 1
	_, _, err = f.openHome().VerifyPin(proof)
	require.Error(t, err, "another signature")
}

func TestPinOfARevokedNodeYieldsAndTheHomeAbstains(t *testing.T) {
	t.Parallel()
	f := newPinFixture(t)
	require.NoError(t, f.openHome().MarkAsWitness())
	require.NoError(t, f.connectToNode("stolen", 1<<40))
	proof := f.requirePin(1<<40, true)
	require.NoError(t, f.openHome().InstallRevocationList(signRevocations(t, f.authority, RevocationList{}, RoleNode, "stolen").Signed))
	f.requirePin(1<<40, true)
	_, _, err := f.openHome().VerifyPin(proof)
	require.ErrorIs(t, err, ErrRevoked)
	require.NoError(t, f.connectToNode("node-1", 3))
	f.requirePin(3, false)
}

func TestRestoreOutranksEveryPinnedGeneration(t *testing.T) {
	t.Parallel()
	f := newPinFixture(t)
	require.NoError(t, f.connectToNode("node-1", 5))
	require.NoError(t, f.openHome().MarkAsWitness())
	list, err := f.authority.SignRestore(RevocationList{})
	require.NoError(t, err)
	require.NoError(t, f.openHome().InstallRevocationList(list.Signed))
	require.NoError(t, f.connectToNode("node-1", 0))
	f.requirePin(0, true)
}

func TestHomeWithADamagedPinAbstains(t *testing.T) {
	t.Parallel()
	f := newPinFixture(t)
	require.NoError(t, f.openHome().MarkAsWitness())
	require.NoError(t, os.WriteFile(filepath.Join(GetIdentityDirectory(f.home), PinFile), []byte("{"), 0o600))
	require.NoError(t, f.connectToNode("node-1", 2))
	f.requirePin(2, false)
}
