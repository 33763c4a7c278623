package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const (
	// minPassphraseLength is short of what an offline attack needs; it only refuses an evident mistake.
	minPassphraseLength = 8
	// maxPassphraseFileBytes ends the read of a device or of a wrong file.
	maxPassphraseFileBytes = 64 << 10
	// maxWorkFactor bounds the memory of a decryption to 1 GiB, whatever the file states. Every release has written 18.
	maxWorkFactor = 20
)

// Passphrase encrypts and decrypts a backup.
type Passphrase struct {
	// Text is the passphrase as its owner types it.
	Text string
	// undecodedLine is the first line of a passphrase file, which encrypts backups of format version 1 whatever its encoding.
	undecodedLine string
}

func getFirstLine(contents string) string {
	line, _, _ := strings.Cut(strings.TrimPrefix(contents, "\ufeff"), "\n")
	return strings.TrimSuffix(line, "\r")
}

// ReadPassphraseFile returns the first line of a file in UTF-8, or in UTF-16 with a byte order mark, as PowerShell writes it.
func ReadPassphraseFile(path string) (Passphrase, error) {
	file, err := os.Open(path)
	if err != nil {
		return Passphrase{}, err
	}
	defer file.Close()
	contents, err := io.ReadAll(io.LimitReader(file, maxPassphraseFileBytes))
	if err != nil {
		return Passphrase{}, err
	}
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), contents)
	return Passphrase{Text: getFirstLine(string(decoded)), undecodedLine: getFirstLine(string(contents))}, err
}

// NewRecipient refuses a passphrase that is short or that cannot be typed. workFactor is as in age.ScryptRecipient.
func (p Passphrase) NewRecipient(workFactor int) (age.Recipient, error) {
	if !utf8.ValidString(p.Text) || strings.ContainsAny(p.Text, "\x00\r") || strings.HasPrefix(p.Text, `{\rtf`) {
		return nil, errors.New(
			"the passphrase is not plain text in UTF-8 or in UTF-16 with a byte order mark; save its file as UTF-8 text",
		)
	}
	text := norm.NFC.String(p.Text)
	if length := utf8.RuneCountInString(text); length < minPassphraseLength {
		return nil, fmt.Errorf("the passphrase has %d characters, expected at least %d", length, minPassphraseLength)
	}
	recipient, err := age.NewScryptRecipient(text)
	if err != nil {
		return nil, err
	}
	recipient.SetWorkFactor(workFactor)
	return recipient, nil
}

// ListIdentities returns the identity of NewRecipient, those with which a backup of format version 1 may be encrypted, and that of a
// scheduled backup.
func (p Passphrase) ListIdentities() (identities []age.Identity, err error) {
	// The encoder replaces invalid text and does not fail.
	powerShellFile, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(norm.NFC.String(p.Text) + "\r\n")
	texts := []string{norm.NFC.String(p.Text), cmp.Or(p.undecodedLine, p.Text), getFirstLine(powerShellFile)}
	for _, text := range slices.Compact(texts) {
		identity, err := age.NewScryptIdentity(text)
		if err != nil {
			return nil, err
		}
		identity.SetMaxWorkFactor(maxWorkFactor)
		identities = append(identities, identity)
	}
	return append(identities, scheduleIdentity(slices.Clone(identities))), nil
}
