package layout

import "math"

// FeatureCount is the number of values that ComputeFeatures writes.
const FeatureCount = 32

const (
	// RegionCount regions divide the bounding box and its margin.
	RegionCount     = regionSideCount * regionSideCount
	regionSideCount = 6
	// valueGain is the factor of a plane's value in its first feature.
	valueGain = 3
)

// featureTable holds the features of each byte of each plane: the value, and its sine and cosine in several octaves.
var featureTable = func() (features [PlaneCount][256][]float32) {
	periodCounts := [PlaneCount][]float64{BoxX: {1, 2, 4}, BoxY: {1.5, 3, 6}, RowX: {1, 2, 4}, PartX: {1, 2}, Depth: {2, 4}}
	for index, counts := range periodCounts {
		for level := range 256 {
			value := float64(level)/128 - 1
			features[index][level] = []float32{float32(valueGain * value)}
			for _, count := range counts {
				sine, cosine := math.Sincos(math.Pi * count * value)
				features[index][level] = append(features[index][level], float32(sine), float32(cosine))
			}
		}
	}
	return features
}()

// ComputeFeatures writes a network's input for the planes of one pixel. From the planes alone, a small network cannot form a
// mark with sharp edges, such as a pocket.
func ComputeFeatures(features []float32, planes [PlaneCount]uint8) {
	for index, level := range planes {
		features = features[copy(features, featureTable[index][level]):]
	}
}

// GetRegion returns the index of the region of a pixel with the given features.
func GetRegion(features []float32) int {
	locateValue := func(feature float32) int { return int((feature/valueGain + 1) / 2 * regionSideCount) }
	return locateValue(features[len(featureTable[BoxX][0])])*regionSideCount + locateValue(features[0])
}
