package sealing

import (
	"bytes"
	"errors"
	"slices"
)

// conflictingPin is a value of keyringFile.PinnedKeys that equals no public key.
const conflictingPin = "\x00"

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

// InvalidateConflictingPins makes the owner of home approve the next key of each requester for which sourceHome has pinned another.
// Either key may be the replaced one, and a keyring that lacked the pins of sourceHome has pinned its own without an approval.
func InvalidateConflictingPins(sourceHome, home string) error {
	source, sourceErr := readKeyringFile(sourceHome)
	existing, err := readKeyringFile(home)
	if err := errors.Join(sourceErr, err); err != nil {
		return err
	}
	hasConflict := false
	for requester, key := range existing.PinnedKeys {
		if archived, isPinned := source.PinnedKeys[requester]; isPinned && !bytes.Equal(archived, key) {
			existing.PinnedKeys[requester], hasConflict = []byte(conflictingPin), true
		}
	}
	if !hasConflict {
		return nil
	}
	return writeKeyringFile(home, existing)
}
