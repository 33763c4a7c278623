package dataset

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync/atomic"
)

const (
	// sideSampleCount is the number of pairs that are decoded to check named sides. Each costs up to 0.4 s.
	sideSampleCount = 7
	// unnamedSideSampleCount is that number if only the content tells photos from sketches.
	unnamedSideSampleCount = 15
	// maxComparedPairCount is the number of a layout's imported pairs that show whether its sides have changed.
	maxComparedPairCount = 128
	// undecidedSide is the photos' side of a layout whose content is ambiguous.
	undecidedSide = -1
	// irrelevantSide is that of a layout in which no pair can be decoded, which Import reports.
	irrelevantSide = -2
	// minSideQuotient is the quotient of two photo scores from which the higher one is that of a photo.
	minSideQuotient = 1.5
	// maxDissentShare is the share of the sampled pairs that may have the higher score on the other side.
	maxDissentShare = 0.2
	// minStrokeQuotient is the quotient of two stroke contrasts from which the higher one is that of a sketch.
	minStrokeQuotient = 2
	// minColorSaturation is the mean saturation above which an image is in color. Below a quarter of it, the image is gray.
	minColorSaturation = 2
	// minDenseCrossingCount is the number of lines in a row of cells from which they are a pattern or hatching.
	minDenseCrossingCount = 5
	// minEnclosedShare is the share of the area between lines that an outline encloses at least.
	minEnclosedShare = 0.5
	// minVariationPairCount is the number of pairs from which equal colors are no coincidence.
	minVariationPairCount = 4
	// maxBareTonedShare is the share of a line drawing that blots may cover.
	maxBareTonedShare = 0.1
	// maxWhiteDarkness is the darkness of a white garment's shading, relative to the lightest part of its photo.
	maxWhiteDarkness = 30
)

// sideCheckGap says what the check of the sides has left open for a pair. Its zero value means nothing.
type sideCheckGap int

const (
	// unjudgedLayout marks the pairs of a layout with irrelevantSide, which are loaded only for their decoding errors.
	unjudgedLayout sideCheckGap = iota + 1
	// omittedFromSample marks a pair that could not be read or decoded, so that its directory or style was judged without it.
	omittedFromSample
)

// invalidatesSideCheck reports whether the sides must be checked again, given that pair has been loaded. A pair that only the cache
// can supply would be omitted from the next sample too.
func (s *Style) invalidatesSideCheck(ctx context.Context, pair filePair, gap sideCheckGap) bool {
	if gap != omittedFromSample {
		return gap == unjudgedLayout
	}
	var layout sourceLayout
	layout.directory = s.directory
	sample, _, _ := layout.measureAppearances(ctx, []filePair{pair})
	return len(sample) > 0
}

// orientPairs returns the pairs with the photos on photoSide, and adds its problems and warnings to report. Each layout has its own
// sides. The keys of gaps are oriented like pairs.
func (s *Style) orientPairs(
	ctx context.Context, options LoadOptions, report *Index,
) (pairs []filePair, gaps map[filePair]sideCheckGap, references []sideReference, err error) {
	gaps = map[filePair]sideCheckGap{}
	for _, layout := range s.layouts {
		layoutPairs := layout.selectStylePairs(s).pairs
		if len(layoutPairs) == 0 {
			continue
		}
		subset := layout.selectStylePairs(cmp.Or(s.sampledStyle, s))
		decision, err := layout.decideSides(ctx, subset, options)
		if err != nil {
			return nil, nil, nil, err
		}
		if report.Problems = append(report.Problems, decision.problems...); len(decision.problems) > 0 {
			continue
		}
		if decision.side == irrelevantSide {
			for _, pair := range layoutPairs {
				pairs, gaps[pair] = append(pairs, pair), unjudgedLayout
			}
			continue
		}
		for _, pair := range selectPhotoSide(decision.omittedPairs, decision.side) {
			gaps[pair] = omittedFromSample
		}
		if layoutPairs, err = subset.removeOppositeDirectories(ctx, layoutPairs, decision.side, options, report, gaps); err != nil {
			return nil, nil, nil, err
		}
		if layout.hasUnnamedSides {
			references = append(references, sideReference{firstIndex: len(pairs), endIndex: len(pairs) + len(layoutPairs)})
		}
		pairs = append(pairs, selectPhotoSide(layoutPairs, decision.side)...)
		report.Warnings = append(report.Warnings, decision.warnings...)
	}
	return pairs, gaps, references, nil
}

// removeOppositeDirectories removes from pairs, which are some or all of the layout's, each directory whose own pairs clearly have
// their sketches on side, or that read errors leave unjudged, and adds it to report. The sample that chose side tolerates such a
// minority. A directory with fewer than minVariationPairCount pairs is not judged, because signs that prevent a wrong guess need that
// many. It adds the pairs that a sample had to omit to gaps.
func (l *sourceLayout) removeOppositeDirectories(
	ctx context.Context, pairs []filePair, side int, options LoadOptions, report *Index, gaps map[filePair]sideCheckGap,
) ([]filePair, error) {
	if !l.hasUnnamedSides {
		return pairs, nil
	}
	pairsByDirectory := groupPairsByDirectory(l.pairs)
	directories := slices.DeleteFunc(slices.Sorted(maps.Keys(groupPairsByDirectory(pairs))), func(directory string) bool {
		group := pairsByDirectory[directory]
		if len(group) < minVariationPairCount || len(group) == len(l.pairs) {
			return true
		}
		photoDirectory := path.Dir(group[0][side].path) // Two directories with the same pairs are judged once.
		return directory != photoDirectory && slices.Equal(group, pairsByDirectory[photoDirectory])
	})
	isOpposite, readErrors := make([]bool, len(directories)), make([]error, len(directories))
	omittedPairs := make([][]filePair, len(directories))
	err := options.processPairs(ctx, len(directories), func(ctx context.Context, index int) error {
		subset := *l
		subset.pairs = pairsByDirectory[directories[index]]
		isOpposite[index], omittedPairs[index], readErrors[index] = subset.contradictsPhotoSide(ctx, side)
		if readErrors[index] != nil && subset.HasChangedFile(ctx) {
			return readErrors[index] // Only another scan tells an outage from a deletion.
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	for _, pair := range selectPhotoSide(slices.Concat(omittedPairs...), side) {
		gaps[pair] = omittedFromSample
	}
	isRemoved := map[string]bool{}
	for index, directory := range directories {
		var reason string
		switch directoryPairs := pairsByDirectory[directory]; {
		case readErrors[index] != nil:
			reason = fmt.Sprintf("cannot check the sides of the %d pairs of this directory: %v", len(directoryPairs), readErrors[index])
			report.ReadErrorCount++
		case isOpposite[index]:
			reason = describeSides(directoryPairs[0], fmt.Sprintf(
				"cannot tell the photos from the sketches, because the %d pairs of this directory and the rest of the style "+
					"point to opposite sides; check them, and exchange the files only if they are swapped", len(directoryPairs))).Reason
		default:
			continue
		}
		report.Problems, isRemoved[directory] = append(report.Problems, Problem{directory, reason}), true
	}
	return slices.DeleteFunc(pairs, func(pair filePair) bool {
		return isRemoved[path.Dir(pair[0].path)] || isRemoved[path.Dir(pair[1].path)]
	}), nil
}

// groupPairsByDirectory lists each pair under the parent directories of both its files.
func groupPairsByDirectory(pairs []filePair) map[string][]filePair {
	groups := map[string][]filePair{}
	for _, pair := range pairs {
		for _, directory := range slices.Compact([]string{path.Dir(pair[0].path), path.Dir(pair[1].path)}) {
			groups[directory] = append(groups[directory], pair)
		}
	}
	return groups
}

// contradictsPhotoSide reports whether the content clearly has the sketches on side. Samples are not cached, so it decodes a full
// one only if the first pair does not confirm side. omittedPairs holds those that it could not read or decode. It returns a pair's
// read error unless the sample meets two of three conditions: it is full or outnumbers the unreadable pairs, it has at least
// minVariationPairCount pairs, and it decides the sides.
func (l *sourceLayout) contradictsPhotoSide(ctx context.Context, side int) (isOpposite bool, omittedPairs []filePair, err error) {
	var sample [][sideCount]appearance
	var readErrors []error
	for _, pair := range l.samplePairsByHash(len(l.pairs)) {
		measured, _, err := l.measureAppearances(ctx, []filePair{pair})
		if err != nil {
			readErrors = append(readErrors, err)
		}
		if len(measured) == 0 {
			omittedPairs = append(omittedPairs, pair)
		}
		if sample = append(sample, measured...); len(sample) == 1 && len(readErrors) == 0 && isPhotoSide(sample, side) {
			return false, omittedPairs, nil
		} else if len(sample) == unnamedSideSampleCount || ctx.Err() != nil {
			break
		}
	}
	isOpposite = len(sample) > 0 && isPhotoSide(sample, sideCount-1-side)
	isRepresentative := len(sample) > len(readErrors) || len(sample) == unnamedSideSampleCount
	hasEnoughPairs := isRepresentative && len(sample) >= minVariationPairCount
	isDecided := (isRepresentative || len(sample) >= minVariationPairCount) && (isOpposite || isPhotoSide(sample, side))
	if len(readErrors) > 0 && !hasEnoughPairs && !isDecided {
		return false, nil, readErrors[0]
	}
	return isOpposite, omittedPairs, ctx.Err()
}

// sideDecision says which side of a layout has the photos. If it has problems, no pair is used.
type sideDecision struct {
	side               int
	problems, warnings []Problem
	// omittedPairs lists the pairs that the style's sample lacks, because they could not be decoded.
	omittedPairs []filePair
}

// decideSides decides for subset, which has one style's pairs of the layout. If the layout names the sides, it only warns of a
// swap. If it does not, subset decides, and doubt gives a problem: a wrong guess would treat the sketches as photos, from which
// uploaded weights are trained. The whole layout never supplies a side, because its subdirectories can have opposite ones.
//
//	subset                 whole layout   result
//	undecided              any            refused
//	decided                opposite       refused
//	decided, small         undecided      refused
//	decided, small         same           used, unless hasChangedSides holds for the layout
//	decided, full sample   undecided      used, unless hasChangedSides holds for subset
//	decided, full sample   same           used, unless hasChangedSides holds for either
//
// A full sample has unnamedSideSampleCount pairs. The changed sides of a small subset are taken as corrected files.
func (l *sourceLayout) decideSides(ctx context.Context, subset *sourceLayout, options LoadOptions) (decision sideDecision, err error) {
	sample, omittedPairs, err := subset.sampleAppearances(ctx)
	if err != nil {
		return decision, err
	}
	if !l.hasUnnamedSides {
		if len(sample) > 0 && slices.Min(listQuotients(sample, sketchSide, appearance.getAreaScore)) > minSideQuotient {
			decision.warnings = []Problem{{path.Dir(subset.pairs[0][sketchSide].path),
				"the sketches are darker or more colorful than the photos; check that the two directories are not swapped"}}
		}
		return decision, nil
	}
	decision.omittedPairs = omittedPairs
	side, isWeak, err := subset.guessPhotoSide(ctx, sample, options)
	if err != nil || side == irrelevantSide {
		return sideDecision{side: irrelevantSide}, err
	}
	layoutSide, isWholeLayout := side, len(subset.pairs) == len(l.pairs)
	if side != undecidedSide && !isWholeLayout {
		layoutSample, _, err := l.sampleAppearances(ctx)
		if err != nil {
			return decision, err
		}
		if layoutSide, _, err = l.guessPhotoSide(ctx, layoutSample, options); err != nil {
			return decision, err
		}
	}
	isFullSample := len(subset.pairs) >= unnamedSideSampleCount
	if side == undecidedSide || (layoutSide == undecidedSide && !isFullSample) {
		return sideDecision{problems: []Problem{describeAmbiguousSides(subset.pairs[0])}}, nil
	}
	if layoutSide == sideCount-1-side {
		return sideDecision{problems: []Problem{describeSides(selectPhotoSide(subset.pairs[:1], layoutSide)[0],
			"cannot tell the photos from the sketches, because this style and the rest of the layout point to opposite sides")}}, nil
	}
	firstPair := selectPhotoSide(subset.pairs[:1], side)[0]
	var comparedLayouts []*sourceLayout
	if isFullSample && !isWholeLayout {
		comparedLayouts = append(comparedLayouts, subset)
	}
	if layoutSide == side {
		comparedLayouts = append(comparedLayouts, l)
	}
	for _, compared := range comparedLayouts {
		if hasChanged, err := compared.hasChangedSides(ctx, side, options); err != nil || hasChanged {
			return sideDecision{problems: []Problem{describeSides(firstPair,
				"cannot tell the photos from the sketches, because an earlier import took them the other way round")}}, err
		}
	}
	if decision.side = side; isWeak {
		decision.warnings = []Problem{describeSides(firstPair,
			"the photos and the sketches are hard to tell apart, so they keep the sides of an earlier import")}
	}
	return decision, nil
}

// guessPhotoSide returns undecidedSide if neither the content nor an earlier import decides. isWeak is set if the import did.
func (l *sourceLayout) guessPhotoSide(
	ctx context.Context, sample [][sideCount]appearance, options LoadOptions,
) (side int, isWeak bool, err error) {
	if len(sample) == 0 {
		return irrelevantSide, false, nil
	}
	for side := range sideCount {
		if isPhotoSide(sample, side) {
			return side, false, nil
		}
	}
	for side := range sideCount {
		if !isProbablePhotoSide(sample, side) {
			continue
		}
		if wasImported, err := l.hasImportedPair(ctx, side, options); err != nil || wasImported {
			return side, true, err
		}
	}
	return undecidedSide, false, nil
}

// selectPhotoSide returns pairs with the files of side as the photos.
func selectPhotoSide(pairs []filePair, side int) []filePair {
	oriented := make([]filePair, len(pairs))
	for index, pair := range pairs {
		oriented[index] = filePair{pair[side], pair[sideCount-1-side]}
	}
	return oriented
}

// hasImportedPair reports whether an earlier import had one of the pairs, with its file of side as the photo. It omits a pair
// that cannot be read, unless no other pair was imported.
func (s *Style) hasImportedPair(ctx context.Context, side int, options LoadOptions) (bool, error) {
	if options.WasImported == nil {
		return false, nil
	}
	errImported := errors.New("the pair was imported")
	pairs, readErrors := selectPhotoSide(s.pairs, side), make([]error, len(s.pairs))
	err := options.processPairs(ctx, len(pairs), func(_ context.Context, index int) error {
		pair, err := hashPair(s.directory, pairs[index])
		if readErrors[index] = err; err == nil && options.WasImported(pair.computeID()) {
			return errImported
		}
		return nil
	})
	if errors.Is(err, errImported) {
		return true, nil
	}
	return false, cmp.Or(err, cmp.Or(readErrors...))
}

// hasChangedSides reports whether earlier imports took at least half of the layout's pairs that they had with the sketch on side.
// One of the two guesses is wrong, and the content does not say which. Fewer pairs are ones whose files have been exchanged. It
// omits the pairs that cannot be read, unless those are the majority.
func (l *sourceLayout) hasChangedSides(ctx context.Context, side int, options LoadOptions) (bool, error) {
	if options.WasSwapped == nil {
		return false, nil
	}
	var readCount, swappedCount, unchangedCount atomic.Int64
	errSampleComplete := errors.New("maxComparedPairCount pairs were compared")
	pairs, readErrors := selectPhotoSide(l.samplePairsByHash(len(l.pairs)), side), make([]error, len(l.pairs))
	err := options.processPairs(ctx, len(pairs), func(_ context.Context, index int) error {
		pair, err := hashPair(l.directory, pairs[index])
		if readErrors[index] = err; err == nil {
			readCount.Add(1)
			id := pair.computeID()
			if slices.Reverse(pair.images[:]); options.WasSwapped(id, pair.computeID()) {
				swappedCount.Add(1)
			} else if options.WasImported(id) {
				unchangedCount.Add(1)
			}
		}
		if swappedCount.Load()+unchangedCount.Load() >= maxComparedPairCount {
			return errSampleComplete
		}
		return nil
	})
	if errors.Is(err, errSampleComplete) {
		err = nil
	} else if err == nil && 2*int(readCount.Load()) < len(pairs) {
		err = cmp.Or(readErrors...)
	}
	return swappedCount.Load() > 0 && swappedCount.Load() >= unchangedCount.Load(), err
}

func describeAmbiguousSides(pair filePair) Problem {
	cause := "cannot tell the photos from the sketches, because their filled areas, color and lines disagree or point to neither side"
	if pair[0].part != wholeImage {
		cause = "the files are not side-by-side pairs, or their halves are too alike to tell the photo from the sketch"
	}
	return describeSides(pair, cause)
}

// describeSides adds to cause how to name the sides of pair's layout.
func describeSides(pair filePair, cause string) Problem {
	remedy := "put the images"
	if pair[0].part != wholeImage {
		remedy = "cut each side-by-side file in two, and put the halves under its name"
	}
	return Problem{path.Dir(pair[0].path), fmt.Sprintf("%s; %s in directories named %s and %s, "+
		"and change the old paths in any file %s/NAME%s at the same time",
		cause, remedy, PhotosDirectory, SketchesDirectory, StylesDirectory, definitionExtension)}
}

// listQuotients returns, for each pair, the value of side divided by that of the other side, in ascending order.
func listQuotients(sample [][sideCount]appearance, side int, getValue func(appearance) float64) (quotients []float64) {
	for _, pair := range sample {
		quotients = append(quotients, (1+getValue(pair[side]))/(1+getValue(pair[sideCount-1-side])))
	}
	slices.Sort(quotients)
	return quotients
}

// sideSigns describes one side of a sample in comparison with the other side.
type sideSigns struct {
	// isFilled and isColored are signs of photos, but a wash fills more than a white shirt, and a marker has color.
	isFilled, isColored bool
	// hasStrongerLines is a sign of sketches, but a garment's pattern has lines too.
	hasStrongerLines bool
	// The others do not depend on the other side. hasDenseLines holds for patterns and for hatching.
	hasLines, hasDenseLines, hasOutline bool
	// isVaried is set if the garments differ in color or tone from pair to pair, and those of the other side differ much less.
	// Markers can vary more than the garments, so it is never the only sign of photos.
	isVaried bool
	// lacksPaper is set if the backdrop is too dark for white paper, or differs from pair to pair as isVaried describes. Two
	// sketchbooks or dim light cause that too, so it is never the only sign of photos.
	lacksPaper bool
	// isDark is set if the mean tone of the garment and its backdrop is darker than any paper.
	isDark bool
	// isBare is set for lines with nothing but paper between them. isPale is also set for a white garment with its shading.
	isBare, isPale bool
	// isUniform is set if all garments have about one color, on what may be paper. isFlat is set if they have exactly one, with
	// no fold or seam, which no camera gives.
	isUniform, isFlat bool
}

func (s sideSigns) hasStripes() bool      { return s.hasDenseLines && !s.hasOutline }
func (s sideSigns) hasPlainOutline() bool { return s.hasOutline && !s.hasDenseLines }
func (s sideSigns) isWash() bool          { return s.hasOutline && !s.isPale }

// measureSideSigns ignores the tone of the paper or backdrop, which can be gray on either side.
func measureSideSigns(sample [][sideCount]appearance, side int) (signs sideSigns) {
	exceedsOther := func(getValue func(appearance) float64, minQuotient float64) bool {
		quotients := listQuotients(sample, side, getValue)
		return quotients[(len(quotients)-1)/2] >= minQuotient && quotients[int(maxDissentShare*float64(len(quotients)))] > 1
	}
	getMedian := func(side int, getValue func(appearance) float64) float64 {
		var values []float64
		for _, pair := range sample {
			values = append(values, getValue(pair[side]))
		}
		return computeMedian(values)
	}
	signs.isFilled = exceedsOther(appearance.getAreaScore, minSideQuotient)
	signs.isColored = getMedian(side, appearance.getSaturation) > minColorSaturation &&
		getMedian(sideCount-1-side, appearance.getSaturation) < minColorSaturation/4.0
	signs.hasLines = getMedian(side, appearance.getStrokeContrast) >= minStrokeContrast
	signs.hasStrongerLines = signs.hasLines && exceedsOther(appearance.getStrokeContrast, minStrokeQuotient)
	signs.hasDenseLines = getMedian(side, appearance.getCrossingCount) >= minDenseCrossingCount
	signs.hasOutline = getMedian(side, appearance.getEnclosedShare) >= minEnclosedShare
	variesMore := func(getColor func(appearance) areaColor) bool {
		return measureVariation(sample, side, getColor).exceedsVariation(measureVariation(sample, sideCount-1-side, getColor))
	}
	signs.isVaried = variesMore(appearance.getFill)
	signs.lacksPaper = variesMore(appearance.getBackdrop) ||
		getMedian(side, func(a appearance) float64 { return white - a.backdrop.darkness }) < minPaperLuminance
	signs.isDark = getMedian(side, func(a appearance) float64 { return white - a.darkness }) < minPaperLuminance
	fillDarkness := getMedian(side, func(a appearance) float64 { return a.fill.darkness })
	signs.isPale = fillDarkness < maxWhiteDarkness
	signs.isBare = signs.hasLines && signs.isPale && getMedian(side, appearance.getTonedShare) < maxBareTonedShare
	fillVariation := measureVariation(sample, side, appearance.getFill)
	signs.isUniform = len(sample) >= minVariationPairCount && !signs.lacksPaper && !fillVariation.exceedsVariation(colorVariation{})
	signs.isFlat = signs.isUniform && !signs.isPale && max(fillVariation.darkness, fillVariation.chroma) < 1 &&
		getMedian(side, appearance.getStrokeContrast) < paperTolerance
	return signs
}

// isPhotoSide reports whether side holds the photos.
func isPhotoSide(sample [][sideCount]appearance, side int) bool {
	photo, sketch := measureSideSigns(sample, side), measureSideSigns(sample, sideCount-1-side)
	switch {
	case photo.isFlat, mayBeFaintDrawings(photo, sketch), isFilledOppositeBareLines(sketch, photo):
		return false
	case isFilledOppositeBareLines(photo, sketch):
		return true
	case mayBeSketchesByColor(photo, sketch), mayBePaintings(photo, sketch), mayBeShadedGarments(photo, sketch):
		return false
	}
	return isPhotoSideByLines(photo, sketch)
}

// isProbablePhotoSide reports whether side has a sign of photos that is too weak for isPhotoSide, but confirms an earlier import.
// That import adds no evidence: release 178d49d took the darker side as the photos, even if only its paper was darker.
func isProbablePhotoSide(sample [][sideCount]appearance, side int) bool {
	photo, sketch := measureSideSigns(sample, side), measureSideSigns(sample, sideCount-1-side)
	switch {
	case photo.isPale: // It can be a drawing on any paper, unless it has no line and its backdrop is dark.
		return photo.isDark && !photo.hasLines
	case photo.hasLines && photo.hasOutline:
		return false
	case sketch.isBare && !sketch.hasOutline, sketch.isWash(): // A bare outline can be the piping of an overexposed garment.
		return true
	case !photo.isVaried || !photo.hasLines || sketch.isColored: // Paintings vary too, but have no seams.
		return false
	case sketch.isPale: // It can be white garments, opposite gray shading.
		return photo.isColored && (photo.lacksPaper || sketch.hasStrongerLines)
	}
	return photo.lacksPaper || sketch.hasStrongerLines || sketch.isUniform
}

// mayBeFaintDrawings reports whether photo may be lines on bare paper, a faint outline, or colored pencil opposite gray garments.
func mayBeFaintDrawings(photo, sketch sideSigns) bool {
	isColoredPencil := !photo.isFilled && photo.isColored && (photo.isVaried || sketch.isVaried)
	return photo.isBare || (photo.hasOutline && !photo.hasLines) || isColoredPencil
}

// isFilledOppositeBareLines reports whether photo has filled garments, and sketch has lines on bare paper of any tone.
func isFilledOppositeBareLines(photo, sketch sideSigns) bool {
	isOutlined := photo.hasLines && photo.hasOutline
	switch {
	case !sketch.isBare || !photo.isFilled || photo.isBare:
		return false
	case sketch.hasDenseLines: // They can also be the pattern of an overexposed garment, opposite a painting.
		return photo.isVaried && !photo.isPale && photo.hasStripes()
	case isOutlined:
		return photo.isVaried && sketch.hasOutline
	}
	return !photo.isPale || !photo.hasLines || sketch.hasOutline
}

// mayBeSketchesByColor reports whether photo is on what may be paper, while the backdrops or garments of sketch suggest photos.
func mayBeSketchesByColor(photo, sketch sideSigns) bool {
	hasPhotoBackdrop := sketch.lacksPaper && !sketch.hasPlainOutline() && !photo.hasStripes()
	return !photo.lacksPaper && (hasPhotoBackdrop || (sketch.isVaried && !photo.isVaried))
}

// mayBePaintings reports whether the sides may as well be sketches in one color, opposite white garments with a pattern or piping.
func mayBePaintings(photo, sketch sideSigns) bool {
	isWhiteGarment := photo.isPale && !photo.isColored && (!photo.hasLines || photo.hasStripes())
	return photo.isUniform && !isWhiteGarment && !sketch.isWash() && !sketch.isBare
}

// mayBeShadedGarments reports whether sketch may as well be garments with seams or a pattern, opposite paintings in several colors
// or sketches on dark paper. Its lines are neither on bare paper nor the outline of a wash.
func mayBeShadedGarments(photo, sketch sideSigns) bool {
	hasVariedFabrics := photo.isVaried && photo.hasLines && sketch.hasStrongerLines
	return (photo.isVaried || photo.lacksPaper) && !photo.isPale && !sketch.isBare && !sketch.isWash() && !hasVariedFabrics
}

// isPhotoSideByLines reports whether a sign says that photo is the photos' side and no sign contradicts it. Signs are never outvoted.
func isPhotoSideByLines(photo, sketch sideSigns) bool {
	// Lines that enclose nothing, opposite a plain outline, are a garment's pattern and not a sign of sketches.
	isPatterned := photo.hasStripes() && sketch.hasPlainOutline()
	hasSketchLines := (photo.hasLines && photo.hasOutline) || (photo.hasStrongerLines && !isPatterned)
	if hasSketchLines || sketch.isFilled || sketch.isColored || sketch.hasStripes() {
		return false
	}
	isFilledInColor := photo.isFilled && photo.isColored
	switch {
	case !sketch.hasLines: // Faint pencil looks like the edge of a white garment.
		return sketch.hasOutline && isFilledInColor
	case photo.hasLines && !sketch.hasOutline: // An outline with gaps looks like a garment's seams.
		return sketch.hasStrongerLines && isFilledInColor
	case photo.hasLines && sketch.hasDenseLines: // Hatching looks like a checked garment.
		return isFilledInColor || (photo.isFilled && sketch.hasStrongerLines)
	}
	return photo.isFilled || photo.isColored || (sketch.hasStrongerLines && sketch.hasPlainOutline() && !photo.hasLines)
}

// sampleAppearances omits the pairs that cannot be decoded, which Import reports. If the sides are unnamed and no sampled pair
// can be decoded, it tries all pairs.
func (l *sourceLayout) sampleAppearances(ctx context.Context) (sample [][sideCount]appearance, omittedPairs []filePair, err error) {
	candidates := l.samplePairs(sideSampleCount)
	if l.hasUnnamedSides {
		candidates = l.samplePairsByHash(unnamedSideSampleCount)
	}
	sample, omittedPairs, err = l.measureAppearances(ctx, candidates)
	if err == nil && len(sample) == 0 && l.hasUnnamedSides && len(candidates) < len(l.pairs) {
		return l.measureAppearances(ctx, l.pairs)
	}
	return sample, omittedPairs, err
}

func (l *sourceLayout) measureAppearances(
	ctx context.Context, pairs []filePair,
) (sample [][sideCount]appearance, omittedPairs []filePair, err error) {
	for _, pair := range pairs {
		var appearances [sideCount]appearance
		isComplete := true
		for side, file := range pair {
			appearances[side], err = file.loadAppearance(ctx, l.directory, nil)
			if isReadError(err) && l.hasUnnamedSides {
				return nil, nil, fmt.Errorf("read %q: %w", file.path, err)
			}
			isComplete = isComplete && err == nil
		}
		if isComplete {
			sample = append(sample, appearances)
		} else {
			omittedPairs = append(omittedPairs, pair)
		}
		if len(sample) == unnamedSideSampleCount || ctx.Err() != nil {
			break
		}
	}
	return sample, omittedPairs, ctx.Err()
}
