package kernel

import (
	"math"
	"slices"
	"unsafe"
)

// entryGroupSize is the number of entries per iteration of the assembly. Entries of weight 0 pad a region's last group.
const entryGroupSize = 4

// laneOffsets holds the offsets of the samples of a row's first pixel, and then the distance between pixels.
var laneOffsets = func() (offsets [LaneCount + 1]uint32) {
	for lane := range offsets {
		offsets[lane] = uint32(lane * vectorBytes)
	}
	return offsets
}()

// SparseMasks lists the nonzero weights of planes of masks, by row and region, for sums over the whole batch.
//
// Its methods work on one row of samples. A sample is one pixel of one image with 16 channels in the lanes, and that of
// pixel x and image i has the index x*LaneCount + i. Gather and ScatterAdd convert between planes and samples.
type SparseMasks struct {
	regionCount, sampleCount int
	groupCounts              []uint32 // [row][region]
	rowStarts                []int    // The index of each row's first entry.
	// An entry is the offset of a sample in bytes, and a weight.
	offsets []uint32
	weights []float32
}

// SetMasks replaces the entries by those of masks.
func (s *SparseMasks) SetMasks(masks [][]Vector, shape Shape) {
	shape.checkOperands(masks)
	s.regionCount, s.sampleCount = len(masks), shape.ColumnCount*LaneCount
	s.groupCounts, s.rowStarts = s.groupCounts[:0], s.rowStarts[:0]
	entryCount := 0
	for row := range shape.RowCount {
		s.rowStarts = append(s.rowStarts, entryCount)
		if capacity := entryCount + len(masks)*s.sampleCount + LaneCount; len(s.weights) < capacity {
			s.offsets, s.weights = slices.Grow(s.offsets, capacity)[:len(s.offsets)+capacity], slices.Grow(s.weights, capacity)[:len(s.weights)+capacity]
		}
		for _, mask := range masks {
			start := entryCount
			entryCount = s.appendEntries(entryCount, mask[row*shape.RowStride:][:shape.ColumnCount])
			*(*[entryGroupSize]uint32)(s.offsets[entryCount:]) = [entryGroupSize]uint32(laneOffsets[:])
			*(*[entryGroupSize]float32)(s.weights[entryCount:]) = [entryGroupSize]float32{}
			groupCount := divideRoundingUp(entryCount-start, entryGroupSize)
			s.groupCounts, entryCount = append(s.groupCounts, uint32(groupCount)), start+groupCount*entryGroupSize
		}
	}
}

// Clone returns a copy without the spare capacity that SetMasks needs.
func (s *SparseMasks) Clone() SparseMasks {
	length := entryGroupSize // The start of a last row without entries must be a valid index.
	for _, groupCount := range s.groupCounts {
		length += int(groupCount) * entryGroupSize
	}
	return SparseMasks{
		regionCount: s.regionCount, sampleCount: s.sampleCount, groupCounts: slices.Clone(s.groupCounts), rowStarts: slices.Clone(s.rowStarts),
		offsets: slices.Clone(s.offsets[:length]), weights: slices.Clone(s.weights[:length]),
	}
}

// appendEntries stores the nonzero values of a row from index entryCount on, and returns the new count.
func (s *SparseMasks) appendEntries(entryCount int, row []Vector) int {
	offsets, weights := s.offsets, s.weights
	if active != nil && active.hasCompress {
		arguments := compressArguments{
			vectors: unsafe.Pointer(&row[0]), laneOffsets: unsafe.Pointer(&laneOffsets), offsets: unsafe.Pointer(&offsets[0]), weights: unsafe.Pointer(&weights[0]),
			vectorCount: len(row), entryCount: entryCount,
		}
		callRoutine(active.compress, unsafe.Pointer(&arguments))
		return arguments.entryCount
	}
	for x := range row {
		if words := (*[8]uint64)(unsafe.Pointer(&row[x])); words[0]|words[1]|words[2]|words[3]|words[4]|words[5]|words[6]|words[7] == 0 {
			continue
		}
		for lane, weight := range &row[x] {
			offsets[entryCount], weights[entryCount] = uint32((x*LaneCount+lane)*vectorBytes), weight
			entryCount += int((math.Float32bits(weight)&math.MaxInt32 + math.MaxInt32) >> 31) // 1 unless weight is ±0, without a branch.
		}
	}
	return entryCount
}

// AddMoments adds Σ weight·a to moments[2*region] and Σ weight·a² to moments[2*region+1], where a is the leaky ReLU of a
// sample of the row. The length of moments selects the number of leading regions.
func (s *SparseMasks) AddMoments(moments, samples []Vector, row int, slope float32) {
	s.checkOperands(moments, samples, samples)
	if active != nil {
		s.runRoutine(active.sumSparse, moments, samples, samples, row, slope)
		return
	}
	s.visitEntries(len(moments)/2, samples, row, slope, func(region, _, lane int, weight, activation float32) {
		moments[2*region][lane] += weight * activation
		moments[2*region+1][lane] += weight * activation * activation
	})
}

// AddGradients adds Σ_region weight·(factors[2*region] + factors[2*region+1]·a) to the gradient of each activation a of the row.
func (s *SparseMasks) AddGradients(gradients, factors, samples []Vector, row int, slope float32) {
	s.checkOperands(factors, samples, gradients)
	if active != nil {
		s.runRoutine(active.spreadSparse, factors, samples, gradients, row, slope)
		return
	}
	s.visitEntries(len(factors)/2, samples, row, slope, func(region, sample, lane int, weight, activation float32) {
		gradients[sample][lane] += weight * (factors[2*region][lane] + factors[2*region+1][lane]*activation)
	})
}

func (s *SparseMasks) checkOperands(moments, samples, gradients []Vector) {
	checkLength("moments", len(moments), 2)
	checkLength("the list of masks", s.regionCount, len(moments)/2)
	checkLength("a row of samples", min(len(samples), len(gradients)), s.sampleCount)
}

func (s *SparseMasks) runRoutine(index routine, moments, samples, gradients []Vector, row int, slope float32) {
	arguments := sparseArguments{
		offsets: unsafe.Pointer(&s.offsets[s.rowStarts[row]]), weights: unsafe.Pointer(&s.weights[s.rowStarts[row]]),
		groupCounts: unsafe.Pointer(&s.groupCounts[row*s.regionCount]), slope: unsafe.Pointer(&slope), regionCount: len(moments) / 2,
	}
	for lane := 0; lane < LaneCount; lane += active.laneCount {
		arguments.moments, arguments.samples, arguments.gradients = unsafe.Pointer(&moments[0][lane]), unsafe.Pointer(&samples[0][lane]), unsafe.Pointer(&gradients[0][lane])
		callRoutine(index, unsafe.Pointer(&arguments))
	}
}

// visitEntries is the reference's loop over the lanes of the entries of a row.
func (s *SparseMasks) visitEntries(regionCount int, samples []Vector, row int, slope float32, visit func(region, sample, lane int, weight, activation float32)) {
	entry := s.rowStarts[row]
	for region, groupCount := range s.groupCounts[row*s.regionCount:][:regionCount] {
		for range groupCount * entryGroupSize {
			sample := int(s.offsets[entry] / vectorBytes)
			for lane, value := range &samples[sample] {
				visit(region, sample, lane, s.weights[entry], max(value, value*slope))
			}
			entry++
		}
	}
}
