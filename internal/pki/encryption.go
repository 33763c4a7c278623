package pki

import (
	"bufio"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/hpke"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"filippo.io/age"
)

const (
	ageHeaderPrefix = "age-encryption.org/"
	// stanzaType names a file key that HPKE has encrypted to the P-256 key of a certificate. It is also HPKE's info string.
	stanzaType = "sketchmix-p256"
)

// EncryptStream returns a writer that encrypts to output in the age format, for the authority's key and for c's own.
// Either key alone decrypts it. The caller must close the writer.
func (c *Credentials) EncryptStream(output io.Writer) (io.WriteCloser, error) {
	return age.Encrypt(output, certificateRecipient{c.authority}, certificateRecipient{c.loadKeyPair().Leaf})
}

// DecryptStream decrypts the output of EncryptStream with a key in home. Input that is not encrypted is passed through.
func DecryptStream(home string, input io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(input)
	if prefix, _ := buffered.Peek(len(ageHeaderPrefix)); string(prefix) != ageHeaderPrefix {
		return buffered, nil
	}
	decrypted, err := age.Decrypt(buffered, homeIdentity(home))
	if _, hasNoKey := errors.AsType[*age.NoIdentityMatchError](err); hasNoKey {
		return nil, fmt.Errorf("the file is encrypted, and home %q has no key for it: "+
			"pass a --home that holds the authority's key, or the home of the node that wrote the file", home)
	}
	return decrypted, err
}

// DecryptOwnStream decrypts the output of c's own EncryptStream, and refuses any other input.
func (c *Credentials) DecryptOwnStream(input io.Reader) (io.Reader, error) {
	c.mutex.Lock()
	home := c.home
	c.mutex.Unlock()
	return age.Decrypt(input, homeIdentity(home))
}

type certificateRecipient struct{ certificate *x509.Certificate }

func (r certificateRecipient) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	point, err := r.certificate.PublicKey.(*ecdsa.PublicKey).Bytes()
	if err != nil {
		return nil, err
	}
	publicKey, err := hpke.DHKEM(ecdh.P256()).NewPublicKey(point)
	if err != nil {
		return nil, err
	}
	sealed, err := hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(stanzaType), fileKey)
	return []*age.Stanza{{Type: stanzaType, Body: sealed}}, err
}

// homeIdentity tries the keys of a home.
type homeIdentity string

func (h homeIdentity) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	for _, name := range []string{authorityKeyFile, credentialsFile} {
		privateKey, err := readDecryptionKey(filepath.Join(GetIdentityDirectory(string(h)), name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		for _, stanza := range stanzas {
			fileKey, err := hpke.Open(privateKey, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(stanzaType), stanza.Body)
			if err == nil {
				return fileKey, nil
			}
		}
	}
	return nil, age.ErrIncorrectIdentity
}

func readDecryptionKey(path string) (hpke.PrivateKey, error) {
	keyPair, err := readKeyPair(path)
	if err != nil {
		return nil, err
	}
	scalar, err := keyPair.PrivateKey.(*ecdsa.PrivateKey).Bytes()
	if err != nil {
		return nil, err
	}
	return hpke.DHKEM(ecdh.P256()).NewPrivateKey(scalar)
}
