package sealing

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"errors"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// paddingBytes hides the lengths of the names.
const paddingBytes = 128

// requestedWeightsSuffix follows the mix ID, which has no space, in the additional data of MixRequest.sealed_requested_weights.
const requestedWeightsSuffix = " requested weights"

// ownStyle is the plaintext form of one style of a request.
type ownStyle struct {
	// Studio is empty in MixRequest.sealed_own_styles.
	Studio string  `json:"p,omitempty"`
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
	return k.sealWeights(id, styles, func(*apiv1.StudioWeight) string { return "" })
}

// SealRequestedWeights is SealOwnStyles for MixRequest.sealed_requested_weights.
func (k *Keyring) SealRequestedWeights(id string, weights []*apiv1.StudioWeight) ([]byte, error) {
	return k.sealWeights(id+requestedWeightsSuffix, weights, (*apiv1.StudioWeight).GetStudio)
}

func (k *Keyring) sealWeights(additionalData string, styles []*apiv1.StudioWeight, getStudio func(*apiv1.StudioWeight) string) ([]byte, error) {
	if len(styles) == 0 {
		return nil, nil
	}
	var entries []ownStyle
	for _, style := range styles {
		entries = append(entries, ownStyle{getStudio(style), style.GetStyle(), style.GetWeight()})
	}
	file := k.state.Load().file
	secret := file.listSecrets()[len(file.Rotations)]
	plaintext, marshalErr := json.Marshal(entries)
	aead, err := newOwnStylesCipher(secret)
	if err := errors.Join(marshalErr, err); err != nil {
		return nil, err
	}
	plaintext = append(plaintext, bytes.Repeat([]byte{' '}, paddingBytes-len(plaintext)%paddingBytes)...)
	nonce := deriveBytes(secret, append([]byte("own styles 1 nonce "+additionalData+" "), plaintext...))[:aead.NonceSize()]
	return aead.Seal(bytes.Clone(nonce), nonce, plaintext, []byte(additionalData)), nil
}

// OpenOwnStyles inverts SealOwnStyles. It returns nil if the keyring lacks the key.
func (k *Keyring) OpenOwnStyles(spec *apiv1.MixSpec) []*apiv1.StudioWeight {
	return k.openWeights(spec.GetRequest().GetId(), spec.GetRequest().GetSealedOwnStyles(), spec.GetRequester())
}

// OpenRequestedWeights inverts SealRequestedWeights. It returns nil if the keyring lacks the key.
func (k *Keyring) OpenRequestedWeights(spec *apiv1.MixSpec) []*apiv1.StudioWeight {
	return k.openWeights(spec.GetRequest().GetId()+requestedWeightsSuffix, spec.GetRequest().GetSealedRequestedWeights(), spec.GetRequester())
}

func (k *Keyring) openWeights(additionalData string, sealed []byte, requester string) (styles []*apiv1.StudioWeight) {
	if len(sealed) == 0 {
		return nil
	}
	for _, secret := range k.state.Load().file.listSecrets() {
		aead, err := newOwnStylesCipher(secret)
		if err != nil || len(sealed) < aead.NonceSize() {
			return nil
		}
		var entries []ownStyle
		plaintext, err := aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], []byte(additionalData))
		if err != nil || json.Unmarshal(plaintext, &entries) != nil {
			continue
		}
		for _, entry := range entries {
			styles = append(styles, &apiv1.StudioWeight{Studio: cmp.Or(entry.Studio, requester), Style: entry.Style, Weight: entry.Weight})
		}
		return styles
	}
	return nil
}
