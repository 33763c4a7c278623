package teacher

import (
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// maxCropRetryCount leaves a few crops of the backdrop, from which the teacher learns blank paper and marks beside the garment.
const maxCropRetryCount = 3

// crop is a square of one pair. cell is that of its center in run.cropErrors.
type crop struct{ pairIndex, top, left, cell int }

// example holds one crop of a prepared photo, of its registered sketch and of the sketch as drawn.
type example struct {
	crop
	inputs
	targets, reals *nn.Tensor
}

func (s *shard) sampleExample() example {
	size, side := s.pairs.Size, min(cropSize, s.pairs.Size)
	e := example{crop: s.selectCrop(side, s.plan.priorityShare, s.random), inputs: s.live.newInputs(s.tape, side)}
	e.targets, e.reals = s.tape.NewInput(e.photos.WithChannels(1)), s.tape.NewInput(e.photos.WithChannels(1))
	e.loadCompactCrop(s.prepared[e.pairIndex], e.top, e.left)
	for y := range side {
		start := (e.top+y)*size + e.left
		convertInk(e.targets.Values[y*side:], s.registered[e.pairIndex][start:][:side])
		convertInk(e.reals.Values[y*side:], s.pairs.GetSketch(e.pairIndex)[start:][:side])
	}
	return e
}

// selectCrop draws priorityShare of the crops by r.cropErrors. Those errors leave out the outline, which the other crops teach.
func (r *run) selectCrop(side int, priorityShare float32, random *rand.Rand) crop {
	pairIndex, hasPriority := random.IntN(len(r.registered)), random.Float32() < priorityShare
	for {
		if c := r.sampleCrop(pairIndex, side, random); !hasPriority || r.cropErrors.AcceptCrop(c.cell, random) {
			return c
		}
	}
}

func (r *run) sampleCrop(pairIndex, side int, random *rand.Rand) (c crop) {
	photo := r.prepared[pairIndex]
	for range 1 + maxCropRetryCount {
		c = crop{pairIndex: pairIndex, top: random.IntN(photo.size - side + 1), left: random.IntN(photo.size - side + 1)}
		if !r.options.HasLayout {
			return c
		} else if !photo.isBackdrop(c.top, c.left, side) {
			break
		}
	}
	c.cell = layout.GetErrorCell(photo.planes[(c.top+side/2)/2*(photo.size/2)+(c.left+side/2)/2])
	return c
}

// cropError is the tone loss inside the garment of one crop.
type cropError struct {
	cell int
	loss float32
}

// measureCropError takes the blurred residuals of c. They are masked by maskRareResiduals, so a mark of one drawing attracts no crops.
func (s *shard) measureCropError(c crop, blurred, interior *nn.Tensor) {
	const minLoss = 1e-3 // Blank paper has a mean loss of 1.
	inner := s.tape.Multiply(s.tape.WrapValues(blurred.Shape, blurred.Values), interior).Values
	s.measuredCrop = cropError{c.cell, minLoss + s.toneWeight*nn.ComputeDotProduct(inner, inner)/float32(len(inner))}
}
