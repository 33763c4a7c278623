package blendscore

import (
	"fmt"
	"math"
)

// descriptorSet holds one descriptor per sketch, or per group of sketches.
type descriptorSet = [][]float64

// metric describes one sketch per garment. The blend error compares the second result, which may pool sketches.
type metric func(sketches []sketch) (perSketch, pooled descriptorSet)

// describer returns the descriptor of a sketch of one garment.
type describer func(ink sketch) []float64

// newPerSketchMetric returns a metric that pools nothing.
func newPerSketchMetric(frames []*frame, newDescriber func(*frame) describer) metric {
	describers := make([]describer, len(frames))
	for index, geometry := range frames {
		describers[index] = newDescriber(geometry)
	}
	return func(sketches []sketch) (perSketch, pooled descriptorSet) {
		for index, ink := range sketches {
			perSketch = append(perSketch, describers[index](ink))
		}
		return perSketch, perSketch
	}
}

// minOwnDistance is three times the distance of a teacher from its own style at 16 pixels, which is mostly the photo's noise. See
// journal/blend-score.md.
const minOwnDistance = 0.15

// scorer applies one metric to one cohort.
type scorer struct {
	describeSketches metric
	members          []descriptorSet // per member: each garment's descriptor, averaged over the reference renders
	pooled           []descriptorSet // per member: the pooled descriptors, averaged over the reference renders
	own              []descriptorSet // per reference render: the requester's pooled descriptors
}

func newScorer(c *cohort, definition metric) (*scorer, error) {
	s := &scorer{describeSketches: definition}
	var renderWeights [referenceRenderCount]float64
	for memberIndex, sketches := range c.pure {
		var renders, pooledRenders [referenceRenderCount]descriptorSet
		for index := range renders {
			renders[index], pooledRenders[index] = s.describeSketches(sketches[index])
			renderWeights[index] = 1.0 / referenceRenderCount
		}
		if memberIndex == 0 {
			s.own = pooledRenders[:]
		}
		s.members = append(s.members, mixSets(renders[:], renderWeights[:]))
		s.pooled = append(s.pooled, mixSets(pooledRenders[:], renderWeights[:]))
	}
	if measureMeanDistance(s.pooled[0], mixSets(s.pooled, c.weights)) < 1e-9 {
		return nil, fmt.Errorf("the blend with weights %v equals the requester's own style, so the blend error is undefined", c.weights)
	}
	return s, nil
}

// scorePlanes returns every field of Score but Retrieval, which does not depend on the metric.
func (s *scorer) scorePlanes(sketches []sketch, weights []float64) Score {
	perSketch, pooled := s.describeSketches(sketches)
	target := mixSets(s.pooled, weights)
	var ownDistance float64
	for _, render := range s.own {
		ownDistance += measureMeanDistance(render, target) / referenceRenderCount
	}
	distance := measureMeanDistance(pooled, target)
	score := Score{
		BlendError:      distance / ownDistance,
		TolerantError:   max(distance/max(ownDistance, minOwnDistance), s.measureMissingShift(pooled, target)),
		Shares:          fitShares(s.pooled, pooled),
		BlendedFraction: s.measureBlendedFraction(perSketch, weights),
	}
	for index, share := range score.Shares {
		score.ShareError = max(score.ShareError, math.Abs(share-weights[index]))
	}
	return score
}

// measureMissingShift returns the fraction of the way from the own style to target by which actual falls short or overshoots.
func (s *scorer) measureMissingShift(actual, target descriptorSet) float64 {
	subtractFromTarget := func(set descriptorSet) descriptorSet { return mixSets([]descriptorSet{target, set}, []float64{1, -1}) }
	shift := subtractFromTarget(s.pooled[0])
	return math.Abs(multiplySets(subtractFromTarget(actual), shift)) / multiplySets(shift, shift)
}

func (s *scorer) measureBlendedFraction(descriptors descriptorSet, weights []float64) float64 {
	blendedCount := 0
	for index, target := range mixSets(s.members, weights) {
		nearestPure := math.Inf(1)
		for _, member := range s.members {
			nearestPure = min(nearestPure, measureDistance(descriptors[index], member[index]))
		}
		if measureDistance(descriptors[index], target) < nearestPure {
			blendedCount++
		}
	}
	return float64(blendedCount) / float64(len(descriptors))
}

// mixSets returns the weighted sum of sets.
func mixSets(sets []descriptorSet, weights []float64) descriptorSet {
	mixed := make(descriptorSet, len(sets[0]))
	for index := range mixed {
		mixed[index] = make([]float64, len(sets[0][index]))
		for setIndex, set := range sets {
			addScaled(mixed[index], set[index], weights[setIndex])
		}
	}
	return mixed
}

func measureDistance(left, right []float64) float64 {
	var sum float64
	for index, value := range left {
		sum += (value - right[index]) * (value - right[index])
	}
	return math.Sqrt(sum)
}

func measureMeanDistance(left, right descriptorSet) (mean float64) {
	for index := range left {
		mean += measureDistance(left[index], right[index]) / float64(len(left))
	}
	return mean
}

func multiplySets(left, right descriptorSet) (sum float64) {
	for index := range left {
		sum += computeDotProduct(left[index], right[index])
	}
	return sum
}

// fitShares returns the non-negative weights with sum 1 whose mix of members is nearest to actual in least squares.
// Each step moves the optimal amount of weight between two members.
func fitShares(members []descriptorSet, actual descriptorSet) []float64 {
	const sweepCount = 200
	memberCount := len(members)
	gram, correlations, shares := make([][]float64, memberCount), make([]float64, memberCount), make([]float64, memberCount)
	for i, member := range members {
		correlations[i], shares[i] = multiplySets(member, actual), 1/float64(memberCount)
		for _, other := range members {
			gram[i] = append(gram[i], multiplySets(member, other))
		}
	}
	computeGradient := func(i int) float64 { return computeDotProduct(gram[i], shares) - correlations[i] }
	for range sweepCount {
		for i := range memberCount {
			for j := range i {
				step := (computeGradient(j) - computeGradient(i)) / (gram[i][i] + gram[j][j] - 2*gram[i][j] + 1e-9)
				step = min(max(step, -shares[i]), shares[j])
				shares[i], shares[j] = shares[i]+step, shares[j]-step
			}
		}
	}
	return shares
}
