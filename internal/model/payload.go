package model

import (
	"bytes"
	"math/bits"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	formatVersion = 1
	// residualFormatVersion marks a residual with residualCoding.
	residualFormatVersion = 2
	stepCodeBits          = 9
	// maxStepCode is the code of MaxDeltaNorm.
	maxStepCode = 384
)

// decodeStep returns the step of a code: 0 to 31, and then 16 steps per power of two.
func decodeStep(code int) int32 {
	if code < 32 {
		return int32(code)
	}
	return int32(16+code%16) << (code/16 - 1)
}

// findStepCode returns the code of the largest step that is not above step, and at least 1.
func findStepCode(step uint64) int {
	exponent := max(0, bits.Len64(step)-5)
	return max(1, min(16*exponent+int(step>>exponent), maxStepCode))
}

// tensorRange locates a tensor in the vector of its kind.
type tensorRange struct {
	*apiv1.Tensor
	start, size int
}

func (t tensorRange) sliceValues(vector []int32) []int32 { return vector[t.start : t.start+t.size] }

// tensorSet is the tensors of one payload, in manifest order.
type tensorSet struct {
	tensors []tensorRange
	// vectorSize is the size of all tensors of this kind, and weightCount that of the tensors in the set.
	vectorSize, weightCount int
	shapeTag                byte
	minFractionBits         uint32
}

func (s *tensorSet) addTensor(tensor tensorRange) {
	if len(s.tensors) == 0 || tensor.GetFractionBits() < s.minFractionBits {
		s.minFractionBits = tensor.GetFractionBits()
	}
	s.tensors = append(s.tensors, tensor)
	s.weightCount += tensor.size
	s.shapeTag = byte((int(s.shapeTag)*31 + tensor.size) % 251)
}

func (s *tensorSet) getHeaderBytes() int { return 2 + (len(s.tensors)*stepCodeBits+7)/8 }

func (s *tensorSet) appendHeader(data []byte, stepCodes []int) []byte {
	writer := bitWriter{data: append(data, formatVersion, s.shapeTag)}
	for _, code := range stepCodes {
		writer.writeBits(uint64(code), stepCodeBits)
	}
	writer.writePadding()
	return writer.data
}

var payloadBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// encodePayload encodes vector at the given steps.
func (s *tensorSet) encodePayload(vector []int32, mode rounding, stepCodes []int) []byte {
	buffer := payloadBufferPool.Get().(*[]byte)
	defer payloadBufferPool.Put(buffer)
	*buffer = s.appendHeader((*buffer)[:0], stepCodes)
	for i, tensor := range s.tensors {
		*buffer = appendTensor(*buffer, tensor.sliceValues(vector), mode, stepCodes[i])
	}
	return bytes.Clone(*buffer)
}

// appendTensor appends the blocks of values at the step of stepCode.
func appendTensor(data []byte, values []int32, mode rounding, stepCode int) []byte {
	if stepCode == 0 {
		return data
	}
	by := mode.newDivisor(decodeStep(stepCode))
	return appendBlocks(bitWriter{data: data}, values, false, func(levels, block []int32) {
		kernels.divideRounded(levels, block, by)
	})
}

// payloadKind selects the limits of a payload.
type payloadKind int

const (
	// checkpointPayload has steps of 0 or 1.
	checkpointPayload payloadKind = iota
	// deltaPayload is within the norm bounds.
	deltaPayload
	// measuredDeltaPayload has passed MeasureDelta. Its norms are not checked again, so it can be decoded in segments.
	measuredDeltaPayload
	// updatePayload has values below maxMagnitude. Rounding can carry it over a norm bound.
	updatePayload
	// residualPayload has the limits of updatePayload, and may have residualFormatVersion.
	residualPayload
)

// payloadDecoder decodes and validates one payload, block by block.
type payloadDecoder struct {
	reader    bitReader
	kind      payloadKind
	stepCodes []int
	// squareSum is that of the current tensor's levels so far.
	squareSum uint64
	// squaredNorm is that of a delta's finished tensors, in the unit of minFractionBits. It saturates at maxSquareSum.
	squaredNorm uint64
}

func refuseMalformed(format string, arguments ...any) *apiv1.Refusal {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA, format, arguments...)
}

func (s *tensorSet) readHeader(payload []byte, kind payloadKind) (payloadDecoder, *apiv1.Refusal) {
	decoder := payloadDecoder{reader: bitReader{data: payload, position: 16}, kind: kind}
	if kind == residualPayload && len(payload) > 0 && payload[0] == residualFormatVersion {
		decoder.reader.planeCoding = residualCoding
	}
	switch {
	case len(payload) > 0 && payload[0] != formatVersion && decoder.reader.planeCoding != residualCoding:
		return decoder, refuseMalformed("the payload has format version %d, and this build reads version %d",
			payload[0], formatVersion)
	case len(payload) > 1 && payload[1] != s.shapeTag:
		return decoder, refuseMalformed("the payload has shape tag %d, expected %d for %d weights in %d tensors: "+
			"check the model and the phase",
			payload[1], s.shapeTag, s.weightCount, len(s.tensors))
	case len(payload) < s.getHeaderBytes():
		return decoder, refuseMalformed("the payload is truncated after %d bytes of a %d-byte header",
			len(payload), s.getHeaderBytes())
	}
	maxCode := maxStepCode
	if kind == checkpointPayload {
		maxCode = 1
	}
	decoder.stepCodes = make([]int, len(s.tensors))
	for i, tensor := range s.tensors {
		if decoder.stepCodes[i] = int(decoder.reader.readBits(stepCodeBits)); decoder.stepCodes[i] > maxCode {
			return decoder, refuseMalformed("tensor %q has step code %d, above the limit of %d",
				tensor.GetName(), decoder.stepCodes[i], maxCode)
		}
	}
	if !decoder.reader.skipPadding() {
		return decoder, refuseMalformed("the padding of the header is not zero")
	}
	return decoder, nil
}

// addBlock decodes the block at index start of a tensor, and adds its values to target unless that is nil.
func (d *payloadDecoder) addBlock(coder *blockCoder, tensor tensorRange, step int32, start int, target []int32) *apiv1.Refusal {
	levelCount := min(blockSize, tensor.size-start)
	summary, err := coder.readBlock(&d.reader, levelCount, target != nil)
	if err != nil {
		return refuseMalformed("tensor %q, block at index %d: %v", tensor.GetName(), start, err)
	}
	if start == 0 {
		d.squareSum = 0
	}
	if d.kind >= updatePayload && summary.magnitudeBound*int64(step) >= maxMagnitude {
		return refuseMalformed("tensor %q has levels of up to %d at step %d, which could overflow a weight",
			tensor.GetName(), summary.magnitudeBound, step)
	}
	if d.kind == deltaPayload {
		maxNorm := tensor.GetMaxDeltaNorm()
		if d.squareSum += summary.squareSum; !isWithinNorm(d.squareSum, step, maxNorm) {
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_NORM_EXCEEDED,
				"tensor %q exceeds max_delta_norm %d: its step is %d and its squared levels sum to at least %d; clip the delta",
				tensor.GetName(), maxNorm, step, d.squareSum)
		}
	}
	if target != nil && summary.squareSum > 0 {
		coder.addLevels(target[:levelCount], step)
	}
	return nil
}

func isWithinNorm(levelSquareSum uint64, step int32, maxNorm uint64) bool {
	return levelSquareSum <= maxNorm*maxNorm/(uint64(step)*uint64(step))
}

// addPayloads validates payloads and adds their values to vector unless that is nil. It interleaves their blocks, so
// that each part of vector is loaded into the cache once. It returns their finished decoders.
func (s *tensorSet) addPayloads(vector []int32, kind payloadKind, payloads ...[]byte) ([]payloadDecoder, *apiv1.Refusal) {
	decoders := make([]payloadDecoder, len(payloads))
	for i, payload := range payloads {
		var refusal *apiv1.Refusal
		if decoders[i], refusal = s.readHeader(payload, kind); refusal != nil {
			return nil, refusal
		}
	}
	coder := blockCoderPool.Get().(*blockCoder)
	defer blockCoderPool.Put(coder)
	for tensorIndex, tensor := range s.tensors {
		for start := 0; start < tensor.size; start += blockSize {
			var target []int32
			if vector != nil {
				target = vector[tensor.start+start:]
			}
			for i := range decoders {
				code := decoders[i].stepCodes[tensorIndex]
				if code == 0 {
					continue
				}
				if refusal := decoders[i].addBlock(coder, tensor, decodeStep(code), start, target); refusal != nil {
					return nil, refusal
				}
			}
		}
		for i := range decoders {
			step := uint64(decodeStep(decoders[i].stepCodes[tensorIndex]))
			squaredNorm := decoders[i].squareSum * step * step >> (2 * (tensor.GetFractionBits() - s.minFractionBits))
			decoders[i].squaredNorm = min(decoders[i].squaredNorm+squaredNorm, maxSquareSum)
		}
	}
	for _, decoder := range decoders {
		if byteCount := len(decoder.reader.data) - decoder.reader.position/8; byteCount > 0 {
			return nil, refuseMalformed("the payload has %d trailing bytes after its last block", byteCount)
		}
	}
	return decoders, nil
}
