package sealing

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"
)

// CheckKeyring returns the error of a keyring in home that exists and cannot be read.
func CheckKeyring(home string) error {
	_, err := readKeyringFile(home)
	return err
}

// HasCommonKey reports whether the keyrings of two homes share a private key, so that one home continues the other.
func HasCommonKey(firstHome, secondHome string) bool {
	first, _ := readKeyringFile(firstHome)
	second, _ := readKeyringFile(secondHome)
	return slices.ContainsFunc(first.Secrets, second.hasSecret)
}

func (f keyringFile) hasSecret(secret []byte) bool {
	return slices.ContainsFunc(f.listSecrets(), func(own []byte) bool { return bytes.Equal(secret, own) })
}

// MergeKeyrings is AddKeys for the keyring of the studio in sourceHome.
func MergeKeyrings(sourceHome, home string) error {
	source, sourceErr := readKeyringFile(sourceHome)
	merged, err := readKeyringFile(home)
	if err := errors.Join(sourceErr, err); err != nil || len(source.Secrets) == 0 {
		return err
	}
	merged, _ = mergeKeyringFiles(merged, source, merged.IsUnused)
	merged.IsUnused = false
	return writeKeyringFile(home, merged)
}

// AddKeys adds the private keys in the content of the studio's other keyring to the one in home, whose current key stays, unless
// it is an unused replacement of a lost keyring, or the other has rotated it.
func AddKeys(content []byte, home string) (hasChanged bool, err error) {
	var other keyringFile
	own, err := readKeyringFile(home)
	if err := cmp.Or(err, json.Unmarshal(content, &other)); err != nil || len(other.Secrets) == 0 {
		return false, err
	}
	merged, hasChanged := mergeKeyringFiles(own, other, own.IsUnused && len(own.Secrets) == 1)
	if !hasChanged {
		return false, nil
	}
	return true, writeKeyringFile(home, merged)
}

// mergeKeyringFiles returns a file with the secrets of both. other has a secret. With isReplaceable, the key of other becomes current
// unless both began with the same one.
func mergeKeyringFiles(own, other keyringFile, isReplaceable bool) (merged keyringFile, hasChanged bool) {
	ownCount := len(own.Rotations) + 1
	if len(own.Secrets) == 0 || (isReplaceable && !bytes.Equal(other.Secrets[0], own.Secrets[0])) ||
		(len(other.Rotations) >= ownCount && slices.EqualFunc(own.listSecrets()[:ownCount], other.listSecrets()[:ownCount], bytes.Equal)) {
		own, other, hasChanged = other, own, true
	}
	for _, secret := range other.listSecrets() {
		if !own.hasSecret(secret) {
			own.Secrets, hasChanged = append(own.Secrets, secret), true
		}
	}
	return own, hasChanged
}
