// Package groups detects that the sketches of one style form clearly different groups, such as the styles of two designers,
// or flats and illustrations. journal/style-groups.md has the measurements behind the constants.
package groups

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// ShownPairCount is the size of every sample whose groups are shown to a person, so that they have one order. It finds a group of a
// tenth of the pairs, in about a second. An agent has decoded no more pairs than these.
const ShownPairCount = dataset.ColorSamplePairCount

const (
	// maxSampleCount bounds the number of sketches that are clustered. The others join the group of their nearest sample.
	maxSampleCount = 768
	// minGroupSize is the number of samples below which a cluster counts as outliers.
	minGroupSize = 10
	// maxClusterCount is the number of clusters before merging: about twice the hands of a large studio.
	maxClusterCount = 32
	// minSeparation is the distance between two groups, in standard deviations. Halves of a uniform distribution have 3.5.
	minSeparation = 6.0
	// minHandSeparation is the distance above which two groups are surely different hands. One hand forms groups up to 7.9 apart,
	// such as those of plain and of printed garments.
	minHandSeparation = 8.0
	// minDeviation is added to each cluster's spread, so that garment categories in one exact style are not groups.
	minDeviation = 0.04
	// Teachers of a rule keep 0.8 or more of the difference between the groups, and those of two hands up to 0.4.
	minReproducedShare = 0.7
)

// cluster holds descriptors that are close to each other.
type cluster []descriptor

func (c cluster) computeMean() (mean descriptor) {
	for _, member := range c {
		for index, value := range member {
			mean[index] += value / float64(len(c))
		}
	}
	return mean
}

// measureSeparation returns the Mahalanobis distance between the means of two clusters, under their pooled covariance.
func measureSeparation(first, second cluster) float64 {
	const featureCount = len(descriptor{})
	covariance := mat.NewSymDense(featureCount, nil)
	for index := range featureCount {
		covariance.SetSym(index, index, minDeviation*minDeviation)
	}
	for _, c := range []cluster{first, second} {
		mean := c.computeMean()
		for _, member := range c {
			offset := member.computeDifference(mean)
			covariance.SymRankOne(covariance, 1/float64(2*len(c)), mat.NewVecDense(featureCount, offset[:]))
		}
	}
	var factor mat.Cholesky
	factor.Factorize(covariance) // minDeviation makes it positive definite.
	firstMean, secondMean := first.computeMean(), second.computeMean()
	return stat.Mahalanobis(mat.NewVecDense(featureCount, firstMean[:]), mat.NewVecDense(featureCount, secondMean[:]), &factor)
}

func findNearest(candidates []descriptor, query descriptor) (nearestIndex int) {
	minDistance := math.Inf(1)
	for index, candidate := range candidates {
		if distance := query.computeDistance(candidate); distance < minDistance {
			nearestIndex, minDistance = index, distance
		}
	}
	return nearestIndex
}

// partitionSamples runs k-means from the most distant samples. Then it dissolves small clusters, one at a time.
func partitionSamples(samples []descriptor) []cluster {
	const iterationCount = 8
	centers, distances := []descriptor{samples[0]}, slices.Repeat([]float64{math.Inf(1)}, len(samples))
	for len(centers) < min(maxClusterCount, len(samples)/minGroupSize) {
		for index, sample := range samples {
			distances[index] = min(distances[index], sample.computeDistance(centers[len(centers)-1]))
		}
		centers = append(centers, samples[slices.Index(distances, slices.Max(distances))])
	}
	for iteration := 0; ; iteration++ {
		clusters := make([]cluster, len(centers))
		for _, sample := range samples {
			index := findNearest(centers, sample)
			clusters[index] = append(clusters[index], sample)
		}
		slices.SortStableFunc(clusters, func(first, second cluster) int { return len(second) - len(first) })
		if last := len(clusters) - 1; iteration >= iterationCount {
			if last == 0 || len(clusters[last]) >= minGroupSize {
				return clusters
			}
			centers = centers[:last]
		}
		for index := range centers {
			centers[index] = clusters[index].computeMean()
		}
	}
}

// mergeClusters joins the least separated clusters until all are minSeparation apart.
func mergeClusters(clusters []cluster) []cluster {
	for {
		lowest, kept, removed := minSeparation, -1, -1
		for second := range clusters {
			for first := range second {
				if separation := measureSeparation(clusters[first], clusters[second]); separation < lowest {
					lowest, kept, removed = separation, first, second
				}
			}
		}
		if kept < 0 {
			return clusters
		}
		clusters[kept] = append(clusters[kept], clusters[removed]...)
		clusters = slices.Delete(clusters, removed, removed+1)
	}
}

// describer computes each pair's descriptor at most once.
type describer struct {
	pairs *dataset.Pairs
	cache map[int]descriptor
}

func (d describer) describePairs(indices ...int) cluster {
	descriptors := make(cluster, len(indices))
	for position, index := range indices {
		if _, isCached := d.cache[index]; !isCached {
			d.cache[index] = describeSketch(plane.DecodeBytes(d.pairs.GetSketch(index), d.pairs.Size)[0])
		}
		descriptors[position] = d.cache[index]
	}
	return descriptors
}

// sortByDistance sorts the indices of described pairs by their distance from center.
func (d describer) sortByDistance(indices []int, center descriptor) {
	slices.SortStableFunc(indices, func(first, second int) int {
		return cmp.Compare(d.cache[first].computeDistance(center), d.cache[second].computeDistance(center))
	})
}

func (d describer) findGroups() [][]int { return d.findGroupsAmong(d.pairs.GetCount()) }

// findGroupsAmong reads d.pairs only for the indices below count that the cache lacks.
func (d describer) findGroupsAmong(count int) [][]int {
	if count < 2*minGroupSize {
		return nil
	}
	sampled := rand.New(rand.NewPCG(0, 0)).Perm(count)[:min(count, maxSampleCount)]
	clusters := mergeClusters(partitionSamples(d.describePairs(sampled...)))
	if len(clusters) == 1 {
		return nil
	}
	var labels []int
	for label, members := range clusters {
		labels = append(labels, slices.Repeat([]int{label}, len(members))...)
	}
	samples, groups := slices.Concat(clusters...), make([][]int, len(clusters))
	for index := range count {
		label := labels[findNearest(samples, d.describePairs(index)[0])]
		groups[label] = append(groups[label], index)
	}
	for _, group := range groups {
		d.sortByDistance(group, d.describePairs(group...).computeMean())
	}
	slices.SortStableFunc(groups, func(first, second []int) int { return len(second) - len(first) })
	return groups
}

// FindGroups returns nil if the sketches of pairs are one group. Otherwise it returns the pair indices of each group: the
// largest group first, and in each group the most typical pairs first. Every pair is in one group.
func FindGroups(pairs *dataset.Pairs) [][]int {
	return describer{pairs, map[int]descriptor{}}.findGroups()
}

// SelectOneHand returns the pairs on which a teacher is trained, so that it draws one hand and not patches of several: pairs
// itself if they are one group, and otherwise the largest group. A teacher could memorize fewer than dataset.MinPairCount
// sketches, so the most similar other pairs fill a smaller group up to that count.
func SelectOneHand(pairs *dataset.Pairs) *dataset.Pairs {
	selected, _ := describer{pairs, map[int]descriptor{}}.selectOneHand()
	if selected == nil {
		return pairs
	}
	slices.Sort(selected)
	return pairs.SelectPairs(selected)
}

// MeasureOtherHandShare returns the share of the result of SelectOneHand that is not from the largest group. It is 0 if drawSketch,
// the teacher, reproduces the groups from the photos: they are then one hand's rule, such as a fill for dark garments. It is also 0
// if all groups are near the largest.
func MeasureOtherHandShare(pairs *dataset.Pairs, drawSketch func(photo []uint8, seed uint64) []uint8) float64 {
	d := describer{pairs, map[int]descriptor{}}
	selected, groupSize := d.selectOneHand()
	if len(selected) == groupSize {
		return 0
	}
	largest := d.describePairs(selected[:groupSize]...)
	if !slices.ContainsFunc(d.findGroups()[1:], func(group []int) bool {
		return measureSeparation(largest, d.describePairs(group...)) >= minHandSeparation
	}) {
		return 0
	}
	if d.measureReproducedShare([][]int{selected[:groupSize], selected[groupSize:]}, drawSketch) >= minReproducedShare {
		return 0
	}
	return float64(len(selected)-groupSize) / float64(len(selected))
}

// ReproducesGroups reports whether drawSketch, a teacher of all the pairs, draws each photo in the manner of its own group.
func ReproducesGroups(pairs *dataset.Pairs, drawSketch func(photo []uint8, seed uint64) []uint8) bool {
	const maxDrawnCount = 64
	d := describer{pairs, map[int]descriptor{}}
	var samples [][]int
	for _, group := range d.findGroups() {
		sample := make([]int, min(len(group), maxDrawnCount))
		for index := range sample {
			sample[index] = group[index*len(group)/len(sample)]
		}
		samples = append(samples, sample)
	}
	return d.measureReproducedShare(samples, drawSketch) >= minReproducedShare
}

// measureReproducedShare returns the share of the difference between two groups that drawSketch keeps, for the two with the lowest.
func (d describer) measureReproducedShare(groups [][]int, drawSketch func(photo []uint8, seed uint64) []uint8) float64 {
	lowestShare := math.Inf(1)
	realMeans, drawnMeans := make([]descriptor, len(groups)), make([]descriptor, len(groups))
	for groupIndex, group := range groups {
		var drawn cluster
		for _, index := range group {
			// A teacher can memorize the group of a photo, but does not recognize it upside down.
			rows := slices.Collect(slices.Chunk(d.pairs.GetPhoto(index), d.pairs.Size*d.pairs.GetChannelCount()))
			slices.Reverse(rows)
			drawn = append(drawn, describeSketch(plane.DecodeBytes(drawSketch(slices.Concat(rows...), uint64(index)), d.pairs.Size)[0]))
		}
		realMeans[groupIndex], drawnMeans[groupIndex] = d.describePairs(group...).computeMean(), drawn.computeMean()
		for otherIndex := range groupIndex {
			expected := realMeans[groupIndex].computeDifference(realMeans[otherIndex])
			actual := drawnMeans[groupIndex].computeDifference(drawnMeans[otherIndex])
			lowestShare = min(lowestShare, actual.computeDot(expected)/expected.computeDot(expected))
		}
	}
	return lowestShare
}

// selectOneHand returns the indices of SelectOneHand, of which groupSize are the largest group, or nil if there is one group.
func (d describer) selectOneHand() (selected []int, groupSize int) {
	groups := d.findGroups()
	if groups == nil {
		return nil, 0
	}
	selected, others := groups[0], slices.Concat(groups[1:]...)
	d.sortByDistance(others, d.describePairs(selected...).computeMean())
	// Copies of one sketch have one descriptor, and count once.
	distinct := map[descriptor]bool{}
	for _, index := range selected {
		distinct[d.cache[index]] = true
	}
	for ; len(others) > 0 && len(distinct) < dataset.MinPairCount; others = others[1:] {
		selected, distinct[d.cache[others[0]]] = append(selected, others[0]), true
	}
	return selected, len(groups[0])
}
