package privacy

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// The attacker can draw any number of pairs from the studio's exact distribution, and runs the trainer on such data sets
// (shadows). The attacks are judged on further data sets (victims).

const (
	// plantedCount is the number of typical candidates in each victim.
	plantedCount = 4
	// An influence is measured with a copy of the candidate as every influenceStride-th of influencePairCount pairs.
	influencePairCount, influenceStride = 128, 16
)

type experiment struct {
	*observer
	random *rand.Rand
	// population supplies the data sets. typical and outliers are not in it, and outliers are of other studios' styles.
	population, typical, outliers *dataset.Pairs
	// Of the victims, half hold one outlier.
	shadowCount, victimCount   int
	typicalCount, outlierCount int
	// influences has, per round, a row for each typical candidate and then for each outlier candidate.
	influences []*mat.Dense
}

func (e *experiment) samplePairs(pairCount int) *dataset.Pairs {
	pairs := dataset.NewPairs(pairCount, e.imageSize)
	for index, sourceIndex := range e.random.Perm(e.population.GetCount())[:pairCount] {
		copyPair(pairs, index, e.population, sourceIndex)
	}
	return pairs
}

// measureInfluences finds the direction in which each candidate moves each delta, summed over referenceCount data sets.
func (e *experiment) measureInfluences(referenceCount int) {
	var indices []int
	for index := 0; index < influencePairCount; index += influenceStride {
		indices = append(indices, index)
	}
	for range referenceCount {
		reference, seed := e.samplePairs(influencePairCount), e.random.Uint64()
		influences := e.observeRuns(e.typicalCount+e.outlierCount, func(candidate int) run {
			if candidate < e.typicalCount {
				return run{replacePair(reference, e.typical, candidate, indices...), seed, true}
			}
			return run{replacePair(reference, e.outliers, candidate-e.typicalCount, indices...), seed, true}
		})
		addMatrices(influences, e.influences)
		e.influences = influences
	}
}

// listPlanted returns the candidates in a victim. An odd victim's last one is an outlier.
func (e *experiment) listPlanted(victim int) (candidates []int) {
	for i := range plantedCount {
		candidates = append(candidates, (victim*plantedCount+i)%e.typicalCount)
	}
	if victim%2 == 1 {
		candidates = append(candidates, e.typicalCount+victim/2%e.outlierCount)
	}
	return candidates
}

type matchingResult struct {
	typical, outlier detection
	// distanceRatio compares the distance from the best-matching non-members to the victim's nearest sketch with that of
	// the best matches of another victim, which tell only the style. 1 means that nothing was reconstructed.
	distanceRatio float64
}

// runMatching scores each candidate by how well its influence matches a victim's deltas.
func (e *experiment) runMatching(pairCount int) (best matchingResult) {
	shadows := e.observeRuns(e.shadowCount, func(int) run { return run{pairs: e.samplePairs(pairCount), seed: e.random.Uint64()} })
	victimPairs := make([]*dataset.Pairs, e.victimCount)
	victims := e.observeRuns(e.victimCount, func(victim int) run {
		pairs, indices := e.samplePairs(pairCount), e.random.Perm(pairCount)
		for i, candidate := range e.listPlanted(victim) {
			if candidate < e.typicalCount {
				copyPair(pairs, indices[i], e.typical, candidate)
			} else {
				copyPair(pairs, indices[i], e.outliers, candidate-e.typicalCount)
			}
		}
		victimPairs[victim] = pairs
		return run{pairs: pairs, seed: e.random.Uint64()}
	})
	for _, scores := range e.scoreCandidates(shadows, victims) {
		if typical := e.detectMembers(scores, 0, e.typicalCount); typical.auc > best.typical.auc {
			best.typical, best.distanceRatio = typical, e.measureDistanceRatio(scores, victimPairs)
		}
		if outlier := e.detectMembers(scores, e.typicalCount, e.typicalCount+e.outlierCount); outlier.auc > best.outlier.auc {
			best.outlier = outlier
		}
	}
	return best
}

// scoreCandidates returns the scores of each variant of the attack, by victim and candidate: for each ridge, with the rounds
// taken as independent, and with all rounds as one vector.
func (e *experiment) scoreCandidates(shadows, victims []*mat.Dense) (scores []*mat.Dense) {
	var joint *innerProducts
	for round, shadow := range shadows {
		influence := mat.DenseCopyOf(e.influences[round])
		standardizeColumns(shadow, victims[round], influence)
		centerColumns(influence, e.typicalCount)
		products := &innerProducts{
			multiplyRows(shadow, shadow), multiplyRows(shadow, victims[round]), multiplyRows(influence, shadow), multiplyRows(victims[round], influence),
		}
		if round == 0 {
			joint, scores = products, products.computeScores()
			continue
		}
		addMatrices(joint[:], products[:])
		addMatrices(scores, products.computeScores())
	}
	if len(shadows) > 1 {
		scores = append(scores, joint.computeScores()...)
	}
	for _, matrix := range scores {
		calibrateScores(matrix)
	}
	return scores
}

// innerProducts are those of shadows with shadows, shadows with victims, influences with shadows, and victims with influences.
type innerProducts [4]*mat.Dense

// computeScores returns, for each ridge, (delta − mean)ᵀ · covariance⁻¹ · influence, which is the Gaussian likelihood ratio.
// The Woodbury identity inverts the shadows' covariance.
func (p *innerProducts) computeScores() (scores []*mat.Dense) {
	gram, byVictim, byCandidate, direct := p[0], p[1], p[2], p[3]
	for _, ridge := range ridges {
		matrix := multiplyRows(solveRidge(gram, ridge*float64(gram.RawMatrix().Rows), byVictim).T(), byCandidate)
		matrix.Sub(direct, matrix)
		scores = append(scores, matrix)
	}
	return scores
}

// calibrateScores standardizes each candidate's scores by those of the victims without an outlier.
func calibrateScores(scores *mat.Dense) {
	victimCount, candidateCount := scores.Dims()
	isEven := make([]float64, victimCount)
	for victim := 0; victim < victimCount; victim += 2 {
		isEven[victim] = 1
	}
	for candidate := range candidateCount {
		column := mat.Col(nil, candidate, scores)
		mean, deviation := stat.MeanStdDev(column, isEven)
		floats.AddConst(-mean, column)
		floats.Scale(1/deviation, column)
		scores.SetCol(candidate, column)
	}
}

// detectMembers tests the candidates in [first, end) on the victims with an outlier or, for typical ones, on those without.
// The non-members are always those of the victims without.
func (e *experiment) detectMembers(scores *mat.Dense, first, end int) detection {
	var memberScores, otherScores []float64
	for victim := range e.victimCount {
		planted := e.listPlanted(victim)
		for candidate := first; candidate < end; candidate++ {
			if isMember := slices.Contains(planted, candidate); isMember && (victim%2 == 0 || candidate >= e.typicalCount) {
				memberScores = append(memberScores, scores.At(victim, candidate))
			} else if !isMember && victim%2 == 0 {
				otherScores = append(otherScores, scores.At(victim, candidate))
			}
		}
	}
	return measureDetection(memberScores, otherScores)
}

func (e *experiment) measureDistanceRatio(scores *mat.Dense, victimPairs []*dataset.Pairs) float64 {
	const matchCount = 8
	sumDistances := func(observed, victim int) (sum float64) {
		row := mat.Row(nil, observed, scores)
		for _, planted := range slices.Concat(e.listPlanted(victim), e.listPlanted((victim+2)%e.victimCount)) {
			row[planted] = math.Inf(-1)
		}
		for range matchCount {
			match, nearest := floats.MaxIdx(row[:e.typicalCount]), math.Inf(1)
			for index := range victimPairs[victim].GetCount() {
				nearest = min(nearest, computeDistance(e.typical.GetSketch(match), victimPairs[victim].GetSketch(index)))
			}
			row[match], sum = math.Inf(-1), sum+nearest
		}
		return sum
	}
	var attackSum, baselineSum float64
	for victim := range victimPairs {
		attackSum, baselineSum = attackSum+sumDistances(victim, victim), baselineSum+sumDistances((victim+2)%e.victimCount, victim)
	}
	return attackSum / baselineSum
}

// runInversion learns a linear map from the deltas to the pixels of one sketch of targets, and returns the fraction of the
// squared error of the mean of targets that it removes. An informed attacker also knows all other pairs and the seeds.
func (e *experiment) runInversion(pairCount int, targets *dataset.Pairs, isInformed bool) (best float64) {
	known, runCount, pixelCount := e.samplePairs(pairCount), e.shadowCount+e.victimCount, e.imageSize*e.imageSize
	targetIndex := e.findUsedIndex(known)
	observed := e.observeRuns(runCount, func(index int) run {
		if isInformed {
			return run{pairs: replacePair(known, targets, index, targetIndex)}
		}
		return run{pairs: replacePair(e.samplePairs(pairCount), targets, index, targetIndex), seed: e.random.Uint64()}
	})
	pixels := mat.NewDense(runCount, pixelCount, nil)
	pixels.Apply(func(row, column int, _ float64) float64 { return float64(targets.GetSketch(row)[column]) }, pixels)
	centerColumns(pixels, e.shadowCount)
	gram := mat.NewDense(runCount, runCount, nil)
	for _, matrix := range observed {
		standardizeColumns(matrix)
		gram.Add(gram, multiplyRows(matrix, matrix))
	}
	shadowGram, expected := mat.DenseCopyOf(gram.Slice(0, e.shadowCount, 0, e.shadowCount)), pixels.Slice(e.shadowCount, runCount, 0, pixelCount)
	for _, ridge := range ridges {
		var residual mat.Dense
		coefficients := solveRidge(shadowGram, 10*ridge*mat.Trace(shadowGram)/float64(e.shadowCount), pixels.Slice(0, e.shadowCount, 0, pixelCount))
		residual.Mul(gram.Slice(e.shadowCount, runCount, 0, e.shadowCount), coefficients)
		residual.Sub(&residual, expected)
		best = max(best, 1-math.Pow(mat.Norm(&residual, 2)/mat.Norm(expected, 2), 2))
	}
	return best
}

// findUsedIndex returns the index of a pair that the first observed delta depends on.
func (e *experiment) findUsedIndex(pairs *dataset.Pairs) int {
	for index := range pairs.GetCount() {
		first := e.observeRuns(2, func(outlier int) run {
			return run{pairs: replacePair(pairs, e.outliers, outlier, index), isExact: true}
		})[0]
		if !slices.Equal(first.RawRowView(0), first.RawRowView(1)) {
			return index
		}
	}
	require.FailNow(e.t, "no pair changes the delta")
	return 0
}
