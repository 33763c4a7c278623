package dataset

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// A cache file is a sequence of fixed-size records, one per image:
//
//	16 bytes   versionKey: a changed or renamed file matches no record; zero in a free record
//	8 bytes    digest of the file's content
//	4+4 bytes  width and height
//	32 bytes   PixelDigest
//	N bytes    the photo's or the sketch's pixels
//	4 bytes    CRC-32 of the fields above
//
// Integers are little-endian. Each record is verified alone and written as soon as its image is decoded, without fsync, so
// a kill loses only the images in progress. The format version and N are in the file name.
const (
	// cacheNameFormat takes the side, the image size and N. Its version must increase with any change to the record layout
	// or to the pixels or the appearance that a file decodes to.
	cacheNameFormat   = "images-v4-%d-%d-%d.cache"
	digestOffset      = len(versionKey{})
	widthOffset       = digestOffset + 8
	heightOffset      = widthOffset + 4
	pixelDigestOffset = heightOffset + 4
	pixelsOffset      = pixelDigestOffset + len(PixelDigest{})
)

// Cache stores the reduced images of one data set. A lost, corrupt or unwritable cache costs only time. It is safe for
// concurrent use, and a nil Cache stores nothing.
type Cache struct {
	directory string

	mutex sync.Mutex // guards the fields below and the files' contents
	files map[cacheFormat]*cacheFile
	// retainedKeys is nil until RetainImages is called. Afterwards no other key is stored.
	retainedKeys map[versionKey]bool
}

type cacheFormat struct{ side, size, pixelBytes int }

func (f cacheFormat) getRecordBytes() int { return pixelsOffset + f.pixelBytes + crc32.Size }

type cacheFile struct {
	*os.File
	offsets     map[versionKey]int64
	freeOffsets []int64
	endOffset   int64
}

// NewCache returns the cache in directory, which it creates when it first stores an image.
func NewCache(directory string) *Cache {
	return &Cache{directory: directory, files: map[cacheFormat]*cacheFile{}}
}

// Close closes the cache's files.
func (c *Cache) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range c.files {
		_ = file.Close() // A lost write is a cache miss.
	}
	clear(c.files)
}

// openFile requires the mutex. The files hold the studio's images, so only their owner can read them.
func (c *Cache) openFile(format cacheFormat) (*cacheFile, error) {
	if file := c.files[format]; file != nil {
		return file, nil
	}
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return nil, err
	}
	name := fmt.Sprintf(cacheNameFormat, format.side, format.size, format.pixelBytes)
	opened, err := os.OpenFile(filepath.Join(c.directory, name), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	file := &cacheFile{File: opened, offsets: map[versionKey]int64{}}
	for key := (versionKey{}); ; file.endOffset += int64(format.getRecordBytes()) {
		if _, err := file.ReadAt(key[:], file.endOffset); err != nil {
			break
		}
		if key == (versionKey{}) {
			file.freeOffsets = append(file.freeOffsets, file.endOffset)
		} else {
			file.offsets[key] = file.endOffset
		}
	}
	c.files[format] = file
	return file, nil
}

// readImage returns nil unless the cache has a valid record.
func (c *Cache) readImage(format cacheFormat, key versionKey) *loadedImage {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file, err := c.openFile(format)
	if err != nil {
		return nil
	}
	offset, isStored := file.offsets[key]
	if !isStored {
		return nil
	}
	record, checksumOffset := make([]byte, format.getRecordBytes()), pixelsOffset+format.pixelBytes
	_, err = file.ReadAt(record, offset)
	if err != nil || crc32.ChecksumIEEE(record[:checksumOffset]) != binary.LittleEndian.Uint32(record[checksumOffset:]) {
		return nil
	}
	return &loadedImage{
		pixels: record[pixelsOffset:checksumOffset], digest: binary.LittleEndian.Uint64(record[digestOffset:]),
		width:       int(binary.LittleEndian.Uint32(record[widthOffset:])),
		height:      int(binary.LittleEndian.Uint32(record[heightOffset:])),
		pixelDigest: PixelDigest(record[pixelDigestOffset:]),
	}
}

func (c *Cache) writeImage(format cacheFormat, key versionKey, loaded *loadedImage) {
	if c == nil {
		return
	}
	record := binary.LittleEndian.AppendUint64(append(make([]byte, 0, format.getRecordBytes()), key[:]...), loaded.digest)
	record = binary.LittleEndian.AppendUint32(record, uint32(loaded.width))
	record = append(binary.LittleEndian.AppendUint32(record, uint32(loaded.height)), loaded.pixelDigest[:]...)
	record = append(record, loaded.pixels...)
	record = binary.LittleEndian.AppendUint32(record, crc32.ChecksumIEEE(record))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file, err := c.openFile(format)
	if err != nil || (c.retainedKeys != nil && !c.retainedKeys[key]) {
		return
	}
	if _, isStored := file.offsets[key]; !isStored && len(file.freeOffsets) > 0 {
		file.offsets[key], file.freeOffsets = file.freeOffsets[0], file.freeOffsets[1:]
	} else if !isStored {
		file.offsets[key], file.endOffset = file.endOffset, file.endOffset+int64(len(record))
	}
	_, _ = file.WriteAt(record, file.offsets[key]) // A failed write is a cache miss.
}

// RetainImages makes the cache store only the images of listing from now on. It reports whether those have changed.
func (c *Cache) RetainImages(listing *Listing) (isChanged bool) {
	keys := listing.listKeys()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isChanged, c.retainedKeys = !maps.Equal(keys, c.retainedKeys), keys
	return isChanged
}

// RemoveDeletedImages overwrites, at every image size, the images that RetainImages has not named. It also removes the cache
// files of other format versions.
func (c *Cache) RemoveDeletedImages() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entries, err := os.ReadDir(c.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		var format cacheFormat
		_, nameErr := fmt.Sscanf(entry.Name(), cacheNameFormat, &format.side, &format.size, &format.pixelBytes)
		if nameErr == nil && format.pixelBytes > 0 {
			err = errors.Join(err, c.clearRecords(format))
		} else if strings.HasSuffix(entry.Name(), ".cache") {
			err = errors.Join(err, os.Remove(filepath.Join(c.directory, entry.Name())))
		}
	}
	return err
}

// clearRecords frees the records that retainedKeys lacks. It requires the mutex.
func (c *Cache) clearRecords(format cacheFormat) error {
	file, err := c.openFile(format)
	if err != nil {
		return err
	}
	zeros := make([]byte, format.getRecordBytes())
	for key, offset := range file.offsets {
		if c.retainedKeys[key] {
			continue
		}
		// The key is cleared last, so that an interrupted removal is repeated.
		if _, err := file.WriteAt(zeros[digestOffset:], offset+int64(digestOffset)); err != nil {
			return err
		}
		if _, err := file.WriteAt(zeros[:digestOffset], offset); err != nil {
			return err
		}
		delete(file.offsets, key)
		file.freeOffsets = append(file.freeOffsets, offset)
	}
	return nil
}
