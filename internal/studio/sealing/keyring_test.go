package sealing

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func openKeyring(t *testing.T, home string) *Keyring {
	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(home), 0o700))
	keyring, err := OpenKeyring(home)
	require.NoError(t, err)
	return keyring
}

func newSpec(genesisHash string, key []byte) *apiv1.MixSpec {
	request := &apiv1.MixRequest{HeadKey: key, Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}
	return &apiv1.MixSpec{GenesisHash: []byte(genesisHash), Request: request}
}

func TestOnlyTheRequesterOpensAHeadAndOnlyAsWhatItWasSealed(t *testing.T) {
	requester, member := openKeyring(t, t.TempDir()), openKeyring(t, t.TempDir())
	spec, head := newSpec("first", requester.GetPublicKey()), []byte("the weights of a head")
	payload, err := member.SealHead(spec, requester.GetPublicKey(), 1, head, false)
	require.NoError(t, err)
	require.NotContains(t, string(payload), string(head))
	require.LessOrEqual(t, len(payload), len(head)+OverheadBytes)

	plaintext, isFinal, err := openKeyring(t, requester.home).OpenHead(spec, 1, payload)
	require.NoError(t, err)
	require.Equal(t, head, plaintext)
	require.False(t, isFinal)

	_, _, err = member.OpenHead(spec, 1, payload)
	require.ErrorIs(t, err, ErrKeyMissing)
	_, _, err = requester.OpenHead(spec, 0, payload)
	require.Error(t, err)
	_, _, err = requester.OpenHead(newSpec("second", requester.GetPublicKey()), 1, payload)
	require.Error(t, err)
	ciphertext, _, err := model.ParseHead(payload)
	require.NoError(t, err)
	_, _, err = requester.OpenHead(spec, 1, model.FrameHead(ciphertext, true))
	require.Error(t, err)
}

func TestHeadSeedIsStableAndParticularToStudioAndMix(t *testing.T) {
	keyring, spec := openKeyring(t, t.TempDir()), newSpec("first", nil)
	seed := keyring.DeriveHeadSeed(spec)
	require.Equal(t, seed, openKeyring(t, keyring.home).DeriveHeadSeed(spec))
	require.NotEqual(t, seed, keyring.DeriveHeadSeed(newSpec("second", nil)))
	require.NotEqual(t, seed, openKeyring(t, t.TempDir()).DeriveHeadSeed(spec))
}

func TestMergedKeyringKeepsItsKeyAndOpensOlderMixes(t *testing.T) {
	lost, current := openKeyring(t, t.TempDir()), openKeyring(t, t.TempDir())
	require.NoError(t, current.MarkKeyUsed())
	require.NoError(t, MergeKeyrings(lost.home, current.home))
	merged := openKeyring(t, current.home)
	require.Equal(t, current.GetPublicKey(), merged.GetPublicKey())
	require.True(t, merged.CanOpenHeads(newSpec("first", lost.GetPublicKey())))
}

func TestSuccessorTakesTheKeyThatARestoreHasReturnedToTheOtherHome(t *testing.T) {
	lost, restored, successorHome := openKeyring(t, t.TempDir()), openKeyring(t, t.TempDir()), t.TempDir()
	require.NoError(t, os.CopyFS(successorHome, os.DirFS(restored.home)))
	require.NoError(t, MergeKeyrings(lost.home, restored.home))
	content, err := os.ReadFile(GetKeyringPath(restored.home))
	require.NoError(t, err)
	for _, expectsChange := range []bool{true, false} {
		hasChanged, err := AddKeys(content, successorHome)
		require.NoError(t, err)
		require.Equal(t, expectsChange, hasChanged)
		require.Equal(t, lost.GetPublicKey(), openKeyring(t, successorHome).GetPublicKey())
	}
}
