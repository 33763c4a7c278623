// Package segmentation separates a garment from the rest of a photo, given a few marked pixels and the finder's estimate.
//
// The result is a minimum cut. A marked pixel keeps its label. Any other is attracted by the marks of its color, by the marks that
// it reaches without crossing an edge, and by the estimate, unless such a mark contradicts that. The cut is cheap along the photo's
// edges and along the estimate's outline, so the parts that were right stay. journal/outline-corrections.md has the measurements.
package segmentation

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// Size is the longer side in pixels of the photos for which the weights are chosen.
const Size = 256

// The terms of a pixel's score, which is positive for the garment.
const (
	// estimateWeight applies to the finder's logit, up to maxLogit. A contradicting mark nearby cancels up to maxDistrust of it.
	estimateWeight, maxLogit, maxDistrust = 0.5, 4, 0.75
	// markColorWeight applies to the log odds of the color among the marks, and regionColorWeight to those in the previous cut.
	markColorWeight, minMarkDensity     = 0.7, 1e-4
	regionColorWeight, minRegionDensity = 0.4, 1e-4
	// proximityWeight applies to a mark's influence, which decays with the geodesic distance in units of decayDistance.
	proximityWeight, decayDistance = 1.2, 18
	// nearerMarkWeight applies to the relative difference of the distances to both kinds of marks, each up to maxDistance.
	nearerMarkWeight, maxDistance = 0.6, 120
	// backdropBias removes the parts of the estimate that resemble no marked garment. It is lower while no mark contradicts the estimate.
	backdropBias, uncontradictedBias = 1.4, 0.95
	// The photo's frame is a weak mark on the backdrop: its colors count less, and it is farther away.
	frameColorWeight, frameDistance = 0.2, 10
	// markScore exceeds the cost of all edges of a pixel.
	markScore = 1e4
)

const (
	// cutCost is that of a cut through a plain area, per pixel. minCutShare of it is added everywhere, also along the sharpest edge.
	cutCost, minCutShare = 23, 0.2
	// capacityScale converts a cost to an integer capacity.
	capacityScale = 64
	// iterationCount is the number of cuts. Each takes the regions' colors from the previous one.
	iterationCount = 2
)

// Marks are masks of the pixels whose label is known. No pixel is in both.
type Marks struct{ Garment, Backdrop plane.Plane }

// Segment returns the garment's mask in an RGB photo. logits are the finder's, and are positive on its garment.
func Segment(photo []plane.Plane, logits plane.Plane, marks Marks) plane.Plane {
	lab := finder.ConvertToLab(photo)
	bins := assignBins(lab)
	scores, graph := scorePixels(lab, bins, logits, marks), buildGraph(lab, logits)
	mask, excesses := scores.SelectAbove(0), make([]int32, len(scores.Values))
	for range iterationCount {
		odds := bins.computeLogOdds(mask, mask.Invert(), 1, minRegionDensity)
		for index, score := range scores.Values {
			score += regionColorWeight*odds.Values[index] + markScore*(marks.Garment.Values[index]-marks.Backdrop.Values[index])
			excess := int32(capacityScale * score)
			graph.getNode(index%mask.Width, index/mask.Width).excess += excess - excesses[index]
			excesses[index] = excess
		}
		graph.maximizeFlow()
		mask = plane.Generate(mask.Width, mask.Height, func(x, y int) float32 { return plane.ConvertBool(graph.getNode(x, y).tree == sourceTree) })
		mask = removeUnmarkedFragments(mask, marks)
	}
	return mask
}

// scorePixels returns each pixel's preference for the garment, apart from its neighbors and the colors of the two regions.
func scorePixels(lab []plane.Plane, bins colorBins, logits plane.Plane, marks Marks) plane.Plane {
	const frameWidth = 2
	frame := plane.Generate(logits.Width, logits.Height, func(x, y int) float32 {
		return plane.ConvertBool(min(x, y, logits.Width-1-x, logits.Height-1-y) < frameWidth && logits.GetPixel(x, y) < 0)
	})
	if marks.Garment.ComputeMean() == 0 {
		marks.Garment = selectCore(bins, logits, marks.Backdrop)
	}
	backdropWeights := marks.Backdrop.CombineValues(frame, func(mark, share float32) float32 { return mark + frameColorWeight*share })
	odds, bias := bins.computeLogOdds(marks.Garment, backdropWeights, 2, minMarkDensity), float32(backdropBias)
	if marks.Backdrop.MultiplyValues(logits.SelectAbove(0)).ComputeMean() == 0 {
		bias = uncontradictedBias
	}
	costs := computeStepCosts(lab, odds)
	toGarment, toBackdrop := computeGeodesicDistances(marks.Garment, costs), computeGeodesicDistances(marks.Backdrop, costs)
	scores := computeGeodesicDistances(frame, costs)
	for index, toFrame := range scores.Values {
		garment, backdrop := toGarment.Values[index], toBackdrop.Values[index]
		proximity := float32(math.Exp(float64(-garment/decayDistance)) - math.Exp(float64(-backdrop/decayDistance)))
		estimate := plane.Clamp(logits.Values[index], -maxLogit, maxLogit)
		if estimate*proximity < 0 {
			estimate *= 1 - maxDistrust*max(proximity, -proximity)
		}
		garment, backdrop = min(garment, maxDistance), min(backdrop, toFrame+frameDistance, maxDistance)
		scores.Values[index] = estimateWeight*estimate + markColorWeight*odds.Values[index] + proximityWeight*proximity +
			nearerMarkWeight*(backdrop-garment)/(backdrop+garment+1) - bias
	}
	return scores
}

// selectCore stands in for missing marks on the garment. It returns the estimate's innermost pixels, apart from those near backdrop
// or of its colors.
func selectCore(bins colorBins, logits, backdrop plane.Plane) plane.Plane {
	const minOdds, minDepthShare = -0.5, 0.6
	estimate := logits.SelectAbove(0)
	hasOtherColor := bins.computeLogOdds(estimate, backdrop, 2, minMarkDensity).SelectAbove(minOdds)
	depths := estimate.MultiplyValues(backdrop.Invert()).Invert().ComputeDistances().MultiplyValues(hasOtherColor)
	return depths.SelectAbove(minDepthShare * slices.Max(depths.Values))
}

// computeStepCosts returns the geodesic length of a step through each pixel, which grows with the change of its color and its odds.
func computeStepCosts(lab []plane.Plane, odds plane.Plane) plane.Plane {
	const minCost, noiseSlope, oddsScale, sigma = 0.15, 1, 3, 0.4
	features := append(slices.Clone(lab), odds.MapValues(func(value float32) float32 { return oddsScale * value }))
	slopes := plane.ComputeEdges(plane.MapChannels(features, func(feature plane.Plane) plane.Plane { return feature.Blur(sigma) })...)
	return slopes.MapValues(func(slope float32) float32 { return minCost + max(0, slope-noiseSlope) })
}

// computeGeodesicDistances returns the least sum of costs along a path from seeds to each pixel, among the paths with few turns.
func computeGeodesicDistances(seeds, costs plane.Plane) plane.Plane {
	const sweepCount, unreachedDistance = 4, 1e6
	distances := seeds.MapValues(func(seed float32) float32 { return unreachedDistance * (1 - seed) })
	costs = plane.Plane{Width: costs.Width, Height: costs.Height, Values: slices.Clone(costs.Values)}
	for range sweepCount {
		for y := range distances.Height {
			row, above := distances.GetRow(y), distances.GetRow(max(y-1, 0))
			for x, cost := range costs.GetRow(y) {
				left, right := max(x-1, 0), min(x+1, len(row)-1)
				row[x] = min(row[x], min(row[left], above[x])+cost, min(above[left], above[right])+math.Sqrt2*cost)
			}
		}
		slices.Reverse(distances.Values) // The next sweep starts from the opposite corner.
		slices.Reverse(costs.Values)
	}
	return distances
}

// buildGraph returns the edges between neighbors, which are weak where the colors or the estimate change.
func buildGraph(lab []plane.Plane, logits plane.Plane) *gridGraph {
	const textureSigma, estimateEdgeWeight = 4, 3
	width, height := logits.Width, logits.Height
	estimate := logits.MapValues(func(logit float32) float32 { return plane.Clamp(logit/maxLogit, -0.5, 0.5) })
	// A difference counts relative to the texture around it, so that a print has no more edges than a plain fabric.
	edges := plane.ComputeEdges(lab...)
	scales := edges.MultiplyValues(edges).Blur(textureSigma)
	graph := newGridGraph(width, height)
	meanScale := scales.ComputeMean() + 1
	for direction := 0; direction < directionCount; direction += 2 {
		offsetX, offsetY := directions[direction][0], directions[direction][1]
		weight := capacityScale * cutCost / float32(math.Hypot(float64(offsetX), float64(offsetY)))
		for y := range height - offsetY {
			for x := max(0, -offsetX); x < min(width, width-offsetX); x++ {
				index, neighbor := y*width+x, (y+offsetY)*width+x+offsetX
				var square float32
				for _, channel := range lab {
					difference := channel.Values[index] - channel.Values[neighbor]
					square += difference * difference
				}
				change := estimate.Values[index] - estimate.Values[neighbor]
				exponent := square/(meanScale+scales.Values[index]) + estimateEdgeWeight*max(change, -change)
				capacity := int32(weight * (minCutShare + float32(math.Exp(float64(-exponent)))))
				graph.getNode(x, y).capacities[direction], graph.getNode(x+offsetX, y+offsetY).capacities[direction^1] = capacity, capacity
			}
		}
	}
	return graph
}

// removeUnmarkedFragments applies the finder's rules for small components and holes to those without a mark.
func removeUnmarkedFragments(mask plane.Plane, marks Marks) plane.Plane {
	cleaned := finder.RemoveFragments(mask)
	restoreMarked := func(region, marked plane.Plane, label float32) {
		for _, component := range region.FindComponents() {
			if slices.ContainsFunc(component, func(index int32) bool { return marked.Values[index] > 0 }) {
				for _, index := range component {
					cleaned.Values[index] = label
				}
			}
		}
	}
	restoreMarked(mask.MultiplyValues(cleaned.Invert()), marks.Garment, 1)
	restoreMarked(cleaned.MultiplyValues(mask.Invert()), marks.Backdrop, 0)
	return cleaned
}
