package network

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// projectionScale maps the projection's activations of unit scale to the range of an embedding.
const projectionScale = 0.2

// Discriminator judges a sketch of a photo in two ways. The logit of its distance branch is minus the squared distance
// between the embeddings of the two images. Its critic judges the strokes of each patch.
type Discriminator struct {
	body       unet
	projection nn.Layer
	// LogVariance is the logarithm of the expected squared distance of a real pair, which is large in a style with random strokes.
	LogVariance *nn.Parameter
	Critic      *Critic
}

// NewDiscriminator returns a discriminator of zeros whose photo side has the given architecture.
func NewDiscriminator(architecture Architecture) *Discriminator {
	body := newUNet("photo", architecture)
	for index, layer := range body.layers {
		body.layers[index] = layer.WithModulation(layer.Kernel.Name[:len(layer.Kernel.Name)-len(".weight")])
	}
	return &Discriminator{
		body: body, projection: nn.NewLayer("photo.projection", 3, body.getFeatureCount(), EmbeddingSize),
		Critic:      NewCritic(architecture.ChannelCount),
		LogVariance: nn.NewParameter("photo.log_variance", nn.NewShape(1, 1, 1, 1)),
	}
}

// ListPhotoTrunk returns the averaged weights of the distance branch.
func (d *Discriminator) ListPhotoTrunk() (parameters nn.Parameters) {
	for _, layer := range d.body.layers {
		parameters = append(parameters, layer.Kernel)
	}
	return parameters
}

// ListPhotoHead returns a member's own weights of the distance branch: a gain and a shift for each channel, and the projection.
func (d *Discriminator) ListPhotoHead() (parameters nn.Parameters) {
	for _, layer := range d.body.layers {
		parameters = append(parameters, layer.Gain, layer.Shift)
	}
	return append(parameters, d.projection.Kernel, d.projection.Bias, d.LogVariance)
}

// ListTrunk returns the weights that the coordinator averages, in manifest order.
func (d *Discriminator) ListTrunk() nn.Parameters {
	return slices.Concat(d.ListPhotoTrunk(), d.Critic.ListTrunk())
}

// ListHead returns a member's own weights, in manifest order.
func (d *Discriminator) ListHead() nn.Parameters {
	return slices.Concat(d.ListPhotoHead(), d.Critic.ListHead())
}

// InitializeTrunk sets the public initial trunk.
func (d *Discriminator) InitializeTrunk() {
	InitializeKernels(d.ListTrunk(), rand.New(rand.NewPCG(1, 2)))
}

// InitializePhotoHead sets small random weights.
func (d *Discriminator) InitializePhotoHead(random *rand.Rand) {
	for _, parameter := range d.ListPhotoHead() {
		fillUniform(parameter.Values, 0.1, random)
	}
}

// EmbedPhotos returns one embedding per 2×2 pixels of prepared photos.
func (d *Discriminator) EmbedPhotos(tape *nn.Tape, photos *nn.Tensor) *nn.Tensor {
	return d.EmbedEncoded(tape, d.EncodePhotos(tape, photos))
}

// EncodePhotos returns the features of the U-Net's encoder, which a generator shares after Generator.StartFrom.
func (d *Discriminator) EncodePhotos(tape *nn.Tape, photos *nn.Tensor) *nn.Tensor {
	return d.body.applyEncoder(tape, photos, skipLayer)
}

// EmbedEncoded is EmbedPhotos for a result of EncodePhotos.
func (d *Discriminator) EmbedEncoded(tape *nn.Tape, encoded *nn.Tensor) *nn.Tensor {
	return d.projectFeatures(tape, d.body.applyDecoder(tape, encoded, skipLayer))
}

func (d *Discriminator) projectFeatures(tape *nn.Tape, features *nn.Tensor) *nn.Tensor {
	// A sketch's embedding is never negative, and exactly 0 on blank paper.
	const maxValue = 4
	return tape.Clamp(tape.ApplyAffine(tape.ApplyLayer(features, d.projection, 1), projectionScale, 0), 0, maxValue)
}

// GetVariance returns the expected squared distance of a real pair.
func (d *Discriminator) GetVariance() float32 {
	const typicalVariance = 0.05
	return typicalVariance * float32(math.Exp(float64(d.LogVariance.Values[0])))
}

// Critic is a patch discriminator with a receptive field of 16×16 pixels.
type Critic struct {
	sketch, condition, down, block, logit nn.Layer
}

// NewCritic returns a critic of zeros for prepared photos of channelCount channels.
func NewCritic(channelCount int) *Critic {
	const width = 16
	return &Critic{
		sketch: nn.NewLayer("critic.sketch", 4, 1, width), condition: nn.NewLayer("critic.condition", 2, channelCount, width),
		down: nn.NewLayer("critic.down", 3, width, width), block: nn.NewLayer("critic.block", 3, width, width),
		logit: nn.NewLayer("critic.logit", 1, width, 1),
	}
}

// ListTrunk returns the critic's averaged weights.
func (c *Critic) ListTrunk() nn.Parameters { return nn.Parameters{c.sketch.Kernel} }

// ListHead returns a member's own weights of the critic.
func (c *Critic) ListHead() nn.Parameters {
	return append(listWeights(c.condition, c.down, c.block, c.logit), c.sketch.Bias)
}

// ListParameters returns all weights.
func (c *Critic) ListParameters() nn.Parameters { return slices.Concat(c.ListTrunk(), c.ListHead()) }

// ComputeLogits returns one logit per 4×4 pixels of sketches, which is positive where they look real for photos.
func (c *Critic) ComputeLogits(tape *nn.Tape, sketches, photos *nn.Tensor) *nn.Tensor {
	return c.ComputeLogitsOfEncoded(tape, sketches, c.EncodePhotos(tape, photos))
}

// EncodePhotos returns the critic's features of photos.
func (c *Critic) EncodePhotos(tape *nn.Tape, photos *nn.Tensor) *nn.Tensor {
	return tape.ApplyLayer(photos, c.condition, 2)
}

// ComputeLogitsOfEncoded is ComputeLogits for a result of EncodePhotos.
func (c *Critic) ComputeLogitsOfEncoded(tape *nn.Tape, sketches, encoded *nn.Tensor) *nn.Tensor {
	features := tape.ApplyLeakyReLUInPlace(tape.Combine(tape.ApplyLayer(sketches, c.sketch, 2), 2, encoded, 0.5), leakySlope)
	features = applyActivated(tape, features, c.down, 2)
	return tape.ApplyLayer(tape.ApplyResidualLayer(features, c.block, leakySlope, 0.7), c.logit, 1)
}
