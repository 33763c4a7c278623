package vectorizer

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// The outline is traced from the silhouette, because every line that touches it would bend or break its skeleton.

const (
	// maxPenWidth separates the widest outline from a filled garment.
	maxPenWidth = 14
	// minOutlineSampleCount is the length of the shortest piece of an outline. Shorter ones are traced as other lines are.
	minOutlineSampleCount = 20
)

// section is the ink along the inward normal at a point of the silhouette.
type section struct {
	// edge is where the ink reaches half of peak.
	edge, normal curve.Point
	// peak is 0 at a gap. width is 0 if the ink does not fall again within maxPenWidth.
	peak, width float64
}

// measureSection ends the line where the ink falls below maxInnerShare of its peak.
func measureSection(ink plane.Plane, point, normal curve.Point, maxInnerShare float64) section {
	const step, startDepth, maxEdgeDepth, minPeak = 0.33, -2.0, 1.5, 0.12
	var values []float64
	getDepth := func(index float64) float64 { return startDepth + index*step }
	getValue := func(index int) float64 {
		for len(values) <= index {
			values = append(values, samplePlane(ink, point.Add(normal.Scale(getDepth(float64(len(values)))))))
		}
		return values[index]
	}
	result, peakIndex, end := section{edge: point, normal: normal}, 0, 1
	for ; getDepth(float64(end)) < maxPenWidth; end++ {
		if value := getValue(end); value > getValue(peakIndex) {
			peakIndex = end
		} else if peak := getValue(peakIndex); peak > minPeak && value < maxInnerShare*peak {
			break
		}
		if getDepth(float64(end)) > maxEdgeDepth && getValue(peakIndex) < minPeak {
			return result
		}
	}
	result.peak = getValue(peakIndex)
	start := slices.IndexFunc(values, func(value float64) bool { return value >= result.peak/2 })
	// A line reaches its ink soon after its edge. Otherwise, a lighter shape lies outside it.
	if start == 0 || getDepth(float64(start)) > maxEdgeDepth || (peakIndex > start+8 && values[start+8] < 0.72*result.peak) {
		return section{edge: point, normal: normal}
	}
	interpolateDepth := func(index int, level float64) float64 {
		return getDepth(float64(index) - (getValue(index)-level)/(getValue(index)-getValue(index-1)))
	}
	edgeDepth := interpolateDepth(start, result.peak/2)
	result.edge = point.Add(normal.Scale(edgeDepth))
	if getDepth(float64(end)) < maxPenWidth {
		bottom := end
		for bottom < end+4 && getValue(bottom+1) < getValue(bottom) {
			bottom++
		}
		level := (result.peak + getValue(bottom)) / 2
		for getValue(bottom-1) <= level {
			bottom--
		}
		result.width = interpolateDepth(bottom, level) - edgeDepth
	}
	return result
}

// traceOutline returns the lines along the silhouette, and their typical width, which is 0 if there are none. If keepsTones is set, it
// also finds a line that is only a little darker than the tone inside it.
func traceOutline(ink, silhouette plane.Plane, keepsTones bool) (lines []line, penWidth float64) {
	const maxInnerShare, maxInnerShareOnDarkTones = 0.78, 0.92
	var borders [][]section
	var widths, peaks []float64
	sectionCount := 0
	for _, border := range traceContours(silhouette, 0.5) {
		border = border.Resample(sampleSpacing)
		sections := make([]section, len(border)-1)
		for i := range sections {
			tangent := border.ComputeTangent(i, 3)
			normal := curve.Point{X: -tangent.Y, Y: tangent.X}
			if sections[i] = measureSection(ink, border[i], normal, maxInnerShare); keepsTones && sections[i].width == 0 {
				sections[i] = measureSection(ink, border[i], normal, maxInnerShareOnDarkTones)
			}
			if sections[i].width > 0 {
				widths, peaks = append(widths, sections[i].width), append(peaks, sections[i].peak)
			}
		}
		borders, sectionCount = append(borders, sections), sectionCount+len(sections)
	}
	if len(widths) == 0 || 4*len(widths) < sectionCount {
		return nil, 0
	}
	penWidth, penInk := computeQuantile(widths, 0.4), computeQuantile(peaks, 0.5)
	for _, sections := range borders {
		for i, measured := range sections {
			if measured.width == 0 && measured.peak < 0.7*penInk {
				sections[i].peak = 0 // It is the border of a wash.
			}
		}
		pieces, isClosed := splitAtGaps(sections)
		for _, piece := range pieces {
			if len(piece) >= minOutlineSampleCount {
				lines = append(lines, convertSections(piece, isClosed, penWidth))
			}
		}
	}
	return lines, penWidth
}

// run is a sequence of inked sections, and the number of blank ones before it.
type run struct {
	gapCount int
	sections []section
}

// listRuns splits a cycle of sections at its gaps.
func listRuns(sections []section) (runs []run) {
	gapCount := 0
	for _, current := range sections {
		if current.peak == 0 {
			gapCount++
			continue
		}
		if gapCount > 0 || runs == nil {
			runs, gapCount = append(runs, run{gapCount: gapCount}), 0
		}
		runs[len(runs)-1].sections = append(runs[len(runs)-1].sections, current)
	}
	if runs != nil {
		runs[0].gapCount += gapCount
	}
	return runs
}

// isContinuation reports whether the gap before next is an accident. The runs of a dashed outline are short, and stay apart.
func isContinuation(previous, next run) bool {
	const maxGapCountBesideLongRun, maxGapCountBetweenLongRuns = 4, 10
	// A longer gap is an accident too if the outline is otherwise continuous.
	const maxRareGapCount, minCountPerRareGapCount = 24, 20
	shorter, longer := min(len(previous.sections), len(next.sections)), max(len(previous.sections), len(next.sections))
	return next.gapCount == 0 || (next.gapCount <= maxGapCountBesideLongRun && longer >= minOutlineSampleCount) ||
		(next.gapCount <= maxGapCountBetweenLongRuns && shorter >= minOutlineSampleCount) ||
		next.gapCount <= min(maxRareGapCount, longer/minCountPerRareGapCount)
}

// splitAtGaps returns the connected pieces of a cycle of sections.
func splitAtGaps(sections []section) (pieces [][]section, isClosed bool) {
	runs := listRuns(sections)
	startsPiece := func(index int) bool {
		return !isContinuation(runs[(index+len(runs)-1)%len(runs)], runs[index%len(runs)])
	}
	first := 0
	for first < len(runs) && !startsPiece(first) {
		first++
	}
	for index := first; index < first+len(runs); index++ {
		if index == first || startsPiece(index) {
			pieces = append(pieces, nil)
		}
		pieces[len(pieces)-1] = append(pieces[len(pieces)-1], runs[index%len(runs)].sections...)
	}
	return pieces, first == len(runs)
}

// convertSections centers a line behind the edges. Lines that touch the outline widen its sections, so it uses a low quantile of the
// nearby widths.
func convertSections(sections []section, isClosed bool, penWidth float64) line {
	const windowCount, stride = 24, 3
	getSection := func(index int) *section {
		if isClosed {
			return &sections[(index%len(sections)+len(sections))%len(sections)]
		}
		return &sections[min(max(index, 0), len(sections)-1)]
	}
	var result line
	var widths []float64
	for i, current := range sections {
		widths = widths[:0]
		for offset := -windowCount; offset <= windowCount; offset += stride {
			if width := getSection(i/stride*stride + offset).width; width > 0 {
				widths = append(widths, width)
			} else {
				widths = append(widths, penWidth)
			}
		}
		width := computeQuantile(widths, 0.4)
		result.points = append(result.points, current.edge.Add(current.normal.Scale(width/2)))
		result.samples = append(result.samples, sample{radius: width / 2, contrast: current.peak})
	}
	if isClosed {
		result.points, result.samples = append(result.points, result.points[0]), append(result.samples, result.samples[0])
	}
	result.points = result.points.Smooth(1 + penWidth/8)
	return result.resampleOutline()
}

// resampleOutline spaces the points evenly again after their offset, and gives each sample the mass of its section.
func (l line) resampleOutline() line {
	result := line{points: l.points.Resample(sampleSpacing)}
	spacing, index, position := l.points.ComputeLength()/float64(len(result.points)-1), 0, 0.0
	for i := range result.points {
		for ; index+1 < len(l.points) && position < float64(i)*spacing; index++ {
			position += l.points[index+1].Subtract(l.points[index]).GetLength()
		}
		current := l.samples[index]
		current.mass = 2 * current.radius * current.contrast * spacing
		result.samples = append(result.samples, current)
	}
	return result
}
