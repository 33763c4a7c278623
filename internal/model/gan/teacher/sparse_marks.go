package teacher

import (
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// Of the garments' interiors, a filled style leaves less than filledBlankShare blank, and a sparse one more than sparseBlankShare.
const filledBlankShare, sparseBlankShare = 0.3, 0.5

func (r *run) measureBlankShare() (blankShare float64) {
	const maxBlankInk = 0.05
	indices := spreadIndices(r.pairs.GetCount(), alignmentSampleCount/4)
	for _, index := range indices {
		sketch := r.decodeSketch(index)
		interior := registration.ComputeHull(sketch).Erode(hullTolerance * float32(sketch.Width))
		inkedShare, _ := sketch.SelectAbove(maxBlankInk).ComputeWeightedMoments(interior)
		blankShare += float64(1-inkedShare) / float64(len(indices))
	}
	return blankShare
}

// measureSparseShare returns 1 for a style whose marks ignore the photo's edges and lie on blank paper, such as a stipple. It
// returns 0 for seams, which a wide tone loss turns gray, and for fills, which gain nothing.
func (r *run) measureSparseShare() float32 {
	if !r.options.HasLayout {
		return 0
	}
	return float32((1 - r.tracing.share) * computeRamp(r.measureBlankShare(), filledBlankShare, sparseBlankShare))
}

// selectMarkedRegion returns the mask in which the tone loss must not prefer blank paper to displaced marks. For a sparse periodic
// pattern, it has half the margin of interior. The slow critic of such a style alone lets dots recede from the outline.
func (s *shard) selectMarkedRegion(photos, interior *nn.Tensor) *nn.Tensor {
	const minSparseShare = 0.5
	if !s.hasHatch || s.sparseShare < minSparseShare {
		return interior
	}
	return s.selectInterior(photos, nn.NewGaussianTaps(edgeCoarseSigma*s.getScale()/2))
}

// widenToneLoss moves the weight of the tone loss inside the garment to a wider blur, by r.sparseShare, and returns the residuals
// for the narrow one. Under the narrow blur, blank paper is nearer to sparse marks than other marks of the same density are.
func (s *shard) widenToneLoss(residuals, interior *nn.Tensor) *nn.Tensor {
	const wideSigma, wideWeight, narrowReduction = 4, 3, 0.45 // wideSigma is in pixels at size 128.
	if s.sparseShare == 0 {
		return residuals
	}
	inner := s.tape.Multiply(residuals, interior)
	s.tape.AddSquaredError(s.tape.Blur(inner, nn.NewGaussianTaps(wideSigma*s.getScale())), nil, wideWeight*s.sparseShare*s.toneWeight)
	return s.tape.Combine(residuals, 1, inner, -narrowReduction*s.sparseShare)
}
