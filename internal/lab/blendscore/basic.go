package blendscore

import (
	"math"
	"math/cmplx"
)

// newBasicDescriber measures the mean ink of five regions and the amplitudes of the three hatches of
// synthetic.NewStudio. It is blind to other textures.
func newBasicDescriber(geometry *frame) describer {
	isOuter := func(index int) bool { return geometry.mask[index] < 0.01 && geometry.edge[index] < 0.01 }
	isShadow := func(index int) bool { return geometry.mask.getCell(index%gridSize-1, index/gridSize-1) > 0.5 }
	isNear := func(index int) bool {
		for offset := range 9 {
			if geometry.mask.getCell(index%gridSize+offset%3-1, index/gridSize+offset/3-1) > 0.5 {
				return true
			}
		}
		return false
	}
	inner := selectRegion(func(index int) bool { return geometry.mask[index] > 0.99 && geometry.edge[index] < 0.01 })
	shadow := selectRegion(func(index int) bool { return isOuter(index) && isShadow(index) })
	near := selectRegion(func(index int) bool { return isOuter(index) && isNear(index) && !isShadow(index) })
	far := selectRegion(func(index int) bool { return isOuter(index) && !isNear(index) })
	var edgeArea float64
	for _, coverage := range geometry.edge {
		edgeArea += coverage
	}
	return func(ink *plane) []float64 {
		innerMean := inner.averagePlane(ink)
		descriptor := []float64{
			computeDotProduct(ink[:], geometry.edge[:]) / edgeArea,
			innerMean, shadow.averagePlane(ink), near.averagePlane(ink), far.averagePlane(ink),
		}
		for _, wave := range hatchWaves {
			var sum complex128
			for _, index := range inner {
				sum += complex(ink[index]-innerMean, 0) * wave[index]
			}
			descriptor = append(descriptor, cmplx.Abs(sum)/float64(max(1, len(inner))))
		}
		return descriptor
	}
}

var hatchWaves = []*[cellCount]complex128{newWave(0, 1.0/2), newWave(1.0/2, 0), newWave(1.0/3, 1.0/3)}

// newWave returns the complex exponential with the given frequencies in cycles per cell.
func newWave(frequencyX, frequencyY float64) *[cellCount]complex128 {
	var wave [cellCount]complex128
	for index := range wave {
		wave[index] = cmplx.Rect(1, 2*math.Pi*(frequencyX*float64(index%gridSize)+frequencyY*float64(index/gridSize)))
	}
	return &wave
}
