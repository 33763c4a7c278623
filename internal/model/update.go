package model

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// normLimitFactor times the median norm is the limit. Honest deltas of one round differ by about 1.2 times.
	normLimitFactor = 2
	// recentNormCount covers 2 rounds of the largest cohort and 6 of the smallest, so the median follows a decaying rate.
	recentNormCount = 2 * apiv1.MaxCohortSize
	// maxUpdateNorm bounds each tensor of a mean plus its residual, so that neither encoding can overflow a weight.
	maxUpdateNorm = 2 * MaxDeltaNorm
	// goldenRatioFraction and plasticRatioFraction, in units of 2^-32, spread dithers evenly over indexes and versions.
	goldenRatioFraction  = 0x9e3779b9
	plasticRatioFraction = 0xc13fa9a9
)

// Round is the input of one averaged version at feature level 2.
type Round struct {
	BaseVersion uint32
	BudgetBytes int
	// Payloads have passed MeasureDelta, which gave Norms.
	Payloads [][]byte
	Norms    []uint64
	// NormLimit is the result of ComputeNormLimit.
	NormLimit uint64
	// Residual is the one that the previous version left, or nil.
	Residual []byte
}

// ComputeNormLimit returns the norm to which a round's larger deltas are scaled down, or 0 if it has none, and the
// recentNorms of the next round. The limit is twice the running median, or twice the round's own if all norms have grown.
func ComputeNormLimit(recentNorms, norms []uint64) (limit uint64, nextNorms []uint64) {
	// Zeros are left out, so that a member cannot silence the others by sending them.
	nextNorms = slices.DeleteFunc(slices.Concat(recentNorms, norms), func(norm uint64) bool { return norm == 0 })
	current := nextNorms[len(recentNorms):]
	if len(current) == 0 {
		return 0, nextNorms
	}
	nextNorms = nextNorms[max(len(nextNorms)-recentNormCount, 0):]
	if limit = normLimitFactor * max(findLowerMedian(nextNorms), findLowerMedian(current)); slices.Max(current) <= limit {
		return 0, nextNorms
	}
	return limit, nextNorms
}

func findLowerMedian(norms []uint64) uint64 {
	sorted := append(make([]uint64, 0, recentNormCount), norms...)
	slices.Sort(sorted)
	return sorted[(len(sorted)-1)/2]
}

var vectorPool = sync.Pool{New: func() any { return new([]int32) }}

// getVector returns a vector with undefined values, which the caller puts back into vectorPool.
func (s *tensorSet) getVector() *[]int32 {
	vector := vectorPool.Get().(*[]int32)
	*vector = slices.Grow((*vector)[:0], s.vectorSize)[:s.vectorSize]
	return vector
}

func checkDeltaCount(count int) error {
	if count == 0 || count > apiv1.MaxCohortSize {
		return fmt.Errorf("cannot average %d deltas: expected 1 to %d", count, apiv1.MaxCohortSize)
	}
	return nil
}

// ComputeUpdate returns the mean of the clipped deltas plus the previous residual, quantized as coarsely as a delta is,
// and the new residual. So an update is about as large as a delta, and the error of their sum does not grow. The last
// round of a phase has half the step and no residual.
func (l *Layout) ComputeUpdate(round Round) (update, residual []byte, err error) {
	phase := l.FindPhase(round.BaseVersion)
	set, err := l.getTensorSet(phase, round.BudgetBytes)
	if err = cmp.Or(err, checkDeltaCount(len(round.Payloads))); err != nil {
		return nil, nil, err
	}
	vector := set.getVector()
	defer vectorPool.Put(vector)
	squareSums, err := set.computeMean(*vector, round)
	if err != nil {
		return nil, nil, err
	}
	for i, tensor := range set.tensors {
		for values := tensor.sliceValues(*vector); squareSums[i] > maxUpdateNorm*maxUpdateNorm; squareSums[i] = sumSquares(values) {
			kernels.divideRounded(values, values, rounding{count: 2}.newDivisor(1))
		}
	}
	input := quantization{
		vector: *vector, squareSums: squareSums, stepDivisor: 1, budgetBytes: round.BudgetBytes, maxNorm: maxUpdateNorm,
		isParallel: true,
	}
	isLast := l.IsLastOfPhase(round.BaseVersion)
	if isLast {
		input.stepDivisor = 2
	}
	update, fits := set.quantizeVector(input)
	if isLast {
		return update, nil, nil
	}
	return update, set.encodeResidual(*vector, fits, round.newDither(1), l.roundCounts[phase]), nil
}

func (r Round) newDither(count int) rounding {
	return rounding{count: uint32(count), firstDither: r.BaseVersion * plasticRatioFraction, ditherIncrement: goldenRatioFraction}
}

// computeMean sets vector to the mean of the clipped deltas plus the residual, and returns each tensor's squared norm.
func (s *tensorSet) computeMean(vector []int32, round Round) ([]uint64, error) {
	// The residual's decoder is the first.
	decoders := make([]payloadDecoder, 1+len(round.Payloads))
	var refusal *apiv1.Refusal
	if round.Residual != nil {
		decoders[0], refusal = s.readHeader(round.Residual, residualPayload)
	} else {
		decoders[0].stepCodes = make([]int, len(s.tensors))
	}
	for i := 0; i < len(round.Payloads) && refusal == nil; i++ {
		decoders[1+i], refusal = s.readHeader(round.Payloads[i], measuredDeltaPayload)
	}
	err, squareSums := hideRefusal(refusal), make([]uint64, len(s.tensors))
	for tensorIndex := 0; tensorIndex < len(s.tensors) && err == nil; tensorIndex++ {
		segmentSums := make([]uint64, countSegments(s.tensors[tensorIndex].size))
		err = s.decodeSegments(decoders, tensorIndex, func(decoders []payloadDecoder, index int) (refusal *apiv1.Refusal) {
			segmentSums[index], refusal = s.computeSegmentMean(vector, &round, decoders, tensorIndex, index)
			return refusal
		})
		for _, squareSum := range segmentSums {
			squareSums[tensorIndex] = min(squareSums[tensorIndex]+squareSum, maxSquareSum)
		}
	}
	return squareSums, err
}

// hideRefusal keeps only the message, because a caller would take a refusal for the fault of one request.
func hideRefusal(refusal *apiv1.Refusal) error {
	if refusal != nil {
		return errors.New(refusal.GetMessage())
	}
	return nil
}

// computeSegmentMean finishes one block before the next, so that the block stays in the processor's cache.
func (s *tensorSet) computeSegmentMean(
	vector []int32, round *Round, decoders []payloadDecoder, tensorIndex, segmentIndex int,
) (squareSum uint64, refusal *apiv1.Refusal) {
	coder := blockCoderPool.Get().(*blockCoder)
	defer blockCoderPool.Put(coder)
	tensor, deltas, start := s.tensors[tensorIndex], decoders[1:], segmentIndex*segmentSize
	byCount := round.newDither(len(deltas)).newDivisor(1)
	addBlock := func(decoder *payloadDecoder, target []int32) {
		if code := decoder.stepCodes[tensorIndex]; code != 0 && refusal == nil {
			refusal = decoder.addBlock(coder, tensor, decodeStep(code), start, target)
		}
	}
	for block := range slices.Chunk(sliceSegment(tensor.sliceValues(vector), segmentIndex), blockSize) {
		clear(block)
		for i := range deltas {
			if round.NormLimit == 0 || round.Norms[i] <= round.NormLimit {
				addBlock(&deltas[i], block)
				continue
			}
			unclipped := make([]int32, len(block))
			addBlock(&deltas[i], unclipped)
			for index, value := range unclipped {
				block[index] += int32(int64(value) * int64(round.NormLimit) / int64(round.Norms[i]))
			}
		}
		kernels.divideRounded(block, block, byCount)
		addBlock(&decoders[0], block)
		squareSum, start = min(squareSum+kernels.sumSquares(block), maxSquareSum), start+blockSize
	}
	return squareSum, refusal
}

// encodeResidual encodes what fits leave of vector, rounded without bias at a step of about 3 RMS / sqrt(roundCount). Each
// rounding has a variance of about step² / 6, so all those of a phase add about as much error as one residual has.
func (s *tensorSet) encodeResidual(vector []int32, fits []stepFit, dither rounding, roundCount uint32) []byte {
	stepCodes := make([]int, len(s.tensors))
	for i, tensor := range s.tensors {
		if squareSum := fits[i].computeErrorSquareSum(); squareSum > 0 {
			stepCodes[i] = findRelativeStepCode(squareSum, tensor.size, 3000/computeSquareRoot(uint64(roundCount)))
		}
	}
	buffer := payloadBufferPool.Get().(*[]byte)
	defer payloadBufferPool.Put(buffer)
	writer := bitWriter{data: s.appendHeader((*buffer)[:0], stepCodes), planeCoding: residualCoding}
	writer.data[0] = residualFormatVersion
	for i, tensor := range s.tensors {
		if stepCodes[i] == 0 {
			continue
		}
		// A tensor that the update omits has the decoding step 0.
		nearest := roundToNearest.newDivisor(max(decodeStep(fits[i].roundingCode), 1))
		decodingStep, by := decodeStep(fits[i].decodingCode), dither.newDivisor(decodeStep(stepCodes[i]))
		writer.data = appendBlocks(writer, tensor.sliceValues(vector), true, func(levels, block []int32) {
			kernels.divideErrors(levels, block, nearest, decodingStep, by)
		})
	}
	*buffer = writer.data
	return bytes.Clone(*buffer)
}

// Averager computes the updates of one mix as a coordinator at feature level 2 does, for use without a coordinator.
type Averager struct {
	layout      *Layout
	round       Round
	recentNorms []uint64
}

// NewAverager returns an averager at version 0.
func (l *Layout) NewAverager(budgetBytes int) *Averager {
	return &Averager{layout: l, round: Round{BudgetBytes: budgetBytes}}
}

// AverageRound returns the update of the next version, and the norm_limit of its receipt.
func (a *Averager) AverageRound(payloads [][]byte) (update []byte, normLimit uint64, err error) {
	round := &a.round
	round.Payloads, round.Norms = payloads, make([]uint64, len(payloads))
	for i, payload := range payloads {
		var refusal *apiv1.Refusal
		if round.Norms[i], refusal = a.layout.MeasureDelta(a.layout.FindPhase(round.BaseVersion), payload); refusal != nil {
			return nil, 0, refusal
		}
	}
	round.NormLimit, a.recentNorms = ComputeNormLimit(a.recentNorms, round.Norms)
	if a.layout.IsLastOfPhase(round.BaseVersion) {
		a.recentNorms = nil
	}
	update, round.Residual, err = a.layout.ComputeUpdate(*round)
	round.BaseVersion++
	round.Payloads = nil
	return update, round.NormLimit, err
}
