// Package sealing encrypts a member's head so that only the mix's requester can read it, and derives the secret seed from which
// the head starts.
//
// The scheme is HPKE (RFC 9180) in base mode, with X25519, HKDF-SHA256 and ChaCha20-Poly1305. The keys are independent of the
// TLS identity, so a renewal or a new enrollment does not change them. They are files in the identity directory, which a
// backup includes.
package sealing

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/jsonfile"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/pki"
)

const (
	// OverheadBytes bounds what SealHead adds: an encapsulated key of 32 bytes, a tag of 16, and the head's frame.
	OverheadBytes = model.SealingOverheadBytes

	// KeyringFormatVersion is that of a file with rotations. Any other has unrotatedFormatVersion, which release 2f407166 reads.
	KeyringFormatVersion   = 3
	unrotatedFormatVersion = 2
	secretBytes            = 32
)

// ErrKeyMissing reports a mix that was requested with a key that this home does not have.
var ErrKeyMissing = errors.New("the key to which its heads are sealed is not in this home")

// keyringFile is the contents of sealing-keys.json.
type keyringFile struct {
	FormatVersion int `json:"format_version"`
	// Secrets determine the private keys. The first is the current one before any rotation, and the others come from restored backups.
	Secrets [][]byte `json:"secrets"`
	// IsUnused is set until the current key is first put into a request, before which no partner can have pinned it.
	IsUnused bool `json:"is_unused,omitempty"`
	// Rotations have replaced the first secret, in this order.
	Rotations []rotation `json:"rotations,omitempty"`
}

// listSecrets returns the first secret, those of the rotations, and then the others.
func (f keyringFile) listSecrets() [][]byte {
	firstCount := min(1, len(f.Secrets))
	secrets := slices.Clone(f.Secrets[:firstCount])
	for _, done := range f.Rotations {
		secrets = append(secrets, done.Secret)
	}
	return append(secrets, f.Secrets[firstCount:]...)
}

func (f keyringFile) deriveSeedSecret() []byte {
	return deriveBytes(f.Secrets[0], []byte("head seeds"))
}

// keyringState is a keyringFile with what follows from it. It is immutable.
type keyringState struct {
	file keyringFile
	// privateKeys and publicKeys are in the order of listSecrets. endorsements has one element for each rotation.
	privateKeys  []hpke.PrivateKey
	publicKeys   [][]byte
	endorsements []*apiv1.HeadKeyEndorsement
}

func buildKeyringState(file keyringFile) (*keyringState, error) {
	state := &keyringState{file: file}
	for _, secret := range file.listSecrets() {
		key, err := getKEM().DeriveKeyPair(deriveBytes(secret, []byte("private key")))
		if err != nil {
			return nil, err
		}
		state.privateKeys, state.publicKeys = append(state.privateKeys, key), append(state.publicKeys, key.PublicKey().Bytes())
	}
	for index := range file.Rotations {
		privateKey, keyErr := state.privateKeys[index].Bytes()
		signature, err := signWithX25519Key(privateKey, buildEndorsedMessage(state.publicKeys[index], state.publicKeys[index+1]))
		if err := errors.Join(keyErr, err); err != nil {
			return nil, err
		}
		state.endorsements = append(state.endorsements, &apiv1.HeadKeyEndorsement{PreviousKey: state.publicKeys[index], Signature: signature})
	}
	return state, nil
}

// Keyring holds a studio's private keys. It is safe for concurrent use.
type Keyring struct {
	home string
	// seedSecret outlasts the rotations, because it opens nothing.
	seedSecret []byte

	// mutex orders the changes of state. Readers do not take it, so they wait for no fsync.
	mutex sync.Mutex
	state atomic.Pointer[keyringState]
}

// GetKeyringPath returns the file that holds the keys of the studio in home.
func GetKeyringPath(home string) string {
	return filepath.Join(pki.GetIdentityDirectory(home), "sealing-keys.json")
}

func readKeyringFile(home string) (keyringFile, error) {
	var file keyringFile
	err := jsonfile.ReadFile(GetKeyringPath(home), KeyringFormatVersion, &file)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return file, err
}

// IsKeyringReadable reports whether a program that reads the formats up to maxVersion can open the keyring in home. Every program with
// a standby reads unrotatedFormatVersion.
func IsKeyringReadable(home string, maxVersion int) (bool, error) {
	file, err := readKeyringFile(home)
	return file.FormatVersion <= max(maxVersion, unrotatedFormatVersion), err
}

func writeKeyringFile(home string, file keyringFile) error {
	if file.FormatVersion = unrotatedFormatVersion; len(file.Rotations) > 0 {
		file.FormatVersion = KeyringFormatVersion
	}
	return jsonfile.WriteFile(GetKeyringPath(home), file)
}

func getKEM() hpke.KEM { return hpke.DHKEM(ecdh.X25519()) }

// OpenKeyring reads the keyring of the studio in home, and creates its first key if it has none.
func OpenKeyring(home string) (*Keyring, error) {
	file, err := readKeyringFile(home)
	if err == nil && len(file.Secrets) == 0 {
		file.Secrets, file.IsUnused = [][]byte{generateRandomBytes(secretBytes)}, true
		err = writeKeyringFile(home, file)
	} else if err == nil && len(file.Rotations) == 0 {
		err = jsonfile.ReadAndMigrateFile(GetKeyringPath(home), unrotatedFormatVersion, &keyringFile{})
	}
	if err != nil {
		return nil, err
	}
	keyring := &Keyring{home: home, seedSecret: file.deriveSeedSecret()}
	state, err := buildKeyringState(file)
	keyring.state.Store(state)
	return keyring, err
}

func deriveBytes(secret, label []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(label)
	return mac.Sum(nil)
}

// DeriveScanKey returns the key with which the studio's homes hash their pairs for each other.
func (k *Keyring) DeriveScanKey() []byte {
	return deriveBytes(k.seedSecret, []byte("sketchmix scan conditions 1"))
}

// ReadScanKey is DeriveScanKey for a home without an agent. It writes nothing, and returns nil if the home has no readable keyring.
func ReadScanKey(home string) []byte {
	file, err := readKeyringFile(home)
	if err != nil || len(file.Secrets) == 0 {
		return nil
	}
	return (&Keyring{seedSecret: file.deriveSeedSecret()}).DeriveScanKey()
}

// GetPublicKey returns the current key.
func (k *Keyring) GetPublicKey() []byte {
	state := k.state.Load()
	return state.publicKeys[len(state.file.Rotations)]
}

// MarkKeyUsed durably records that partners may pin the current key. It precedes a request with that key.
func (k *Keyring) MarkKeyUsed() error {
	if !k.state.Load().file.IsUnused {
		return nil
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	next := k.state.Load().file
	next.IsUnused = false
	return k.storeFileLocked(next)
}

// DeriveHeadSeed returns the seed of the studio's head in a mix. No other party can compute it.
func (k *Keyring) DeriveHeadSeed(spec *apiv1.MixSpec) uint64 {
	return binary.BigEndian.Uint64(deriveBytes(k.seedSecret, spec.GetGenesisHash()))
}

// DeriveAncestryDigest returns a digest of the sources that are not of style, which is never 0. It is keyed, so that it does not
// tell whether there are any, or which.
func (k *Keyring) DeriveAncestryDigest(style string, sources []*apiv1.PairSource) uint32 {
	var ancestors []string
	for _, source := range sources {
		if source.GetStyle() != style {
			ancestors = append(ancestors, fmt.Sprint(source.GetRevision()))
		}
	}
	label := fmt.Appendf(nil, "ancestry %q %s", style, slices.Compact(slices.Sorted(slices.Values(ancestors))))
	return max(1, binary.BigEndian.Uint32(deriveBytes(k.seedSecret, label)))
}

func (k *Keyring) storeFileLocked(next keyringFile) error {
	state, err := buildKeyringState(next)
	if err == nil {
		err = writeKeyringFile(k.home, next)
	}
	if err == nil {
		k.state.Store(state)
	}
	return err
}

// buildInfo binds a ciphertext to its mix, its member and its kind, so that it cannot be presented as another head.
func buildInfo(spec *apiv1.MixSpec, memberIndex int, isFinal bool) []byte {
	return fmt.Appendf(nil, "sketchmix head 1 %x %d %t", spec.GetGenesisHash(), memberIndex, isFinal)
}

// SealHead returns the payload of a member's encoded head. The caller must have pinned headKey, which is the mix's or a successor of it.
func (k *Keyring) SealHead(spec *apiv1.MixSpec, headKey []byte, memberIndex int, plaintext []byte, isFinal bool) ([]byte, error) {
	recipient, err := getKEM().NewPublicKey(headKey)
	if err != nil {
		return nil, fmt.Errorf("head_key of mix %d: %w", spec.GetNumber(), err)
	}
	ciphertext, err := hpke.Seal(
		recipient,
		hpke.HKDFSHA256(),
		hpke.ChaCha20Poly1305(),
		buildInfo(spec, memberIndex, isFinal),
		plaintext,
	)
	return model.FrameHead(ciphertext, isFinal), err
}

// CanOpenHeads reports whether the keyring has the private key of a mix.
func (k *Keyring) CanOpenHeads(spec *apiv1.MixSpec) bool {
	return slices.ContainsFunc(k.state.Load().publicKeys, func(key []byte) bool { return bytes.Equal(key, spec.GetRequest().GetHeadKey()) })
}

// openCiphertext tries every key, because a partner may have sealed to an earlier or a later one than the mix's.
func (k *Keyring) openCiphertext(info, ciphertext []byte) (plaintext []byte, err error) {
	for _, key := range k.state.Load().privateKeys {
		if plaintext, err = hpke.Open(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), info, ciphertext); err == nil {
			break
		}
	}
	return plaintext, err
}

// OpenHead inverts SealHead at the requester.
func (k *Keyring) OpenHead(spec *apiv1.MixSpec, memberIndex int, payload []byte) (plaintext []byte, isFinal bool, err error) {
	if !k.CanOpenHeads(spec) {
		return nil, false, ErrKeyMissing
	}
	ciphertext, isFinal, err := model.ParseHead(payload)
	if err != nil {
		return nil, false, err
	}
	plaintext, err = k.openCiphertext(buildInfo(spec, memberIndex, isFinal), ciphertext)
	return plaintext, isFinal, err
}
