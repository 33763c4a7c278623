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
	return func(drawn sketch) []float64 {
		ink := drawn.cells
		innerMean := inner.averagePlane(ink)
		descriptor := []float64{
			computeDotProduct(ink[:], geometry.edge[:]) / edgeArea,
			innerMean, shadow.averagePlane(ink), near.averagePlane(ink), far.averagePlane(ink),
		}
		for _, cycles := range [][2]float64{{0, 1.0 / 2}, {1.0 / 2, 0}, {1.0 / 3, 1.0 / 3}} {
			descriptor = append(descriptor, measureAmplitude(drawn, inner, innerMean, cycles[0], cycles[1]))
		}
		return descriptor
	}
}

// measureAmplitude returns that of the wave with the given cycles per cell. It reads the pixels, because a hatch with a period
// of 2 cells vanishes from the cells of a larger image when it is half a cell off.
func measureAmplitude(drawn sketch, cells region, mean, cyclesX, cyclesY float64) float64 {
	factor := drawn.size / gridSize
	columns, rows := make([]complex128, drawn.size), make([]complex128, drawn.size)
	for i := range columns {
		angle := 2 * math.Pi * float64(i) / float64(factor)
		columns[i], rows[i] = cmplx.Rect(1, cyclesX*angle), cmplx.Rect(1, cyclesY*angle)
	}
	var sum complex128
	for _, cell := range cells {
		for offset := range factor * factor {
			x, y := cell%gridSize*factor+offset%factor, cell/gridSize*factor+offset/factor
			sum += complex(float64(drawn.pixels[y*drawn.size+x])/255-mean, 0) * columns[x] * rows[y]
		}
	}
	return cmplx.Abs(sum) / float64(max(1, len(cells))*factor*factor)
}
