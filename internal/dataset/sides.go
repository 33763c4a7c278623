package dataset

import (
	"context"
	"fmt"
	"io"
	"path"
	"slices"
)

const (
	// sideSampleCount is the number of pairs that are decoded to check named sides. Each costs up to 0.4 s.
	sideSampleCount = 7
	// unnamedSideSampleCount is that number if only the content tells photos from sketches.
	unnamedSideSampleCount = 15
	// minSideQuotient is the quotient of two photo scores from which the higher one is that of a photo.
	minSideQuotient = 1.5
	// maxDissentShare is the share of the sampled pairs that may have the higher score on the other side.
	maxDissentShare = 0.2
	// minStrokeQuotient is the quotient of two stroke contrasts from which the higher one is that of a sketch.
	minStrokeQuotient = 2
	// minColorSaturation is the mean saturation above which an image is in color. Below a quarter of it, the image is gray.
	minColorSaturation = 2
)

// orientPairs returns the pairs with the photos on photoSide. If the layout names the sides, it only warns of a swap. If it does
// not and the content is ambiguous, it returns no pair and a problem: a wrong guess would treat the sketches as photos, from
// which uploaded weights are trained.
func (s *Style) orientPairs(ctx context.Context) (pairs []filePair, problems, warnings []Problem, err error) {
	sample, err := s.sampleAppearances(ctx)
	if err != nil || len(sample) == 0 {
		return s.pairs, nil, nil, err
	}
	if !s.hasUnnamedSides {
		if slices.Min(listQuotients(sample, sketchSide, appearance.getAreaScore)) > minSideQuotient {
			warnings = []Problem{{path.Dir(s.pairs[0][sketchSide].path),
				"the sketches are darker or more colorful than the photos; check that the two directories are not swapped"}}
		}
		return s.pairs, nil, warnings, nil
	}
	if isPhotoSide(sample, photoSide) {
		return s.pairs, nil, nil, nil
	}
	if !isPhotoSide(sample, sketchSide) {
		return nil, []Problem{describeAmbiguousSides(s.pairs[0])}, nil, nil
	}
	for _, pair := range s.pairs {
		pairs = append(pairs, filePair{pair[sketchSide], pair[photoSide]})
	}
	return pairs, nil, nil, nil
}

func describeAmbiguousSides(pair filePair) Problem {
	cause := "cannot tell the photos from the sketches, because their darkness, color and lines point to no one side"
	if pair[0].part != wholeImage {
		cause = "the files are not side-by-side pairs, or their halves are too alike to tell the photo from the sketch"
	}
	return Problem{path.Dir(pair[0].path), fmt.Sprintf("%s; put the images in directories named %s and %s",
		cause, PhotosDirectory, SketchesDirectory)}
}

// listQuotients returns, for each pair, the value of side divided by that of the other side, in ascending order.
func listQuotients(sample [][sideCount]appearance, side int, getValue func(appearance) float64) (quotients []float64) {
	for _, pair := range sample {
		quotients = append(quotients, (1+getValue(pair[side]))/(1+getValue(pair[sideCount-1-side])))
	}
	slices.Sort(quotients)
	return quotients
}

// listPhotoSigns returns which signs say that side holds the photos. Each is wrong for some data: gray paper is dark, a wash
// fills more than a white shirt, a marker has color, and a silhouette has no lines.
func listPhotoSigns(sample [][sideCount]appearance, side int) (signs struct{ isDarker, isFilled, isColored, lacksLines bool }) {
	other := sideCount - 1 - side
	exceedsOther := func(side int, getValue func(appearance) float64, minQuotient float64) bool {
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
	signs.isDarker = exceedsOther(side, appearance.getRawScore, 1)
	signs.isFilled = exceedsOther(side, appearance.getAreaScore, minSideQuotient)
	signs.isColored = getMedian(side, appearance.getSaturation) > minColorSaturation &&
		getMedian(other, appearance.getSaturation) < minColorSaturation/4.0
	signs.lacksLines = exceedsOther(other, appearance.getStrokeContrast, minStrokeQuotient) &&
		getMedian(other, appearance.getStrokeContrast) >= minStrokeContrast
	return signs
}

func countTrue(values ...bool) int {
	return len(slices.DeleteFunc(values, func(value bool) bool { return !value }))
}

// isPhotoSide reports whether side leads by two signs, or by one if the lines are on the other side.
func isPhotoSide(sample [][sideCount]appearance, side int) bool {
	own, other := listPhotoSigns(sample, side), listPhotoSigns(sample, sideCount-1-side)
	lead := countTrue(own.isDarker, own.isFilled, own.isColored, own.lacksLines) -
		countTrue(other.isDarker, other.isFilled, other.isColored, other.lacksLines)
	return lead >= 2 || (lead == 1 && own.lacksLines)
}

// sampleAppearances omits the pairs that cannot be decoded, which Import reports. If the sides are unnamed and no sampled pair
// can be decoded, it tries all pairs.
func (s *Style) sampleAppearances(ctx context.Context) (sample [][sideCount]appearance, err error) {
	candidates := s.samplePairs(sideSampleCount)
	if s.hasUnnamedSides {
		candidates = s.samplePairs(unnamedSideSampleCount)
	}
	sample, err = s.measureAppearances(ctx, candidates)
	if err == nil && len(sample) == 0 && s.hasUnnamedSides && len(candidates) < len(s.pairs) {
		return s.measureAppearances(ctx, s.pairs)
	}
	return sample, err
}

func (s *Style) measureAppearances(ctx context.Context, pairs []filePair) (sample [][sideCount]appearance, err error) {
	for _, pair := range pairs {
		var appearances [sideCount]appearance
		isComplete := true
		for side, file := range pair {
			err := file.readContent(s.directory, func(content *io.SectionReader) (err error) {
				appearances[side], err = measureAppearance(ctx, content, file.part)
				return err
			})
			if isReadError(err) && s.hasUnnamedSides {
				return nil, fmt.Errorf("read %q: %w", file.path, err)
			}
			isComplete = isComplete && err == nil
		}
		if isComplete {
			sample = append(sample, appearances)
		}
		if len(sample) == unnamedSideSampleCount || ctx.Err() != nil {
			break
		}
	}
	return sample, ctx.Err()
}
