package teacher

import (
	"github.com/sketchmix/sketchmix/internal/gan/registration"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// measureSparseShare returns 1 for a style whose marks ignore the photo's edges and lie on blank paper, such as a stipple. It
// returns 0 for seams, which a wide tone loss turns gray, and for fills, which it lets the tile cover with repeating specks.
func (r *run) measureSparseShare() float32 {
	const maxBlankInk, filledBlankShare, sparseBlankShare = 0.05, 0.3, 0.5
	if !r.options.HasLayout {
		return 0
	}
	indices, blankShare := spreadIndices(r.pairs.GetCount(), alignmentSampleCount/4), 0.0
	for _, index := range indices {
		sketch := r.decodeSketch(index)
		interior := registration.ComputeHull(sketch).Erode(hullTolerance * float32(sketch.Width))
		inkedShare, _ := sketch.SelectAbove(maxBlankInk).ComputeWeightedMoments(interior)
		blankShare += float64(1-inkedShare) / float64(len(indices))
	}
	tracingShare, _ := r.getTracing()
	return float32((1 - tracingShare) * computeRamp(blankShare, filledBlankShare, sparseBlankShare))
}

// widenToneLoss moves the weight of the tone loss inside the garment to a wider blur, by r.sparseShare, and returns the residuals
// for the narrow one. Under the narrow blur, blank paper is nearer to sparse marks than other marks of the same density are.
func (r *run) widenToneLoss(residuals, interior *nn.Tensor) *nn.Tensor {
	const wideSigma, wideWeight, narrowReduction = 4, 3, 0.45 // wideSigma is in pixels at size 128.
	if r.sparseShare == 0 {
		return residuals
	}
	inner := r.tape.Multiply(residuals, interior)
	r.tape.AddSquaredError(r.tape.Blur(inner, nn.NewGaussianTaps(wideSigma*r.getScale())), nil, wideWeight*r.sparseShare*r.toneWeight)
	return r.tape.Combine(residuals, 1, inner, -narrowReduction*r.sparseShare)
}
