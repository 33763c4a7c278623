package gan

import (
	"math/rand/v2"
	"sync"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// heldOutDivisor reserves one in that many samples for the quality verdict.
const heldOutDivisor = 32

// sampleSet holds prepared photos with their sketches. The first samples are held out from training.
type sampleSet struct {
	size, channelCount int
	photos, sketches   []uint8
	// selector, if not nil, filters the crops. The set is then not safe for concurrent use.
	selector *cropSelector
	// isStratified is for a training with few crops: nearly all are on the garment, and every cornerInterval-th is in a corner of the image.
	// Without those, 1 generator in 25 drew a pattern on the backdrop. The set is then not safe for concurrent use.
	isStratified bool
	cropCount    int
}

// batch holds crops of samples. Its tensors belong to a tape.
type batch struct{ photos, sketches *nn.Tensor }

func (c *Config) newSampleSet(count, size int) *sampleSet {
	pixelCount, channelCount := count*size*size, c.Generator.ChannelCount
	return &sampleSet{
		size: size, channelCount: channelCount, photos: make([]uint8, pixelCount*channelCount), sketches: make([]uint8, pixelCount),
	}
}

func (s *sampleSet) getCount() int { return len(s.sketches) / (s.size * s.size) }

func (s *sampleSet) truncateSamples(maxCount int) {
	pixelCount := min(maxCount, s.getCount()) * s.size * s.size
	s.photos, s.sketches = s.photos[:pixelCount*s.channelCount], s.sketches[:pixelCount]
}

func (s *sampleSet) countHeldOut() int { return min(max(s.getCount()/heldOutDivisor, 2), 32) }

func (s *sampleSet) getPhoto(index int) []uint8 {
	length := s.size * s.size * s.channelCount
	return s.photos[index*length:][:length]
}

func (s *sampleSet) getSketch(index int) []uint8 {
	return s.sketches[index*s.size*s.size:][:s.size*s.size]
}

func (s *sampleSet) newBatch(tape *nn.Tape, count, size int) batch {
	shape := nn.NewShape(count, size, size, 1)
	return batch{photos: tape.NewInput(shape.WithChannels(s.channelCount)), sketches: tape.NewInput(shape)}
}

// loadSample returns one whole sample.
func (s *sampleSet) loadSample(tape *nn.Tape, index int) batch {
	result := s.newBatch(tape, 1, s.size)
	network.ConvertPhoto(result.photos.Values, s.getPhoto(index))
	network.ConvertInk(result.sketches.Values, s.getSketch(index))
	return result
}

// sampleBatch returns count random crops, which reach up to maxShift pixels beyond the image and there repeat its border.
func (s *sampleSet) sampleBatch(tape *nn.Tape, count, cropSize int, random *rand.Rand) batch {
	return s.sampleRange(tape, s.countHeldOut(), s.getCount(), count, cropSize, random)
}

// sampleRange is sampleBatch for the samples from first to end - 1.
func (s *sampleSet) sampleRange(tape *nn.Tape, first, end, count, cropSize int, random *rand.Rand) batch {
	const maxShift = 1
	result := s.newBatch(tape, count, cropSize)
	for image := range count {
		var index, top, left int
		for isAccepted := false; !isAccepted; isAccepted = s.selector.acceptCrop(s.getCropCenter(index, top, left, cropSize), random) {
			index = first + random.IntN(end-first)
			top, left = s.selectCrop(index, cropSize, random)
		}
		top, left = top+random.IntN(2*maxShift+1)-maxShift, left+random.IntN(2*maxShift+1)-maxShift
		s.copyCrop(result.photos, image, s.getPhoto(index), top, left, network.ConvertPhoto)
		s.copyCrop(result.sketches, image, s.getSketch(index), top, left, network.ConvertInk)
	}
	return result
}

func (s *sampleSet) getCropCenter(index, top, left, cropSize int) []uint8 {
	return s.getPhoto(index)[((top+cropSize/2)*s.size+left+cropSize/2)*s.channelCount:][:s.channelCount]
}

// selectCrop prefers crops whose center is on the garment, since a crop of the backdrop teaches little.
func (s *sampleSet) selectCrop(index, cropSize int, random *rand.Rand) (top, left int) {
	const minGarmentValue, cornerInterval = 128, 8
	attemptCount := 2
	if s.isStratified {
		if s.cropCount++; s.cropCount%cornerInterval == 0 {
			corner := s.cropCount / cornerInterval
			return corner / 2 % 2 * (s.size - cropSize), corner % 2 * (s.size - cropSize)
		}
		attemptCount = 8
	}
	for range attemptCount {
		top, left = random.IntN(s.size-cropSize+1), random.IntN(s.size-cropSize+1)
		if s.getCropCenter(index, top, left, cropSize)[0] >= minGarmentValue {
			break
		}
	}
	return top, left
}

// copyCrop gathers the bytes first, because one conversion per row would cost more than the copy.
func (s *sampleSet) copyCrop(crops *nn.Tensor, image int, pixels []uint8, top, left int, convert func([]float32, []uint8)) {
	buffer := cropBuffers.Get().(*[]uint8)
	defer cropBuffers.Put(buffer)
	crop, channelCount, first, end := (*buffer)[:0], crops.ChannelCount, max(-left, 0), min(crops.Width, s.size-left)
	for y := range crops.Height {
		row := pixels[min(max(top+y, 0), s.size-1)*s.size*channelCount:][:s.size*channelCount]
		for range first {
			crop = append(crop, row[:channelCount]...)
		}
		crop = append(crop, row[(left+first)*channelCount:(left+end)*channelCount]...)
		for range crops.Width - end {
			crop = append(crop, row[len(row)-channelCount:]...)
		}
	}
	convert(crops.Values[crops.GetOffset(image, 0, 0):], crop)
	*buffer = crop
}

var cropBuffers = sync.Pool{New: func() any { return new([]uint8) }}
