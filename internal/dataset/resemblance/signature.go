// Package resemblance finds edited copies of sketches by locality-sensitive hashes, which hold no pixels.
// journal/style-membership.md has the measurements behind its constants.
package resemblance

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync"
)

const (
	// MinSidePixels is the smallest image size at which unrelated sketches differ from edited ones.
	MinSidePixels = 64

	hashBits                 = 1024
	sheetSidePixels          = 64
	drawingSidePixels        = 32
	drawingSideInDeviations  = 4
	maxPaperInk              = 24
	projectionSeed           = 1
	highPassWindowPixelCount = 9
)

// simHash holds the signs of random projections of a high-pass thumbnail. The expected fraction of bits in which two differ is
// the angle between their thumbnails divided by π.
type simHash [hashBits / 64]uint64

// Signature describes one sketch. Stored signatures depend on every constant of this file.
type Signature struct {
	// Sheet covers the whole image. Drawing covers a square around the ink's centroid, so it survives cropping and padding.
	Sheet, Drawing simHash
	Tiles          TileHashes
}

// ComputeSignature takes size×size values of ink, in which 0 is paper. size is a multiple of MinSidePixels.
func ComputeSignature(ink []uint8, size int) *Signature {
	sheet, factor := make([]float64, sheetSidePixels*sheetSidePixels), size/sheetSidePixels
	for y := range size {
		row := sheet[y/factor*sheetSidePixels:][:sheetSidePixels]
		for x := range row {
			sum := 0
			for _, value := range ink[y*size+x*factor:][:factor] {
				sum += int(value)
			}
			row[x] += float64(sum)
		}
	}
	centerX, centerY, deviation := measureInk(ink, size)
	return &Signature{
		Sheet:   hashThumbnail(sheet, getSheetProjection()),
		Drawing: hashThumbnail(resampleSquare(ink, size, centerX, centerY, drawingSideInDeviations*deviation, drawingSidePixels), getDrawingProjection()),
		Tiles:   hashTiles(sheet, factor*factor),
	}
}

// EncodeSignature returns nil for nil.
func EncodeSignature(signature *Signature) (encoded []byte) {
	if signature != nil {
		encoded, _ = binary.Append(nil, binary.LittleEndian, signature) // It cannot fail for a type of fixed size.
	}
	return encoded
}

// DecodeSignature returns nil unless encoded is a whole signature.
func DecodeSignature(encoded []byte) *Signature {
	signature := &Signature{}
	if _, err := binary.Decode(encoded, binary.LittleEndian, signature); err != nil {
		return nil
	}
	return signature
}

// measureInk returns the centroid of the ink and its standard deviation per axis, in pixels.
func measureInk(ink []uint8, size int) (centerX, centerY, deviation float64) {
	var sum, sumX, sumY, sumSquares int64
	for y := range int64(size) {
		for column, value := range ink[int(y)*size:][:size] {
			x, weight := int64(column), max(0, int64(value)-maxPaperInk)
			sum, sumX, sumY, sumSquares = sum+weight, sumX+weight*x, sumY+weight*y, sumSquares+weight*(x*x+y*y)
		}
	}
	if sum == 0 {
		return float64(size) / 2, float64(size) / 2, float64(size) / drawingSideInDeviations
	}
	meanX, meanY := float64(sumX)/float64(sum), float64(sumY)/float64(sum)
	return meanX + 0.5, meanY + 0.5, math.Sqrt(max(1, (float64(sumSquares)/float64(sum)-meanX*meanX-meanY*meanY)/2))
}

// resampleSquare reduces a square of ink to outputSize×outputSize values with a triangle filter. Pixels outside the image are paper.
func resampleSquare(ink []uint8, size int, centerX, centerY, sidePixels float64, outputSize int) []float64 {
	step := sidePixels / float64(outputSize)
	radius := max(1, step)
	visitWeights := func(center float64, visit func(outputIndex, inputIndex int, weight float64)) {
		for outputIndex := range outputSize {
			position := center - sidePixels/2 + (float64(outputIndex)+0.5)*step - 0.5
			for inputIndex := max(0, int(math.Ceil(position-radius))); inputIndex < size && float64(inputIndex) < position+radius; inputIndex++ {
				visit(outputIndex, inputIndex, 1-math.Abs(float64(inputIndex)-position)/radius)
			}
		}
	}
	rows, output := make([]float64, outputSize*size), make([]float64, outputSize*outputSize)
	visitWeights(centerY, func(outputY, inputY int, weight float64) {
		row := rows[outputY*size:][:size]
		for x, value := range ink[inputY*size:][:size] {
			row[x] += weight * float64(value)
		}
	})
	visitWeights(centerX, func(outputX, inputX int, weight float64) {
		for y := range outputSize {
			output[y*outputSize+outputX] += weight * rows[y*size+inputX]
		}
	})
	return output
}

// randomProjection is a randomized Hadamard transform of a thumbnail of sidePixels, of which a hash keeps rows.
type randomProjection struct {
	sidePixels int
	signs      []float64
	rows       []int
}

var (
	getSheetProjection   = sync.OnceValue(func() randomProjection { return newProjection(sheetSidePixels) })
	getDrawingProjection = sync.OnceValue(func() randomProjection { return newProjection(drawingSidePixels) })
)

func newProjection(sidePixels int) randomProjection {
	source, signs := rand.NewPCG(projectionSeed, projectionSeed), make([]float64, sidePixels*sidePixels)
	for index := range signs {
		signs[index] = float64(int(source.Uint64()&1)*2 - 1)
	}
	return randomProjection{sidePixels, signs, rand.New(source).Perm(len(signs))[:hashBits]}
}

// applyHadamardTransform works in place. The length of values is a power of 2.
func applyHadamardTransform(values []float64) {
	for stride := 1; stride < len(values); stride *= 2 {
		for start := 0; start < len(values); start += 2 * stride {
			for index := start; index < start+stride; index++ {
				values[index], values[index+stride] = values[index]+values[index+stride], values[index]-values[index+stride]
			}
		}
	}
}

// hashThumbnail subtracts the mean of each 3×3 window, and projects the result.
func hashThumbnail(thumbnail []float64, projection randomProjection) (hash simHash) {
	values, size := make([]float64, len(thumbnail)), projection.sidePixels
	for y := range size {
		for x := range size {
			value := highPassWindowPixelCount * thumbnail[y*size+x]
			for _, windowY := range [...]int{max(0, y-1), y, min(size-1, y+1)} {
				row := thumbnail[windowY*size:]
				value -= row[max(0, x-1)] + row[x] + row[min(size-1, x+1)]
			}
			values[y*size+x] = value
		}
	}
	for index, sign := range projection.signs {
		values[index] *= sign
	}
	applyHadamardTransform(values)
	for bit, index := range projection.rows {
		if values[index] > 0 {
			hash[bit/64] |= 1 << (bit % 64)
		}
	}
	return hash
}
