package model

import "slices"

// sparseValueBits bounds the cost of one nonzero level, down to the density of the smallest budget.
const sparseValueBits = 12

// isSparse reports whether budgetBytes holds less than one bit per weight, so that a change takes several rounds to upload.
func (s *tensorSet) isSparse(budgetBytes int) bool { return s.weightCount > 8*budgetBytes }

// AddDelayedChange adds the member's residual to the tensors of shared that phase averages, if budgetBytes holds less than one bit
// for each of their weights. A change then arrives many rounds late, and a trainer that starts without it repeats it and overshoots.
// residual may be empty. The result is the base of EncodeDeltaWithFeedback.
func (l *Layout) AddDelayedChange(phase uint32, shared, residual []float32, budgetBytes int) {
	set := &l.phases[phase]
	if l.IsPerMember(phase) || len(residual) != len(shared) || !set.isSparse(budgetBytes) {
		return
	}
	for _, tensor := range set.tensors {
		for i := tensor.start; i < tensor.start+tensor.size; i++ {
			shared[i] += residual[i]
		}
	}
}

// keepLargestValues sets all but the largest values of each tensor to 0, so that the rest fit the budget. Once earlier deltas
// have carried the outliers, the values cluster below one threshold: one step then exceeds the budget, and the next carries nothing.
func (s *tensorSet) keepLargestValues(input quantization) {
	for tensorIndex, tensor := range s.tensors {
		values := tensor.sliceValues(input.vector)
		keptCount := max(1, tensor.size*8*input.budgetBytes/sparseValueBits/s.weightCount)
		magnitudes := make([]int32, len(values))
		for i, value := range values {
			magnitudes[i] = max(value, -value)
		}
		slices.Sort(magnitudes)
		threshold := magnitudes[len(values)-keptCount]
		firstLarger, _ := slices.BinarySearch(magnitudes, threshold+1)
		tieCount := keptCount - (len(values) - firstLarger)
		for i, value := range values {
			switch magnitude := max(value, -value); {
			case magnitude > threshold:
			case magnitude == threshold && tieCount > 0:
				tieCount--
			default:
				values[i] = 0
			}
		}
		input.squareSums[tensorIndex] = sumSquares(values)
	}
}
