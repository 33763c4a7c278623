package vectorizer

import (
	"cmp"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/curve"
)

// Joins bridge up to these distances between the tips of two branches.
const (
	maxGap          = 4
	maxJoinDistance = 8
)

// maxDashLength bounds the strokes of topstitching.
const maxDashLength = 8

// branchEnd is a skeleton's branch as seen from one of its ends. The elements 2i and 2i+1 of a list belong to one branch.
type branchEnd struct {
	// points starts at this end.
	points curve.Polyline
	// trimCounts points at this end and at the other one lie inside junctions, where thinning bends the line.
	trimCounts [2]int
	// direction points outward.
	direction curve.Point
	// junctionRadius is 0 at a free end.
	junctionRadius float64
	// logWeight is the logarithm of the line's radius times its contrast.
	logWeight float64
	// partner is the index of the end at which the line continues, or -1.
	partner int
}

func (e *branchEnd) getCore() curve.Polyline {
	return e.points[e.trimCounts[0] : len(e.points)-e.trimCounts[1]]
}

func (t *lineTracer) listBranchEnds(skeleton bitmap, chains [][]int32) (ends []branchEnd) {
	for _, chain := range chains {
		points := make(curve.Polyline, len(chain))
		for i, index := range chain {
			points[i] = skeleton.getPoint(index)
		}
		var radii [2]float64
		var trimCounts [2]int
		for side, i := range [2]int{0, len(chain) - 1} {
			if skeleton.countLinks(chain[i]) > 2 {
				radii[side] = t.mask.measureRadius(points[i])
				trimCounts[side] = min(int(gridScale*radii[side]), (len(chain)-2)/3)
			}
		}
		if min(radii[0], radii[1]) > 0 && float64(len(chain)) < 0.55*gridScale*(radii[0]+radii[1]) {
			continue // Thinning splits a crossing into two junctions and this chain.
		}
		reversed := slices.Clone(points)
		slices.Reverse(reversed)
		ends = append(ends, t.describeEnd(points, trimCounts, radii[0]),
			t.describeEnd(reversed, [2]int{trimCounts[1], trimCounts[0]}, radii[1]))
	}
	return ends
}

func (t *lineTracer) describeEnd(points curve.Polyline, trimCounts [2]int, junctionRadius float64) branchEnd {
	end := branchEnd{points: points, trimCounts: trimCounts, junctionRadius: junctionRadius, partner: -1}
	window := end.getCore()
	window = window[:min(len(window), int(gridScale*(3+junctionRadius)))]
	middle, last := window[len(window)/2], window[len(window)-1]
	middleRadius, lastRadius := t.mask.measureRadius(middle), t.mask.measureRadius(last)
	end.direction = window[0].Subtract(last).Normalize()
	end.logWeight = math.Log(max(0, middleRadius*sampleGrid(t.contrast, middle)+lastRadius*sampleGrid(t.contrast, last))/2 + 0.03)
	return end
}

// computeJoinCost is low for ends that continue each other with a similar pen, and lower still for heavy lines.
func (t *lineTracer) computeJoinCost(first, second *branchEnd) (cost float64, isPossible bool) {
	distance := first.points[0].Subtract(second.points[0]).GetLength()
	isJunction := distance == 0 ||
		(min(first.junctionRadius, second.junctionRadius) > 0 && distance <= 0.8*(first.junctionRadius+second.junctionRadius))
	alignment := -first.direction.Dot(second.direction)
	if distance > 0 {
		chord := second.getCore()[0].Subtract(first.getCore()[0]).Normalize()
		alignment = min(alignment, first.direction.Dot(chord), -second.direction.Dot(chord))
	}
	mismatch := math.Abs(first.logWeight - second.logWeight)
	cost = 1 - alignment + 0.5*mismatch - 0.25*min(first.logWeight, second.logWeight)
	if isJunction {
		// Two long branches are rather a corner than one of them continues in a short mark.
		return cost - 0.08*min(float64(min(len(first.points), len(second.points)))/gridScale, 10), alignment > -0.3 && mismatch < 0.9
	}
	return cost + 1 + 0.1*distance, alignment > 0.87 && mismatch < 0.9 && distance <= maxGap && !t.areDashes(first, second)
}

// areDashes reports whether blank paper separates two ends, one of whose branches is short. Topstitching must stay dashed.
func (t *lineTracer) areDashes(first, second *branchEnd) bool {
	getContrast := func(end *branchEnd) float64 {
		return sampleGrid(t.contrast, end.points[min(gridScale, len(end.points)/2)])
	}
	gapContrast := sampleGrid(t.contrast, first.points[0].Add(second.points[0]).Scale(0.5))
	return min(len(first.points), len(second.points)) < maxDashLength*gridScale &&
		gapContrast < 0.4*min(getContrast(first), getContrast(second))
}

// assignPartners joins ends greedily in the order of their cost.
func (t *lineTracer) assignPartners(ends []branchEnd) {
	type candidate struct {
		cost          float64
		first, second int
	}
	var candidates []candidate
	cells := map[[2]int][]int{}
	for second := range ends {
		x, y := int(ends[second].points[0].X/maxJoinDistance), int(ends[second].points[0].Y/maxJoinDistance)
		for offset := range 9 {
			for _, first := range cells[[2]int{x + offset%3 - 1, y + offset/3 - 1}] {
				if ends[first].points[0].Subtract(ends[second].points[0]).GetLength() > maxJoinDistance {
					continue
				}
				isTooShortForLoop := first/2 == second/2 && len(ends[first].points) < 4*gridScale
				if cost, isPossible := t.computeJoinCost(&ends[first], &ends[second]); isPossible && !isTooShortForLoop {
					candidates = append(candidates, candidate{cost, first, second})
				}
			}
		}
		cells[[2]int{x, y}] = append(cells[[2]int{x, y}], second)
	}
	slices.SortFunc(candidates, func(first, second candidate) int { return cmp.Compare(first.cost, second.cost) })
	for _, join := range candidates {
		if ends[join.first].partner < 0 && ends[join.second].partner < 0 {
			ends[join.first].partner, ends[join.second].partner = join.second, join.first
		}
	}
}

// joinBranches returns the lines that continue through junctions and across gaps.
func (t *lineTracer) joinBranches(ends []branchEnd) (lines []curve.Polyline) {
	t.assignPartners(ends)
	isVisited := make([]bool, len(ends)/2)
	followFrom := func(start int) {
		var line curve.Polyline
		first, last := &ends[start], &ends[start^1]
		if first.partner < 0 {
			line = append(line, first.points[:first.trimCounts[0]]...)
		}
		for index := start; index >= 0 && !isVisited[index/2]; index = last.partner {
			isVisited[index/2], last = true, &ends[index^1]
			line = append(line, ends[index].getCore()...)
		}
		if last.partner >= 0 {
			lines = append(lines, append(line, line[0]))
			return
		}
		for i := last.trimCounts[0] - 1; i >= 0; i-- {
			line = append(line, last.points[i])
		}
		// A line that hardly leaves its junctions is where two lines touch, or a bump on one.
		hiddenLength := first.junctionRadius + last.junctionRadius
		if hiddenLength == 0 || line.ComputeLength() > hiddenLength+2 {
			lines = append(lines, line)
		}
	}
	for _, isCycle := range []bool{false, true} {
		for start := range ends {
			if !isVisited[start/2] && (isCycle || ends[start].partner < 0) {
				followFrom(start)
			}
		}
	}
	return lines
}
