package importing

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/klauspost/compress/flate"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

// The cache has one file per image and form. Its name has Version, the form and the VersionKey, so a changed or renamed image
// matches none. Its content is:
//
//	8 bytes    digest of the image file's content
//	4+4 bytes  width and height
//	32 bytes   PixelDigest
//	N bytes    a DEFLATE stream of the pixels, which for a color photo are the result of subtractPredictions
//	4 bytes    CRC-32 of the fields above
//
// Integers are little-endian. Each file is written as soon as its image is decoded, without fsync, so a kill loses only the images
// in progress.
type cacheHeader struct {
	Digest        uint64
	Width, Height uint32
	PixelDigest   decoding.PixelDigest
}

// A photo's differences have no repetitions, and a sketch is mostly paper.
var photoCompressors, sketchCompressors = newCompressorPool(flate.HuffmanOnly), newCompressorPool(flate.BestSpeed)

var decompressors = sync.Pool{New: func() any { return flate.NewReader(nil) }}

func newCompressorPool(level int) *sync.Pool {
	return &sync.Pool{New: func() any {
		compressor, _ := flate.NewWriter(nil, level) // The level is valid.
		return compressor
	}}
}

// Cache stores the reduced images of one data set. A lost, corrupt or unwritable cache costs only time. It is safe for
// concurrent use, and a nil Cache stores nothing.
type Cache struct {
	directory string
	// images replaces the files of a cache without a directory. It holds a Image by path.
	images sync.Map

	mutex sync.RWMutex // guards retainedKeys, and is held while a file is written
	// retainedKeys is nil until RetainImages is called. Afterwards no other key is stored.
	retainedKeys map[VersionKey]bool
}

// NewCache returns the cache in directory, which it creates when it first stores an image.
func NewCache(directory string) *Cache { return &Cache{directory: directory} }

// NewMemoryCache returns a cache without files, which stores only the images of keys.
func NewMemoryCache(keys map[VersionKey]bool) *Cache { return &Cache{retainedKeys: keys} }

var cacheNamePrefix = fmt.Sprintf("v%d-", Version)

// GetPath returns the path of the file that stores the image.
func (c *Cache) GetPath(request Request, key VersionKey) string {
	form := "gray"
	if request.IsSketch {
		form = "sketch"
	} else if request.IsColor {
		form = "color"
	}
	return filepath.Join(c.directory, fmt.Sprintf("%s%x-%s-%d.cache", cacheNamePrefix, key, form, request.Size))
}

// ReadImage returns nil unless the cache has a valid file.
func (c *Cache) ReadImage(request Request, key VersionKey) *Image {
	if c == nil {
		return nil
	} else if stored, isStored := c.images.Load(c.GetPath(request, key)); isStored {
		return new(stored.(Image))
	} else if c.directory == "" {
		return nil
	}
	content, err := os.ReadFile(c.GetPath(request, key))
	end := len(content) - crc32.Size
	if err != nil || end < 0 || crc32.ChecksumIEEE(content[:end]) != binary.LittleEndian.Uint32(content[end:]) {
		return nil
	}
	var header cacheHeader
	start, err := binary.Decode(content[:end], binary.LittleEndian, &header)
	if err != nil {
		return nil
	}
	pixels := make([]uint8, request.countPixelBytes())
	decompressor := decompressors.Get().(io.Reader)
	defer decompressors.Put(decompressor)
	_ = decompressor.(flate.Resetter).Reset(bytes.NewReader(content[start:end]), nil) // It always returns nil.
	if _, err := io.ReadFull(decompressor, pixels); err != nil {
		return nil
	}
	if request.IsColor {
		pixels = addPredictions(pixels, request.Size)
	}
	return &Image{Pixels: pixels, Digest: header.Digest, PixelDigest: header.PixelDigest, Width: int(header.Width), Height: int(header.Height)}
}

// WriteImage treats a failure as a later cache miss. The files hold the studio's images, so only their owner can read them.
func (c *Cache) WriteImage(request Request, key VersionKey, loaded *Image) {
	if c == nil {
		return
	} else if c.directory == "" {
		if c.retainedKeys[key] {
			c.images.Store(c.GetPath(request, key), *loaded)
		}
		return
	}
	pixels, compressors := loaded.Pixels, sketchCompressors
	if request.IsColor {
		pixels, compressors = subtractPredictions(pixels, request.Size), photoCompressors
	}
	header, _ := binary.Append(nil, binary.LittleEndian, cacheHeader{loaded.Digest, uint32(loaded.Width), uint32(loaded.Height), loaded.PixelDigest})
	content := appendDeflateStream(header, pixels, compressors)
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if (c.retainedKeys == nil || c.retainedKeys[key]) && os.MkdirAll(c.directory, 0o700) == nil {
		_ = os.WriteFile(c.GetPath(request, key), binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content)), 0o600)
	}
}

// appendDeflateStream does not compress pixels that fit into one block of the file system anyway.
func appendDeflateStream(content, pixels []byte, compressors *sync.Pool) []byte {
	const maxStoredBytes, finalStoredBlock = 4000, 1
	if len(pixels) <= maxStoredBytes {
		content = binary.LittleEndian.AppendUint16(append(content, finalStoredBlock), uint16(len(pixels)))
		return append(binary.LittleEndian.AppendUint16(content, ^uint16(len(pixels))), pixels...)
	}
	buffer, compressor := bytes.NewBuffer(content), compressors.Get().(*flate.Writer)
	defer compressors.Put(compressor)
	compressor.Reset(buffer)
	_, _ = compressor.Write(pixels) // Writing to a buffer cannot fail.
	_ = compressor.Close()
	return buffer.Bytes()
}

// subtractPredictions returns the planes of green, red minus green and blue minus green, each less the gradient of a pixel's left and upper
// neighbors. They compress to 60% of the size of compressed colors.
func subtractPredictions(colors []uint8, size int) []uint8 {
	planes, area := make([]uint8, len(colors)), size*size
	for index := range area {
		red, green, blue := colors[3*index], colors[3*index+1], colors[3*index+2]
		planes[index], planes[area+index], planes[2*area+index] = green, red-green, blue-green
	}
	for _, distance := range [...]int{size, 1} {
		for index := len(planes) - 1; index >= distance; index-- {
			planes[index] -= planes[index-distance]
		}
	}
	return planes
}

// addPredictions reverts subtractPredictions, and overwrites planes.
func addPredictions(planes []uint8, size int) []uint8 {
	var sum uint8
	for index, difference := range planes {
		if sum += difference; index < size {
			planes[index] = sum
		} else {
			planes[index] = sum + planes[index-size]
		}
	}
	colors, area := make([]uint8, len(planes)), size*size
	for index, green := range planes[:area] {
		colors[3*index], colors[3*index+1], colors[3*index+2] = planes[area+index]+green, green, planes[2*area+index]+green
	}
	return colors
}

// RetainImages makes the cache store only the images of keys from now on. It reports whether those have changed.
func (c *Cache) RetainImages(keys map[VersionKey]bool) (isChanged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isChanged, c.retainedKeys = !maps.Equal(keys, c.retainedKeys), keys
	return isChanged
}

// RemoveDeletedImages removes, at every image size, the images that RetainImages has not named, and the files of other versions.
func (c *Cache) RemoveDeletedImages() error {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entries, err := os.ReadDir(c.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		var key VersionKey
		if rest, isCurrent := strings.CutPrefix(entry.Name(), cacheNamePrefix); isCurrent && len(rest) > hex.EncodedLen(len(key)) {
			_, _ = hex.Decode(key[:], []byte(rest[:hex.EncodedLen(len(key))])) // An invalid key is not retained.
		}
		if !c.retainedKeys[key] && strings.HasSuffix(entry.Name(), ".cache") {
			err = errors.Join(err, os.Remove(filepath.Join(c.directory, entry.Name())))
		}
	}
	return err
}

// VersionKey identifies one version of one file.
type VersionKey [16]byte
