package gan

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// findLattice returns the noise plane of a color style with checks or dots, with an RMS of 1, or false for any other style.
func (w *workspace) findLattice(d *network.Deposit, samples *sampleSet) (plane.Plane, bool) {
	const garmentCount = 3
	if !w.isColor() {
		return plane.Plane{}, false
	}
	lattice, isFound := d.Spectrum.FindLattice()
	if !isFound {
		return plane.Plane{}, false
	}
	sign := w.selectLatticeSign(lattice, w.computeInteriorEmbedding(samples, d.Discriminator, garmentCount))
	nn.CombineValues(lattice.Values, lattice.Values, sign/(computeRMS(lattice.Values)+1e-9), lattice.Values, 0)
	return lattice, true
}

// selectLatticeSign returns 1 for dark marks and -1 for light ones, whose spectra are equal. It compares the tone channels of both
// with those of expected, the mean embedding inside the garments.
func (w *workspace) selectLatticeSign(lattice plane.Plane, expected []float32) float32 {
	meanInk := expected[0] / toneGain
	measureError := func(sign float32) float64 {
		scale := sign * float32(math.Sqrt(float64(meanInk)))
		ink := lattice.MapValues(func(value float32) float32 { return plane.Clamp(meanInk+scale*value, 0, 1) })
		return sumSquares(w.subtractMeanEmbedding(ink, expected)[:network.ToneChannelCount])
	}
	if measureError(-1) < measureError(1) {
		return -1
	}
	return 1
}
