package sealing

import (
	"bytes"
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
