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

// maxPlaneFeatureCount is that of the first plane. The compiler copies a constant length without a call.
const maxPlaneFeatureCount = 7

// featureTable holds the features of each byte of each plane: the value, and its sine and cosine in several octaves, after
// a padding. featureOffsets holds the index of each plane's first feature.
var featureTable, featureOffsets = func() (table [PlaneCount][256][maxPlaneFeatureCount]float32, offsets [PlaneCount + 1]int) {
	periodCounts := [PlaneCount][]float64{BoxX: {1, 2, 4}, BoxY: {1.5, 3, 6}, RowX: {1, 2, 4}, PartX: {1, 2}, Depth: {2, 4}}
	for index, counts := range periodCounts {
		offsets[index+1] = offsets[index] + 1 + 2*len(counts)
		for level := range 256 {
			value, features := float64(level)/128-1, table[index][level][maxPlaneFeatureCount-1-2*len(counts):]
			features[0] = float32(valueGain * value)
			for octave, count := range counts {
				sine, cosine := math.Sincos(math.Pi * count * value)
				features[1+2*octave], features[2+2*octave] = float32(sine), float32(cosine)
			}
		}
	}
	return table, offsets
}()

// ComputeFeatures writes a network's input for the planes of one pixel. From the planes alone, a small network cannot form a
// mark with sharp edges, such as a pocket.
func ComputeFeatures(features []float32, planes [PlaneCount]uint8) {
	for index := PlaneCount - 1; index >= 0; index-- { // Each plane overwrites the padding of the next.
		*(*[maxPlaneFeatureCount]float32)(features[featureOffsets[index+1]-maxPlaneFeatureCount:]) = featureTable[index][planes[index]]
	}
}

// ComputeRowFeatures is ComputeFeatures for as many pixels as fill features. Their planes are stride apart in planes, and hold level/128 - 1.
func ComputeRowFeatures(features, planes []float32, stride int) {
	offsets := featureOffsets
	for pixel := range len(features) / FeatureCount {
		values, result := (*[PlaneCount]float32)(planes[pixel*stride:]), features[pixel*FeatureCount:][:FeatureCount]
		for index := PlaneCount - 1; index >= 0; index-- {
			level := uint8(int32(128*values[index] + 128))
			*(*[maxPlaneFeatureCount]float32)(result[offsets[index+1]-maxPlaneFeatureCount:]) = featureTable[index][level]
		}
	}
}

// GetRegion returns the index of the region of a pixel with the given features.
func GetRegion(features []float32) int { return GetCell(features, regionSideCount) }

// GetCell is GetRegion for sideCount×sideCount regions.
func GetCell(features []float32, sideCount int) int {
	locateValue := func(feature float32) int { return int((feature/valueGain + 1) / 2 * float32(sideCount)) }
	return locateValue(features[featureOffsets[BoxY]])*sideCount + locateValue(features[0])
}
