// Package teacher is a style's one-time training on real photos: it finds the garments, registers the sketches onto their
// photos, and trains a private GAN, the teacher, on the result. The teacher's sketches are aligned with their photos, and
// are the only sketches on which an uploaded weight is trained. journal/teacher.md has the measurements behind the constants.
//
// An encoded teacher is, in little-endian order: a version byte, the image size as uint16, every weight as float32, and the
// encoded finder. A teacher of version 2 takes the layout planes, and one of version 1 does not.
package teacher

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

const (
	plainVersion, layoutVersion = 1, 2
	headerLength                = 3
	// sizeStep divides every image and crop size, so that each level of the network has whole pixels.
	sizeStep = 16
	maxSize  = 1024

	blockArea  = unet.BlockSize * unet.BlockSize
	noiseCount = 4
	// The tile is a learned periodic texture, read at a random offset. It carries a hatch's phase across a plain garment.
	tileSize, tileChannelCount = 24, 12
)

// Teacher draws one style. It is immutable and safe for concurrent use.
type Teacher struct {
	Finder *finder.Finder

	size      int
	hasLayout bool
	// isApproximate is the nn.Tape.AllowsApproximation of Draw.
	isApproximate bool
	network       *unet.Network
	tile          *nn.Parameter
	// position maps the features of the layout planes to the network's first layer, if hasLayout is set.
	position nn.Layer
}

// New returns a teacher and a finder of zeros, for a caller that fills their parameters before using them. If hasLayout is
// set, the teacher's prepared photos end with the planes of package layout.
func New(size int, hasLayout bool) (*Teacher, error) {
	if size <= 0 || size > maxSize || size%sizeStep != 0 {
		return nil, fmt.Errorf("teacher's image size is %d; expected a multiple of %d up to %d", size, sizeStep, maxSize)
	}
	t := newTeacher(size, hasLayout)
	t.Finder = configureFinder(finder.New(), hasLayout)
	return t, nil
}

// configureFinder adds the picture search for the -v3 models, which have hasLayout set, so that training and drawing find the same outlines.
func configureFinder(plain *finder.Finder, hasLayout bool) *finder.Finder {
	if hasLayout {
		return plain.WithPictureSearch()
	}
	return plain
}

// newTeacher leaves Finder nil.
func newTeacher(size int, hasLayout bool) *Teacher {
	t := &Teacher{
		size: size, hasLayout: hasLayout,
		network: unet.New("teacher", finder.ChannelCount*blockArea+noiseCount+tileChannelCount, 32, 32, 48, 48),
		tile:    nn.NewParameter("teacher.tile", nn.NewShape(1, tileSize, tileSize, tileChannelCount)),
	}
	if hasLayout {
		t.position = nn.NewLayer("teacher.position", 1, layout.FeatureCount, 32)
	}
	return t
}

func (t *Teacher) getVersion() byte {
	if t.hasLayout {
		return layoutVersion
	}
	return plainVersion
}

// Prepare returns a square RGB photo as Draw takes it.
func (t *Teacher) Prepare(photo []uint8) []uint8 {
	if t.hasLayout {
		return layout.AppendPlanes(t.Finder.Prepare(photo), t.size)
	}
	return t.Finder.Prepare(photo)
}

// ListParameters returns views of all weights but those of the finder.
func (t *Teacher) ListParameters() nn.Parameters {
	parameters := append(slices.Clip(t.network.Parameters), t.tile)
	if t.hasLayout {
		parameters = append(parameters, t.position.Kernel, t.position.Bias)
	}
	return parameters
}

// Approximate returns a teacher with the same weights for training. It draws 37% faster, and its pixels depend on the processor.
func (t *Teacher) Approximate() *Teacher {
	approximate := *t
	approximate.isApproximate = true
	return &approximate
}

// Draw returns the ink for the result of Prepare. seed selects the random texture.
func (t *Teacher) Draw(prepared []uint8, seed uint64) []uint8 {
	return t.drawInputs(seed, func(photo inputs) { photo.loadCrop(prepared, t.size, 0, 0) })
}

// drawInputs is Draw for the photo that loadPhoto sets.
func (t *Teacher) drawInputs(seed uint64, loadPhoto func(inputs)) []uint8 {
	tape := nn.AcquireTape()
	defer nn.ReleaseTape(tape)
	tape.AllowsApproximation = t.isApproximate
	photo := t.newInputs(tape, t.size)
	loadPhoto(photo)
	ink := t.generateSketches(tape, photo, nil, rand.New(rand.NewPCG(seed, 0)))
	return plane.EncodeBytes(plane.Plane{Width: t.size, Height: t.size, Values: ink.Values})
}

// generateSketches reads the tile at one of offsets per photo, or at random ones if offsets is nil.
func (t *Teacher) generateSketches(tape *nn.Tape, crops inputs, offsets []int, random *rand.Rand) *nn.Tensor {
	blocks := tape.MoveSpaceToDepth(crops.photos, unet.BlockSize)
	blocks = tape.ConcatenateChannels(blocks, t.sampleTexture(tape, blocks, offsets, random))
	var positions *nn.Tensor
	if t.hasLayout {
		positions = tape.ApplyLayer(crops.positions, t.position, 1)
	}
	return tape.Clamp(t.network.Apply(tape, blocks, positions), 0, 1)
}

// sampleTexture returns white noise and the tile for each block, multiplied by the garment's mask.
func (t *Teacher) sampleTexture(tape *nn.Tape, blocks *nn.Tensor, offsets []int, random *rand.Rand) *nn.Tensor {
	const channelCount = noiseCount + tileChannelCount
	texture := tape.NewInput(blocks.WithChannels(channelCount))
	for len(offsets) < blocks.BatchSize {
		offsets = append(offsets, random.IntN(tileSize*tileSize))
	}
	visitGarmentBlocks := func(visit func(textureIndex, tileIndex int, mask float32)) {
		for row := range blocks.BatchSize * blocks.Height {
			offset := offsets[row/blocks.Height]
			tileRow := t.tile.GetOffset(0, (row%blocks.Height+offset/tileSize)%tileSize, 0)
			for x := range blocks.Width {
				if pixel := row*blocks.Width + x; blocks.Values[pixel*blocks.ChannelCount] > 0 {
					visit(pixel*channelCount, tileRow+(x+offset)%tileSize*tileChannelCount, blocks.Values[pixel*blocks.ChannelCount])
				}
			}
		}
	}
	clear(texture.Values)
	visitGarmentBlocks(func(textureIndex, tileIndex int, mask float32) {
		addNoise(texture.Values[textureIndex:][:noiseCount], 0.3*mask, random)
		for channel, value := range t.tile.Values[tileIndex:][:tileChannelCount] {
			texture.Values[textureIndex+noiseCount+channel] = mask * value
		}
	})
	return tape.RecordCustom(texture, func() {
		gradients, tileGradients := tape.GetGradients(texture), tape.GetGradients(&t.tile.Tensor)
		visitGarmentBlocks(func(textureIndex, tileIndex int, mask float32) {
			for channel, gradient := range gradients[textureIndex+noiseCount:][:tileChannelCount] {
				tileGradients[tileIndex+channel] += mask * gradient
			}
		})
	}, &t.tile.Tensor)
}

// addNoise adds uniform noise with mean 0 and the given standard deviation. It takes 8 random bits per value.
func addNoise(values []float32, deviation float32, random *rand.Rand) {
	const byteDeviation = 73.9
	var bits uint64
	for index := range values {
		if index%8 == 0 {
			bits = random.Uint64()
		}
		values[index] += (float32(uint8(bits)) - 127.5) * (deviation * (1 / byteDeviation))
		bits >>= 8
	}
}

// Encode returns the bytes that Decode reads.
func (t *Teacher) Encode() []byte {
	header := binary.LittleEndian.AppendUint16([]byte{t.getVersion()}, uint16(t.size))
	return append(appendFloats(header, t.ListParameters().AppendValues(nil)), t.Finder.Encode()...)
}

// Decode reads the result of Encode.
func Decode(encoded []byte) (*Teacher, error) {
	if len(encoded) < headerLength || encoded[0] != plainVersion && encoded[0] != layoutVersion {
		return nil, fmt.Errorf("teacher of %d bytes does not start with version %d or %d", len(encoded), plainVersion, layoutVersion)
	}
	t, err := New(int(binary.LittleEndian.Uint16(encoded[1:])), encoded[0] == layoutVersion)
	if err != nil {
		return nil, err
	}
	encoded = encoded[headerLength:]
	for _, parameter := range t.ListParameters() {
		if encoded, err = readFloats(parameter.Values, encoded); err != nil {
			return nil, fmt.Errorf("tensor %s: %w", parameter.Name, err)
		}
	}
	if t.Finder, err = finder.Decode(encoded); err != nil {
		return nil, err
	}
	t.Finder = configureFinder(t.Finder, t.hasLayout)
	return t, nil
}

func appendFloats(encoded []byte, values []float32) []byte {
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint32(encoded, math.Float32bits(value))
	}
	return encoded
}

// readFloats fills values from the start of encoded, and returns the remaining bytes.
func readFloats(values []float32, encoded []byte) ([]byte, error) {
	if len(encoded) < 4*len(values) {
		return nil, errors.New("the values are truncated")
	}
	for index := range values {
		values[index] = math.Float32frombits(binary.LittleEndian.Uint32(encoded[4*index:]))
		if value := float64(values[index]); math.IsNaN(value) || math.IsInf(value, 0) {
			return nil, fmt.Errorf("value %d is %g", index, value)
		}
	}
	return encoded[4*len(values):], nil
}
