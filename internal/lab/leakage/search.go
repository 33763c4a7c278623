package leakage

import "gonum.org/v1/gonum/floats"

// maxSweepCount bounds the passes of the search over a logo's cells.
const maxSweepCount = 3

// logoScorer returns a score that is higher for a candidate that explains an observation better.
type logoScorer func(candidate logo) (float64, error)

// searchLogo returns the best logo that the search finds, and the share of the decoys that score below planted.
// The search does not use planted.
func searchLogo(scoreLogo logoScorer, decoys []logo, planted logo) (logo, float64, error) {
	scores := make([]float64, len(decoys)+1)
	for index, candidate := range append([]logo{planted}, decoys...) {
		var err error
		if scores[index], err = scoreLogo(candidate); err != nil {
			return logo{}, 0, err
		}
	}
	var correlations logo
	plantedScore, scores := scores[0], scores[1:]
	for index, decoy := range decoys {
		floats.AddScaled(correlations[:], scores[index]-floats.Sum(scores)/float64(len(scores)), decoy[:])
	}
	lowerCount := floats.Count(func(score float64) bool { return score < plantedScore }, scores)
	estimate, err := maximizeScore(scoreLogo, correlations.selectDarkCells())
	return estimate, float64(lowerCount) / float64(len(scores)), err
}

// maximizeScore flips one cell of estimate at a time, and keeps the flips that raise the score.
func maximizeScore(scoreLogo logoScorer, estimate logo) (logo, error) {
	bestScore, err := scoreLogo(estimate)
	for step, lastGain := 0, 0; err == nil && step < min(lastGain+cellCount, maxSweepCount*cellCount); step++ {
		var score float64
		candidate := estimate
		candidate[step%cellCount] *= -1
		if score, err = scoreLogo(candidate); score > bestScore {
			estimate, bestScore, lastGain = candidate, score, step
		}
	}
	return estimate, err
}
