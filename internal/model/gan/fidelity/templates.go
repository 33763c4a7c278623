package fidelity

import (
	"cmp"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// templateScale is a square window of 2*radius+1 pixels, in sketches of size pixels that are blurred by sigma.
type templateScale struct {
	size, radius int
	sigma        float64
	// maxGap is the largest finding.gap of a good style.
	maxGap float32
}

// templateScales find stitches and zippers, and marks of twice that size. A wider window finds no more, and marks hatches of
// a slightly different period.
var templateScales = []templateScale{{256, 6, 0.8, 0.28}, {128, 4, 0.6, 0.32}}

// template holds the pixels of a window row by row, with a mean of 0.
type template []float32

// isStraight reports whether nearly all slopes of t have one direction, as in a line or a hatch.
func (t template) isStraight() bool {
	const maxCrossShare = 0.1
	side := int(math.Sqrt(float64(len(t))))
	var xx, xy, yy float64
	for index := range (side - 2) * (side - 2) {
		slopeX, slopeY := plane.Plane{Width: side, Height: side, Values: t}.ComputeGradient(1+index%(side-2), 1+index/(side-2))
		xx, xy, yy = xx+float64(slopeX*slopeX), xy+float64(slopeX*slopeY), yy+float64(slopeY*slopeY)
	}
	return math.Hypot(xx-yy, 2*xy) > (1-2*maxCrossShare)*(xx+yy)
}

// searchImage is the interior of a sketch at one scale.
type searchImage struct {
	templateScale
	ink plane.Plane
	// centers has the index of each interior pixel whose window has a visible contrast, and scales the inverse of that window's norm.
	centers []int
	scales  []float32
}

// shrinkToSize returns s for sketches that have at most size pixels on a side.
func (s templateScale) shrinkToSize(size int) templateScale {
	const minSigma = 0.6 // With less, the checkerboard of a partner's generator makes a hatch another shape.
	if size < s.size {
		s.radius, s.sigma, s.size = s.radius*size/s.size, minSigma, size
	}
	return s
}

// blurFinePatterns returns s for sketches with a regular pattern. At size 128, the shape of a cross-hatch depends on its offset from
// the pixels, and a generator draws only a few offsets. See journal/bugs/cross-hatch-marked-poor.md.
func (s templateScale) blurFinePatterns() templateScale {
	const maxAliasedSize, patternSigma = 128, 0.9
	if s.size <= maxAliasedSize {
		s.sigma = patternSigma
	}
	return s
}

func hasRegularPattern(profiles []Profile) bool {
	const minRegularity = 0.12 // Seams, fills and grain have up to 0.06, a chevron or small crosses 0.1, and hatches 0.13 or more.
	var sum float64
	for _, profile := range profiles {
		sum += profile.regularity
	}
	return sum >= minRegularity*float64(len(profiles))
}

func (s templateScale) listOffsets() (offsets []int) {
	for y := -s.radius; y <= s.radius; y++ {
		for x := -s.radius; x <= s.radius; x++ {
			offsets = append(offsets, y*s.size+x)
		}
	}
	return offsets
}

// sumWindows returns the sum of the window around each pixel that is at least radius rows from the border.
func (s templateScale) sumWindows(source plane.Plane) []float32 {
	margin := s.radius * (s.size + 1)
	rows, sums := make([]float32, len(source.Values)), make([]float32, len(source.Values))
	for offset := -s.radius; offset <= s.radius; offset++ {
		nn.AddScaledValues(rows[s.radius:len(rows)-s.radius], source.Values[s.radius+offset:][:len(rows)-2*s.radius], 1)
	}
	for offset := -s.radius; offset <= s.radius; offset++ {
		nn.AddScaledValues(sums[margin:len(sums)-margin], rows[margin+offset*s.size:][:len(sums)-2*margin], 1)
	}
	return sums
}

func (s templateScale) newSearchImage(sketch layeredSketch, outlineDepth int) searchImage {
	const faintDeviation = 0.03 // A window with that deviation of the ink correlates with its own shape by 0.7.
	ink, mask := sketch.extractInterior(outlineDepth, s.size)
	result := searchImage{templateScale: s, ink: ink.Blur(s.sigma)}
	sums, squareSums, area := s.sumWindows(result.ink), s.sumWindows(result.ink.MultiplyValues(result.ink)), float32(len(s.listOffsets()))
	for y := s.radius; y < s.size-s.radius; y++ {
		for index := y*s.size + s.radius; index < (y+1)*s.size-s.radius; index++ {
			squaredNorm, floor := squareSums[index]-sums[index]*sums[index]/area, area*faintDeviation*faintDeviation
			if mask.Values[index] > 0.5 && squaredNorm > floor/4 {
				result.centers, result.scales = append(result.centers, index), append(result.scales, float32(1/math.Sqrt(float64(squaredNorm+floor))))
			}
		}
	}
	return result
}

// addWindow adds the normalized window around the center with the given index to sum.
func (s *searchImage) addWindow(sum template, centerIndex int) {
	var mean float32
	offsets, center := s.listOffsets(), s.centers[centerIndex]
	for _, offset := range offsets {
		mean += s.ink.Values[center+offset] / float32(len(offsets))
	}
	for index, offset := range offsets {
		sum[index] += s.scales[centerIndex] * (s.ink.Values[center+offset] - mean)
	}
}

// proposeTemplates returns up to count windows in which s differs most from the generated sketch of the same garment.
func (s *searchImage) proposeTemplates(generated *searchImage, count int) (templates []template) {
	differences, high, low := plane.New(s.size, s.size), plane.New(s.size, s.size), plane.New(s.size, s.size)
	generated.ink.ReduceNeighborhoods(kernel.Maximum, high.Values)
	generated.ink.ReduceNeighborhoods(kernel.Minimum, low.Values)
	for _, center := range s.centers {
		excess := s.ink.Values[center] - plane.Clamp(s.ink.Values[center], low.Values[center], high.Values[center])
		differences.Values[center] = excess * excess
	}
	differences = differences.Blur(float64(s.radius) / 3)
	differences.ReduceNeighborhoods(kernel.Maximum, low.Values)
	low.ReduceNeighborhoods(kernel.Maximum, high.Values)
	var peaks []int
	for index, center := range s.centers {
		if high.Values[center] > 0 && differences.Values[center] == high.Values[center] {
			peaks = append(peaks, index)
		}
	}
	slices.SortStableFunc(peaks, func(first, second int) int {
		return cmp.Compare(differences.Values[s.centers[second]], differences.Values[s.centers[first]])
	})
	for _, peak := range peaks[:min(count, len(peaks))] {
		templates = append(templates, make(template, len(s.listOffsets())))
		s.addWindow(templates[len(templates)-1], peak)
	}
	return templates
}

// matches holds one template's highest correlation in each image, and the index of its center. Without a match, both are 0.
type matches struct {
	correlations  []float32
	centerIndexes []int
	// similarCounts has the number of each image's windows that exceed similarCorrelation.
	similarCounts []float32
}

const similarCorrelation = 0.6

func (m matches) computeMedian() float32 { return plane.ComputeQuantile(m.correlations, 0.5) }

// findMatches returns the matches of each template. There must be at least one template and one image.
func findMatches(templates []template, images []searchImage) []matches {
	const rowsPerProduct = 512
	offsets, columnCount := images[0].listOffsets(), (len(templates)+kernel.LaneCount-1)/kernel.LaneCount*kernel.LaneCount
	columns, terms, results := nn.NewFloats(len(offsets)*columnCount), make([]kernel.Term, len(offsets)), make([]matches, len(templates))
	for index, offset := range offsets {
		terms[index] = kernel.Term{Left: offset - offsets[0], Right: index * columnCount}
	}
	for column, values := range templates {
		scale := float32(1 / math.Sqrt(float64(nn.ComputeDotProduct(values, values))+1e-9))
		for index, value := range values {
			columns[index*columnCount+column] = scale * value
		}
		results[column] = matches{make([]float32, len(images)), make([]int, len(images)), make([]float32, len(images))}
	}
	products, rows := nn.NewFloats(rowsPerProduct*columnCount), make([]kernel.Row, 0, rowsPerProduct)
	for imageIndex, image := range images {
		highest := make([]float32, len(templates))
		for start := 0; start < len(image.centers); start += rowsPerProduct {
			rows = rows[:0]
			for row, center := range image.centers[start:min(start+rowsPerProduct, len(image.centers))] {
				rows = append(rows, kernel.Row{Left: center + offsets[0], Result: row * columnCount})
			}
			kernel.NewProduct(rows, terms, columnCount).Compute(products, nil, image.ink.Values, columns, 1)
			for row, scale := range image.scales[start:][:len(rows)] {
				for column, product := range products[row*columnCount:][:len(highest)] {
					if scale*product > similarCorrelation {
						results[column].similarCounts[imageIndex]++
					}
					if scale*product > highest[column] {
						highest[column], results[column].centerIndexes[imageIndex] = scale*product, start+row
					}
				}
			}
		}
		for column, correlation := range highest {
			results[column].correlations[imageIndex] = correlation
		}
	}
	return results
}

// cropCenters returns s with only the centers that are at most maxDistance pixels from the pixel with the given index, on both axes.
func (s *searchImage) cropCenters(pixelIndex, maxDistance int) searchImage {
	cropped := searchImage{templateScale: s.templateScale, ink: s.ink}
	for index, center := range s.centers {
		if x, y := center%s.size-pixelIndex%s.size, center/s.size-pixelIndex/s.size; max(x, -x, y, -y) <= maxDistance {
			cropped.centers, cropped.scales = append(cropped.centers, center), append(cropped.scales, s.scales[index])
		}
	}
	return cropped
}

// finding is a template with its matches in the drawings. gap is the share of a window's variance that it explains in the median
// drawing, less that in the median generated sketch.
type finding struct {
	matches
	template template
	gap      float32
	// isPattern is set if the generated sketches have the shape all over, like the crossings of a hatch. It is then not lost.
	isPattern bool
}

// isMatchedLocally reports whether the generated sketches have f's shape where the drawings that match it best have it. Seams match
// a template somewhere, but not there. The mark is then present, and only less exact than a pen's, like a pocket with round corners.
// f.gap must be positive.
func (f finding) isMatchedLocally(generated, reals []searchImage) bool {
	const sizePerMaxDistance, minCorrelation = 32, 0.7 // Lost marks have up to 0.62, and a pocket's corners 0.79 or more.
	var cropped []searchImage
	median := f.computeMedian()
	for index, correlation := range f.correlations {
		if correlation >= median && correlation > 0 {
			cropped = append(cropped, generated[index].cropCenters(reals[index].centers[f.centerIndexes[index]], reals[index].size/sizePerMaxDistance))
		}
	}
	return findMatches([]template{f.template}, cropped)[0].computeMedian() >= minCorrelation
}

// rankTemplates returns the findings of templates, the largest gap first. It omits the straight ones: the tables measure lines, and
// a teacher of people's drawings never draws one as cleanly as their pen.
func rankTemplates(templates []template, generated, reals []searchImage) (findings []finding) {
	// Seams match any template about that well. Blank paper matches none, and the remains of an outline would count against it.
	const minExplainedShare = 0.45
	// The sketches that lose a mark have up to 71 similar windows, and those of a cross-hatch or a lattice mostly 180 or more.
	const minPatternCount = 120
	if templates = slices.DeleteFunc(templates, template.isStraight); len(templates) == 0 {
		return nil
	}
	generatedMatches := findMatches(templates, generated)
	for index, realMatches := range findMatches(templates, reals) {
		expected, actual := realMatches.computeMedian(), generatedMatches[index].computeMedian()
		isPattern := plane.ComputeQuantile(generatedMatches[index].similarCounts, 0.5) >= minPatternCount
		findings = append(findings, finding{realMatches, templates[index], expected*expected - max(actual*actual, minExplainedShare), isPattern})
	}
	slices.SortStableFunc(findings, func(first, second finding) int { return cmp.Compare(second.gap, first.gap) })
	return findings
}

// averageMatches returns the sum of the better half of the matching windows. The seams that cross a mark cancel in it.
func (m matches) averageMatches(images []searchImage) template {
	sum, median := make(template, len(images[0].listOffsets())), m.computeMedian()
	for index, correlation := range m.correlations {
		if correlation >= median && correlation > 0 {
			images[index].addWindow(sum, m.centerIndexes[index])
		}
	}
	return sum
}

// compareTemplates learns the shape of a mark from the first half of the pairs, and measures on the second how much better the
// drawings match it than the generated sketches do. It finds a ring or a zipper among seams with the same ink and slopes.
func (s templateScale) compareTemplates(generated, reals []Profile, outlineDepth int) Difference {
	const sourceCount, proposalCount = 16, 6
	listImages := func(profiles []Profile) (images []searchImage) {
		for index := range profiles {
			images = append(images, s.newSearchImage(profiles[index].layered, outlineDepth))
		}
		return images
	}
	half := len(reals) / 2
	generatedImages, realImages := listImages(generated[:half]), listImages(reals[:half])
	var templates []template
	for index := range min(sourceCount, half) {
		templates = append(templates, realImages[index].proposeTemplates(&generatedImages[index], proposalCount)...)
	}
	for _, keptCount := range []int{kernel.LaneCount, kernel.LaneCount / 2} {
		findings := rankTemplates(templates, generatedImages, realImages)
		templates = templates[:min(keptCount, len(findings))]
		for index := range templates {
			templates[index] = findings[index].averageMatches(realImages)
		}
	}
	generatedImages, realImages = listImages(generated[half:]), listImages(reals[half:])
	findings := rankTemplates(templates, generatedImages, realImages)
	findings = slices.DeleteFunc(findings, func(found finding) bool {
		return found.gap <= 0 || found.isPattern || found.isMatchedLocally(generatedImages, realImages)
	})
	if len(findings) == 0 {
		return Difference{}
	}
	best := slices.Index(findings[0].correlations, slices.Max(findings[0].correlations))
	center := realImages[best].centers[findings[0].centerIndexes[best]]
	cell := center/s.size*gridSize/s.size*gridSize + center%s.size*gridSize/s.size
	return Difference{float64(findings[0].gap / s.maxGap), reals[half+best].describeMark(cell)}
}
