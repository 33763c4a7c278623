package leakage

import (
	"context"
	"math"
	"math/rand/v2"

	"gonum.org/v1/gonum/floats"

	"github.com/sketchmix/sketchmix/internal/model/gan"
)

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
