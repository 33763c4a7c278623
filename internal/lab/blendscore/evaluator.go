// Package blendscore measures how well sketches match a requested blend of synthetic styles. It uses the renderer's
// ground-truth geometry and fixed statistics, and no discriminator.
//
// A metric maps a sketch to a descriptor. The target is the weighted mean of the members' descriptors for the same
// garment, and the blend error is the mean distance to the target divided by that of the requester's own style.
package blendscore

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

// Score is one metric's result on the sketches of all evaluation photos.
type Score struct {
	// BlendError is 0 on the requested blend and 1 at the requester's own style.
	BlendError float64 `json:"blend_error"`
	// TolerantError is BlendError, except that it excuses what a photo cannot determine in a blend near the own style. It is
	// still 1 at that style.
	TolerantError float64 `json:"tolerant_error"`
	// Retrieval is the fraction of sketches that match their own garment better than any other.
	Retrieval float64 `json:"retrieval"`
	// Shares are the member weights that explain the sketches best. They sum to 1.
	Shares []float64 `json:"shares"`
	// ShareError is the largest difference between a share and its requested weight.
	ShareError float64 `json:"share_error"`
	// BlendedFraction is the fraction of sketches nearer to the blend than to every member's pure style. It is near
	// 0 for a shuffle of pure styles.
	BlendedFraction float64 `json:"blended_fraction"`
}

// cohort holds the evaluation garments and the styles to blend.
type cohort struct {
	styles   []synthetic.Style
	weights  []float64 // sums to 1
	size     int
	garments []*synthetic.Garment
	frames   []*frame
	pure     [][referenceRenderCount][]sketch // per member: independent renders of every garment
	expected []*plane                         // per garment: the interpolated renderer's mean sketch, blurred, with unit norm
}

// referenceRenderCount is the number of renders over which random phases and marks are averaged.
const referenceRenderCount = 4

func newCohort(requester synthetic.Studio, styles []synthetic.Style, weights []float64, size, garmentCount int) (*cohort, error) {
	if len(styles) < 2 || len(weights) != len(styles) {
		return nil, fmt.Errorf("got %d styles and %d weights, expected equal counts of at least 2", len(styles), len(weights))
	}
	if size < gridSize || size%gridSize != 0 {
		return nil, fmt.Errorf("size %d is not a positive multiple of %d", size, gridSize)
	}
	normalized, err := normalizeWeights(weights)
	if err != nil {
		return nil, err
	}
	c := &cohort{styles: styles, weights: normalized, size: size, garments: requester.RenderEvaluationGarments(garmentCount, size)}
	for _, garment := range c.garments {
		c.frames, c.expected = append(c.frames, newFrame(garment)), append(c.expected, &plane{})
	}
	c.pure = make([][referenceRenderCount][]sketch, len(styles))
	for renderIndex := range referenceRenderCount {
		for memberIndex, style := range styles {
			c.pure[memberIndex][renderIndex] = c.renderReference(style, renderIndex)
		}
		for index, ink := range c.renderReference(synthetic.InterpolateStyles(styles, weights), renderIndex) {
			addScaled(c.expected[index][:], ink.cells[:], 1)
		}
	}
	for index, sum := range c.expected {
		blurred := blurPlane(sum)
		c.expected[index] = &plane{}
		addScaled(c.expected[index][:], blurred[:], 1/math.Sqrt(computeDotProduct(blurred[:], blurred[:])+1e-12))
	}
	return c, nil
}

func normalizeWeights(weights []float64) ([]float64, error) {
	var total float64
	for _, weight := range weights {
		total += weight
	}
	if slices.Min(weights) < 0 || !(total > 0) || math.IsInf(total, 0) {
		return nil, fmt.Errorf("weights %v must be finite and non-negative, with a positive sum", weights)
	}
	normalized := make([]float64, len(weights))
	addScaled(normalized, weights, 1/total)
	return normalized, nil
}

// GetPhotos returns the concatenated evaluation photos. They are in no studio's training pairs.
func (c *cohort) GetPhotos() []uint8 {
	var photos []uint8
	for _, garment := range c.garments {
		photos = append(photos, garment.Photo...)
	}
	return photos
}

// RenderStyle returns the renderer's concatenated sketches of the evaluation photos in any style. Its random
// phases and marks are independent of those from which the targets were computed.
func (c *cohort) RenderStyle(style synthetic.Style) []uint8 { return c.renderSketches(style, 0) }

// RenderInterpolated returns the sketches of the renderer with interpolated style parameters.
func (c *cohort) RenderInterpolated() []uint8 {
	return c.RenderStyle(synthetic.InterpolateStyles(c.styles, c.weights))
}

func (c *cohort) renderSketches(style synthetic.Style, seed uint64) []uint8 {
	random := rand.New(rand.NewPCG(seed, 0))
	var sketches []uint8
	for _, garment := range c.garments {
		sketches = append(sketches, style.RenderSketch(garment, random)...)
	}
	return sketches
}

func (c *cohort) renderReference(style synthetic.Style, renderIndex int) []sketch {
	return c.reduceSketches(c.renderSketches(style, uint64(1+renderIndex)))
}

func (c *cohort) reduceSketches(sketches []uint8) []sketch {
	var planes []sketch
	for pixels := range slices.Chunk(sketches, c.size*c.size) {
		planes = append(planes, sketch{pixels, c.size, reduceImage(pixels, c.size, 255)})
	}
	return planes
}

func (c *cohort) parseSketches(sketches []uint8) ([]sketch, error) {
	if expected := len(c.garments) * c.size * c.size; len(sketches) != expected {
		return nil, fmt.Errorf("sketches has %d pixels, expected %d: one %dx%d sketch per photo",
			len(sketches), expected, c.size, c.size)
	}
	return c.reduceSketches(sketches), nil
}

// measureRetrieval returns the fraction of sketches whose most similar expected sketch is that of their own garment.
func (c *cohort) measureRetrieval(sketches []sketch) float64 {
	matchCount := 0
	for index, ink := range sketches {
		blurred := blurPlane(ink.cells)
		bestIndex, bestSimilarity := -1, 0.0
		for candidate, expected := range c.expected {
			if similarity := computeDotProduct(blurred[:], expected[:]); similarity > bestSimilarity {
				bestIndex, bestSimilarity = candidate, similarity
			}
		}
		if bestIndex == index {
			matchCount++
		}
	}
	return float64(matchCount) / float64(len(sketches))
}

// Evaluator scores blends of the styles of synthetic.NewStudio, per sketch. It is safe for concurrent use.
type Evaluator struct {
	*cohort
	scorer *scorer
}

const basicGarmentCount = 128

// NewEvaluator returns an evaluator for size×size sketches. styles[0] is the requester's style.
func NewEvaluator(styles []synthetic.Style, weights []float64, size int) (*Evaluator, error) {
	members, err := newCohort(synthetic.Studio{}, styles, weights, size, basicGarmentCount)
	if err != nil {
		return nil, err
	}
	basic, err := newScorer(members, newPerSketchMetric(members.frames, newBasicDescriber))
	if err != nil {
		return nil, err
	}
	return &Evaluator{members, basic}, nil
}

// ScoreSketches scores one sketch (ink, 0 to 255) per photo of GetPhotos, concatenated in the same order.
func (e *Evaluator) ScoreSketches(sketches []uint8) (Score, error) {
	planes, err := e.parseSketches(sketches)
	if err != nil {
		return Score{}, err
	}
	score := e.scorer.scorePlanes(planes, e.weights)
	score.Retrieval = e.measureRetrieval(planes)
	return score, nil
}
