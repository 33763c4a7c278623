package teacher

import (
	"math"

	"gonum.org/v1/gonum/stat"

	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/gan/registration"
	"github.com/sketchmix/sketchmix/internal/nn"
)

const (
	// A blur of one pixel leaves 0.67 of a fineliner's energy, and 0.8 or more of a brush's at 256 pixels.
	thinPenEnergy, thickPenEnergy = 0.72, 0.8
	// The ink of a style that traces seams and prints has a correlation of 0.5 with the photo's edges. Textures, and faint inner
	// lines that a stronger reward would darken, have up to 0.36.
	textureCorrelation, tracingCorrelation = 0.37, 0.46
	// The edge reward's band-pass filter in pixels, and the factor of its weight, for thin lines that trace the photo's edges.
	thinFineSigma, thinCoarseSigma, thinEdgeFactor = 0.6, 1.5, 3
)

// measureThinLineShare returns 1 for a style that traces the photo's edges with a thin pen, and 0 for a thick pen or a texture.
func (r *run) measureThinLineShare() float64 {
	const blurShare, outlineShare = 1.0 / 64, 0.04
	size := r.pairs.Size
	var energy, blurredEnergy float64
	var inks, edges []float64
	for _, index := range spreadIndices(r.pairs.GetCount(), alignmentSampleCount) {
		sketch, photo := r.decodeSketch(index), plane.DecodeBytes(r.prepared[index], size)
		blurred := sketch.Blur(1)
		energy += float64(sketch.MultiplyValues(sketch).ComputeMean())
		blurredEnergy += float64(blurred.MultiplyValues(blurred).ComputeMean())
		ink := registerOutline(sketch, photo[0]).Blur(blurShare * float64(size))
		edge := plane.ComputeEdges(photo[1], photo[3]).Blur(blurShare * float64(size)) // the tone and the chroma
		for pixel, share := range photo[0].SelectAbove(0.5).Erode(outlineShare * float32(size)).Values {
			if share > 0 {
				inks, edges = append(inks, float64(ink.Values[pixel])), append(edges, float64(edge.Values[pixel]))
			}
		}
	}
	share := computeRamp(blurredEnergy/energy, thickPenEnergy, thinPenEnergy) *
		computeRamp(stat.Correlation(inks, edges, nil), textureCorrelation, tracingCorrelation)
	if math.IsNaN(share) { // Blank sketches, or plain garments
		return 0
	}
	return share
}

// registerOutline does not use r.warps, which the training refines, so a resumed run measures the same.
func registerOutline(sketch, mask plane.Plane) plane.Plane {
	warp := registration.Register(registration.FindRegion(sketch), mask)
	return warp.Apply(sketch)[0]
}

// computeRamp returns 0 up to start, and 1 from end.
func computeRamp(value, start, end float64) float64 { return min(max((value-start)/(end-start), 0), 1) }

// sharpenEdgeReward narrows and raises the edge reward for thin lines. Their displaced copies average to a band of gray, and a
// reward as wide as that band lets the teacher fill it with dots instead of drawing one line.
func (r *run) sharpenEdgeReward() {
	if len(r.warps) == 0 {
		return
	}
	share := r.measureThinLineShare()
	interpolate := func(start, end float64) float64 { return start + share*(end-start) }
	r.fineTaps = nn.NewGaussianTaps(interpolate(edgeFineSigma*r.getScale(), thinFineSigma))
	r.ridgeTaps = nn.NewGaussianTaps(interpolate(edgeCoarseSigma*r.getScale(), thinCoarseSigma))
	r.edgeWeight *= float32(interpolate(1, thinEdgeFactor))
}
