package model

import (
	"fmt"
	"sort"
)

const (
	// maxWeightsPerByte is the sparsest coding that is accepted as useful: 1/8 bit per weight.
	maxWeightsPerByte = 64
	// A size estimate encodes the first sampleRunSize of every sampleStride values of each large tensor.
	sampleRunSize = 128
	sampleStride  = 64 * sampleRunSize
)

// getMinBudgetBytes returns the smallest accepted budget. It exceeds the size of a header, so the search for steps
// always succeeds.
func (s *tensorSet) getMinBudgetBytes() int {
	return s.getHeaderBytes() + 2*len(s.tensors) + s.weightCount/maxWeightsPerByte + 1
}

func (s *tensorSet) checkBudget(budgetBytes int) error {
	if budgetBytes < s.getMinBudgetBytes() {
		return fmt.Errorf("a delta of %d weights needs a budget of at least %d bytes (1/8 bit per weight), and the "+
			"budget is %d: raise the budget or train fewer weights per phase",
			s.weightCount, s.getMinBudgetBytes(), budgetBytes)
	}
	return nil
}

// raiseStepCodes returns stepCodes with offset added to the code of every nonzero tensor. A tensor whose code
// would exceed maxStepCode becomes zero.
func raiseStepCodes(stepCodes []int, offset int) []int {
	raised := make([]int, len(stepCodes))
	for i, code := range stepCodes {
		if code != 0 && code+offset <= maxStepCode {
			raised[i] = code + offset
		}
	}
	return raised
}

// encodeUnderBudget encodes vector in fewer than budgetBytes, which must have passed checkBudget. If the
// preferred steps do not fit, it raises all of them by one factor. It returns the payload and its step codes.
func (s *tensorSet) encodeUnderBudget(vector []int32, mode rounding, preferredCodes []int, budgetBytes int) ([]byte, []int) {
	offset := 0
	// Up to 8 bits per weight, the preferred steps are unlikely to fit, and a failed attempt costs a whole pass.
	if s.weightCount >= budgetBytes {
		offset = s.estimateStepOffset(vector, mode, preferredCodes, budgetBytes)
	}
	for attempt := 0; ; attempt++ {
		stepCodes := raiseStepCodes(preferredCodes, offset)
		if payload := s.encodePayload(vector, mode, stepCodes); len(payload) < budgetBytes {
			return payload, stepCodes
		}
		offset += 1 + attempt/2
	}
}

// estimateStepOffset returns the smallest offset of the step codes at which a sample of vector predicts a fit.
func (s *tensorSet) estimateStepOffset(vector []int32, mode rounding, preferredCodes []int, budgetBytes int) int {
	samples := make([][]int32, len(s.tensors))
	for i, tensor := range s.tensors {
		samples[i] = sampleValues(tensor.sliceValues(vector))
	}
	var buffer []byte
	isUnderBudget := func(offset int) bool {
		sizeBytes := int64(s.getHeaderBytes())
		for i, code := range raiseStepCodes(preferredCodes, offset) {
			buffer = appendTensor(buffer[:0], samples[i], mode, code)
			sizeBytes += int64(len(buffer)) * int64(s.tensors[i].size) / int64(len(samples[i]))
		}
		return sizeBytes < int64(budgetBytes)
	}
	if isUnderBudget(0) {
		return 0
	}
	return sort.Search(maxStepCode, isUnderBudget)
}

// sampleValues returns all values of a small tensor, and at least blockSize evenly spread values of a large one.
func sampleValues(values []int32) []int32 {
	if len(values) <= 2*blockSize {
		return values
	}
	// An odd stride visits every column of a tensor whose rows are a power of two long.
	stride := min(sampleStride, len(values)/(blockSize/sampleRunSize)) - 1 | 1
	sample := make([]int32, 0, (len(values)/stride+1)*sampleRunSize)
	for start := 0; start < len(values); start += stride {
		sample = append(sample, values[start:min(start+sampleRunSize, len(values))]...)
	}
	return sample
}
