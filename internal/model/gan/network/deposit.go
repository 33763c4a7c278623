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

// NewEmptyDeposit is NewDeposit with a trunk of zeros.
func NewEmptyDeposit(architecture Architecture, planeSize int) *Deposit {
	return &Deposit{Discriminator: NewDiscriminator(architecture), Spectrum: NewSpectrum(planeSize)}
}

// NewDeposit returns the public initial trunk with a head of zeros. planeSize is the period of the generators' noise planes.
func NewDeposit(architecture Architecture, planeSize int) *Deposit {
	d := NewEmptyDeposit(architecture, planeSize)
	InitializeKernels(d.ListTrunk(), rand.New(rand.NewPCG(1, 2)))
	return d
}

// InitializeHead sets random weights.
func (d *Deposit) InitializeHead(random *rand.Rand) {
	d.InitializePhotoHead(random)
	InitializeKernels(slices.Concat(d.ListPointwiseKernels(), d.Critic.ListParameters()), random)
}

// CopyFeatures follows InitializeHead, and copies the U-Net of source. The projection and the critic stay random.
func (d *Deposit) CopyFeatures(source *Deposit) {
	listFeatureWeights := func(deposit *Deposit) nn.Parameters {
		parameters := slices.Concat(deposit.ListPhotoTrunk(), deposit.body.position)
		for _, layer := range deposit.body.layers {
			parameters = append(parameters, layer.Gain, layer.Shift)
		}
		return parameters
	}
	destinations := listFeatureWeights(d)
	for index, parameter := range listFeatureWeights(source) {
		copy(destinations[index].Values, parameter.Values)
	}
}

// ListPositionKernels returns the last of ListPointwiseKernels in an architecture with a layout, and otherwise nothing.
func (d *Deposit) ListPositionKernels() nn.Parameters { return d.body.position }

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

// SampleLayers returns the targets of FitHead: the outputs of each layer for photos. They are the same in every mix.
func (d *Deposit) SampleLayers(tape *nn.Tape, photos *nn.Tensor) (samples []nn.LayerSample) {
	folded := NewEmptyDeposit(d.body.architecture, d.Spectrum.size).listLayers()
	d.visitLayers(tape, photos, func(index int, input *nn.Tensor) {
		d.listLayers()[index].FoldModulation(folded[index])
		stride, pixelStep := d.body.getStride(index), 3
		if input.Width/stride < photos.Width/2 { // A coarse layer has few pixels, and no upsampled input.
			pixelStep = 2
		}
		samples = append(samples, tape.SampleLayer(folded[index], input, stride, pixelStep))
	})
	return samples
}

// FitHead returns a discriminator on the trunk of averaged that judges sketches of photos as d does. samples is the result of
// SampleLayers for photos. encoded and embeddings are the results of its EncodePhotos and EmbedPhotos.
//
// In the result, each layer is a pointwise combination of its input and of the responses of two sets of spatial filters: the
// initial kernel and its averaged delta. One least-squares fit per layer finds that combination, and also corrects the error of
// the earlier layers. The trunk of d gives only the targets.
func (d *Deposit) FitHead(
	tape *nn.Tape, averaged *Deposit, photos *nn.Tensor, samples []nn.LayerSample,
) (fitted *Deposit, encoded, embeddings *nn.Tensor) {
	fitted = NewDeposit(d.body.architecture, d.Spectrum.size)
	fitted.Critic, fitted.LogVariance, fitted.Spectrum, fitted.body.position = d.Critic, d.LogVariance, d.Spectrum, d.body.position
	features := fitted.visitLayers(tape, photos, func(index int, input *nn.Tensor) {
		if index == d.body.countEncoderLayers() {
			encoded = input
		}
		source, layer := d.listLayers()[index], fitted.listLayers()[index]
		basis := newCenterTaps(tape, source.Kernel.Shape)
		if index == len(d.body.layers) {
			basis = tape.ConcatenateChannels(basis, &source.Kernel.Tensor) // The projection is in the head.
		} else if initial := &layer.Kernel.Tensor; !isPointwise(source.Kernel) {
			delta := tape.Combine(&averaged.body.layers[index].Kernel.Tensor, 1, initial, -1)
			basis = tape.ConcatenateChannels(basis, tape.ConcatenateChannels(initial, delta))
		}
		source.FoldModulation(layer)
		tape.RefitLayer(layer, basis, samples[index], input)
	})
	return fitted, encoded, fitted.projectFeatures(tape, features)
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
