package sealing

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"errors"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// paddingBytes hides the lengths of the names.
const paddingBytes = 128

// ownStyle is the plaintext form of one of the requester's styles.
type ownStyle struct {
	Style  string  `json:"s"`
	Weight float64 `json:"w"`
}

func newOwnStylesCipher(secret []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(deriveBytes(secret, []byte("own styles 1 key")))
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

// SealOwnStyles returns MixRequest.sealed_own_styles, or nil without styles. The nonce is a MAC of the ID and the plaintext, so a
// repeated request has the same bytes.
func (k *Keyring) SealOwnStyles(id string, styles []*apiv1.StudioWeight) ([]byte, error) {
	if len(styles) == 0 {
		return nil, nil
	}
	var entries []ownStyle
	for _, style := range styles {
		entries = append(entries, ownStyle{style.GetStyle(), style.GetWeight()})
	}
	file := k.state.Load().file
	secret := file.listSecrets()[len(file.Rotations)]
	plaintext, marshalErr := json.Marshal(entries)
	aead, err := newOwnStylesCipher(secret)
	if err := errors.Join(marshalErr, err); err != nil {
		return nil, err
	}
	plaintext = append(plaintext, bytes.Repeat([]byte{' '}, paddingBytes-len(plaintext)%paddingBytes)...)
	nonce := deriveBytes(secret, append([]byte("own styles 1 nonce "+id+" "), plaintext...))[:aead.NonceSize()]
	return aead.Seal(bytes.Clone(nonce), nonce, plaintext, []byte(id)), nil
}

// OpenOwnStyles inverts SealOwnStyles. It returns nil if the keyring lacks the key.
func (k *Keyring) OpenOwnStyles(spec *apiv1.MixSpec) (styles []*apiv1.StudioWeight) {
	sealed := spec.GetRequest().GetSealedOwnStyles()
	for _, secret := range k.state.Load().file.listSecrets() {
		aead, err := newOwnStylesCipher(secret)
		if err != nil || len(sealed) < aead.NonceSize() {
			return nil
		}
		var entries []ownStyle
		plaintext, err := aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], []byte(spec.GetRequest().GetId()))
		if err != nil || json.Unmarshal(plaintext, &entries) != nil {
			continue
		}
		for _, entry := range entries {
			styles = append(styles, &apiv1.StudioWeight{Studio: spec.GetRequester(), Style: entry.Style, Weight: entry.Weight})
		}
		return styles
	}
	return nil
}
