package sealing

import (
	"bytes"
	"cmp"
	"encoding/json"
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
	return slices.ContainsFunc(first.Secrets, func(secret []byte) bool {
		return slices.ContainsFunc(second.Secrets, func(other []byte) bool { return bytes.Equal(secret, other) })
	})
}

// AddKeys adds the private keys in the content of the studio's other keyring to the one in home, whose current key stays, unless
// it is an unused replacement of a lost keyring.
func AddKeys(content []byte, home string) (hasChanged bool, err error) {
	var other keyringFile
	merged, err := readKeyringFile(home)
	if err := cmp.Or(err, json.Unmarshal(content, &other)); err != nil {
		return false, err
	}
	if merged.IsUnused && len(merged.Secrets) == 1 && len(other.Secrets) > 0 &&
		!slices.ContainsFunc(other.Secrets, func(secret []byte) bool { return bytes.Equal(secret, merged.Secrets[0]) }) {
		merged, other, hasChanged = other, merged, true
	}
	for _, secret := range other.Secrets {
		if !slices.ContainsFunc(merged.Secrets, func(own []byte) bool { return bytes.Equal(secret, own) }) {
			merged.Secrets, hasChanged = append(merged.Secrets, secret), true
		}
	}
	if !hasChanged {
		return false, nil
	}
	return true, writeKeyringFile(home, merged)
}
