// Package dataset holds photo/sketch pairs in memory and writes them as images. Package pairfiles reads them from a studio's
// directory.
package dataset

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	// MinPairCount is the number of distinct sketches below which an agent uploads nothing. journal/leakage.md has the
	// measurement behind it.
	MinPairCount = 64
	// ColorSamplePairCount is the number of a style's pairs that the one-time training of a color model reads. journal/lazy-import.md
	// has the measurement behind it.
	ColorSamplePairCount = 256
	// GraySamplePairCount is that of a gray model.
	GraySamplePairCount = 2048
	// ColorChannelCount is the number of values of a color pixel: red, green and blue.
	ColorChannelCount = 3
	// minColorSize is the smallest image size at which a built-in model takes color photos. Smaller ones are stand-ins.
	minColorSize = 64
)

// GetModelChannelCount returns the channel count of the photos that a built-in model of the image size takes.
func GetModelChannelCount(size int) int {
	if size >= minColorSize {
		return ColorChannelCount
	}
	return 1
}

// Pairs holds square images, concatenated, each in row-major order.
type Pairs struct {
	// Size is the width and height of every image in pixels.
	Size int
	// IsColor is set if each pixel of Photos is three interleaved values: red, green and blue. Otherwise it is luminance.
	IsColor bool
	// Photos holds intensities: 0 is black and 255 is white.
	Photos []uint8
	// Sketches holds one value of ink per pixel: 0 is paper and 255 is full ink.
	Sketches []uint8
}

// NewPairs allocates pairCount zeroed pairs of size×size pixels with gray photos.
func NewPairs(pairCount, size int) *Pairs { return NewPairsWithChannels(pairCount, size, 1) }

// NewPairsWithChannels allocates pairCount zeroed pairs whose photos have channelCount channels, which is 1 or 3.
func NewPairsWithChannels(pairCount, size, channelCount int) *Pairs {
	pixelCount := pairCount * size * size
	return &Pairs{
		Size: size, IsColor: channelCount == ColorChannelCount,
		Photos: make([]uint8, pixelCount*channelCount), Sketches: make([]uint8, pixelCount),
	}
}

// GetChannelCount returns the number of values per pixel of a photo.
func (p *Pairs) GetChannelCount() int {
	if p.IsColor {
		return ColorChannelCount
	}
	return 1
}

// GetCount returns the number of pairs, or 0 for the zero value.
func (p *Pairs) GetCount() int {
	if p.Size == 0 {
		return 0
	}
	return len(p.Photos) / (p.Size * p.Size * p.GetChannelCount())
}

// GetPhoto returns photo index as a slice that aliases p.Photos.
func (p *Pairs) GetPhoto(index int) []uint8 {
	length := p.Size * p.Size * p.GetChannelCount()
	return p.Photos[index*length : (index+1)*length : (index+1)*length]
}

// GetSketch returns sketch index as a slice that aliases p.Sketches.
func (p *Pairs) GetSketch(index int) []uint8 { return getImage(p.Sketches, index, p.Size) }

// ComputeID returns a hash of the pixels of pair index. It identifies the pair across revisions of a style.
func (p *Pairs) ComputeID(index int) uint64 {
	digest := sha256.New()
	digest.Write(p.GetPhoto(index))
	digest.Write(p.GetSketch(index))
	return binary.LittleEndian.Uint64(digest.Sum(nil))
}

// SelectPairs returns a copy of the pairs at indexes, in that order.
func (p *Pairs) SelectPairs(indexes []int) *Pairs {
	selected := NewPairsWithChannels(len(indexes), p.Size, p.GetChannelCount())
	for position, index := range indexes {
		copy(selected.GetPhoto(position), p.GetPhoto(index))
		copy(selected.GetSketch(position), p.GetSketch(index))
	}
	return selected
}

// ConvertChannels returns p itself if its photos have channelCount channels, and otherwise pairs that share its sketches.
func (p *Pairs) ConvertChannels(channelCount int) *Pairs {
	converted := &Pairs{Size: p.Size, IsColor: channelCount == ColorChannelCount, Sketches: p.Sketches}
	switch {
	case converted.IsColor == p.IsColor:
		return p
	case p.IsColor:
		converted.Photos = ConvertToGray(p.Photos)
	default:
		for _, value := range p.Photos {
			converted.Photos = append(converted.Photos, value, value, value)
		}
	}
	return converted
}

// CountDistinctSketches returns the number of sketches that differ in at least one pixel at model size.
// Compare this number with MinPairCount: copies of one file add no privacy.
func (p *Pairs) CountDistinctSketches() int {
	distinct := make(map[[sha256.Size]byte]struct{}, p.GetCount())
	for index := range p.GetCount() {
		distinct[sha256.Sum256(p.GetSketch(index))] = struct{}{}
	}
	return len(distinct)
}

// ConvertToGray returns the luminance of interleaved red, green and blue values.
func ConvertToGray(colors []uint8) []uint8 {
	gray := make([]uint8, len(colors)/ColorChannelCount)
	for index := range gray {
		pixel := colors[ColorChannelCount*index:]
		gray[index] = uint8(ComputeLuma(uint32(pixel[0]), uint32(pixel[1]), uint32(pixel[2])))
	}
	return gray
}

func getImage(pixels []uint8, index, size int) []uint8 {
	end := (index + 1) * size * size
	return pixels[index*size*size : end : end]
}

// The ITU-R BT.601 weights, which JPEG uses, in units of 2⁻¹⁶.
// The weights of the colors in the luma. Their sum is 1<<16.
const (
	RedWeight   = 19595
	GreenWeight = 38470
	BlueWeight  = 7471
)

// ComputeLuma takes components of at most 16 bits.
func ComputeLuma(red, green, blue uint32) uint32 {
	return (RedWeight*red + GreenWeight*green + BlueWeight*blue + 1<<15) >> 16
}
