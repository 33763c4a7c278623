package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func readPassphrase(t *testing.T, contents string) Passphrase {
	path := filepath.Join(t.TempDir(), "passphrase.txt")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	passphrase, err := ReadPassphraseFile(path)
	require.NoError(t, err)
	return passphrase
}

func requireDecryption(t *testing.T, recipient age.Recipient, passphrase Passphrase) {
	var encrypted bytes.Buffer
	writer, err := age.Encrypt(&encrypted, recipient)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	identities, err := passphrase.ListIdentities()
	require.NoError(t, err)
	_, err = age.Decrypt(&encrypted, identities...)
	require.NoError(t, err)
}

func TestPassphraseOpensItsBackupInAnyEncoding(t *testing.T) {
	t.Parallel()
	const text = "une longue cl\u00e9"
	powerShellFile, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text + "\r\n")
	require.NoError(t, err)
	variants := []Passphrase{{Text: text}}
	for _, contents := range []string{text + "\n", "\ufeff" + text + "\r\n", "une longue cle\u0301", powerShellFile} {
		variants = append(variants, readPassphrase(t, contents))
	}
	version1Recipient, err := age.NewScryptRecipient(strings.TrimSuffix(powerShellFile, "\n\x00"))
	require.NoError(t, err)
	version1Recipient.SetWorkFactor(1)
	for _, writing := range variants {
		requireDecryption(t, version1Recipient, writing)
		recipient, err := writing.NewRecipient(1)
		require.NoError(t, err)
		for _, reading := range variants {
			requireDecryption(t, recipient, reading)
		}
	}
}

func TestPassphraseThatCannotBeTypedIsRefused(t *testing.T) {
	t.Parallel()
	for _, contents := range []string{"une longue cl\xe9", "u\x00n\x00e\x00 \x00c\x00l\x00e\x00f\x00", `{\rtf1\ansi`} {
		_, err := readPassphrase(t, contents).NewRecipient(1)
		require.ErrorContains(t, err, "not plain text")
	}
}

func TestBackupWithAnExcessiveWorkFactorIsRefusedBeforeHashing(t *testing.T) {
	identities, err := Passphrase{Text: "correct horse"}.ListIdentities()
	require.NoError(t, err)
	const salt = "AAAAAAAAAAAAAAAAAAAAAA"
	_, err = identities[0].Unwrap([]*age.Stanza{{Type: "scrypt", Args: []string{salt, "21"}, Body: make([]byte, 32)}})
	require.ErrorContains(t, err, "work factor too large")
}
