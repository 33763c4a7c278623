package retired

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

const (
	// momentCount is the number of moments of a layer in one region: each channel's mean and standard deviation.
	momentCount = 2 * trunkWidth
	minArea     = 1e-3 // Bounds a divisor that is 0 when a region is empty in every image.
	// varianceFloor keeps the gradient of a deviation finite on blank paper.
	varianceFloor = 1e-4
	// halfEvidenceArea is the mean area per image, in square frame units, of a region whose evidence is 0.5.
	halfEvidenceArea = 8
)

// statistics accumulates the features of one layer. sums, moments and gradients have the shape [2][channel][region].
type statistics struct {
	// areas are those of the regions, and totalArea that of all images, in pixels.
	areas     []float32
	totalArea float32
	// sums holds the sums of each feature and of its square.
	sums []float32
	// moments holds the means and standard deviations, and gradients is set by a loss to their gradients. The lanes of
	// their vectors are regions.
	moments, gradients []nn.Vector
}

func newStatistics(layer trunkLayer) *statistics {
	length := momentCount * layer.regionCount
	return &statistics{
		areas: make([]float32, layer.regionCount), sums: make([]float32, length),
		moments: make([]nn.Vector, length/nn.BatchSize), gradients: make([]nn.Vector, length/nn.BatchSize),
	}
}

func (s *statistics) clearSums() {
	clear(s.sums)
	clear(s.areas)
	s.totalArea = 0
}

func (s *statistics) addAreas(r *pooledRegions, size int) {
	addScaled(s.areas, r.areas[:len(s.areas)], 1)
	s.totalArea += float32(nn.BatchSize * size * size)
}

// getEvidence returns 0 for an empty region, and approaches 1 for a large one.
func (s *statistics) getEvidence(region int) float32 {
	return s.areas[region] / (s.areas[region] + s.totalArea*halfEvidenceArea/(frameUnits*frameUnits))
}

// computeMoments sets moments from sums.
func (s *statistics) computeMoments() {
	moments, half := nn.Flatten(s.moments), len(s.sums)/2
	for region, area := range s.areas {
		inverseArea := 1 / max(area, minArea)
		for i := region; i < half; i += len(s.areas) {
			mean := s.sums[i] * inverseArea
			variance := math.Abs(float64(s.sums[half+i]*inverseArea - mean*mean)) // Only rounding makes it negative.
			moments[i], moments[half+i] = mean, float32(math.Sqrt(variance+varianceFloor))
		}
	}
}

// convertGradients replaces the gradients of moments by those of sums, and returns them.
func (s *statistics) convertGradients() []float32 {
	moments, gradients, half := nn.Flatten(s.moments), nn.Flatten(s.gradients), len(s.sums)/2
	for region, area := range s.areas {
		inverseArea := 1 / max(area, minArea)
		for i := region; i < half; i += len(s.areas) {
			varianceGradient := gradients[half+i] / (2 * moments[half+i])
			gradients[i], gradients[half+i] = (gradients[i]-2*moments[i]*varianceGradient)*inverseArea, varianceGradient*inverseArea
		}
	}
	return gradients
}
