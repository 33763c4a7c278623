package gan

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// selectorSideCount is the number of a cropSelector's cells on each axis of the garment's bounding box.
const selectorSideCount = 8

// cropSelector prefers the parts of the garment in which a network has large errors. Few uniform crops show a small mark such
// as a pocket, which then stays blurred.
type cropSelector struct {
	// errors holds the running mean of the crops' squared errors by the cell of their centers, or 0 before the first crop.
	errors [selectorSideCount * selectorSideCount]float32
	// cells has one entry for each crop of the current batch.
	cells []int
}

// acceptCrop takes the channels of a prepared photo at the crop's center. A nil selector accepts every crop.
func (s *cropSelector) acceptCrop(center []uint8, random *rand.Rand) bool {
	const exponent, minProbability, cellLevelCount = 1.5, 0.05, 256 / selectorSideCount
	if s == nil {
		return true
	}
	planes := center[finder.ChannelCount:]
	cell := int(planes[layout.BoxY])/cellLevelCount*selectorSideCount + int(planes[layout.BoxX])/cellLevelCount
	if s.errors[cell] > 0 && random.Float64() > max(minProbability, math.Pow(float64(s.errors[cell]/slices.Max(s.errors[:])), exponent)) {
		return false
	}
	s.cells = append(s.cells, cell)
	return true
}

// recordErrors takes the residuals of the crops that were accepted since its previous call.
func (s *cropSelector) recordErrors(residuals *nn.Tensor) {
	const meanRate = 0.08
	length := len(residuals.Values) / residuals.BatchSize
	for image, cell := range s.cells {
		values := residuals.Values[image*length:][:length]
		if squaredError := nn.ComputeDotProduct(values, values); s.errors[cell] == 0 {
			s.errors[cell] = squaredError
		} else {
			s.errors[cell] += meanRate * (squaredError - s.errors[cell])
		}
	}
	s.cells = s.cells[:0]
}
