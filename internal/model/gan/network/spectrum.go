package network

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// minVariance is that of invisible noise, per unit of ink. A weight of 0 stands for it.
const minVariance = 2e-3

// Spectrum is the discriminator's spectral branch: a Gaussian model of the difference between two sketches of one photo, with one
// variance per frequency of a noise plane. It describes random strokes that are longer than the critic's patches, such as a hatch.
type Spectrum struct {
	// LogVariances has a row per vertical frequency, and a column per horizontal one that is not negative.
	LogVariances *nn.Parameter
	size         int
}

// NewSpectrum returns the spectrum of a style without random strokes, for noise planes of size×size pixels.
func NewSpectrum(size int) *Spectrum {
	return &Spectrum{LogVariances: nn.NewParameter("spectrum.log_variance", nn.NewShape(1, 1, size, size/2+1)), size: size}
}

// negateFrequency returns the index of the opposite frequency, which has the same variance.
func negateFrequency(index, size int) int {
	return (size-index/size)%size*size + (size-index%size)%size
}

// Train sets the weights under which the sketches that meter has measured are most likely.
func (s *Spectrum) Train(meter *SpectrumMeter) {
	variances, columnCount := meter.computeVariances(), s.LogVariances.ChannelCount
	for i := range s.LogVariances.Values {
		index := i/columnCount*s.size + i%columnCount
		variance := (variances[index] + variances[negateFrequency(index, s.size)]) / 2
		s.LogVariances.Values[i] = float32(math.Log(float64(variance / minVariance)))
	}
}

// ComputeVariances returns the variance of each of the size×size frequencies.
func (s *Spectrum) ComputeVariances() []float32 {
	const maxLogVariance = 16 // Above that of any sketch. It keeps a corrupt head finite.
	variances, columnCount := nn.NewFloats(s.size*s.size), s.LogVariances.ChannelCount
	for i, weight := range s.LogVariances.Values {
		index := i/columnCount*s.size + i%columnCount
		variances[index] = minVariance * float32(math.Exp(float64(plane.Clamp(weight, 0, maxLogVariance))))
		variances[negateFrequency(index, s.size)] = variances[index]
	}
	return variances
}

func sumValues(values []float32) float32 {
	var sum [1]float32
	nn.AddChannelSums(sum[:], values)
	return sum[0]
}

// SpectrumMeter measures the variances that a Spectrum models. They are per unit of ink, so that they depend little on the size
// of the garments.
type SpectrumMeter struct {
	transform *nn.Hartley
	// coefficients is the transform of the last batch's differences.
	coefficients, squareSums, variances []float32
	inkSum                              float32
}

// NewSpectrumMeter returns a meter for sketches of at most size×size pixels.
func NewSpectrumMeter(size int) *SpectrumMeter {
	return &SpectrumMeter{transform: nn.NewHartley(size), squareSums: nn.NewFloats(size * size), variances: nn.NewFloats(size * size)}
}

// AddSketches multiplies the weight of the earlier batches by decay, and adds two batches of sketches of the same photos.
func (m *SpectrumMeter) AddSketches(first, second *nn.Tensor, decay float32) {
	length, pixelCount := len(m.squareSums), first.Height*first.Width
	m.coefficients = slices.Grow(m.coefficients[:0], first.BatchSize*length)[:first.BatchSize*length]
	m.inkSum = decay*m.inkSum + sumValues(first.Values) + sumValues(second.Values)
	nn.CombineValues(m.squareSums, m.squareSums, decay, m.squareSums, 0)
	for image := range first.BatchSize {
		values := m.coefficients[image*length:][:length]
		nn.CombineValues(values[:pixelCount], first.Values[image*pixelCount:], 1, second.Values[image*pixelCount:], -1)
		m.transform.TransformImage(values, values[:pixelCount])
		kernel.ApplyFlat(kernel.AddProduct, kernel.Constants{}, m.squareSums, values, values)
	}
}

// computeVariances returns a buffer that the next call overwrites.
func (m *SpectrumMeter) computeVariances() []float32 {
	scale := float32(len(m.variances)) / (m.inkSum + 1)
	kernel.ApplyFlat(kernel.Combine, kernel.Constants{scale, 0, minVariance}, m.variances, m.squareSums, m.squareSums)
	return m.variances
}

// AddLoss adds the batches, and a loss that moves the recent variances toward expected: the mean square of the batches'
// difference, in which each frequency has a factor from -weight, if its variance is far too low, to weight.
func (m *SpectrumMeter) AddLoss(tape *nn.Tape, first, second *nn.Tensor, expected []float32, weight float32) {
	const decay, faintVariance = 0.8, 0.1
	m.AddSketches(first, second, decay)
	factors, pixelCount := m.computeVariances(), first.Height*first.Width
	for i, variance := range factors {
		factors[i] = (variance - expected[i]) / (variance + expected[i] + faintVariance)
	}
	scale := 2 * weight / float32(len(first.Values))
	for image := range first.BatchSize {
		values := m.coefficients[image*len(factors):][:len(factors)]
		kernel.ApplyFlat(kernel.Multiply, kernel.Constants{}, values, values, factors)
		m.transform.TransformImage(values[:pixelCount], values)
		nn.AddScaledValues(tape.GetGradients(first)[image*pixelCount:][:pixelCount], values, scale)
		nn.AddScaledValues(tape.GetGradients(second)[image*pixelCount:][:pixelCount], values, -scale)
	}
}

func computeContrast(variances []float32) float64 {
	return math.Sqrt(float64(sumValues(variances)) / float64(len(variances)))
}

// ComputeContrast returns the RMS of the random strokes per root of ink.
func (s *Spectrum) ComputeContrast() float64 { return computeContrast(s.ComputeVariances()) }

// HasRandomStrokes reports whether two sketches of one photo differ visibly.
func (s *Spectrum) HasRandomStrokes() bool {
	// Styles that follow their photos have 0.046 to 0.06. Pencil mostly has 0.07 to 0.08, charcoal 0.12, hatches 0.28 or more, and stipple 0.5.
	const minContrast = 0.065
	return s.ComputeContrast() >= minContrast
}

// MeasurePatternLoss returns the share of the contrast of the random strokes that expected describes, and the sketches lack.
func (m *SpectrumMeter) MeasurePatternLoss(expected []float32) float64 {
	// Lines that only tremble have up to this contrast, in the unit of the root of a variance. Its loss is no fault.
	const faintContrast = 0.15
	contrast := computeContrast(expected)
	return max(0, contrast-computeContrast(m.computeVariances())) / (contrast + faintContrast)
}
