package retired

import (
	"hash/crc32"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/retired/nn"
	"github.com/sketchmix/sketchmix/internal/retired/outline"
)

// ListModelNames returns the names of the retired models.
func ListModelNames() []string { return []string{"sketch16-v1", "sketch32-v1", "sketch64-v1"} }

// Styles holds the styles of a stored generator. Once its weights are loaded, it is safe for concurrent use.
type Styles struct {
	imageSize int
	studios   []string
	styles    []*style
}

// NewStyles returns one style per studio. The caller loads their weights through ListTensors.
func NewStyles(imageSize int, studios []string) *Styles {
	g := &Styles{imageSize: imageSize, studios: studios}
	for range studios {
		g.styles = append(g.styles, newStyle(imageSize))
	}
	return g
}

// ListTensors returns views of the weights, in their stored order.
func (g *Styles) ListTensors() (tensors []model.NamedTensor) {
	for i, s := range g.styles {
		tensors = append(tensors, s.listTensors("style."+g.studios[i])...)
	}
	return tensors
}

// Draw returns one sketch (ink) per photo (luminance): the mean of the styles under weights, which sum to 1.
func (g *Styles) Draw(photos []uint8, weights []float32, seed uint64) []uint8 {
	size, pixelCount := g.imageSize, g.imageSize*g.imageSize
	detector := detectorPool.Get().(*outline.Detector)
	defer detectorPool.Put(detector)
	r, analysis, blend, sketches := newRenderer(size), newGeometry(size), nn.NewPlane(size), make([]uint8, len(photos))
	styles := make([]*style, len(g.styles))
	for i, s := range g.styles {
		styles[i] = s.createCopy(size)
	}
	for first, count := 0, len(photos)/pixelCount; first < count; first += nn.BatchSize {
		var images [nn.BatchSize][]uint8
		var seeds [nn.BatchSize]uint64
		for image := range images { // The last photo pads the last batch.
			images[image] = photos[min(first+image, count-1)*pixelCount:][:pixelCount]
			seeds[image] = rand.NewPCG(seed, uint64(crc32.ChecksumIEEE(images[image]))).Uint64()
		}
		analysis.setPhotos(&images, detector)
		r.setBatch(analysis, &seeds)
		blend.Clear()
		for i, s := range styles {
			r.runForward(s)
			blend.SetWeightedSum(blend, 1, r.output, weights[i])
		}
		for image := range min(nn.BatchSize, count-first) {
			blend.ReadImage(sketches[(first+image)*pixelCount:], image)
		}
	}
	return sketches
}
