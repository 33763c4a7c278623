package freehand

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const (
	// ScoreSize is the resolution at which all sketches are scored.
	ScoreSize = 128
	// tolerance is the distance in pixels within which two lines match.
	tolerance = 3
)

// Scores compares generated sketches with references.
type Scores struct {
	PhotoCount int `json:"photo_count"`
	// Margin is the F-score of the lines against the photo's references, minus that against another photo's references.
	// Sketches that ignore their photos score 0.
	Margin float64 `json:"margin"`
	// StyleDistance compares the distributions of 8×8 windows. The references score 0, and blank paper 1.
	StyleDistance float64 `json:"style_distance"`
	// GrayShare is the share of the ink that is not next to a line.
	GrayShare float64 `json:"gray_share"`
	// InkRatio is the mean ink relative to that of the references.
	InkRatio float64 `json:"ink_ratio"`
	// PixelError is the RMS difference from the references after a blur of 1 pixel. Blank paper scores 1.
	// It is meaningful only for references that are aligned with their photos.
	PixelError float64 `json:"pixel_error"`
}

// Sketches holds ink at ScoreSize by photo name.
type Sketches map[string][]plane.Plane

// ReadSketches reads a directory. The files NAME.png and NAME.*.png are sketches of the photo NAME.
func ReadSketches(directory string) (Sketches, error) {
	paths, err := listImages(directory)
	if err != nil {
		return nil, err
	}
	sketches := Sketches{}
	for _, path := range paths {
		channels, err := readImage(path, ScoreSize)
		if err != nil {
			return nil, err
		}
		name, _, _ := strings.Cut(filepath.Base(path), ".")
		ink := plane.EncodeBytes(padToSquare(plane.ComputeLuminance(channels).Invert()))
		sketches[name] = append(sketches[name], plane.DecodeBytes(ink, ScoreSize)...)
	}
	return sketches, nil
}

// ScoreSketches scores the first generated sketch of each photo of references.
func ScoreSketches(generated, references Sketches) (Scores, error) {
	names := slices.Sorted(maps.Keys(references))
	var actual, expected []plane.Plane
	for _, name := range names {
		if len(generated[name]) == 0 {
			return Scores{}, fmt.Errorf("reference %q has no generated sketch", name)
		}
		actual, expected = append(actual, generated[name][0]), append(expected, references[name]...)
	}
	threshold := computeLineThreshold(expected)
	if threshold == 0 {
		return Scores{}, errors.New("the references have no ink")
	}
	scores := Scores{
		PhotoCount: len(names), StyleDistance: computeStyleDistance(actual, expected),
		GrayShare: computeGrayShare(actual, threshold), InkRatio: computeMeanInk(actual) / computeMeanInk(expected),
	}
	var errorSum, energySum float64
	for index, name := range names {
		lines, otherName := listLinePoints(actual[index], threshold), names[(index+len(names)/2)%len(names)]
		margin := computeMeanFScore(lines, references[name], threshold) -
			computeMeanFScore(lines, references[otherName], threshold)
		scores.Margin += margin / float64(len(names))
		blurred := actual[index].Blur(1)
		for pixel, value := range references[name][0].Blur(1).Values {
			difference := float64(blurred.Values[pixel] - value)
			errorSum, energySum = errorSum+difference*difference, energySum+float64(value*value)
		}
	}
	scores.PixelError = math.Sqrt(errorSum / (energySum + 1e-9))
	return scores, nil
}

// computeLineThreshold returns half the darkness of the references' typical line.
func computeLineThreshold(references []plane.Plane) float32 {
	var inked []float32
	for _, reference := range references {
		for _, value := range reference.Values {
			if value > 0.1 {
				inked = append(inked, value)
			}
		}
	}
	return plane.ComputeQuantile(inked, 0.75) / 2
}

func computeMeanInk(sketches []plane.Plane) (mean float64) {
	for _, sketch := range sketches {
		mean += float64(sketch.ComputeMean()) / float64(len(sketches))
	}
	return mean
}

func computeGrayShare(sketches []plane.Plane, threshold float32) float64 {
	nearLines := plane.MapChannels(sketches, func(sketch plane.Plane) plane.Plane {
		return sketch.SelectAbove(threshold).Dilate(1.5).MultiplyValues(sketch)
	})
	return 1 - computeMeanInk(nearLines)/(computeMeanInk(sketches)+1e-12)
}

// points holds the x and the y coordinates of a set of points.
type points [2][]float32

func listLinePoints(sketch plane.Plane, threshold float32) (lines points) {
	for index, value := range sketch.Values {
		if value > threshold {
			lines[0], lines[1] = append(lines[0], float32(index%sketch.Width)), append(lines[1], float32(index/sketch.Width))
		}
	}
	return lines
}

// computeMeanFScore takes, for each reference, the higher F-score: as drawn, or scaled to the bounding box of lines.
func computeMeanFScore(lines points, references []plane.Plane, threshold float32) (mean float64) {
	for _, reference := range references {
		expected := listLinePoints(reference, threshold)
		var fitted points
		var longerSide float32
		for axis := range fitted {
			low, high := plane.ComputeQuantile(lines[axis], 0.01), plane.ComputeQuantile(lines[axis], 0.99)
			expectedLow, expectedHigh := plane.ComputeQuantile(expected[axis], 0.01), plane.ComputeQuantile(expected[axis], 0.99)
			for _, value := range expected[axis] {
				fitted[axis] = append(fitted[axis], low+(value-expectedLow)*(high-low)/max(expectedHigh-expectedLow, 1))
			}
			longerSide = max(longerSide, high-low)
		}
		score := computeFScore(lines, expected)
		if longerSide >= ScoreSize/2 { // A smaller box would widen the tolerance relative to the drawing.
			score = max(score, computeFScore(lines, fitted))
		}
		mean += score / float64(len(references))
	}
	return mean
}

func computeFScore(actual, expected points) float64 {
	precision, recall := computeMatchedShare(actual, expected), computeMatchedShare(expected, actual)
	return 2 * precision * recall / max(precision+recall, 1e-9)
}

// computeMatchedShare returns the share of queries within tolerance of one of targets, which are sorted by y.
func computeMatchedShare(queries, targets points) float64 {
	matchCount := 0
	for query, y := range queries[1] {
		target, _ := slices.BinarySearch(targets[1], y-tolerance)
		for ; target < len(targets[1]) && targets[1][target] <= y+tolerance; target++ {
			offsetX, offsetY := targets[0][target]-queries[0][query], targets[1][target]-y
			if offsetX*offsetX+offsetY*offsetY <= tolerance*tolerance {
				matchCount++
				break
			}
		}
	}
	return float64(matchCount) / float64(max(1, len(queries[1])))
}
