package sealing

// A deposit's head is encrypted once, with AES-256-GCM under a fresh key, which HKDF derives from a random salt and an access key. HPKE
// wraps the access key for each requester, so deposits with the same requesters can have one access key and one set of wrapped keys.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// DepositBinding is the context to which a deposit's head is bound. With any other value, it does not open.
type DepositBinding struct {
	Studio, Style, Model string
	Revision             uint64
	// DeltaDigest is model.Digest of the deposit's delta.
	DeltaDigest []byte
}

const saltBytes = 32

func (b DepositBinding) buildInfo() string {
	return fmt.Sprintf("sketchmix deposit 1 head %q %q %q %d %x", b.Studio, b.Style, b.Model, b.Revision, b.DeltaDigest)
}

func buildWrappingInfo(studio string) []byte {
	return fmt.Appendf(nil, "sketchmix deposit 1 key %q", studio)
}

// newDepositCipher returns the cipher of one head. Its key encrypts nothing else, so the nonce is zero.
func newDepositCipher(binding DepositBinding, accessKey, salt []byte) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, accessKey, salt, binding.buildInfo(), secretBytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func generateRandomBytes(length int) []byte {
	random := make([]byte, length)
	_, _ = rand.Read(random) // It never fails.
	return random
}

// GenerateAccessKey returns a key for SealDepositHead.
func GenerateAccessKey() []byte { return generateRandomBytes(secretBytes) }

// DeriveGroupKeyID returns the DepositHeader.group_key_id of accessKey, which is never 0.
func DeriveGroupKeyID(accessKey []byte) uint64 {
	return max(1, binary.BigEndian.Uint64(deriveBytes(accessKey, []byte("group key ID"))))
}

// SealDepositHead encrypts an encoded head for the holders of accessKey. The result is at most OverheadBytes longer than plaintext.
func SealDepositHead(binding DepositBinding, accessKey, plaintext []byte) ([]byte, error) {
	salt := generateRandomBytes(saltBytes)
	aead, err := newDepositCipher(binding, accessKey, salt)
	if err != nil {
		return nil, err
	}
	return model.FrameHead(aead.Seal(salt, make([]byte, aead.NonceSize()), plaintext, nil), true), nil
}

// WrapDepositKey encrypts an accessKey of studio to a requester's public headKey, which the caller must have pinned.
func WrapDepositKey(studio string, accessKey []byte, requester string, headKey []byte) (*apiv1.DepositKey, error) {
	recipient, err := getKEM().NewPublicKey(headKey)
	if err != nil {
		return nil, fmt.Errorf("head_key of studio %q: %w", requester, err)
	}
	wrapped, err := hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), buildWrappingInfo(studio), accessKey)
	if err != nil {
		return nil, fmt.Errorf("head_key of studio %q: %w", requester, err)
	}
	return &apiv1.DepositKey{Requester: requester, HeadKeyId: apiv1.ComputeHeadKeyID(headKey), WrappedKey: wrapped}, nil
}

// OpenDepositHead returns the encoded head of a partner's deposit in a mix that this studio has requested. The studio, the style and
// the model are those of spec, and the revision and the delta those of response.
func (k *Keyring) OpenDepositHead(spec *apiv1.MixSpec, memberIndex int, response *apiv1.GetDepositResponse) ([]byte, error) {
	member := spec.GetRequest().GetCohort()[memberIndex]
	if !k.CanOpenHeads(spec) {
		return nil, ErrKeyMissing
	}
	binding := DepositBinding{
		Studio: member.GetStudio(), Style: member.GetStyle(), Model: spec.GetRequest().GetModel(),
		Revision: response.GetDeposit().GetStyleRevision(), DeltaDigest: model.Digest(response.GetDelta()),
	}
	plaintext, err := k.openDepositHead(binding, response)
	if err != nil {
		return nil, fmt.Errorf("open the head in the deposit of studio %q: %w", member.GetStudio(), err)
	}
	return plaintext, nil
}

func (k *Keyring) openDepositHead(binding DepositBinding, response *apiv1.GetDepositResponse) ([]byte, error) {
	accessKey, err := k.openCiphertext(buildWrappingInfo(binding.Studio), response.GetWrappedKey())
	if err != nil {
		return nil, err
	}
	ciphertext, _, err := model.ParseHead(response.GetSealedHead())
	if err != nil {
		return nil, err
	} else if len(ciphertext) < saltBytes {
		return nil, fmt.Errorf("the sealed head has %d bytes, expected a salt of %d", len(ciphertext), saltBytes)
	}
	aead, err := newDepositCipher(binding, accessKey, ciphertext[:saltBytes])
	if err != nil {
		return nil, err
	}
	return aead.Open(nil, make([]byte, aead.NonceSize()), ciphertext[saltBytes:], nil)
}

// IsValidHeadKey reports whether WrapDepositKey accepts a public key. It refuses a point of low order too.
func IsValidHeadKey(headKey []byte) bool {
	_, err := WrapDepositKey("", nil, "", headKey)
	return err == nil
}
