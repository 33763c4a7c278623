package network

import (
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// Deposit is the discriminator of a model with deposits. Its trunk is the U-Net's spatial kernels. Its head is the pointwise
// layers, the gains and shifts, the projection, the critic and the spectral branch.
type Deposit struct {
	*Discriminator
	Spectrum *Spectrum
}

// NewDeposit returns the public initial trunk with a head of zeros. planeSize is the period of the generators' noise planes.
func NewDeposit(architecture Architecture, planeSize int) *Deposit {
	d := &Deposit{Discriminator: NewDiscriminator(architecture), Spectrum: NewSpectrum(planeSize)}
	InitializeKernels(d.ListTrunk(), rand.New(rand.NewPCG(1, 2)))
	return d
}

// InitializeHead sets random weights.
func (d *Deposit) InitializeHead(random *rand.Rand) {
	d.InitializePhotoHead(random)
	InitializeKernels(slices.Concat(d.ListPointwiseKernels(), d.Critic.ListParameters()), random)
}

func isPointwise(kernel *nn.Parameter) bool { return kernel.Height == 1 }

// ListTrunk returns the weights that the coordinator averages, in manifest order.
func (d *Deposit) ListTrunk() nn.Parameters {
	return slices.DeleteFunc(d.ListPhotoTrunk(), isPointwise)
}

// ListPointwiseKernels returns the kernels of the U-Net that belong to the head.
func (d *Deposit) ListPointwiseKernels() nn.Parameters {
	return append(slices.DeleteFunc(d.ListPhotoTrunk(), func(kernel *nn.Parameter) bool { return !isPointwise(kernel) }), d.body.position...)
}

// ListHead returns a member's own weights, in manifest order.
func (d *Deposit) ListHead() nn.Parameters {
	return slices.Concat(d.ListPointwiseKernels(), d.ListPhotoHead(), d.Critic.ListParameters(), nn.Parameters{d.Spectrum.LogVariances})
}

// visitLayers runs the distance branch up to its projection, whose index follows those of the U-Net's layers. It returns the
// projection's input.
func (d *Discriminator) visitLayers(tape *nn.Tape, photos *nn.Tensor, visitLayer layerVisitor) *nn.Tensor {
	features := d.body.applyDecoder(tape, d.body.applyEncoder(tape, photos, visitLayer), visitLayer)
	visitLayer(len(d.body.layers), features)
	return features
}

func (d *Discriminator) listLayers() []nn.Layer {
	return append(slices.Clone(d.body.layers), d.projection)
}

// FitHead returns a discriminator on the trunk of averaged that judges sketches of photos as d does, and its embeddings of photos.
//
// In the result, each layer is a pointwise combination of its input and of the responses of two sets of spatial filters: the
// initial kernel and its averaged delta. One least-squares fit per layer finds that combination, and also corrects the error of
// the earlier layers. The trunk of d gives only the targets.
func (d *Deposit) FitHead(tape *nn.Tape, averaged *Deposit, photos *nn.Tensor) (fitted *Deposit, embeddings *nn.Tensor) {
	fitted = NewDeposit(d.body.architecture, d.Spectrum.size)
	fitted.Critic, fitted.LogVariance, fitted.Spectrum, fitted.body.position = d.Critic, d.LogVariance, d.Spectrum, d.body.position
	var sourceInputs []*nn.Tensor
	d.visitLayers(tape, photos, func(_ int, input *nn.Tensor) { sourceInputs = append(sourceInputs, input) })
	features := fitted.visitLayers(tape, photos, func(index int, input *nn.Tensor) {
		source, layer := d.listLayers()[index], fitted.listLayers()[index]
		basis := newCenterTaps(tape, source.Kernel.Shape)
		if index == len(d.body.layers) {
			basis = tape.ConcatenateChannels(basis, &source.Kernel.Tensor) // The projection is in the head.
		} else if initial := &layer.Kernel.Tensor; !isPointwise(source.Kernel) {
			delta := tape.Combine(&averaged.body.layers[index].Kernel.Tensor, 1, initial, -1)
			basis = tape.ConcatenateChannels(basis, tape.ConcatenateChannels(initial, delta))
		}
		source.FoldModulation(layer)
		tape.RefitLayer(layer, basis, sourceInputs[index], input, d.body.getStride(index))
	})
	return fitted, fitted.projectFeatures(tape, features)
}

// newCenterTaps returns one filter per input channel of a kernel, which copies that channel. Filters of zeros fill the last vector.
func newCenterTaps(tape *nn.Tape, shape nn.Shape) *nn.Tensor {
	center, inputCount := (shape.Height-1)/2, shape.Width
	taps := tape.NewInput(shape.WithChannels((inputCount + kernel.LaneCount - 1) / kernel.LaneCount * kernel.LaneCount))
	clear(taps.Values)
	for channel := range inputCount {
		taps.Values[taps.GetOffset(center, center, channel)+channel] = 1
	}
	return taps
}
