package gan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan/fidelity"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/outline"
	"github.com/sketchmix/sketchmix/internal/model/gan/proportion"
	"github.com/sketchmix/sketchmix/internal/model/gan/record"
	"github.com/sketchmix/sketchmix/internal/model/gan/teacher"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// preparer turns a photo into the input of the networks.
type preparer interface {
	Prepare(photo []uint8) []uint8
	ListParameters() nn.Parameters
}

// drawer draws prepared photos in one style.
type drawer interface {
	Draw(prepared []uint8, seed uint64) []uint8
	ListParameters() nn.Parameters
}

// grayPreparer is the preparer of the gray models, whose weights are public.
type grayPreparer struct{}

func (grayPreparer) Prepare(photo []uint8) []uint8 { return outline.Prepare(photo) }
func (grayPreparer) ListParameters() nn.Parameters { return nil }

// newTeacher returns a preparer and a teacher with zero weights.
func (c *Config) newTeacher() (preparer, drawer) {
	if c.isColor() {
		colorTeacher, err := teacher.New(c.ImageSize, c.hasLayout())
		if err != nil {
			panic(fmt.Sprintf("gan: model %s is invalid: %v", c.Name, err))
		}
		return colorTeacher.Finder, colorTeacher
	}
	return grayPreparer{}, network.NewGenerator(c.Teacher, c.PlaneSize)
}

func (c *Config) newGenerator() *network.Generator {
	return network.NewGenerator(c.Generator, c.PlaneSize)
}

// base is the result of a style's one-time training. Its encoding is:
//
//	record length  uint32, little-endian
//	record         baseHeader and the weights; see package record
//	photos         the samples' prepared photos
//	sketches       the teacher's sketches of them
type base struct {
	baseHeader
	preparer preparer
	teacher  drawer
	// generator is the start of the live generators, and critic that of the style's heads. Both saw only samples.
	generator *network.Generator
	critic    *network.Critic
	// deposit replaces critic in a model with deposits. generator is then one that was trained against it.
	deposit *network.Deposit
	samples *sampleSet
}

type baseHeader struct {
	Model string `json:"model"`
	// Fit compares the teacher with the pairs that it did not train on.
	Fit fit `json:"fit"`
	// SharedDifference compares those pairs with a generator that was trained as a requester's will be.
	SharedDifference fidelity.Difference `json:"shared_difference,omitzero"`
	SampleChecksum   uint32              `json:"sample_checksum"`
	// Proportions is a statistic of the real sketches, so only the studio's own generators get it.
	Proportions proportion.Parameters `json:"proportions,omitzero"`
	// FirstSketches identifies the sketches of the last training that was no update. A base of release 2f407166 lacks it.
	FirstSketches sketchChecksums `json:"first_sketches,omitzero"`
}

func (b *base) listTensors() []model.NamedTensor {
	parameters := slices.Concat(b.preparer.ListParameters(), b.teacher.ListParameters(), b.generator.ListParameters())
	if b.deposit != nil {
		return network.ListTensors(slices.Concat(parameters, b.deposit.ListTrunk(), b.deposit.ListHead()))
	}
	return network.ListTensors(append(parameters, b.critic.ListParameters()...))
}

func (b *base) encodeBase() ([]byte, error) {
	b.SampleChecksum = crc32.Update(crc32.ChecksumIEEE(b.samples.photos), crc32.IEEETable, b.samples.sketches)
	weights, err := record.Encode(b.baseHeader, record.GatherValues(b.listTensors()))
	if err != nil {
		return nil, err
	}
	length := binary.LittleEndian.AppendUint32(nil, uint32(len(weights)))
	return slices.Concat(length, weights, b.samples.photos, b.samples.sketches), nil
}

// decodeBase returns a base whose samples alias encoded.
func (c *Config) decodeBase(encoded []byte) (*base, error) {
	if len(encoded) < 4 || int64(binary.LittleEndian.Uint32(encoded)) > int64(len(encoded)-4) {
		return nil, fmt.Errorf("the base of %d bytes is truncated", len(encoded))
	}
	end, channelCount := 4+int(binary.LittleEndian.Uint32(encoded)), c.Generator.ChannelCount
	b, pixels := &base{generator: c.newGenerator(), critic: network.NewCritic(channelCount)}, encoded[end:]
	values, err := record.Decode(encoded[4:end], &b.baseHeader)
	if err != nil {
		return nil, fmt.Errorf("base: %w", err)
	}
	if b.Model != c.Name {
		return nil, fmt.Errorf("the base is of model %q, expected %q", b.Model, c.Name)
	}
	b.preparer, b.teacher = c.newTeacher()
	if c.HasDeposits {
		b.deposit, b.critic = c.newDeposit(), nil
	}
	if err := record.ScatterValues(b.listTensors(), values); err != nil {
		return nil, fmt.Errorf("base: %w", err)
	}
	if hasAdaptedFinder(b.preparer) {
		return nil, errors.New("the base has a garment finder that was trained on sketches")
	}
	photoBytes := len(pixels) / (channelCount + 1) * channelCount
	b.samples = &sampleSet{size: c.ImageSize, channelCount: channelCount, photos: pixels[:photoBytes], sketches: pixels[photoBytes:]}
	if crc32.ChecksumIEEE(pixels) != b.SampleChecksum || b.samples.getCount() < minPairCount {
		return nil, fmt.Errorf("the %d bytes of the base's samples are corrupt", len(pixels))
	}
	return b, nil
}
