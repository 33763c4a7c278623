package teacher

import (
	"context"
	"math"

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
		sketch, region := r.decodeSketch(index), r.decodeRegion(index)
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
		r.warps[index] = registration.Register(r.decodeRegion(index), r.prepared[index].decodeChannel(0))
	})
}

func (r *run) preparePairs(ctx context.Context) error {
	r.prepared, r.registered = make([]compactPhoto, r.pairs.GetCount()), make([][]uint8, r.pairs.GetCount())
	r.regions = make([][]uint8, r.pairs.GetCount())
	return r.updatePairs(ctx, func(index int) {
		r.regions[index] = plane.EncodeBytes(registration.FindRegion(r.decodeSketch(index)))
		r.prepared[index] = compressPhoto(r.average.Prepare(r.pairs.GetPhoto(index)), r.pairs.Size)
	})
}

// decodeRegion returns the result of registration.FindRegion for a pair's sketch.
func (r *run) decodeRegion(index int) plane.Plane {
	return plane.DecodeBytes(r.regions[index], int(math.Sqrt(float64(len(r.regions[index])))))[0]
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
	ink := r.average.Approximate().drawInputs(uint64(index), func(photo inputs) { photo.loadCompactCrop(r.prepared[index], 0, 0) })
	return plane.DecodeBytes(ink, r.pairs.Size)[0]
}

// measurePairs returns the results of measurePair for at most maxCount evenly spaced indices below pairCount.
func measurePairs[T any](ctx context.Context, pairCount, maxCount int, measurePair func(index int) T) ([]T, error) {
	indices := spreadIndices(pairCount, maxCount)
	results := make([]T, len(indices))
	return results, training.RunParallel(ctx, len(indices), func(ctx context.Context, position int) error {
		results[position] = measurePair(indices[position])
		return training.Yield(ctx)
	})
}

// updatePairs calls update for each pair, and then applies the pair's warp to its sketch.
func (r *run) updatePairs(ctx context.Context, update func(index int)) error {
	return training.RunParallel(ctx, r.pairs.GetCount(), func(ctx context.Context, index int) error {
		update(index)
		r.registered[index] = r.pairs.GetSketch(index)
		if len(r.warps) > 0 {
			r.registered[index] = r.warps[index].ApplyToInk(r.registered[index], r.pairs.Size)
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
	region := r.decodeRegion(index).Resize(r.pairs.Size, r.pairs.Size).SelectAbove(0.5)
	// The depth stays that of the photo. The outline must follow it, and a sketch's region can miss its concave parts.
	sourceX, sourceY := r.warps[index].LocatePixels(r.pairs.Size, 2)
	layout.RemapPlanes(r.prepared[index].planes, layout.ComputePositions(region), r.pairs.Size, sourceX, sourceY)
}
