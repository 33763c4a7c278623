package teacher

import (
	"context"

	"github.com/sketchmix/sketchmix/internal/model/gan/proportion"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
	"github.com/sketchmix/sketchmix/internal/model/training"
)

// maxProportionPairCount gives an error of about 1% of a garment's size.
const maxProportionPairCount = 256

// measureProportions returns what the registration has removed from the sketches on average, which the teacher therefore lacks.
func (r *run) measureProportions(ctx context.Context) (parameters proportion.Parameters, err error) {
	if len(r.warps) == 0 || !r.options.HasLayout || r.pairs.GetCount() < proportion.MinPairCount {
		return parameters, nil
	}
	pairs := make([]proportion.Pair, min(r.pairs.GetCount(), maxProportionPairCount))
	estimateAfter := func(measurePair func(index int)) (proportion.Parameters, error) {
		err := training.RunParallel(ctx, len(pairs), func(ctx context.Context, index int) error {
			measurePair(index)
			return training.Yield(ctx)
		})
		return proportion.Estimate(pairs), err
	}
	parameters, err = estimateAfter(func(index int) {
		pairs[index].Photo = proportion.MeasureProfile(r.prepared[index].decodeChannel(0))
		pairs[index].Sketch = proportion.MeasureProfile(r.decodeRegion(index))
	})
	if err != nil || parameters.IsIdentity() {
		return parameters, err
	}
	// A cast shadow or an offset outline also changes a sketch's region, but the teacher draws it. Its sketches take longer than masks.
	return estimateAfter(func(index int) {
		pairs[index].Photo = proportion.MeasureProfile(registration.FindRegion(r.drawPair(index)))
	})
}
