package vectorizer

import (
	"cmp"
	"math"
	"slices"
)

// A generator draws an uncertain line pale and blurred, so the measured strokes all differ in ink and width. A pen has one ink, and
// draws such a line thinner.

// penQuantile of the strokes' mass is lighter than their pen.
const penQuantile = 0.8

// The widths of one pen differ by about these factors. An outline can taper.
const lineWidthRatio, outlineWidthRatio = 1.35, 1.25

// minUnblurredWidth is the least width of a line whose center has its full ink in the pixels.
const minUnblurredWidth = 4

func (s *stroke) computeArea() float64 { return s.Width * (s.length + math.Pi/4*s.Width) }

// computeMass returns the ink that s adds to its background, times its area.
func (s *stroke) computeMass() float64 { return s.contrast * s.computeArea() }

// computeWidth returns the width at which a line with round caps has the given length and area.
func computeWidth(length, area float64) float64 {
	return (math.Sqrt(length*length+math.Pi*area) - length) * 2 / math.Pi
}

// selectQuantile sorts the nonempty strokes by getKey, and returns the one at the given fraction of their mass.
func selectQuantile(strokes []*stroke, fraction float64, getKey func(*stroke) float64) *stroke {
	slices.SortStableFunc(strokes, func(first, second *stroke) int { return cmp.Compare(getKey(first), getKey(second)) })
	var remainingMass float64
	for _, current := range strokes {
		remainingMass += fraction * current.computeMass()
	}
	for _, current := range strokes {
		if remainingMass -= current.computeMass(); remainingMass <= 0 {
			return current
		}
	}
	return strokes[len(strokes)-1]
}

// adoptInk gives s the contrast of ink and the width that keeps its mass. It returns false and changes nothing if s is much
// darker, or lighter and either so wide that its gray is real, or so faint that it would be too thin to print.
func (s *stroke) adoptInk(ink float64) bool {
	const maxWidening, similarRatio, minWidth, maxNarrowing = 1.5, 1.2, 0.2, 2
	contrast := ink - s.background
	if maxWidening*contrast < s.contrast {
		return false
	}
	width := computeWidth(s.length, s.computeMass()/contrast)
	if contrast > similarRatio*s.contrast && width < max(minWidth, s.Width-maxNarrowing) {
		return false
	}
	s.Width, s.contrast = width, contrast
	return true
}

// selectPen returns the ink for most of the nonempty strokes, and one that must get it. The pixels do not show the ink of a line
// below minResolvedWidth, and black prints best. A gray pen has the median ink, as does that of dense lines.
func selectPen(strokes []*stroke, isDense bool) (typical *stroke, ink float64) {
	const minBlackPenInk, minResolvedWidth, minThinBlackContrast = 0.85, 1.25, 0.55
	getInk := func(s *stroke) float64 { return s.background + s.contrast }
	typical = selectQuantile(strokes, penQuantile, getInk)
	isBlack := getInk(typical) > minBlackPenInk || typical.Width < minResolvedWidth && typical.contrast > minThinBlackContrast
	if typical.Width >= minUnblurredWidth && typical.length > 2*typical.Width { // A dot's center is blurred from all sides.
		isBlack = getInk(typical) >= minBlackInk
	}
	if isBlack && !isDense {
		return typical, 1
	}
	typical = selectQuantile(strokes, 0.5, getInk)
	return typical, getInk(typical)
}

// assignPens gives strokes few inks, and each ink few widths, which differ by about widthRatio. It keeps their total mass. The
// result is ordered from the lightest to the darkest, so that no stroke covers a darker one.
func assignPens(strokes []*stroke, widthRatio float64, isDense bool) []*stroke {
	for remaining := slices.Clone(strokes); len(remaining) > 0; {
		typical, ink := selectPen(remaining, isDense)
		var members []*stroke
		remaining = slices.DeleteFunc(remaining, func(candidate *stroke) bool {
			isMember := candidate.adoptInk(ink) || candidate == typical
			if isMember {
				candidate.Ink, members = quantizeInk(ink), append(members, candidate)
			}
			return isMember
		})
		roundWidths(members, widthRatio)
	}
	return sortByInk(strokes)
}

func sortByInk(strokes []*stroke) []*stroke {
	slices.SortStableFunc(strokes, func(first, second *stroke) int { return cmp.Compare(first.Ink, second.Ink) })
	return strokes
}

// groupInks replaces the ink of each of strokes by the nearest of a few grays, so that an editor can select them by color. A stroke
// that is far from all of them keeps its ink.
func groupInks(strokes []*stroke) []*stroke {
	const maxGrayCount, maxInkChange = 6, 0.1
	if len(strokes) == 0 {
		return nil
	}
	var inks histogram
	for _, current := range strokes {
		inks[current.Ink]++
	}
	levels, _ := inks.clusterValues(maxGrayCount)
	for _, current := range strokes {
		ink := float32(current.Ink) / math.MaxUint8
		if level := levels[findNearestLevel(levels, ink)]; max(level-ink, ink-level) <= maxInkChange {
			current.Ink = quantizeInk(float64(level))
		}
	}
	return strokes
}

// copyWithMeasuredInks returns the strokes other than specks, each with nearly its own ink, in the order of assignPens.
func copyWithMeasuredInks(strokes []*stroke) (copies []*stroke) {
	for _, original := range strokes {
		if copied := *original; !copied.isSpeck(faintPenContrast) {
			copied.Ink = quantizeInk(copied.background + copied.contrast)
			copies = append(copies, &copied)
		}
	}
	return sortByInk(groupInks(copies))
}

// darkenOutline gives outline the ink of most lines if that is darker. A generator blurs a thin outline more than the seams.
func darkenOutline(outline, lines []*stroke) {
	if len(outline) == 0 || len(lines) == 0 {
		return
	}
	ink := selectQuantile(slices.Clone(lines), 0.5, func(s *stroke) float64 { return float64(s.Ink) }).Ink
	for _, current := range outline {
		if current.Ink < ink && current.Width < minUnblurredWidth && current.adoptInk(float64(ink)/math.MaxUint8) {
			current.Ink = ink
		}
	}
}

func roundWidths(strokes []*stroke, widthRatio float64) {
	medianWidth := selectQuantile(strokes, 0.5, func(s *stroke) float64 { return s.Width }).Width
	classes := map[float64][]*stroke{}
	for _, current := range strokes {
		class := math.Round(math.Log(current.Width/medianWidth) / math.Log(widthRatio))
		classes[class] = append(classes[class], current)
	}
	for _, members := range classes {
		var area, length float64
		for _, member := range members {
			area, length = area+member.computeArea(), length+member.computeArea()/member.Width
		}
		for _, member := range members {
			member.Width = area / length
		}
	}
}
