package retired

import (
	"math/cmplx"

	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

// waveShiftRange is the range of an image's offset into the table, in frame units: a multiple of the common hatch periods.
const waveShiftRange = 12

// waveTable holds a sum of waves on a square that is larger than an image. Each image takes a crop of it.
type waveTable struct {
	imageSize         int
	values, gradients []float32
	coordinates       []float32 // Of each row and column, in frame units from the center.
	columns, rows     exponentials
}

// exponentials holds exp(i·frequency·coordinate) for each coordinate.
type exponentials struct{ cosines, sines []float32 }

func newWaveTable(imageSize int) *waveTable {
	width := imageSize + waveShiftRange*imageSize/frameUnits
	t := &waveTable{
		imageSize: imageSize, values: make([]float32, width*width), gradients: make([]float32, width*width),
		columns: exponentials{make([]float32, width), make([]float32, width)}, rows: exponentials{make([]float32, width), make([]float32, width)},
	}
	for i := range width {
		t.coordinates = append(t.coordinates, getPixelCenter(i-width/2, imageSize)-0.5)
	}
	return t
}

func (e exponentials) setFrequency(frequency float64, coordinates []float32) {
	value, step := cmplx.Rect(1, frequency*float64(coordinates[0])), cmplx.Rect(1, frequency*float64(coordinates[1]-coordinates[0]))
	for i := range coordinates {
		e.cosines[i], e.sines[i], value = float32(real(value)), float32(imag(value)), value*step
	}
}

// selectWave sets columns and rows and returns the wave's weights, or false for a removed wave.
func (t *waveTable) selectWave(w *waves, wave int) (cosineWeight, sineWeight float32, isActive bool) {
	weight := w.getWeight(wave)
	if weight == 0 {
		return 0, 0, false
	}
	x, y := w.getFrequency(wave)
	t.columns.setFrequency(x, t.coordinates)
	t.rows.setFrequency(y, t.coordinates)
	return float32(real(weight)), float32(imag(weight)), true
}

// setWaves sets values to the bias plus the sum over waves of cosineWeight·cos(angle) + sineWeight·sin(angle).
func (t *waveTable) setWaves(w *waves) {
	for i := range t.values {
		t.values[i] = w.bias.Values[0]
	}
	width := len(t.coordinates)
	for wave := range w.getCount() {
		cosineWeight, sineWeight, isActive := t.selectWave(w, wave)
		if !isActive {
			continue
		}
		for y, rowCosine := range t.rows.cosines {
			cosineFactor, sineFactor := cosineWeight*rowCosine+sineWeight*t.rows.sines[y], sineWeight*rowCosine-cosineWeight*t.rows.sines[y]
			row, cosines, sines := t.values[y*width:][:width], t.columns.cosines[:width], t.columns.sines[:width]
			for x := range row {
				row[x] += cosineFactor*cosines[x] + sineFactor*sines[x]
			}
		}
	}
}

// runBackward adds to the gradients of the waves and clears gradients.
func (t *waveTable) runBackward(w *waves) {
	var biasGradient float32
	for _, gradient := range t.gradients {
		biasGradient += gradient
	}
	w.bias.Gradients[0] += biasGradient
	width := len(t.coordinates)
	for wave := range w.getCount() {
		cosineWeight, sineWeight, isActive := t.selectWave(w, wave)
		if !isActive {
			continue
		}
		var sum, momentX, momentY complex64 // Sums of gradient·exp(i·angle), the moments also weighted by a coordinate.
		for y, rowCosine := range t.rows.cosines {
			var cosineSum, sineSum, cosineMoment, sineMoment float32
			cosines, sines, coordinates := t.columns.cosines[:width], t.columns.sines[:width], t.coordinates[:width]
			for x, gradient := range t.gradients[y*width:][:width] {
				cosine, sine := gradient*cosines[x], gradient*sines[x]
				cosineSum, sineSum = cosineSum+cosine, sineSum+sine
				cosineMoment, sineMoment = cosineMoment+cosine*coordinates[x], sineMoment+sine*coordinates[x]
			}
			rotation := complex(rowCosine, t.rows.sines[y])
			rowSum := rotation * complex(cosineSum, sineSum)
			sum, momentX, momentY = sum+rowSum, momentX+rotation*complex(cosineMoment, sineMoment), momentY+rowSum*complex(coordinates[y], 0)
		}
		w.weights.Gradients[2*wave] += real(sum)
		w.weights.Gradients[2*wave+1] += imag(sum)
		w.frequencies.Gradients[2*wave] += sineWeight*real(momentX) - cosineWeight*imag(momentX)
		w.frequencies.Gradients[2*wave+1] += sineWeight*real(momentY) - cosineWeight*imag(momentY)
	}
	clear(t.gradients)
}

// getCrops selects each image's square of array, which is values or gradients. Offsets are whole frame units.
func (t *waveTable) getCrops(array []float32, seeds *[nn.BatchSize]uint64) nn.Crops {
	crops := nn.Crops{RowStride: len(t.coordinates)}
	for image, seed := range seeds {
		offset := int(seed%waveShiftRange)*crops.RowStride + int(seed/waveShiftRange%waveShiftRange)
		crops.Values[image] = array[offset*t.imageSize/frameUnits:]
	}
	return crops
}
