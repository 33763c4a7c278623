package finder

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// minColorVariance is added to the backdrop's variance on each CIELAB axis, so that a plain backdrop tolerates 2 units of noise.
const minColorVariance = 4

// borderWidth is the number of outermost pixels whose colors are taken as the backdrop's.
const borderWidth = 3

// lookUpSize is the number of intervals of the tables that replace the powers of the CIELAB conversion.
const lookUpSize = 1024

var (
	linearLight = buildTable(func(value float64) float64 {
		if value <= 0.04045 {
			return value / 12.92
		}
		return math.Pow((value+0.055)/1.055, 2.4)
	})
	perceivedLight = buildTable(func(value float64) float64 {
		if value <= 0.008856 {
			return 7.787*value + 16.0/116
		}
		return math.Cbrt(value)
	})
)

type table [lookUpSize + 2]float32

func buildTable(function func(float64) float64) *table {
	var values table
	for index := range values {
		values[index] = float32(function(float64(index) / lookUpSize))
	}
	return &values
}

func (t *table) interpolateValue(argument float32) float32 {
	position := plane.Clamp(argument, 0, 1) * lookUpSize
	index := int(position)
	return t[index] + (position-float32(index))*(t[index+1]-t[index])
}

// ConvertToLab converts sRGB planes to CIELAB under D65.
func ConvertToLab(photo []plane.Plane) []plane.Plane {
	lab := plane.MapChannels(photo, func(channel plane.Plane) plane.Plane { return plane.New(channel.Width, channel.Height) })
	for index := range photo[0].Values {
		red, green := linearLight.interpolateValue(photo[0].Values[index]), linearLight.interpolateValue(photo[1].Values[index])
		blue := linearLight.interpolateValue(photo[2].Values[index])
		x := perceivedLight.interpolateValue(0.4340*red + 0.3762*green + 0.1898*blue)
		y := perceivedLight.interpolateValue(0.2127*red + 0.7151*green + 0.0722*blue)
		z := perceivedLight.interpolateValue(0.0178*red + 0.1095*green + 0.8727*blue)
		lab[0].Values[index], lab[1].Values[index], lab[2].Values[index] = 116*y-16, 500*(x-y), 200*(y-z)
	}
	return lab
}

// CompareWithBackdrop fits a Gaussian to the CIELAB colors of the RGB photo under the mask border. It returns each pixel's
// offsets from the median of those colors, and its Mahalanobis distance.
func CompareWithBackdrop(photo []plane.Plane, border plane.Plane) (offsets []plane.Plane, distances plane.Plane) {
	offsets = ConvertToLab(photo)
	var samples [3][]float32
	for channel, image := range offsets {
		for index, value := range image.Values {
			if border.Values[index] > 0 {
				samples[channel] = append(samples[channel], value)
			}
		}
		median := plane.ComputeQuantile(samples[channel], 0.5)
		for index := range image.Values {
			image.Values[index] -= median
		}
	}
	factor := factorCovariance(samples)
	distances = plane.New(border.Width, border.Height)
	for index := range distances.Values {
		first := float64(offsets[0].Values[index]) / factor[0][0]
		second := (float64(offsets[1].Values[index]) - factor[1][0]*first) / factor[1][1]
		third := (float64(offsets[2].Values[index]) - factor[2][0]*first - factor[2][1]*second) / factor[2][2]
		distances.Values[index] = float32(math.Sqrt(first*first + second*second + third*third))
	}
	return offsets, distances
}

// factorCovariance returns the lower Cholesky factor of the covariance of samples plus minColorVariance.
func factorCovariance(samples [3][]float32) (factor [3][3]float64) {
	count := float64(max(1, len(samples[0])))
	for row := range factor {
		for column := range row + 1 {
			var rowSum, columnSum, productSum float64
			for index, value := range samples[row] {
				other := float64(samples[column][index])
				rowSum, columnSum, productSum = rowSum+float64(value), columnSum+other, productSum+float64(value)*other
			}
			entry := (productSum - rowSum*columnSum/count) / count
			for earlier := range column {
				entry -= factor[row][earlier] * factor[column][earlier]
			}
			if row == column {
				factor[row][row] = math.Sqrt(entry + minColorVariance)
			} else {
				factor[row][column] = entry / factor[column][column]
			}
		}
	}
	return factor
}

// selectBorder returns the mask of the outermost pixels of a square photo, without the bars that padded it to a square.
func selectBorder(photo []plane.Plane) plane.Plane {
	size := photo[0].Width
	paddingX, paddingY := size/3, size/3
	for _, channel := range photo {
		for y := range size {
			for x, value := range channel.GetRow(y) {
				if value != channel.Values[0] {
					paddingX, paddingY = min(paddingX, x, size-1-x), min(paddingY, y, size-1-y)
				}
			}
		}
	}
	if paddingX > 0 && paddingY > 0 { // Padding has one axis: this is a plain backdrop.
		paddingX, paddingY = 0, 0
	}
	return plane.Generate(size, size, func(x, y int) float32 {
		depth := min(min(x, size-1-x)-paddingX, min(y, size-1-y)-paddingY)
		return plane.ConvertBool(depth >= 0 && depth < borderWidth)
	})
}
