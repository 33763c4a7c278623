package gan

import (
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// maxMemberCount bounds the memory that a generator's header can ask for.
const maxMemberCount = 256

// member is a studio with its share of a blend.
type member struct {
	Studio string  `json:"studio"`
	Weight float64 `json:"weight"`
}

// generatorHeader is the metadata of a stored generator. A pretrained base has no members.
type generatorHeader struct {
	Model   string   `json:"model"`
	Members []member `json:"members"`
}

// Generator draws sketches of photos in any blend of its members' styles. It is immutable and safe for concurrent use.
type Generator struct {
	config  *Config
	members []member
	// networkTensors is in the order of network.listTensors, and styles in that of members.
	networkTensors []model.NamedTensor
	styles         []*nn.Parameter
	// blend is the refined style of the requested weights.
	blend *nn.Parameter
}

func encodeGenerator(n *network, members []member, styles []*nn.Parameter, blend *nn.Parameter) ([]byte, error) {
	generator := &Generator{config: n.config, members: members, networkTensors: n.listTensors(), styles: styles, blend: blend}
	header := generatorHeader{Model: n.config.Name, Members: members}
	return encodeRecord(generatorMagic, header, gatherValues(listValues(generator.GetTensors())))
}

// LoadGenerator decodes the result of pretraining or of generator training.
func LoadGenerator(encoded []byte) (*Generator, error) {
	var header generatorHeader
	values, err := decodeRecord(encoded, generatorMagic, &header)
	if err != nil {
		return nil, fmt.Errorf("load generator: %w", err)
	}
	config, isFound := findConfig(header.Model)
	if !isFound {
		return nil, fmt.Errorf("load generator: model %q is not built in; install a newer sketchmix", header.Model)
	}
	if len(header.Members) > maxMemberCount {
		return nil, fmt.Errorf("load generator: it has %d members, and the limit is %d", len(header.Members), maxMemberCount)
	}
	generator := &Generator{config: config, members: header.Members, networkTensors: newNetwork(config).listTensors(), blend: newStyle(config)}
	for range header.Members {
		generator.styles = append(generator.styles, newStyle(config))
	}
	if err := scatterValues(listValues(generator.GetTensors()), values); err != nil {
		return nil, fmt.Errorf("load generator of model %s: %w", header.Model, err)
	}
	return generator, nil
}

// GetImageSize returns the width and height of photos and sketches in pixels.
func (g *Generator) GetImageSize() int { return g.config.ImageSize }

// GetMembers returns the studios whose styles the generator draws, the requester first.
func (g *Generator) GetMembers() []string {
	studios := make([]string, len(g.members))
	for i, member := range g.members {
		studios[i] = member.Studio
	}
	return studios
}

// GetTensors returns all weights. The caller must not change their values.
// A convolution's weight has the shape [input channel][3][3][output channel].
func (g *Generator) GetTensors() []model.NamedTensor {
	tensors := append(slices.Clone(g.networkTensors), createFlatTensor("blend", g.blend.Values))
	for i, style := range g.styles {
		tensors = append(tensors, createFlatTensor("style."+g.members[i].Studio, style.Values))
	}
	return tensors
}

// Draw returns one sketch (ink) per photo (luminance). Both are concatenated square images of GetImageSize pixels.
//
// Nil weights select the requested blend. Other weights are by studio, need not sum to 1, and count as 0 where absent.
// A sketch depends only on its own photo, the weights and seed.
func (g *Generator) Draw(photos []uint8, weights map[string]float64, seed uint64) ([]uint8, error) {
	pixelCount := g.config.ImageSize * g.config.ImageSize
	if len(photos)%pixelCount != 0 {
		return nil, fmt.Errorf("photos has %d bytes, expected a multiple of %d", len(photos), pixelCount)
	}
	style, err := g.createStyle(weights)
	if err != nil {
		return nil, err
	}
	n, b, sketches := g.createNetwork(), newBatch(g.config.ImageSize), make([]uint8, len(photos))
	n.setFrozen(true)
	n.setStyle(style)
	for first, count := 0, len(photos)/pixelCount; first < count; first += nn.BatchSize {
		var images [nn.BatchSize][]uint8
		for image := range images { // The last photo pads the last batch.
			images[image] = photos[min(first+image, count-1)*pixelCount:][:pixelCount]
			b.seeds[image] = rand.NewPCG(seed, uint64(crc32.ChecksumIEEE(images[image]))).Uint64()
		}
		b.setPhotos(&images)
		n.runForward(b)
		for image := range min(nn.BatchSize, count-first) {
			n.output[0].ReadImage(sketches[(first+image)*pixelCount:], image)
		}
	}
	return sketches, nil
}

func (g *Generator) createNetwork() *network {
	n := newNetwork(g.config)
	for i, tensor := range n.listTensors() {
		copy(tensor.Values, g.networkTensors[i].Values)
	}
	return n
}

func (g *Generator) createRequestedStyle() *nn.Parameter {
	style := newStyle(g.config)
	copy(style.Values, g.blend.Values)
	return style
}

// createStyle writes weights as the largest possible share of the refined blend plus a remainder of pure styles. So the
// requested weights give the refined blend, a single member gives its pure style, and the result is continuous between.
func (g *Generator) createStyle(weights map[string]float64) (*nn.Parameter, error) {
	if weights == nil {
		return g.createRequestedStyle(), nil
	}
	studios := g.GetMembers()
	for _, studio := range slices.Sorted(maps.Keys(weights)) {
		if !slices.Contains(studios, studio) {
			return nil, fmt.Errorf("weights name studio %q, and the generator has the styles of %q", studio, studios)
		}
	}
	members := slices.Clone(g.members)
	for i := range members {
		members[i].Weight = weights[members[i].Studio]
	}
	members, err := normalizeWeights(members)
	if err != nil {
		return nil, err
	}
	blendShare := 1.0
	for i, requested := range g.members {
		if requested.Weight > 0 {
			blendShare = min(blendShare, members[i].Weight/requested.Weight)
		}
	}
	style := newStyle(g.config)
	addScaled(style.Values, g.blend.Values, float32(blendShare))
	for i, requested := range g.members {
		addScaled(style.Values, g.styles[i].Values, float32(members[i].Weight-blendShare*requested.Weight))
	}
	return style, nil
}

// normalizeWeights scales the weights of members, in place, to a sum of 1.
func normalizeWeights(members []member) ([]member, error) {
	var sum float64
	for _, member := range members {
		if !(member.Weight >= 0) {
			return nil, fmt.Errorf("the weight of %s is %g, expected a number of at least 0", member.Studio, member.Weight)
		}
		sum += member.Weight
	}
	if sum == 0 || math.IsInf(sum, 0) {
		return nil, fmt.Errorf("the weights of %d members sum to %g, expected a finite sum above 0", len(members), sum)
	}
	for i := range members {
		members[i].Weight /= sum
	}
	return members, nil
}
