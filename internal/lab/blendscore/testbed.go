package blendscore

import (
	"errors"
	"fmt"

	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

// TestBedEvaluator scores blends of any synthetic styles with two unrelated metrics. It is safe for concurrent use.
// The metrics are frozen, so that results stay comparable: see journal/test-bed.md.
type TestBedEvaluator struct {
	*cohort
	regional, spectral *scorer
}

// TestBedScore holds both metrics' results. Their Retrieval fields are equal.
type TestBedScore struct {
	// Regional compares each sketch with its own target.
	Regional Score `json:"regional"`
	// Spectral compares each garment category with its target.
	Spectral Score `json:"spectral"`
}

const testBedGarmentCount = 64 * synthetic.CategoryCount

// NewTestBedEvaluator returns an evaluator of size×size sketches of photos from the requester's camera.
func NewTestBedEvaluator(mix synthetic.Mix, size int) (*TestBedEvaluator, error) {
	if len(mix.Studios) == 0 {
		return nil, errors.New("mix has no studios")
	}
	members, err := newCohort(mix.Studios[0], mix.ListStyles(), mix.Weights, size, testBedGarmentCount)
	if err != nil {
		return nil, err
	}
	regional, err := newScorer(members, newPerSketchMetric(members.frames, newRegionalDescriber))
	if err != nil {
		return nil, err
	}
	spectral, err := newScorer(members, newSpectralMetric(members.frames))
	if err != nil {
		return nil, err
	}
	return &TestBedEvaluator{members, regional, spectral}, nil
}

// ScoreSketches scores one sketch (ink, 0 to 255) per photo of GetPhotos against the mix's weights.
func (e *TestBedEvaluator) ScoreSketches(sketches []uint8) (TestBedScore, error) {
	planes, err := e.parseSketches(sketches)
	if err != nil {
		return TestBedScore{}, err
	}
	score := TestBedScore{Regional: e.regional.scorePlanes(planes, e.weights), Spectral: e.spectral.scorePlanes(planes, e.weights)}
	score.Regional.Retrieval = e.measureRetrieval(planes)
	score.Spectral.Retrieval = score.Regional.Retrieval
	return score, nil
}

// MeasureStyleError scores sketches against the pure style of member memberIndex, which is not the requester. Each
// error is 0 at that style and 1 at the requester's.
func (e *TestBedEvaluator) MeasureStyleError(sketches []uint8, memberIndex int) (regional, spectral float64, err error) {
	if memberIndex < 1 || memberIndex >= len(e.styles) {
		return 0, 0, fmt.Errorf("memberIndex %d is outside the range 1 to %d", memberIndex, len(e.styles)-1)
	}
	planes, err := e.parseSketches(sketches)
	if err != nil {
		return 0, 0, err
	}
	weights := make([]float64, len(e.styles))
	weights[memberIndex] = 1
	return e.regional.scorePlanes(planes, weights).BlendError, e.spectral.scorePlanes(planes, weights).BlendError, nil
}

// RenderMemberReference returns the true sketches of member memberIndex, with other random marks than RenderStyle's.
func (e *TestBedEvaluator) RenderMemberReference(memberIndex int) []uint8 {
	return e.renderSketches(e.styles[memberIndex], 1)
}
