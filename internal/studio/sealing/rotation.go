package sealing

// This file replaces the current key after the removal of a home that has it. The replaced key signs its successor, so that a partner
// which has pinned the first can pin the second. journal/key-rotation.md compares the designs.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"errors"
	"slices"

	"filippo.io/edwards25519"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// rotation is one replacement of the current key.
type rotation struct {
	Secret []byte `json:"secret"`
	// RemovedHome is the key fingerprint of the home that has the earlier secrets.
	RemovedHome []byte `json:"removed_home"`
}

// RotateKey durably replaces the current key, unless it has already done so for removedHome.
func (k *Keyring) RotateKey(removedHome []byte) (hasRotated bool, err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	next := k.state.Load().file
	if slices.ContainsFunc(next.Rotations, func(done rotation) bool { return bytes.Equal(done.RemovedHome, removedHome) }) {
		return false, nil
	}
	next.Rotations = append(slices.Clip(next.Rotations), rotation{generateRandomBytes(secretBytes), removedHome})
	return true, k.storeFileLocked(next)
}

// CountRotations returns the number of replacements of the current key.
func (k *Keyring) CountRotations() int { return len(k.state.Load().file.Rotations) }

// SelectHeadKey returns the key of the studio's requests and profile at the cluster's featureLevel, which is 0 if it is unknown, and the
// latest endorsements that lead to it. Below level 5 no partner would receive them, so the first key stays.
func (k *Keyring) SelectHeadKey(featureLevel uint32) ([]byte, []*apiv1.HeadKeyEndorsement) {
	state := k.state.Load()
	if featureLevel != 0 && featureLevel < 5 {
		return state.publicKeys[0], nil
	}
	return state.publicKeys[len(state.endorsements)], state.endorsements[max(0, len(state.endorsements)-apiv1.MaxEndorsementCount):]
}

// ListWorkerPortSeeds returns one secret for each rotation, oldest first. The home of a rotation has none from that one on.
func (k *Keyring) ListWorkerPortSeeds() [][]byte { return k.state.Load().file.listWorkerPortSeeds() }

// ReadWorkerPortSeeds is ListWorkerPortSeeds for the stored keyring of home, in any role.
func ReadWorkerPortSeeds(home string) ([][]byte, error) {
	file, err := readKeyringFile(home)
	return file.listWorkerPortSeeds(), err
}

func (f keyringFile) listWorkerPortSeeds() (seeds [][]byte) {
	for _, done := range f.Rotations {
		seeds = append(seeds, deriveBytes(done.Secret, []byte("worker port")))
	}
	return seeds
}

func buildEndorsedMessage(previousKey, nextKey []byte) []byte {
	return slices.Concat([]byte("sketchmix head key 1 "), previousKey, nextKey)
}

// signWithX25519Key returns the Edwards form of the public key of privateKey, followed by an Ed25519 signature under it. The standard
// library signs only with a seed, and not with a given scalar.
func signWithX25519Key(privateKey, message []byte) ([]byte, error) {
	hashToScalar := func(parts ...[]byte) (*edwards25519.Scalar, error) {
		digest := sha512.Sum512(slices.Concat(parts...))
		return edwards25519.NewScalar().SetUniformBytes(digest[:])
	}
	secret, secretErr := edwards25519.NewScalar().SetBytesWithClamping(privateKey)
	nonce, nonceErr := hashToScalar(deriveBytes(privateKey, []byte("signature nonce")), message)
	if err := errors.Join(secretErr, nonceErr); err != nil {
		return nil, err
	}
	publicKey, commitment := new(edwards25519.Point).ScalarBaseMult(secret).Bytes(), new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	challenge, err := hashToScalar(commitment, publicKey, message)
	if err != nil {
		return nil, err
	}
	return slices.Concat(publicKey, commitment, edwards25519.NewScalar().MultiplyAdd(challenge, secret, nonce).Bytes()), nil
}

func isValidEndorsement(endorsement *apiv1.HeadKeyEndorsement, nextKey []byte) bool {
	if len(endorsement.GetSignature()) != ed25519.PublicKeySize+ed25519.SignatureSize {
		return false
	}
	publicKey, signature := endorsement.GetSignature()[:ed25519.PublicKeySize], endorsement.GetSignature()[ed25519.PublicKeySize:]
	point, err := new(edwards25519.Point).SetBytes(publicKey)
	return err == nil && bytes.Equal(point.BytesMontgomery(), endorsement.GetPreviousKey()) &&
		ed25519.Verify(publicKey, buildEndorsedMessage(endorsement.GetPreviousKey(), nextKey), signature)
}

// IsEndorsed reports whether the head_key of succession is pinnedKey, or follows from it by valid endorsements.
func IsEndorsed(pinnedKey []byte, succession *apiv1.HeadKeySuccession) bool {
	key := succession.GetHeadKey()
	for _, endorsement := range slices.Backward(succession.GetEndorsements()) {
		if bytes.Equal(key, pinnedKey) || !isValidEndorsement(endorsement, key) {
			break
		}
		key = endorsement.GetPreviousKey()
	}
	return len(pinnedKey) > 0 && bytes.Equal(key, pinnedKey)
}
