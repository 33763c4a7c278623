package sealing

// A deposit's head is encrypted once, with AES-256-GCM under a random key, and HPKE wraps that key for each requester.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hpke"
	"crypto/rand"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// DepositBinding is the context to which a deposit's head and its wrapped keys are bound. With any other value, neither opens.
type DepositBinding struct {
	Studio, Style, Model string
	Revision             uint64
	// DeltaDigest is model.Digest of the deposit's delta.
	DeltaDigest []byte
}

func (b DepositBinding) buildInfo(purpose string) []byte {
	return fmt.Appendf(nil, "sketchmix deposit 1 %s %q %q %q %d %x", purpose, b.Studio, b.Style, b.Model, b.Revision, b.DeltaDigest)
}

func newDepositCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// SealDepositHead encrypts an encoded head under a new key. sealedHead is at most OverheadBytes longer than plaintext.
func SealDepositHead(binding DepositBinding, plaintext []byte) (sealedHead, key []byte, err error) {
	key = make([]byte, secretBytes)
	_, _ = rand.Read(key) // It never fails.
	aead, err := newDepositCipher(key)
	if err != nil {
		return nil, nil, err
	}
	return model.FrameHead(aead.Seal(nil, nil, plaintext, binding.buildInfo("head")), true), key, nil
}

// WrapDepositKey encrypts the key of a deposit to a requester's public headKey, which the caller must have pinned.
func WrapDepositKey(binding DepositBinding, key []byte, requester string, headKey []byte) (*apiv1.DepositKey, error) {
	recipient, err := getKEM().NewPublicKey(headKey)
	if err != nil {
		return nil, fmt.Errorf("head_key of studio %q: %w", requester, err)
	}
	wrapped, err := hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), binding.buildInfo("key"), key)
	if err != nil {
		return nil, fmt.Errorf("head_key of studio %q: %w", requester, err)
	}
	return &apiv1.DepositKey{Requester: requester, HeadKeyId: apiv1.ComputeHeadKeyID(headKey), WrappedKey: wrapped}, nil
}

// OpenDepositHead returns the encoded head of a partner's deposit in a mix that this studio has requested. The studio, the style and
// the model are those of spec, and the revision and the delta those of response.
func (k *Keyring) OpenDepositHead(spec *apiv1.MixSpec, memberIndex int, response *apiv1.GetDepositResponse) ([]byte, error) {
	privateKey, member := k.findPrivateKey(spec), spec.GetRequest().GetCohort()[memberIndex]
	if privateKey == nil {
		return nil, ErrKeyMissing
	}
	binding := DepositBinding{
		Studio: member.GetStudio(), Style: member.GetStyle(), Model: spec.GetRequest().GetModel(),
		Revision: response.GetDeposit().GetStyleRevision(), DeltaDigest: model.Digest(response.GetDelta()),
	}
	plaintext, err := openDepositHead(privateKey, binding, response)
	if err != nil {
		return nil, fmt.Errorf("open the head in the deposit of studio %q: %w", member.GetStudio(), err)
	}
	return plaintext, nil
}

func openDepositHead(privateKey hpke.PrivateKey, binding DepositBinding, response *apiv1.GetDepositResponse) ([]byte, error) {
	key, err := hpke.Open(privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), binding.buildInfo("key"), response.GetWrappedKey())
	if err != nil {
		return nil, err
	}
	ciphertext, _, err := model.ParseHead(response.GetSealedHead())
	if err != nil {
		return nil, err
	}
	aead, err := newDepositCipher(key)
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, nil, ciphertext, binding.buildInfo("head"))
}

// IsValidHeadKey reports whether WrapDepositKey accepts a public key. It refuses a point of low order too.
func IsValidHeadKey(headKey []byte) bool {
	_, err := WrapDepositKey(DepositBinding{}, nil, "", headKey)
	return err == nil
}
