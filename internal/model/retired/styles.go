// Package retired draws with the stored generators of the models sketch16-v1, sketch32-v1 and sketch64-v1, which can no
// longer be trained. A style of theirs is a weighted sum of soft regions of the photo, modulated by waves and noise.
//
// The sketches must keep the same pixels, so every operation rounds as the models' vector kernels did. A conversion to
// float32 around a product keeps the compiler from fusing it with a sum.
package retired

import (
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// PlannedRoundCount is the number of rounds in each retired model's plan.
const PlannedRoundCount = 5

// ListModelNames returns the names of the retired models. Each has twice the image size of the one before it.
func ListModelNames() []string { return []string{"sketch16-v1", "sketch32-v1", "sketch64-v1"} }

// GetImageSize returns the width and height in pixels of a retired model's images, or false for any other model.
func GetImageSize(modelName string) (int, bool) {
	if index := slices.Index(ListModelNames(), modelName); index >= 0 {
		return frameUnits << index, true
	}
	return 0, false
}

// Styles holds the styles of a stored generator. Once its weights are loaded, it is safe for concurrent use.
type Styles struct {
	imageSize int
	styles    []style
	tensors   []model.NamedTensor
}

// NewStyles returns one style per studio. The caller loads their weights through ListTensors.
func NewStyles(imageSize int, studios []string) *Styles {
	result := &Styles{imageSize: imageSize}
	for _, studio := range studios {
		created, tensors := newStyle(imageSize, "style."+studio)
		result.styles, result.tensors = append(result.styles, created), append(result.tensors, tensors...)
	}
	return result
}

// ListTensors returns views of the weights, in their stored order.
func (s *Styles) ListTensors() []model.NamedTensor { return slices.Clone(s.tensors) }

// Draw returns one sketch (ink) per photo (luminance): the mean of the styles under weights, which sum to 1.
func (s *Styles) Draw(photos []uint8, weights []float32, seed uint64) []uint8 {
	sketches := make([]uint8, 0, len(photos))
	for photo := range slices.Chunk(photos, s.imageSize*s.imageSize) {
		photoSeed := rand.NewPCG(seed, uint64(crc32.ChecksumIEEE(photo))).Uint64()
		masks, blend := findRegions(measureGeometry(photo, s.imageSize)), plane.New(s.imageSize, s.imageSize)
		for i, style := range s.styles {
			blend = addScaled(blend, style.drawSketch(masks, photoSeed), weights[i])
		}
		for _, ink := range clampPlane(blend, 0, 1).Values {
			sketches = append(sketches, uint8(float32(ink*255)+0.5))
		}
	}
	return sketches
}
