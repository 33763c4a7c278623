package nn

import "github.com/sketchmix/sketchmix/internal/model/nn/kernel"

// CombineValues sets result to leftScale*left + rightScale*right. result may be one of the inputs.
func CombineValues(result, left []float32, leftScale float32, right []float32, rightScale float32) {
	kernel.ApplyFlat(kernel.Combine, kernel.Constants{leftScale, rightScale}, result, left, right)
}

func scaleValues(result, values []float32, scale float32) {
	kernel.ApplyFlat(kernel.Scale, kernel.Constants{scale}, result, values)
}

// AddScaledValues adds scale*values to result. It does nothing if result is nil.
func AddScaledValues(result, values []float32, scale float32) {
	CombineValues(result, result, 1, values, scale)
}

// ComputeLogistic sets result to 1/(1+exp(-values)).
func ComputeLogistic(result, values []float32) {
	kernel.ApplyFlat(kernel.Logistic, kernel.LogisticConstants, result, values)
}

// ComputeDotProduct returns the sum of left[i]*right[i].
func ComputeDotProduct(left, right []float32) float32 {
	var sum [1]float32
	addChannelProducts(sum[:], left, right)
	return sum[0]
}

// AddChannelSums adds every pixel of values, which has len(sums) channels, to sums. It does nothing if sums is nil.
func AddChannelSums(sums, values []float32) {
	kernel.ApplySummed(kernel.Add, kernel.Constants{}, sums, values)
}

// addChannelProducts adds left[i]*right[i] to sums[i%len(sums)].
func addChannelProducts(sums, left, right []float32) {
	kernel.ApplySummed(kernel.AddProduct, kernel.Constants{}, sums, left, right)
}

func viewRows(values []float32, rowStride int) kernel.Operand {
	return kernel.Operand{Values: values, RowStride: rowStride}
}

// getPixelExtent returns the extent with one row per pixel of shape.
func getPixelExtent(shape Shape) kernel.Extent {
	return kernel.Extent{BlockCount: 1, RowCount: shape.CountPixels(), ColumnCount: shape.ChannelCount}
}

func copyOperand(extent kernel.Extent, result, source kernel.Operand) {
	kernel.Apply(kernel.Copy, extent, kernel.Constants{}, result, source)
}

func addOperand(extent kernel.Extent, result, source kernel.Operand, scale float32) {
	kernel.Apply(kernel.Combine, extent, kernel.Constants{scale, 1}, result, source, result)
}

// weightedSum adds scaled operands to result, with up to four in one pass over the memory.
type weightedSum struct {
	extent    kernel.Extent
	result    kernel.Operand
	isUnset   bool // The first pass overwrites result.
	terms     [4]kernel.Operand
	scales    kernel.Constants
	termCount int
}

func (s *weightedSum) addTerm(term kernel.Operand, scale float32) {
	if s.termCount == 0 && !s.isUnset {
		s.terms[0], s.scales[0], s.termCount = s.result, 1, 1
	}
	s.terms[s.termCount], s.scales[s.termCount] = term, scale
	if s.termCount++; s.termCount == len(s.terms) {
		s.flushTerms()
	}
}

// flushTerms must follow the last addTerm.
func (s *weightedSum) flushTerms() {
	switch s.termCount {
	case 1:
		kernel.Apply(kernel.Scale, s.extent, s.scales, s.result, s.terms[0])
	case 2:
		kernel.Apply(kernel.Combine, s.extent, kernel.Constants{s.scales[0], s.scales[1]}, s.result, s.terms[0], s.terms[1])
	case 3:
		s.terms[3], s.scales[3] = s.terms[0], 0
		fallthrough
	case 4:
		kernel.Apply(kernel.CombineFour, s.extent, s.scales, s.result, s.terms[0], s.terms[1], s.terms[2], s.terms[3])
	}
	s.termCount, s.isUnset = 0, false
}
