package pki

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/atomicfile"
)

const (
	tokenPrefix        = "smx1_"
	workerTokenPrefix  = "smw1_"
	authorityHashBytes = 16
	seedBytes          = 16
	checksumBytes      = 4
)

// Token is an invitation. Its text is "smx1_" followed by these fields in URL-safe base64:
//
//	authority hash  16 bytes  authenticates the cluster to the studio
//	seed            16 bytes  derives the key that authenticates the studio to the cluster; it is never sent
//	studio and addresses      separated by spaces
//	CRC-32           4 bytes  distinguishes a truncated or mistyped token from a refused one
//
// The cluster stores only the fingerprint of the derived key, with the expiry time.
type Token struct {
	Studio    string
	Addresses []string

	authorityHash, seed []byte
}

// NewToken returns a random invitation into the consortium of c.
func (c *Credentials) NewToken(studio string, addresses []string) *Token {
	seed := make([]byte, seedBytes)
	rand.Read(seed)
	return &Token{Studio: studio, Addresses: addresses, authorityHash: hashAuthority(c.authority), seed: seed}
}

// ParseToken decodes the text of a token. It ignores white space and enclosing quotes, which mail programs add.
func ParseToken(text string) (*Token, error) { return parseToken(text, tokenPrefix, "admin invite") }

func parseToken(text, prefix, issuingCommand string) (*Token, error) {
	text = strings.Trim(strings.Join(strings.Fields(text), ""), "\"'`<>“”‘’.\ufeff")
	encoded, hasPrefix := strings.CutPrefix(text, prefix)
	if !hasPrefix {
		return nil, fmt.Errorf("the token does not begin with %q: copy the output of `sketchmix %s`, "+
			"and use the same release as its issuer", prefix, issuingCommand)
	}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	end := len(data) - checksumBytes
	if err != nil || end < authorityHashBytes+seedBytes ||
		binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, errors.New("the token's checksum does not match: it is truncated or mistyped; copy the whole token again")
	}
	fields := strings.Fields(string(data[authorityHashBytes+seedBytes : end]))
	if len(fields) < 2 {
		return nil, errors.New("the token has no address: ask its issuer for a new one")
	}
	token := &Token{
		Studio: fields[0], Addresses: fields[1:], authorityHash: data[:authorityHashBytes],
		seed: data[authorityHashBytes:][:seedBytes],
	}
	return token, ValidateName("the token's studio", token.Studio)
}

// Encode returns the text of the token, which is a secret.
func (t *Token) Encode() string { return t.encodeWithPrefix(tokenPrefix) }

func (t *Token) encodeWithPrefix(prefix string) string {
	data := slices.Concat(t.authorityHash, t.seed, []byte(t.Studio+" "+strings.Join(t.Addresses, " ")))
	return prefix + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// GetFingerprint returns the fingerprint of the invitation's key.
func (t *Token) GetFingerprint() []byte {
	publicKey, _ := x509.MarshalPKIXPublicKey(t.deriveKey().Public()) // cannot fail for Ed25519
	return HashPublicKey(publicKey)
}

// GetClientTLS returns the configuration of the connection that enrolls the studio.
func (t *Token) GetClientTLS() (*tls.Config, error) {
	keyPair, err := certifyKey(newTemplate(RoleInvitation, t.Studio, MaxClockError), t.deriveKey(), nil)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, ServerName: ServerName, Certificates: []tls.Certificate{*keyPair}}
	pinAuthority(config, t.authorityHash, func(*x509.Certificate) time.Time { return time.Now() })
	return config, nil
}

// HasAuthority reports whether the token and credentials belong to the same authority.
func (t *Token) HasAuthority(credentials *Credentials) bool {
	return bytes.Equal(hashAuthority(credentials.authority), t.authorityHash)
}

// GetAuthorityID returns the Credentials.GetAuthorityID of the token's authority.
func (t *Token) GetAuthorityID() string { return formatAuthorityID(t.authorityHash) }

func (t *Token) getKeyPath(home string) string {
	return filepath.Join(GetIdentityDirectory(home), fmt.Sprintf("enrollment-%x.pem", t.GetFingerprint()[:8]))
}

// DiscardKey empties the file of PrepareKey, so that neither home nor a later copy of it repeats the enrollment.
func (t *Token) DiscardKey(home string) error { return atomicfile.WriteFile(t.getKeyPath(home), nil) }

// PrepareKey returns the private key that the studio enrolls with this token. The key is stored in home before it
// is returned, so that an interrupted enrollment can be repeated; every other token gets a new key.
func (t *Token) PrepareKey(home string) (crypto.Signer, error) {
	path := t.getKeyPath(home)
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
		return nil, errors.New("this home has already joined with this token, and keeps its key, tokens and workers; " +
			"to replace them, as after the loss of a machine, ask the administrator for a new invitation")
	}
	keyPair, err := readKeyPair(path)
	if errors.Is(err, fs.ErrNotExist) {
		if keyPair, err = generateCertificate(newTemplate(RoleRenewal, t.Studio, 0), nil); err != nil {
			return nil, err
		}
		if err = atomicfile.CreateDirectory(filepath.Dir(path), 0o700); err == nil {
			err = writeKeyPair(path, keyPair)
		}
	}
	if err != nil {
		return nil, err
	}
	return keyPair.PrivateKey.(crypto.Signer), nil
}

func (t *Token) deriveKey() ed25519.PrivateKey {
	seed := sha256.Sum256(slices.Concat([]byte("sketchmix invitation "), t.seed))
	return ed25519.NewKeyFromSeed(seed[:])
}
