package teacher

import (
	"context"

	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

const (
	// minAlignment is the alignment below which sketches are registered. Freehand styles measured 0.2 to 0.5.
	minAlignment = 0.8
	// hullTolerance is the error of a registered hull, as a share of the image's side.
	hullTolerance = 0.03
)

// isAligned reports whether the sketches of a sample of the prepared pairs lie on their photos' garments.
func (r *run) isAligned() bool {
	var test registration.AlignmentTest
	for _, index := range spreadIndices(r.pairs.GetCount(), min(alignmentSampleCount/2, (r.pairs.GetCount()+1)/2)) {
		sketch := r.decodeSketch(index)
		region := registration.FindRegion(sketch)
		mask := r.prepared[index].decodeChannel(0).Resize(region.Width, region.Height)
		warp := registration.Register(mask, region)
		test.AddPair(mask, sketch, &warp)
	}
	return test.ComputeAlignment() >= minAlignment
}

// analyzePairs prepares the photos and registers the sketches.
func (r *run) analyzePairs(ctx context.Context) error {
	if err := r.preparePairs(ctx); err != nil || r.isAligned() {
		return err
	}
	r.warps = make([]registration.Warp, r.pairs.GetCount())
	return r.updatePairs(ctx, func(index int) {
		r.warps[index] = registration.Register(registration.FindRegion(r.decodeSketch(index)), r.prepared[index].decodeChannel(0))
	})
}

func (r *run) preparePairs(ctx context.Context) error {
	r.prepared, r.registered = make([]compactPhoto, r.pairs.GetCount()), make([][]uint8, r.pairs.GetCount())
	return r.updatePairs(ctx, func(index int) {
		r.prepared[index] = compressPhoto(r.average.Prepare(r.pairs.GetPhoto(index)), r.pairs.Size)
	})
}

// refineWarps registers each sketch again, onto the teacher's sketch of its photo.
func (r *run) refineWarps(ctx context.Context) error {
	if len(r.warps) == 0 {
		return nil
	}
	return r.updatePairs(ctx, func(index int) {
		r.warps[index].Refine(r.decodeSketch(index), r.drawPair(index))
	})
}

func (r *run) drawPair(index int) plane.Plane {
	return plane.DecodeBytes(r.average.Approximate().Draw(r.prepared[index].expandPhoto(), uint64(index)), r.pairs.Size)[0]
}

// updatePairs calls update for each pair, and then applies the pair's warp to its sketch.
func (r *run) updatePairs(ctx context.Context, update func(index int)) error {
	return training.RunParallel(ctx, r.pairs.GetCount(), func(ctx context.Context, index int) error {
		update(index)
		r.registered[index] = r.pairs.GetSketch(index)
		if len(r.warps) > 0 {
			r.registered[index] = plane.EncodeBytes(r.warps[index].Apply(r.decodeSketch(index))...)
			if r.options.HasLayout {
				r.adoptSketchLayout(index)
			}
		}
		return training.Yield(ctx)
	})
}

// adoptSketchLayout replaces the layout planes of a pair's photo with those of its registered sketch. A center line or a button
// is placed by the outline that was drawn. Under the photo's planes such marks scatter, and the teacher omits them.
func (r *run) adoptSketchLayout(index int) {
	region := registration.FindRegion(r.decodeSketch(index)).Resize(r.pairs.Size, r.pairs.Size).SelectAbove(0.5)
	// The depth stays that of the photo. The outline must follow it, and a sketch's region can miss its concave parts.
	copy(r.prepared[index].planes, plane.EncodeBytes(r.warps[index].ApplyWithStride(2, layout.ComputePositions(region)...)...))
}
