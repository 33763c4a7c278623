package checker

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Constants of the payload format.
const (
	payloadFormatVersion = 1
	blockSize            = 8192
	quotientPlaneCount   = 12
	maxStepCode          = 384
	maxMagnitude         = 1 << 30
	maxWeightCount       = 1 << 25
)

// decodedTensor is one tensor of a payload. Its values are levels times the step of stepCode.
type decodedTensor struct {
	stepCode int
	levels   []int32
}

func decodeStep(stepCode int) int64 {
	if stepCode < 32 {
		return int64(stepCode)
	}
	return int64(16+stepCode%16) << (stepCode/16 - 1)
}

// countWeights returns the size of tensor, or maxWeightCount + 1 if that is less.
func countWeights(tensor *apiv1.Tensor) int {
	count := uint64(1)
	for _, dimension := range tensor.GetShape() {
		count = min(count*uint64(dimension), maxWeightCount+1)
	}
	return int(count)
}

// plainDecoder reads a payload one bit at a time.
type plainDecoder struct {
	data     []byte
	position int
	// err is the first error. Reads past the end return 1, which ends every unary code.
	err error
}

func (d *plainDecoder) setError(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf(format, arguments...)
	}
}

func (d *plainDecoder) readBit() int {
	position := d.position
	d.position++
	if position>>3 >= len(d.data) {
		return 1
	}
	return int(d.data[position>>3] >> (position & 7) & 1)
}

func (d *plainDecoder) readNumber(bitCount int) (number int) {
	for i := range bitCount {
		number |= d.readBit() << i
	}
	return number
}

func (d *plainDecoder) readUnary() (zeroCount int) {
	for d.readBit() == 0 {
		zeroCount++
	}
	return zeroCount
}

func (d *plainDecoder) readPadding() {
	if d.position > 8*len(d.data) {
		d.setError("it is truncated")
	} else if d.readNumber(-d.position&7) != 0 {
		d.setError("the padding before byte %d is not zero", d.position/8)
	}
}

// readPlane reads one bit per candidate and returns the candidates whose bit is set. It overwrites candidates.
func (d *plainDecoder) readPlane(candidates []uint16) []uint16 {
	bitCount := len(candidates)
	setCount := d.readNumber(bits.Len(uint(bitCount)))
	rareCount := min(setCount, bitCount-setCount)
	riceBits := 0
	if rareCount > 0 {
		riceBits = bits.Len(uint(6 * (2*bitCount - rareCount) / (25 * rareCount)))
	}
	var plane [blockSize]byte
	var inversion byte
	if rareCount > 0 && riceBits == 0 {
		for i := range bitCount {
			plane[i] = byte(d.readBit())
		}
	} else {
		if rareCount != setCount {
			inversion = 1
		}
		lowBits := plainDecoder{data: d.data, position: d.position}
		d.position += max(0, rareCount) * riceBits
		index := -1
		for range rareCount {
			if index += d.readUnary()<<riceBits + lowBits.readNumber(riceBits) + 1; index >= bitCount {
				d.setError("a gap ends at index %d of a plane of %d bits", index, bitCount)
				return nil
			}
			plane[index] = 1
		}
	}
	count := 0
	for i, candidate := range candidates {
		candidates[count] = candidate
		count += int(plane[i] ^ inversion)
	}
	if count != setCount {
		d.setError("a plane declares %d set bits and has %d", setCount, count)
	}
	return candidates[:count]
}

func (d *plainDecoder) readBlock(levels []int32) {
	defer d.readPadding()
	var indices, remainingIndices [blockSize]uint16
	for i := range levels {
		indices[i] = uint16(i)
	}
	nonzero := d.readPlane(indices[:len(levels)])
	if len(nonzero) == 0 {
		return
	}
	lowBitCount := d.readNumber(5)
	remaining := append(remainingIndices[:0], nonzero...)
	for plane := 0; plane < quotientPlaneCount && len(remaining) > 0; plane++ {
		remaining = d.readPlane(remaining)
		for _, index := range remaining {
			levels[index]++
		}
	}
	for _, index := range remaining {
		width := d.readUnary()
		if width >= 30 {
			d.setError("a quotient has more than %d bits", width)
			return
		}
		levels[index] += int32(1<<width + d.readNumber(width) - 1)
	}
	if maxQuotient := int64(slices.Max(levels)); (maxQuotient+1)<<lowBitCount > maxMagnitude {
		d.setError("quotient %d with %d low bits is too large", maxQuotient, lowBitCount)
		return
	}
	for range lowBitCount {
		for _, index := range nonzero {
			levels[index] = 2*levels[index] + int32(d.readBit())
		}
	}
	for _, index := range nonzero {
		levels[index] = (levels[index] + 1) * int32(1-2*d.readBit())
	}
}

// decodePayload returns the levels and step codes of tensors.
func decodePayload(payload []byte, tensors []*apiv1.Tensor) ([]decodedTensor, error) {
	decoder := plainDecoder{data: payload}
	shapeTag := 0
	for _, tensor := range tensors {
		shapeTag = (31*shapeTag + countWeights(tensor)) % 251
	}
	if decoder.readNumber(8) != payloadFormatVersion || decoder.readNumber(8) != shapeTag {
		return nil, errors.New("its format version or shape tag is wrong")
	}
	decoded := make([]decodedTensor, len(tensors))
	for i := range decoded {
		if decoded[i].stepCode = decoder.readNumber(9); decoded[i].stepCode > maxStepCode {
			decoder.setError("step code %d is above %d", decoded[i].stepCode, maxStepCode)
		}
	}
	decoder.readPadding()
	for i, tensor := range tensors {
		decoded[i].levels = make([]int32, countWeights(tensor))
		for block := range slices.Chunk(decoded[i].levels, blockSize) {
			if decoded[i].stepCode != 0 && decoder.err == nil {
				decoder.readBlock(block)
			}
		}
	}
	if decoder.position != 8*len(payload) {
		decoder.setError("its blocks end at byte %d of %d", decoder.position/8, len(payload))
	}
	return decoded, decoder.err
}

// isWithinNorm reports whether the L2 norm of the tensor's values is at most maxNorm, which is at most 2^27.
func (t decodedTensor) isWithinNorm(maxNorm int64) bool {
	step, squareSum := decodeStep(t.stepCode), int64(0)
	for _, level := range t.levels {
		value := int64(level) * step
		if squareSum += value * value; value > maxNorm || value < -maxNorm || squareSum > maxNorm*maxNorm {
			return false
		}
	}
	return true
}
