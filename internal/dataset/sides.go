package dataset

import (
	"context"
	"fmt"
	"io"
	"math"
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
	// saturationWeight makes color count for more than darkness, which a dense sketch has too.
	saturationWeight = 3
	// minColorSaturation is the mean saturation above which an image is in color. Below a quarter of it, the image is gray.
	minColorSaturation = 2
)

// appearance holds the means of an image after its paper or backdrop is scaled to white. Both are low for lines on paper.
type appearance struct{ darkness, saturation float64 }

// computePhotoScore is positive, so that a quotient of two scores is finite.
func (a appearance) computePhotoScore() float64 {
	return 1 + a.darkness + saturationWeight*a.saturation
}

// orientPairs returns the pairs with the photos on photoSide. If the layout names the sides, it only warns of a swap. If it does
// not and the content is ambiguous, it returns no pair and a problem: a wrong guess would treat the sketches as photos, from
// which uploaded weights are trained.
func (s *Style) orientPairs(ctx context.Context) (pairs []filePair, problems, warnings []Problem, err error) {
	sample, err := s.sampleAppearances(ctx)
	if err != nil || len(sample) == 0 {
		return s.pairs, nil, nil, err
	}
	if !s.hasUnnamedSides {
		if slices.Min(listScoreQuotients(sample, sketchSide)) > minSideQuotient {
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
	cause := "cannot tell the photos from the sketches, because neither side is clearly darker and more colorful"
	if pair[0].part != wholeImage {
		cause = "the files are not side-by-side pairs, or their halves are too alike to tell the photo from the sketch"
	}
	return Problem{path.Dir(pair[0].path), fmt.Sprintf("%s; put the images in directories named %s and %s",
		cause, PhotosDirectory, SketchesDirectory)}
}

// listScoreQuotients returns, for each pair, the photo score of side divided by that of the other side.
func listScoreQuotients(sample [][sideCount]appearance, side int) (quotients []float64) {
	for _, pair := range sample {
		quotients = append(quotients, pair[side].computePhotoScore()/pair[sideCount-1-side].computePhotoScore())
	}
	return quotients
}

// isPhotoSide reports whether side clearly holds the photos. A gray side never does if the other one is in color.
func isPhotoSide(sample [][sideCount]appearance, side int) bool {
	var own, other []float64
	for _, pair := range sample {
		own, other = append(own, pair[side].saturation), append(other, pair[sideCount-1-side].saturation)
	}
	if computeMedian(own) < minColorSaturation/4.0 && computeMedian(other) > minColorSaturation {
		return false
	}
	quotients := listScoreQuotients(sample, side)
	slices.Sort(quotients)
	return quotients[(len(quotients)-1)/2] >= minSideQuotient && quotients[int(maxDissentShare*float64(len(quotients)))] > 1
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

// measureAppearance scales each plane by the paper's color, so that gray or tinted paper counts as neither dark nor colorful.
func measureAppearance(ctx context.Context, content *io.SectionReader, part imagePart) (result appearance, err error) {
	const gridSize = 16
	reduced, err := decodeImage(ctx, content, reduction{size: gridSize, part: part, isColor: true})
	if err != nil {
		return result, err
	}
	var planes [colorPlaneCount][]float64
	for plane := luminancePlane; plane < colorPlaneCount; plane++ {
		planes[plane] = reduced.listValues(reduced.findBounds(), plane, white)
		sorted := slices.Sorted(slices.Values(planes[plane]))
		paper := sorted[len(sorted)*19/20]
		if paper < minPaperLuminance {
			continue
		}
		for index, value := range planes[plane] {
			planes[plane][index] = min(white, value*white/paper)
		}
	}
	count := float64(len(planes[luminancePlane]))
	for index, luminance := range planes[luminancePlane] {
		result.darkness += (white - luminance) / count
		result.saturation += (math.Abs(planes[redPlane][index]-luminance) + math.Abs(planes[bluePlane][index]-luminance)) / count
	}
	return result, nil
}
