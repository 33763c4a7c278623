// Package dataset reads and writes a studio's photo/sketch pairs.
package dataset

// MinPairCount is the number of distinct sketches below which an agent uploads nothing. journal/leakage.md has the
// measurement behind it.
const MinPairCount = 64

// Pairs holds aligned square images. Image i occupies [i*Size*Size, (i+1)*Size*Size) in row-major order.
type Pairs struct {
	// Size is the width and height of every image in pixels.
	Size int
	// Photos holds luminance: 0 is black and 255 is white.
	Photos []uint8
	// Sketches holds ink: 0 is paper and 255 is full ink.
	Sketches []uint8
}

// NewPairs allocates pairCount zeroed pairs of size×size pixels.
func NewPairs(pairCount, size int) *Pairs {
	byteCount := pairCount * size * size
	return &Pairs{Size: size, Photos: make([]uint8, byteCount), Sketches: make([]uint8, byteCount)}
}

// GetCount returns the number of pairs, or 0 for the zero value.
func (p *Pairs) GetCount() int {
	if p.Size == 0 {
		return 0
	}
	return len(p.Photos) / (p.Size * p.Size)
}

// GetPhoto returns photo index as a slice that aliases p.Photos.
func (p *Pairs) GetPhoto(index int) []uint8 { return getImage(p.Photos, index, p.Size) }

// GetSketch returns sketch index as a slice that aliases p.Sketches.
func (p *Pairs) GetSketch(index int) []uint8 { return getImage(p.Sketches, index, p.Size) }

// CountDistinctSketches returns the number of sketches that differ in at least one pixel at model size.
// Compare this number with MinPairCount: copies of one file add no privacy.
func (p *Pairs) CountDistinctSketches() int {
	distinct := make(map[string]struct{}, p.GetCount())
	for index := range p.GetCount() {
		distinct[string(p.GetSketch(index))] = struct{}{}
	}
	return len(distinct)
}

func getImage(pixels []uint8, index, size int) []uint8 {
	end := (index + 1) * size * size
	return pixels[index*size*size : end : end]
}
