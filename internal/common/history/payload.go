package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/s2"
)

// maxEmbeddedBytes is the largest payload that a record holds itself.
const maxEmbeddedBytes = 8 << 10

// Payload is encoded weights. A large one is a file in the PayloadStore, named by its digest.
type Payload struct {
	SizeBytes int    `json:"size_bytes"`
	Digest    []byte `json:"digest"`
	Data      []byte `json:"data,omitempty"`
}

// PayloadStore is the content-addressed directory of the histories beside it. Its files are S2 blocks, which shrink a
// large synthetic delta or update to one period.
type PayloadStore struct {
	directory string
}

// NewPayloadStore returns the store of the history at historyPath. The directory is created on the first write.
func NewPayloadStore(historyPath string) PayloadStore {
	return PayloadStore{directory: filepath.Join(filepath.Dir(historyPath), "payloads")}
}

// storePayload always returns the reference to data, also if it could not write the file.
func (s PayloadStore) storePayload(data []byte) (*Payload, error) {
	digest := sha256.Sum256(data)
	payload := &Payload{SizeBytes: len(data), Digest: digest[:]}
	if len(data) <= maxEmbeddedBytes {
		payload.Data = data
		return payload, nil
	}
	return payload, s.createFile(hex.EncodeToString(digest[:]), func() ([]byte, error) { return s2.Encode(nil, data), nil })
}

// createFile writes the file unless it exists. Other processes see all of it or nothing. It does not sync, because
// the lines that refer to it are not synced either.
func (s PayloadStore) createFile(name string, getContents func() ([]byte, error)) error {
	path := filepath.Join(s.directory, name)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	contents, err := getContents()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.directory, ".*.tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err = os.Rename(file.Name(), path); err != nil {
		if _, statErr := os.Stat(path); statErr == nil { // Windows refuses to replace the equal file of a concurrent writer while it is open.
			return os.Remove(file.Name())
		}
	}
	return err
}

// LoadPayload returns the bytes of payload, after checking them against its size and digest.
func (s PayloadStore) LoadPayload(payload *Payload) ([]byte, error) {
	data := payload.Data
	if payload.SizeBytes > maxEmbeddedBytes {
		path := filepath.Join(s.directory, hex.EncodeToString(payload.Digest))
		compressed, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("%w; keep the payloads directory beside the history", err)
		}
		if sizeBytes, err := s2.DecodedLen(compressed); err != nil || sizeBytes != payload.SizeBytes {
			return nil, fmt.Errorf("%s does not hold %d bytes", path, payload.SizeBytes)
		}
		if data, err = s2.Decode(nil, compressed); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	if digest := sha256.Sum256(data); len(data) != payload.SizeBytes || !bytes.Equal(digest[:], payload.Digest) {
		return nil, fmt.Errorf("the payload has %d bytes and digest %x, but its record says %d and %x",
			len(data), digest, payload.SizeBytes, payload.Digest)
	}
	return data, nil
}

// importFiles adds the files of source, as hard links if both are on one file system.
func (s PayloadStore) importFiles(source PayloadStore) error {
	entries, err := os.ReadDir(source.directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err = errors.Join(err, os.MkdirAll(s.directory, 0o700)); err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(source.directory, entry.Name())
		if filepath.Ext(path) == ".tmp" || os.Link(path, filepath.Join(s.directory, entry.Name())) == nil {
			continue
		}
		if err := s.createFile(entry.Name(), func() ([]byte, error) { return os.ReadFile(path) }); err != nil {
			return err
		}
	}
	return nil
}
