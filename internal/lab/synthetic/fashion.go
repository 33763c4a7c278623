package synthetic

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

const (
	fashionImageSize  = 28
	fashionPaddedSize = 32
	maxFashionBytes   = 64 << 20
)

// fashionCategories maps the ten labels to tops, trousers, dresses, footwear and bags.
var fashionCategories = [...]int{0, 1, 0, 2, 0, 3, 0, 3, 4, 3}

// fashionSplit holds the 28×28 images of each category.
type fashionSplit [CategoryCount][][]uint8

// FashionMNIST holds the product photos of Zalando Research's Fashion-MNIST. Studios train on its training split and
// are evaluated on its test split.
type FashionMNIST struct{ training, test fashionSplit }

// LoadFashionMNIST reads the four *-ubyte.gz files in directory.
func LoadFashionMNIST(directory string) (*FashionMNIST, error) {
	photos := &FashionMNIST{}
	if err := photos.training.loadFiles(filepath.Join(directory, "train")); err != nil {
		return nil, err
	}
	if err := photos.test.loadFiles(filepath.Join(directory, "t10k")); err != nil {
		return nil, err
	}
	return photos, nil
}

func (s *fashionSplit) loadFiles(pathPrefix string) error {
	labels, err := readIDXFile(pathPrefix+"-labels-idx1-ubyte.gz", nil)
	if err != nil {
		return err
	}
	images, err := readIDXFile(pathPrefix+"-images-idx3-ubyte.gz", []uint32{fashionImageSize, fashionImageSize})
	if err != nil {
		return err
	}
	if len(labels) != len(images) {
		return fmt.Errorf("split %q has %d labels and %d images, expected equal counts", pathPrefix, len(labels), len(images))
	}
	for index, label := range labels {
		if int(label[0]) >= len(fashionCategories) {
			return fmt.Errorf("split %q has label %d at index %d, expected 0 to 9", pathPrefix, label[0], index)
		}
		category := fashionCategories[label[0]]
		s[category] = append(s[category], images[index])
	}
	if category := slices.IndexFunc(s[:], func(images [][]uint8) bool { return len(images) == 0 }); category >= 0 {
		return fmt.Errorf("split %q has no image of category %d", pathPrefix, category)
	}
	return nil
}

func readIDXFile(path string, itemShape []uint32) ([][]uint8, error) {
	compressed, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read Fashion-MNIST: %w", err)
	}
	var content []byte
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err == nil {
		content, err = io.ReadAll(io.LimitReader(reader, maxFashionBytes))
	}
	if err != nil {
		return nil, fmt.Errorf("decompress %q: %w", path, err)
	}
	// The header is two zero bytes, the element type (8: unsigned byte), the dimension count and each dimension.
	itemBytes, headerBytes := 1, 8+4*len(itemShape)
	for _, dimension := range itemShape {
		itemBytes *= int(dimension)
	}
	itemCount := max(0, len(content)-headerBytes) / itemBytes
	header := binary.BigEndian.AppendUint32([]byte{0, 0, 8, byte(1 + len(itemShape))}, uint32(itemCount))
	for _, dimension := range itemShape {
		header = binary.BigEndian.AppendUint32(header, dimension)
	}
	if !bytes.HasPrefix(content, header) || len(content) != headerBytes+itemCount*itemBytes {
		return nil, fmt.Errorf("%q is not a complete IDX file of bytes with item shape %v", path, itemShape)
	}
	return slices.Collect(slices.Chunk(content[headerBytes:], itemBytes)), nil
}

// sampleGarment returns a random image of the category as a garment without its Photo.
func (s *fashionSplit) sampleGarment(random *rand.Rand, category, size int) *Garment {
	const padding = (fashionPaddedSize - fashionImageSize) / 2
	tone := make([]float64, fashionPaddedSize*fashionPaddedSize)
	for index, value := range s[category][random.IntN(len(s[category]))] {
		tone[(index/fashionImageSize+padding)*fashionPaddedSize+index%fashionImageSize+padding] = float64(value) / 255
	}
	inward, outward := measureDistances(tone, false), measureDistances(tone, true)
	garment := newGarment(size, category)
	var area, moment float64
	for index := range garment.Tone {
		x, y := garment.getPixelCenter(index)
		garment.Tone[index] = interpolatePlane(tone, fashionPaddedSize, x, y)
		garment.Distance[index] = interpolatePlane(outward, fashionPaddedSize, x, y) - interpolatePlane(inward, fashionPaddedSize, x, y)
		garment.Mask[index] = garment.coverBelow(garment.Distance[index])
		area, moment = area+garment.Mask[index], moment+x*garment.Mask[index]
	}
	garment.CenterX, garment.bottom = moment/(area+1e-9), FrameUnits
	return garment
}

// measureDistances returns each pixel's chamfer distance, in frame units, to the foreground or to the background.
func measureDistances(tone []float64, isToForeground bool) []float64 {
	const size, foregroundTone, pixelWidth = fashionPaddedSize, 0.06, float64(FrameUnits) / fashionPaddedSize
	distances := make([]float64, len(tone))
	for index, value := range tone {
		if (value > foregroundTone) != isToForeground {
			distances[index] = size
		}
	}
	for range 2 { // The second pass runs on the image rotated by 180 degrees.
		for index := size; index < len(distances); index++ {
			nearest := min(distances[index], distances[index-size]+1)
			if index%size > 0 {
				nearest = min(nearest, distances[index-1]+1, distances[index-size-1]+math.Sqrt2)
			}
			if index%size < size-1 {
				nearest = min(nearest, distances[index-size+1]+math.Sqrt2)
			}
			distances[index] = nearest
		}
		slices.Reverse(distances)
	}
	for index, distance := range distances {
		distances[index] = max(0, distance-0.5) * pixelWidth
	}
	return distances
}
