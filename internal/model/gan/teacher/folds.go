package teacher

import (
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// A brush fills the dark valleys of a photo's folds and prints. The reward for edges would make it draw thin lines on their sides.

const (
	// A valley is where the tone under the fine blur is below that under the coarse one. Both are in pixels at size 128.
	valleyFineSigma, valleyCoarseSigma = 0.75, 2.25
	// valleyWeight replaces the edge reward's weight.
	valleyWeight = 1.5
)

// computeValleys returns the depth of the valleys in the tone of a prepared photo.
func (r *run) computeValleys(tone plane.Plane) plane.Plane {
	coarse, fine := tone.Blur(valleyCoarseSigma*r.getScale()), tone.Blur(valleyFineSigma*r.getScale())
	return coarse.CombineValues(fine, func(surrounding, center float32) float32 { return max(surrounding-center, 0) })
}

// computeValleyRewards returns a signed depth for each pixel of photos.
func (s *shard) computeValleyRewards(photos *nn.Tensor) *nn.Tensor {
	tone := s.tape.SliceChannels(photos, 1, 1)
	return s.tape.Combine(s.tape.Blur(tone, s.ridgeTaps), 1, s.tape.Blur(tone, s.fineTaps), -1)
}

// fillsFolds takes the correlations of tracingTest with the photos' valleys and edges.
func (r *run) fillsFolds(valleyCorrelation, edgeCorrelation float64) bool {
	// Folds correlate with the valleys by 0.33 or more, and shadows by up to 0.26. A marker that traces is 0.09 nearer to the edges.
	const minValleyCorrelation, maxEdgeLead = 0.3, 0.05
	// Brushes have a share of 0.74 or more, and pens of up to 0.6.
	const minWideShare = 0.68
	return valleyCorrelation > max(minValleyCorrelation, edgeCorrelation-maxEdgeLead) && r.measureWideShare() > minWideShare
}

// measureWideShare returns the median share of the inner lines' ink that lies in strokes of at least 3 pixels.
func (r *run) measureWideShare() float64 {
	const outlineShare = 0.047
	var shares []float32
	for _, index := range spreadIndices(r.pairs.GetCount(), alignmentSampleCount/2) {
		sketch := r.decodeSketch(index)
		lines, interior := extractLines(sketch), registration.ComputeHull(sketch).Erode(outlineShare*float32(sketch.Width))
		wideInk, _ := openSketch(lines, 1).ComputeWeightedMoments(interior)
		if ink, _ := lines.ComputeWeightedMoments(interior); ink > 0 {
			shares = append(shares, wideInk/ink)
		}
	}
	if len(shares) == 0 {
		return 0
	}
	return float64(plane.ComputeQuantile(shares, 0.5))
}
