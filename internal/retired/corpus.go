package retired

import (
	"hash/crc32"
	"math/rand/v2"
	"sync"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/retired/nn"
	"github.com/sketchmix/sketchmix/internal/retired/outline"
)

const (
	// minPairCount gives one training batch and one held-out batch.
	minPairCount         = 2 * nn.BatchSize
	maxHeldOutBatchCount = 2
)

var detectorPool = sync.Pool{New: func() any { return outline.NewDetector() }}

// analyzer holds the memory in which a batch's regions are computed.
type analyzer struct {
	regions *regions
	pooled  pooledRegions
}

var analyzerPool = sync.Pool{New: func() any { return &analyzer{regions: newRegions(frameUnits)} }}

// batch holds nn.BatchSize pairs. It is immutable.
type batch struct {
	*geometry
	// pooled holds the regions at one pixel per frame unit. They take about 400 KB, and serve every mix.
	pooled pooledRegions
	// reference is the drawing of drawReference.
	sketch, reference nn.Plane
}

// corpus is a random sample of a studio's pairs, in fixed batches. Each batch is analyzed once, on first use.
// It is safe for concurrent use.
type corpus struct {
	// batches holds heldOut and then training.
	batches, training, heldOut []func() *batch
	// checksum is that of the sampled sketches.
	checksum uint32
}

func newCorpus(pairs *dataset.Pairs, maxBatchCount int) *corpus {
	indices := sampleDistinctPairs(pairs, maxBatchCount*nn.BatchSize)
	var batches []func() *batch
	for first := 0; first+nn.BatchSize <= len(indices); first += nn.BatchSize {
		batches = append(batches, sync.OnceValue(func() *batch { return newBatch(pairs, indices[first:]) }))
	}
	heldOutCount := min(maxHeldOutBatchCount, len(batches)/2)
	c := &corpus{batches: batches, training: batches[heldOutCount:], heldOut: batches[:heldOutCount]}
	for _, index := range indices {
		c.checksum = crc32.Update(c.checksum, crc32.IEEETable, pairs.GetSketch(index))
	}
	return c
}

// sampleDistinctPairs returns at most maxCount indices in random order. It repeats a sketch only to reach minPairCount.
func sampleDistinctPairs(pairs *dataset.Pairs, maxCount int) (indices []int) {
	order, isSampled := rand.New(rand.NewPCG(0, 0)).Perm(pairs.GetCount()), map[uint32]bool{}
	for position, index := range order {
		checksum := crc32.ChecksumIEEE(pairs.GetSketch(index))
		if !isSampled[checksum] || len(order)-position <= minPairCount-len(indices) {
			isSampled[checksum], indices = true, append(indices, index)
		}
		if len(indices) == maxCount {
			break
		}
	}
	return indices
}

func newBatch(pairs *dataset.Pairs, indices []int) *batch {
	var photos, sketches [nn.BatchSize][]uint8
	for image := range photos {
		photos[image], sketches[image] = pairs.GetPhoto(indices[image]), pairs.GetSketch(indices[image])
	}
	b := &batch{geometry: newGeometry(pairs.Size), sketch: nn.NewPlane(pairs.Size)}
	a := analyzerPool.Get().(*analyzer)
	defer analyzerPool.Put(a)
	detector := detectorPool.Get().(*outline.Detector)
	defer detectorPool.Put(detector)
	b.setPhotos(&photos, detector)
	b.sketch.SetImages(&sketches)
	b.reference = drawReference(b.distance)
	reduced := *b.geometry
	if pairs.Size > frameUnits {
		reduced.distance, reduced.tone = nn.NewPlane(frameUnits), nn.NewPlane(frameUnits)
		reduced.distance.SetReduced(b.distance)
		reduced.tone.SetReduced(b.tone)
	}
	a.regions.setGeometry(&reduced)
	a.pooled.setMasks(a.regions.masks)
	b.pooled = pooledRegions{areas: a.pooled.areas, sparse: a.pooled.sparse.Clone()}
	return b
}
