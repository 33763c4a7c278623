package sealing

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
)

func rotateKey(t *testing.T, keyring *Keyring, removedHome string) *apiv1.HeadKeySuccession {
	_, err := keyring.RotateKey([]byte(removedHome))
	require.NoError(t, err)
	headKey, endorsements := keyring.SelectHeadKey(5)
	return &apiv1.HeadKeySuccession{HeadKey: headKey, Endorsements: endorsements}
}

func copyKeyring(t *testing.T, source *Keyring) *Keyring {
	home := openKeyring(t, t.TempDir()).home
	require.NoError(t, MergeKeyrings(source.home, home))
	return openKeyring(t, home)
}

func TestOnlyThePinnedKeyEndorsesASuccessor(t *testing.T) {
	keyring := openKeyring(t, t.TempDir())
	firstKey, removed := keyring.GetPublicKey(), copyKeyring(t, keyring)
	secondKey := rotateKey(t, keyring, "desk").GetHeadKey()
	require.Equal(t, secondKey, rotateKey(t, keyring, "desk").GetHeadKey(), "one removal has one rotation")
	succession := rotateKey(t, keyring, "tower")
	for _, pinnedKey := range [][]byte{firstKey, secondKey, keyring.GetPublicKey()} {
		require.True(t, IsEndorsed(pinnedKey, succession))
	}
	require.False(t, IsEndorsed(nil, succession))
	require.False(t, IsEndorsed(secondKey, rotateKey(t, removed, "laptop")), "a removed home cannot move a pin that has moved")

	stranger := rotateKey(t, openKeyring(t, t.TempDir()), "desk")
	stranger.Endorsements[0].PreviousKey = firstKey
	require.False(t, IsEndorsed(firstKey, stranger))
	substituted := proto.CloneOf(succession)
	substituted.HeadKey = stranger.GetHeadKey()
	require.False(t, IsEndorsed(secondKey, substituted))
	for index := range succession.GetEndorsements()[0].GetSignature() {
		damaged := proto.CloneOf(succession)
		damaged.Endorsements[0].Signature[index] ^= 1
		require.False(t, IsEndorsed(firstKey, damaged))
	}
}

func TestRotationKeepsSeedsAndWaitsForLevel5(t *testing.T) {
	keyring := openKeyring(t, t.TempDir())
	spec := newSpec("first", keyring.GetPublicKey())
	seed := keyring.DeriveHeadSeed(spec)
	require.NoError(t, jsonfile.ReadFile(GetKeyringPath(keyring.home), 2, &keyringFile{}), "release 2f407166 reads an unrotated keyring")
	rotateKey(t, keyring, "desk")
	require.ErrorIs(t, jsonfile.ReadFile(GetKeyringPath(keyring.home), 2, &keyringFile{}), jsonfile.ErrNewerFormat)
	reopened := openKeyring(t, keyring.home)
	require.Equal(t, keyring.GetPublicKey(), reopened.GetPublicKey())
	require.Equal(t, seed, reopened.DeriveHeadSeed(spec))
	require.True(t, reopened.CanOpenHeads(spec))
	headKey, endorsements := reopened.SelectHeadKey(4)
	require.Equal(t, spec.GetRequest().GetHeadKey(), headKey)
	require.Empty(t, endorsements)
}

func TestMergeInEitherOrderKeepsTheRotatedKey(t *testing.T) {
	rotated := openKeyring(t, t.TempDir())
	require.NoError(t, rotated.MarkKeyUsed())
	older, follower, diverged := copyKeyring(t, rotated), copyKeyring(t, rotated), copyKeyring(t, rotated)
	expectedKey, divergedKey := rotateKey(t, rotated, "desk").GetHeadKey(), rotateKey(t, diverged, "desk").GetHeadKey()
	require.NoError(t, MergeKeyrings(older.home, rotated.home))
	require.NoError(t, MergeKeyrings(diverged.home, rotated.home))
	require.NoError(t, MergeKeyrings(rotated.home, older.home))
	content, err := os.ReadFile(GetKeyringPath(rotated.home))
	require.NoError(t, err)
	for _, isFirst := range []bool{true, false} {
		hasChanged, err := AddKeys(content, follower.home)
		require.NoError(t, err)
		require.Equal(t, isFirst, hasChanged)
	}
	for _, merged := range []*Keyring{rotated, older, follower} {
		merged = openKeyring(t, merged.home)
		require.Equal(t, expectedKey, merged.GetPublicKey())
		require.True(t, merged.CanOpenHeads(newSpec("first", divergedKey)))
	}
}
