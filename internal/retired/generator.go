package retired

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model"
)

// maxMemberCount bounds the memory that a generator's header can ask for.
const maxMemberCount = 256

// member is a studio with its share of a blend.
type member struct {
	Studio string  `json:"studio"`
	Weight float64 `json:"weight"`
}

// generatorHeader is the metadata of a stored generator. A pretrained base and a warm start have one member without a name.
type generatorHeader struct {
	Model   string   `json:"model"`
	Members []member `json:"members"`
	// CorpusChecksum identifies the pairs to which a base was fitted.
	CorpusChecksum uint32 `json:"corpus_checksum,omitempty"`
	// HeldOutError is that of a warm start in the mix that trained it.
	HeldOutError float64 `json:"held_out_error,omitempty"`
}

// Generator draws sketches of photos in any blend of its members' styles. It is immutable and safe for concurrent use.
type Generator struct {
	header    generatorHeader
	imageSize int
	styles    []*style // In the order of header.Members.
}

func encodeGenerator(header generatorHeader, styles ...*style) ([]byte, error) {
	generator := &Generator{header: header, styles: styles}
	return encodeRecord(header, gatherValues(listValues(generator.GetTensors())))
}

// LoadGenerator decodes the result of pretraining or of generator training.
func LoadGenerator(encoded []byte) (*Generator, error) {
	var header generatorHeader
	values, err := decodeRecord(encoded, &header)
	if err != nil {
		return nil, fmt.Errorf("load generator: %w", err)
	}
	imageSize, isFound := GetImageSize(header.Model)
	if !isFound {
		return nil, fmt.Errorf("load generator: model %q is not built in; install a newer sketchmix", header.Model)
	}
	if len(header.Members) < 1 || len(header.Members) > maxMemberCount {
		return nil, fmt.Errorf("load generator: it has %d members, expected 1 to %d", len(header.Members), maxMemberCount)
	}
	generator := &Generator{header: header, imageSize: imageSize}
	for range header.Members {
		generator.styles = append(generator.styles, newStyle(imageSize))
	}
	if err := scatterValues(listValues(generator.GetTensors()), values); err != nil {
		return nil, fmt.Errorf("load generator of model %s: %w", header.Model, err)
	}
	return generator, nil
}

// GetImageSize returns the width and height of photos and sketches in pixels.
func (g *Generator) GetImageSize() int { return g.imageSize }

// GetMembers returns the studios whose styles the generator draws, the requester first.
func (g *Generator) GetMembers() []string {
	studios := make([]string, len(g.header.Members))
	for i, member := range g.header.Members {
		studios[i] = member.Studio
	}
	return studios
}

// GetTensors returns the weights of each member's style. The caller must not change their values.
func (g *Generator) GetTensors() (tensors []model.NamedTensor) {
	for i, s := range g.styles {
		tensors = append(tensors, s.listTensors("style."+g.header.Members[i].Studio)...)
	}
	return tensors
}

// Draw returns one sketch (ink) per photo (luminance). Both are concatenated square images of GetImageSize pixels.
// A sketch is the weighted mean of the members' styles, drawn with the same noise and the same shift of their waves.
//
// Nil weights select the requested blend. Other weights are by studio, need not sum to 1, and count as 0 where absent.
// A sketch depends only on its own photo, the weights and seed.
func (g *Generator) Draw(photos []uint8, weights map[string]float64, seed uint64) ([]uint8, error) {
	size := g.imageSize
	pixelCount := size * size
	if len(photos)%pixelCount != 0 {
		return nil, fmt.Errorf("photos has %d bytes, expected a multiple of %d", len(photos), pixelCount)
	}
	members, err := g.selectWeights(weights)
	if err != nil {
		return nil, err
	}
	var resolved []float32
	for _, member := range members {
		resolved = append(resolved, float32(member.Weight))
	}
	sketches := (&Styles{imageSize: size, styles: g.styles}).Draw(photos, resolved, seed)
	return sketches, nil
}

// selectWeights returns the members with the given weights, normalized.
func (g *Generator) selectWeights(weights map[string]float64) ([]member, error) {
	if weights == nil {
		return g.header.Members, nil
	}
	studios := g.GetMembers()
	for _, studio := range slices.Sorted(maps.Keys(weights)) {
		if !slices.Contains(studios, studio) {
			return nil, fmt.Errorf("weights name studio %q, and the generator has the styles of %q", studio, studios)
		}
	}
	members := slices.Clone(g.header.Members)
	for i := range members {
		members[i].Weight = weights[members[i].Studio]
	}
	return normalizeWeights(members)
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
