package storage

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
)

// A snapshot and a backup are the same stream, a copy of every key of a store:
//
//	streamMagic | version uint32 | (keyBytes uint32 | valueBytes uint32 | key | value)* | 8 zero bytes | SHA-256
//
// Integers are little-endian. The digest covers everything before it.
const (
	streamMagic   = "sketchmix-state\n"
	streamVersion = 1

	maxKeyBytes       = 64 << 10
	maxValueBytes     = kv.MaxValueBytes
	streamBufferBytes = 256 << 10
	loadBatchBytes    = 512 << 10
)

type streamHeader struct {
	Magic   [len(streamMagic)]byte
	Version uint32
}

// writeStream streams the keys that scan produces.
func writeStream(scan func(visit func(key, value []byte) bool) error, writer io.Writer) error {
	digest := sha256.New()
	// The buffer keeps its first error, so only the last write of a record and the flush are checked.
	buffer := bufio.NewWriterSize(io.MultiWriter(writer, digest), streamBufferBytes)
	_, _ = buffer.Write(encodeFixed(streamHeader{Magic: [len(streamMagic)]byte([]byte(streamMagic)), Version: streamVersion}))
	var lengths [8]byte
	err := scan(func(key, value []byte) bool {
		binary.LittleEndian.PutUint32(lengths[:], uint32(len(key)))
		binary.LittleEndian.PutUint32(lengths[4:], uint32(len(value)))
		_, _ = buffer.Write(lengths[:])
		_, _ = buffer.Write(key)
		_, err := buffer.Write(value)
		return err == nil
	})
	if err != nil {
		return err
	}
	_, _ = buffer.Write(make([]byte, len(lengths)))
	if err := buffer.Flush(); err != nil {
		return err
	}
	_, err = writer.Write(digest.Sum(nil))
	return err
}

// loadStream copies a stream into an empty store and returns its verified digest.
func loadStream(db *pebble.DB, source io.Reader) ([]byte, error) {
	batch := db.NewBatch()
	defer func() { _ = batch.Close() }()
	digest, err := readStream(source, func(key, value []byte) error {
		if err := batch.Set(key, value, nil); err != nil || batch.Len() < loadBatchBytes {
			return err
		}
		full := batch
		batch = db.NewBatch()
		return errors.Join(full.Commit(pebble.NoSync), full.Close())
	})
	if err != nil {
		return nil, err
	}
	return digest, batch.Commit(pebble.NoSync)
}

// readStream visits the records of a stream, and returns its verified digest. The slices are valid only during the call.
func readStream(source io.Reader, visit func(key, value []byte) error) ([]byte, error) {
	digest, buffer := sha256.New(), bufio.NewReaderSize(source, streamBufferBytes)
	reader := io.TeeReader(buffer, digest)
	var header streamHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil || string(header.Magic[:]) != streamMagic {
		return nil, errors.Join(errors.New("the input is not a sketchmix backup or snapshot"), err)
	}
	if header.Version > streamVersion {
		return nil, fmt.Errorf("the state stream has format version %d, and this release reads up to %d; upgrade sketchmix",
			header.Version, streamVersion)
	}
	if err := readRecords(reader, visit); err != nil {
		return nil, fmt.Errorf("the state stream is truncated or damaged: %w", err)
	}
	storedDigest := make([]byte, sha256.Size)
	if _, err := io.ReadFull(buffer, storedDigest); err != nil || !bytes.Equal(storedDigest, digest.Sum(nil)) {
		return nil, errors.Join(errors.New("the state stream is truncated or damaged: its SHA-256 does not match"), err)
	}
	return storedDigest, nil
}

func readRecords(reader io.Reader, visit func(key, value []byte) error) error {
	var lengths [8]byte
	var data []byte
	for {
		if _, err := io.ReadFull(reader, lengths[:]); err != nil {
			return err
		}
		keyBytes, valueBytes := binary.LittleEndian.Uint32(lengths[:]), binary.LittleEndian.Uint32(lengths[4:])
		if keyBytes == 0 {
			return nil
		}
		if keyBytes > maxKeyBytes || valueBytes > maxValueBytes {
			return fmt.Errorf("a record has a key of %d bytes and a value of %d bytes", keyBytes, valueBytes)
		}
		data = slices.Grow(data[:0], int(keyBytes+valueBytes))[:keyBytes+valueBytes]
		if _, err := io.ReadFull(reader, data); err != nil {
			return err
		}
		if err := visit(data[:keyBytes], data[keyBytes:]); err != nil {
			return err
		}
	}
}
