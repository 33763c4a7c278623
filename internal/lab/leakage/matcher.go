package leakage

import (
	"context"
	"math"
	"math/rand/v2"

	"gonum.org/v1/gonum/floats"

	"github.com/sketchmix/sketchmix/internal/gan"
)

// maxSweepCount bounds the passes of the search over a logo's cells.
const maxSweepCount = 3

// matcher searches for the logo whose simulated deltas match observed uploads. It needs no gradients, so it works for any
// architecture, loss and optimizer.
type matcher struct {
	*observer
	// createBase returns a base whose only sample is the target pair with the given logo.
	createBase func(logo) gan.BaseView
	// decoys are random logos, and means their mean delta in each round.
	decoys []logo
	means  [][]float64
	// deltas holds the decoys' deltas by round.
	deltas map[logo][][]float64
}

// observation is the whitened uploads of consecutive rounds.
type observation struct {
	firstRound int
	uploads    [][]float64
}

func newMatcher(
	ctx context.Context, o *observer, createBase func(logo) gan.BaseView, decoyCount int, random *rand.Rand,
) (*matcher, error) {
	m := &matcher{observer: o, createBase: createBase, deltas: map[logo][][]float64{}}
	for _, task := range o.rounds {
		m.means = append(m.means, make([]float64, len(task.GetShared())))
	}
	for range decoyCount {
		decoy := sampleLogo(random)
		deltas, err := m.simulateDeltas(ctx, decoy, 0, len(o.rounds))
		if err != nil {
			return nil, err
		}
		m.decoys, m.deltas[decoy] = append(m.decoys, decoy), deltas
		for round, delta := range deltas {
			floats.AddScaled(m.means[round], 1/float64(decoyCount), delta)
		}
	}
	return m, nil
}

// simulateDeltas uses the same crops for every candidate, so that the deltas differ only through the logo.
func (m *matcher) simulateDeltas(
	ctx context.Context, candidate logo, firstRound, roundCount int,
) (deltas [][]float64, err error) {
	if cached := m.deltas[candidate]; cached != nil {
		return cached[firstRound:][:roundCount], nil
	}
	base, deltas := m.createBase(candidate), make([][]float64, roundCount)
	for index := range deltas {
		if deltas[index], err = m.computeDelta(ctx, base, firstRound+index, uint64(firstRound+index), false); err != nil {
			return nil, err
		}
	}
	return deltas, nil
}

// scoreLogo projects the uploads onto the candidate's signature: its deltas minus those of an average logo, at unit length.
func (m *matcher) scoreLogo(ctx context.Context, candidate logo, observed observation) (float64, error) {
	deltas, err := m.simulateDeltas(ctx, candidate, observed.firstRound, len(observed.uploads))
	var product, squareSum float64
	for index, delta := range deltas {
		signature := floats.SubTo(make([]float64, len(delta)), delta, m.means[observed.firstRound+index])
		product += floats.Dot(signature, observed.uploads[index])
		squareSum += floats.Dot(signature, signature)
	}
	return product / math.Sqrt(squareSum+1e-30), err
}

// evaluateObservation returns the best logo that the search finds, and the share of the decoys that score below planted.
// The search does not use planted.
func (m *matcher) evaluateObservation(ctx context.Context, observed observation, planted logo) (logo, float64, error) {
	scores := make([]float64, len(m.decoys)+1)
	for index, candidate := range append([]logo{planted}, m.decoys...) {
		var err error
		if scores[index], err = m.scoreLogo(ctx, candidate, observed); err != nil {
			return logo{}, 0, err
		}
	}
	var correlations logo
	plantedScore, scores := scores[0], scores[1:]
	for index, decoy := range m.decoys {
		floats.AddScaled(correlations[:], scores[index]-floats.Sum(scores)/float64(len(scores)), decoy[:])
	}
	lowerCount := floats.Count(func(score float64) bool { return score < plantedScore }, scores)
	estimate, err := m.maximizeScore(ctx, correlations.selectDarkCells(), observed)
	return estimate, float64(lowerCount) / float64(len(scores)), err
}

// maximizeScore flips one cell of estimate at a time, and keeps the flips that raise the score.
func (m *matcher) maximizeScore(ctx context.Context, estimate logo, observed observation) (logo, error) {
	bestScore, err := m.scoreLogo(ctx, estimate, observed)
	for step, lastGain := 0, 0; err == nil && step < min(lastGain+cellCount, maxSweepCount*cellCount); step++ {
		var score float64
		candidate := estimate
		candidate[step%cellCount] *= -1
		if score, err = m.scoreLogo(ctx, candidate, observed); score > bestScore {
			estimate, bestScore, lastGain = candidate, score, step
		}
	}
	return estimate, err
}
