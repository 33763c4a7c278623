package gan

import (
	"sync"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// targetPassCount is how often a partner's generator sees each batch. The frozen discriminator's embedding is a third of a step,
// and only the first pass computes it. Up to 5 passes cost no quality; 10 raise the error by 0.005.
const targetPassCount = 3

// targetCache holds batches of the requester's photos with their embeddings by one frozen discriminator.
type targetCache struct {
	values                  []float32
	photoShape, targetShape nn.Shape
}

var targetCaches = sync.Pool{New: func() any { return new(targetCache) }}

// loadBatch returns the photos and targets of step. The steps must be loaded in order, from 0.
func (c *targetCache) loadBatch(
	w *workspace, samples *sampleSet, discriminator *network.Discriminator, step int,
) (photos, targets *nn.Tensor) {
	if step == 0 {
		c.values = c.values[:0]
	}
	batchCount := max(1, w.GeneratorStepCount/targetPassCount)
	if step >= batchCount {
		values := c.values[step%batchCount*len(c.values)/batchCount:]
		return w.tape.WrapValues(c.photoShape, values), w.tape.WrapValues(c.targetShape, values[c.photoShape.CountValues():])
	}
	photos = samples.sampleBatch(w.tape, w.GeneratorBatchSize, w.CropSize, w.random).photos
	targets = discriminator.EmbedPhotos(w.tape, photos)
	c.photoShape, c.targetShape = photos.Shape, targets.Shape
	c.values = append(append(c.values, photos.Values...), targets.Values...)
	return photos, targets
}
