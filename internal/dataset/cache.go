package dataset

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
)

// The cache is a sequence of fixed-size records, one per image file:
//
//	16 bytes      versionKey: a changed or renamed file matches no record
//	4 bytes       aspect ratio, little-endian float32
//	size² bytes   luminance or ink
//	4 bytes       CRC-32 of the fields above
//
// Each record is verified alone, so the file is rewritten in place without fsync: a torn write loses only the
// records that it did not complete. The format version and the size are in the file name, so a reader never opens
// a file of another version.
const (
	// cacheVersion must increase with any change to the record layout or to the pixels that a file decodes to.
	cacheVersion     = 1
	aspectOffset     = len(versionKey{})
	pixelsOffset     = aspectOffset + 4
	cacheBufferBytes = 1 << 20
)

func getCachePath(cacheDirectory string, size int) string {
	return filepath.Join(cacheDirectory, fmt.Sprintf("images-v%d-%dx%d.cache", cacheVersion, size, size))
}

// readCache fills the slots that have a valid record, and returns the number of records in the file.
func readCache(cacheDirectory string, size int, slots []slot) (recordCount int) {
	file, err := os.Open(getCachePath(cacheDirectory, size))
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }()
	slotsByKey := make(map[versionKey]*slot, len(slots))
	for index := range slots {
		slotsByKey[slots[index].file.computeVersionKey()] = &slots[index]
	}
	reader := bufio.NewReaderSize(file, cacheBufferBytes)
	checksumOffset := pixelsOffset + size*size
	record := make([]byte, checksumOffset+crc32.Size)
	for ; ; recordCount++ {
		if _, err := io.ReadFull(reader, record); err != nil {
			return recordCount
		}
		target := slotsByKey[versionKey(record)]
		if target != nil && crc32.ChecksumIEEE(record[:checksumOffset]) == binary.LittleEndian.Uint32(record[checksumOffset:]) {
			target.aspectRatio = math.Float32frombits(binary.LittleEndian.Uint32(record[aspectOffset:]))
			copy(target.pixels, record[pixelsOffset:checksumOffset])
		}
	}
}

// writeCache replaces the cache with the filled slots. The file holds the studio's images, so only its owner can read it.
func writeCache(cacheDirectory string, size int, slots []slot) error {
	if err := os.MkdirAll(cacheDirectory, 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(getCachePath(cacheDirectory, size), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	writer := bufio.NewWriterSize(file, cacheBufferBytes)
	var record []byte
	for _, source := range slots {
		if !source.isFilled() {
			continue
		}
		key := source.file.computeVersionKey()
		record = binary.LittleEndian.AppendUint32(append(record[:0], key[:]...), math.Float32bits(source.aspectRatio))
		record = append(record, source.pixels...)
		record = binary.LittleEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
		_, _ = writer.Write(record) // Flush returns the first write error.
	}
	return errors.Join(writer.Flush(), file.Close())
}
