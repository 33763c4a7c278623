package groups

import "math"

// EstimatePairCount returns the size of a group among pairCount pairs, given that it has memberCount of a random sample of
// sampleCount pairs. The result is a multiple of 1, 2 or 5 times a power of 10, and has no digit that is mere sampling error.
func EstimatePairCount(memberCount, sampleCount, pairCount int) int {
	share, total := float64(memberCount)/float64(sampleCount), float64(pairCount)
	standardError := math.Sqrt(share * (1 - share) * total * max(0, total-float64(sampleCount)) / float64(sampleCount))
	step := 1.0
	for magnitude := 1.0; magnitude <= 2*standardError; magnitude *= 10 {
		for _, factor := range []float64{1, 2, 5} {
			if factor*magnitude <= 2*standardError {
				step = factor * magnitude
			}
		}
	}
	return int(math.Round(share*total/step) * step)
}
