package model

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// The first byte of a sealed head. Neither is a format version, so a plain row is never taken for a sealed head.
	previewHeadTag = 0x80
	finalHeadTag   = 0x81

	// No later round corrects a head's error. A manifest's step above maxHeadStepPermille, which has an error of 7% of the
	// RMS, is meant for deltas, and defaultHeadStepPermille (0.6%) replaces it.
	maxHeadStepPermille     = 250
	defaultHeadStepPermille = 20
	// A budget may raise a head's steps up to maxRaisedHeadStep times the RMS, at which any values take less than 2 bits per
	// weight. Normally distributed ones take that at 1.2 times the RMS.
	maxRaisedHeadStep  = 1.9
	headStepGrowth     = 1.2
	headWeightsPerByte = 4
	// headTensorBytes covers a tensor's scale, and the header and padding of a short block.
	headTensorBytes = 16
	scaleBytes      = 4

	// MaxPayloadBytes keeps an agent's upload with its TLS and HTTP/2 framing under the largest budget.
	MaxPayloadBytes = apiv1.MaxBudgetBytes - 4000
	// SealingOverheadBytes bounds what sealing adds to the plaintext of a head.
	SealingOverheadBytes = 64

	// The first byte of a head's plaintext.
	normalHeadStatus      = 0
	poorTeacherHeadStatus = 1
)

// Head is the complete content of a sealed head.
type Head struct {
	// Weights are all per-member tensors.
	Weights []float32
	// IsTeacherPoor is set if the style's one-time training failed its quality check.
	IsTeacherPoor bool
}

// FrameHead returns the payload of a sealed head.
func FrameHead(ciphertext []byte, isFinal bool) []byte {
	if isFinal {
		return append([]byte{finalHeadTag}, ciphertext...)
	}
	return append([]byte{previewHeadTag}, ciphertext...)
}

// ParseHead inverts FrameHead.
func ParseHead(payload []byte) (ciphertext []byte, isFinal bool, err error) {
	if len(payload) < 2 || payload[0] != previewHeadTag && payload[0] != finalHeadTag {
		return nil, false, errors.New("the payload is not a sealed head")
	}
	return payload[1:], payload[0] == finalHeadTag, nil
}

func validateHead(payload []byte, mustBeFinal bool) *apiv1.Refusal {
	if _, isFinal, err := ParseHead(payload); err != nil {
		return refuseMalformed("%v", err)
	} else if isFinal != mustBeFinal {
		return refuseMalformed("the head has is_final %t, expected a preview in round 0 and a final head in any other", isFinal)
	}
	return nil
}

func (l *Layout) getMinHeadBytes() int {
	return l.row.weightCount/headWeightsPerByte + headTensorBytes*len(l.row.tensors) + l.row.getHeaderBytes() + SealingOverheadBytes
}

// CheckHeadBudget returns an error unless every head of the model, once sealed, fits budgetBytes.
func (l *Layout) CheckHeadBudget(budgetBytes int) error {
	minBytes := l.getMinHeadBytes()
	switch {
	case !l.HasRows():
	case minBytes > MaxPayloadBytes:
		return fmt.Errorf("the head of model %q has %d weights and needs %d bytes (2 bits per weight), and the largest budget "+
			"allows %d: register a model with fewer per-member weights",
			l.manifest.GetName(), l.row.weightCount, minBytes, MaxPayloadBytes)
	case minBytes > budgetBytes:
		return fmt.Errorf("the head of model %q has %d weights and needs a budget of at least %d bytes (2 bits per weight), and the "+
			"budget is %d: raise the budget", l.manifest.GetName(), l.row.weightCount, minBytes, budgetBytes)
	}
	return nil
}

// EncodeHead returns the plaintext of a sealed head, in fewer than budgetBytes. The weights' difference from the
// initial row is encoded with one float32 scale per tensor, so no magnitude is clipped.
func (l *Layout) EncodeHead(head Head, budgetBytes int) ([]byte, error) {
	if !l.HasRows() {
		return nil, fmt.Errorf("model %q has no per-member phase", l.manifest.GetName())
	}
	values, initial := head.Weights, l.row.convertToFloat(l.initialRow)
	if err := l.CheckTrainedWeights(uint32(len(l.phases)-1), initial, values); err != nil {
		return nil, err
	}
	differences := make([]float64, len(values))
	for i, value := range values {
		differences[i] = float64(value) - float64(initial[i])
	}
	levels := make([]int32, len(values))
	for minStep := 0.0; ; minStep = max(minStep, defaultHeadStepPermille/1000.0) * headStepGrowth {
		plaintext := []byte{normalHeadStatus}
		if head.IsTeacherPoor {
			plaintext[0] = poorTeacherHeadStatus
		}
		for _, tensor := range l.row.tensors {
			stepPermille := tensor.GetQuantizerStepPermille()
			if stepPermille > maxHeadStepPermille {
				stepPermille = defaultHeadStepPermille
			}
			relativeStep := max(float64(stepPermille)/1000, min(minStep, maxRaisedHeadStep))
			scale := roundToLevels(tensor.sliceValues(levels), differences[tensor.start:][:tensor.size], relativeStep)
			plaintext = binary.LittleEndian.AppendUint32(plaintext, math.Float32bits(scale))
		}
		if plaintext = append(plaintext, l.row.encodeExact(levels)...); len(plaintext) < budgetBytes {
			return plaintext, nil
		} else if minStep >= maxRaisedHeadStep {
			return nil, fmt.Errorf("a head of %d weights needs %d bytes, and the budget is %d: raise it or use fewer per-member weights",
				len(values), len(plaintext), budgetBytes)
		}
	}
}

// roundToLevels rounds values at relativeStep times their RMS, and returns the scale with the least squared error.
func roundToLevels(levels []int32, values []float64, relativeStep float64) float32 {
	var squareSum, product, levelSquareSum float64
	for _, value := range values {
		squareSum += value * value
	}
	if squareSum == 0 {
		return 0
	}
	step := relativeStep * math.Sqrt(squareSum/float64(len(values)))
	for i, value := range values {
		level := math.Round(value / step)
		levels[i], product, levelSquareSum = int32(level), product+level*value, levelSquareSum+level*level
	}
	return float32(product / levelSquareSum)
}

// DecodeHead inverts EncodeHead. All weights of its result are finite.
func (l *Layout) DecodeHead(plaintext []byte) (Head, error) {
	if len(plaintext) == 0 || plaintext[0] > poorTeacherHeadStatus {
		return Head{}, errors.New("the head does not start with a status byte of 0 or 1")
	}
	weights, err := l.decodeHeadWeights(plaintext[1:])
	return Head{Weights: weights, IsTeacherPoor: plaintext[0] == poorTeacherHeadStatus}, err
}

func (l *Layout) decodeHeadWeights(plaintext []byte) ([]float32, error) {
	headerBytes := scaleBytes * len(l.row.tensors)
	if len(plaintext) < headerBytes {
		return nil, fmt.Errorf("the head's weights have %d bytes, expected at least %d", len(plaintext), headerBytes)
	}
	levels, err := l.row.decodeExact(plaintext[headerBytes:])
	if err != nil {
		return nil, fmt.Errorf("decode the head: %w", err)
	}
	values := l.row.convertToFloat(l.initialRow)
	for tensorIndex, tensor := range l.row.tensors {
		scale := math.Float32frombits(binary.LittleEndian.Uint32(plaintext[scaleBytes*tensorIndex:]))
		for i := tensor.start; i < tensor.start+tensor.size; i++ {
			if values[i] += float32(levels[i]) * scale; !isFinite(float64(values[i])) {
				return nil, fmt.Errorf("tensor %q of the head is not finite at index %d", tensor.GetName(), i-tensor.start)
			}
		}
	}
	return values, nil
}

func isFinite(value float64) bool { return !math.IsNaN(value) && !math.IsInf(value, 0) }
