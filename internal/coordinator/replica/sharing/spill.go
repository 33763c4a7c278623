package sharing

// A follower that lags by nearly maxCopyBytes keeps the further copies in temporary files. These have no name and a key that is only
// in memory, so no recovery, backup or purge concerns them, and a damaged copy counts as a missing one.

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// spillFileBytes is the size after which the next file begins. A file is freed with its last copy.
	spillFileBytes = 64 << 20
	// minFreeDiskBytes remain for the log and the store.
	minFreeDiskBytes = 4 << 30
)

// spillFile is one temporary file. The Cache's mutex guards sizeBytes and userCount.
type spillFile struct {
	// open creates the file on its first call.
	open      func() (*os.File, error)
	cipher    cipher.AEAD
	sizeBytes int64
	// userCount counts the copies that are being written, are queued or are being read.
	userCount int
}

// spilledCopy is the location of an encrypted copy.
type spilledCopy struct {
	file      *spillFile
	offset    int64
	sizeBytes int
}

func newSpillFile(createFile func() (*os.File, error)) *spillFile {
	key := make([]byte, 16)
	_, _ = rand.Read(key)
	block, _ := aes.NewCipher(key)                 // The key has a valid length.
	aead, _ := cipher.NewGCMWithRandomNonce(block) // The block is of AES.
	return &spillFile{open: sync.OnceValues(createFile), cipher: aead}
}

// createUnnamedFile fails if the disk is nearly full, or if the system cannot delete an open file.
func createUnnamedFile(directory string) (*os.File, error) {
	if usage, err := vfs.Default.GetDiskUsage(directory); err != nil {
		return nil, err
	} else if usage.AvailBytes < minFreeDiskBytes {
		return nil, fmt.Errorf("%s has %d free bytes, expected at least %d", directory, usage.AvailBytes, minFreeDiskBytes)
	}
	file, err := os.CreateTemp(directory, "copies-*.tmp")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return file, nil
}

// EnableSpilling lets the cache use temporary files in directory. It must precede any other call.
func (c *Cache) EnableSpilling(directory string) {
	c.createFile = func() (*os.File, error) { return createUnnamedFile(directory) }
}

// reserveSpill returns nil unless a copy of sizeBytes belongs in a file. The caller must release the result.
func (c *Cache) reserveSpill(sizeBytes int) *spilledCopy {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.createFile == nil || c.copyBytes+sizeBytes <= c.maxCopyBytes/4*3 { // The rest is for the node's own proposals.
		return nil
	}
	if c.spillFile == nil || c.spillFile.sizeBytes >= spillFileBytes {
		c.spillFile = newSpillFile(c.createFile)
	}
	reserved := &spilledCopy{file: c.spillFile, offset: c.spillFile.sizeBytes, sizeBytes: sizeBytes + c.spillFile.cipher.Overhead()}
	c.spillFile.sizeBytes += int64(reserved.sizeBytes)
	c.spillFile.userCount++
	return reserved
}

func (c *Cache) releaseSpillLocked(released *spilledCopy) {
	if released.file.userCount--; released.file.userCount > 0 {
		return
	}
	if c.spillFile == released.file {
		c.spillFile = nil
	}
	go func() { // Freeing the blocks can wait for the disk.
		if file, err := released.file.open(); err == nil {
			_ = file.Close()
		}
	}()
}

func (c *Cache) releaseSpill(released *spilledCopy) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.releaseSpillLocked(released)
}

func (s *spilledCopy) writeData(data []byte) error {
	file, err := s.file.open()
	if err == nil {
		_, err = file.WriteAt(s.file.cipher.Seal(nil, nil, data, data[:len(batchID{})]), s.offset)
	}
	return err
}

// readData returns nil if the copy with id cannot be read or is damaged.
func (s *spilledCopy) readData(id batchID) []byte {
	sealed := make([]byte, s.sizeBytes)
	file, err := s.file.open()
	if err == nil {
		_, err = file.ReadAt(sealed, s.offset)
	}
	if err != nil {
		return nil
	}
	data, _ := s.file.cipher.Open(nil, nil, sealed, id[:])
	return data
}
