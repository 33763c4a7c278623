package model

import (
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

// getZeroVector returns a vector that the caller puts back into vectorPool.
func (s *tensorSet) getZeroVector() *[]int32 {
	vector := vectorPool.Get().(*[]int32)
	*vector = append((*vector)[:0], make([]int32, s.vectorSize)...)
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
	if err != nil {
		return nil, nil, err
	}
	pooled := set.getZeroVector()
	defer vectorPool.Put(pooled)
	vector := *pooled
	if err := set.addClippedDeltas(vector, round); err != nil {
		return nil, nil, err
	}
	dither := rounding{
		count: uint32(len(round.Payloads)), firstDither: round.BaseVersion * plasticRatioFraction, ditherIncrement: goldenRatioFraction,
	}
	for _, tensor := range set.tensors {
		divideValues(tensor.sliceValues(vector), dither.newDivisor(1))
	}
	if round.Residual != nil {
		if _, refusal := set.addPayloads(vector, updatePayload, round.Residual); refusal != nil {
			return nil, nil, fmt.Errorf("decode the residual: %s", refusal.GetMessage())
		}
	}
	for _, tensor := range set.tensors {
		for values := tensor.sliceValues(vector); sumSquares(values) > maxUpdateNorm*maxUpdateNorm; {
			divideValues(values, rounding{count: 2}.newDivisor(1))
		}
	}
	getMaxNorm := func(tensorRange) uint64 { return maxUpdateNorm }
	if l.IsLastOfPhase(round.BaseVersion) {
		return set.quantizeVector(vector, 2, round.BudgetBytes, getMaxNorm), nil, nil
	}
	update = set.quantizeVector(vector, 1, round.BudgetBytes, getMaxNorm)
	dither.count = 1
	return update, set.encodeResidual(vector, dither, l.roundCounts[phase]), nil
}

func divideValues(values []int32, by divisor) {
	for block := range slices.Chunk(values, blockSize) {
		kernels.divideRounded(block, block, by)
	}
}

func (s *tensorSet) addClippedDeltas(sums []int32, round Round) error {
	if err := checkDeltaCount(len(round.Payloads)); err != nil {
		return err
	}
	unclipped := make([][]byte, 0, apiv1.MaxCohortSize)
	for i, payload := range round.Payloads {
		if round.NormLimit == 0 || round.Norms[i] <= round.NormLimit {
			unclipped = append(unclipped, payload)
			continue
		}
		values := make([]int32, s.vectorSize)
		if _, refusal := s.addPayloads(values, deltaPayload, payload); refusal != nil {
			return refusal
		}
		for index, value := range values {
			sums[index] += int32(int64(value) * int64(round.NormLimit) / int64(round.Norms[i]))
		}
	}
	if _, refusal := s.addPayloads(sums, deltaPayload, unclipped...); refusal != nil {
		return refusal
	}
	return nil
}

// encodeResidual rounds without bias at a step of about 3 RMS / sqrt(roundCount). Each rounding has a variance of about
// step² / 6, so all those of a phase add about as much error as one residual has.
func (s *tensorSet) encodeResidual(vector []int32, dither rounding, roundCount uint32) []byte {
	stepCodes := make([]int, len(s.tensors))
	for i, tensor := range s.tensors {
		if squareSum := sumSquares(tensor.sliceValues(vector)); squareSum > 0 {
			stepCodes[i] = findRelativeStepCode(squareSum, tensor.size, 3000/computeSquareRoot(uint64(roundCount)))
		}
	}
	return s.encodePayload(vector, dither, stepCodes)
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
