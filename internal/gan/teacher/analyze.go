package teacher

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/gan/finder"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/gan/registration"
	"github.com/sketchmix/sketchmix/internal/training"
)

const (
	// minAlignment is the alignment below which sketches are registered. Freehand styles measured 0.2 to 0.5.
	minAlignment = 0.8
	// minOverlap is the mean overlap of the registered masks with the sketches' hulls below which the finder is adapted.
	minOverlap = 0.85
	// minOverlapGain is the gain in that overlap, on pairs that it was not trained on, for which an adapted finder is kept.
	minOverlapGain = 0.02
	// finderStepRatio is the number of the teacher's steps per step of the finder's adaptation.
	finderStepRatio = 10
	// hullTolerance is the error of a registered hull, as a share of the image's side.
	hullTolerance = 0.03
)

// agreement compares a finder's masks with the sketches of a sample of pairs.
type agreement struct {
	isAligned bool
	overlap   float32
}

func (r *run) decodeMask(prepared []uint8) plane.Plane {
	return plane.DecodeBytes(prepared, r.pairs.Size)[0]
}

func (r *run) listSampleIndices() []int {
	return spreadIndices(r.pairs.GetCount(), min(alignmentSampleCount/2, (r.pairs.GetCount()+1)/2))
}

func (r *run) measureAgreement(candidate *finder.Finder) (result agreement) {
	var test registration.AlignmentTest
	indices := r.listSampleIndices()
	for _, index := range indices {
		sketch := r.decodeSketch(index)
		region := registration.FindRegion(sketch)
		mask := r.decodeMask(candidate.Prepare(r.pairs.GetPhoto(index))).Resize(region.Width, region.Height)
		warp := registration.Register(mask, region)
		test.AddPair(mask, sketch, &warp)
		result.overlap += plane.ComputeOverlap(warp.Apply(mask)[0].SelectAbove(0.5), region.SelectAbove(0.5))
	}
	return agreement{isAligned: test.ComputeAlignment() >= minAlignment, overlap: result.overlap / float32(len(indices))}
}

// analyzePairs selects the finder, prepares the photos and registers the sketches.
func (r *run) analyzePairs(ctx context.Context) error {
	initial := r.measureAgreement(r.average.Finder)
	if initial.overlap < minOverlap {
		adapted, err := r.adaptFinder(ctx)
		if err != nil {
			return err
		}
		if final := r.measureAgreement(adapted); final.overlap >= initial.overlap+minOverlapGain {
			r.average.Finder, initial = adapted, final
		}
	}
	if err := r.preparePairs(ctx); err != nil || initial.isAligned {
		return err
	}
	r.warps = make([]registration.Warp, r.pairs.GetCount())
	return r.updatePairs(ctx, func(index int) {
		r.warps[index] = registration.Register(registration.FindRegion(r.decodeSketch(index)), r.decodeMask(r.prepared[index]))
	})
}

// adaptFinder trains the finder on the hulls of the sketches outside the sample. The pairs are not registered, because a wrong
// mask gives a wrong warp; the displacements of freehand hulls average out. Near a hull's outline the finder's own mask is
// more exact than the hull, and stays the label.
func (r *run) adaptFinder(ctx context.Context) (*finder.Finder, error) {
	start, sample := r.average.Finder, r.listSampleIndices()
	indices := slices.DeleteFunc(spreadIndices(r.pairs.GetCount(), r.pairs.GetCount()), func(index int) bool {
		return slices.Contains(sample, index)
	})
	if len(indices) == 0 {
		return start, nil
	}
	return finder.Train(ctx, start, r.plan.stepCount/finderStepRatio, func(random *rand.Rand) finder.Example {
		index, radius := indices[random.IntN(len(indices))], hullTolerance*float32(r.pairs.Size)
		photo, hull := plane.DecodeBytes(r.pairs.GetPhoto(index), r.pairs.Size), registration.ComputeHull(r.decodeSketch(index))
		mask, inner, outer := start.FindMask(photo), hull.Erode(radius), hull.Dilate(radius)
		for pixel, value := range mask.Values {
			mask.Values[pixel] = plane.Clamp(value, inner.Values[pixel], outer.Values[pixel])
		}
		return finder.Example{Photo: photo, Mask: mask}
	})
}

func (r *run) preparePairs(ctx context.Context) error {
	r.prepared, r.registered = make([][]uint8, r.pairs.GetCount()), make([][]uint8, r.pairs.GetCount())
	return r.updatePairs(ctx, func(index int) { r.prepared[index] = r.average.Finder.Prepare(r.pairs.GetPhoto(index)) })
}

// refineWarps registers each sketch again, onto the teacher's sketch of its photo.
func (r *run) refineWarps(ctx context.Context) error {
	if len(r.warps) == 0 {
		return nil
	}
	return r.updatePairs(ctx, func(index int) {
		drawn := plane.DecodeBytes(r.average.Draw(r.prepared[index], uint64(index)), r.pairs.Size)[0]
		r.warps[index].Refine(r.decodeSketch(index), drawn)
	})
}

// updatePairs calls update for each pair, and then applies the pair's warp to its sketch.
func (r *run) updatePairs(ctx context.Context, update func(index int)) error {
	return training.RunParallel(ctx, r.pairs.GetCount(), func(ctx context.Context, index int) error {
		update(index)
		r.registered[index] = r.pairs.GetSketch(index)
		if len(r.warps) > 0 {
			r.registered[index] = plane.EncodeBytes(r.warps[index].Apply(r.decodeSketch(index))...)
		}
		return training.Yield(ctx)
	})
}
