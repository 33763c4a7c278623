package model

import "hash/crc32"

// AverageDeltas returns the update of a round at feature level 1: the mean of payloads, rounded without bias, in fewer
// than budgetBytes. The preferred step of a tensor is the largest step of its n deltas divided by 2n. The result does
// not depend on the order of payloads. It cannot fail if they have passed ValidateDelta and the budget CheckBudget.
func (l *Layout) AverageDeltas(phase uint32, payloads [][]byte, budgetBytes int) ([]byte, error) {
	set, err := l.getTensorSet(phase, budgetBytes)
	if err != nil {
		return nil, err
	}
	if err := checkDeltaCount(len(payloads)); err != nil {
		return nil, err
	}
	sums := set.getVector()
	defer vectorPool.Put(sums)
	clear(*sums)
	decoders, refusal := set.addPayloads(*sums, deltaPayload, payloads...)
	if refusal != nil {
		return nil, refusal
	}
	stepCodes := make([]int, len(set.tensors))
	for _, decoder := range decoders {
		for i, code := range decoder.stepCodes {
			if code != 0 {
				stepCodes[i] = max(stepCodes[i], findStepCode(uint64(decodeStep(code))/uint64(2*len(payloads))))
			}
		}
	}
	update, _ := set.encodeUnderBudget(*sums, newMeanRounding(payloads), stepCodes, budgetBytes)
	return update, nil
}

// newMeanRounding returns a dither that is a function of payloads and differs from round to round, so that the expected
// update is the mean. Rounding to nearest is biased, because a mean of quantized deltas has few distinct values: under
// a tight budget it rounds nearly all of a sparse mean to 0. See journal/delta-format.md.
func newMeanRounding(payloads [][]byte) rounding {
	mode := rounding{count: uint32(len(payloads)), ditherIncrement: goldenRatioFraction}
	for _, payload := range payloads {
		mode.firstDither += crc32.ChecksumIEEE(payload)
	}
	return mode
}
