package gan

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan/proportion"
	"github.com/sketchmix/sketchmix/internal/model/gan/record"
	"github.com/sketchmix/sketchmix/internal/model/retired"
)

const (
	// maxMemberCount bounds the memory that a generator's header can ask for.
	maxMemberCount = 256
	// metadataKey holds a generatorHeader in the metadata of an exported generator.
	metadataKey = "sketchmix_generator"
	// latestBlendVersion is the BlendVersion of a new generator.
	latestBlendVersion = 1
)

// member is a style with its share of the requested blend.
type member struct {
	// Label is the studio, followed by a slash and the name of a named style.
	Label  string  `json:"studio"`
	Weight float64 `json:"weight"`
	// IsTeacher marks a style of the requester.
	IsTeacher bool `json:"is_teacher,omitempty"`
	// Proportions is the identity for a partner's style.
	Proportions proportion.Parameters `json:"proportions,omitzero"`
}

// generatorHeader determines the tensors of a stored generator.
type generatorHeader struct {
	Model   string   `json:"model"`
	Members []member `json:"members"`
	// BlendVersion keeps the pixels of a stored generator. From 1, the blends at 128 pixels exclude fills from the ink transport.
	BlendVersion int `json:"blend_version,omitempty"`
}

func (h generatorHeader) replaceMembers(members []member) generatorHeader {
	h.Members = members
	return h
}

func (h generatorHeader) listLabels() (labels []string) {
	for _, member := range h.Members {
		labels = append(labels, member.Label)
	}
	return labels
}

func (h generatorHeader) checkMembers() error {
	if len(h.Members) < 1 || len(h.Members) > maxMemberCount {
		return fmt.Errorf("the generator has %d members, expected 1 to %d", len(h.Members), maxMemberCount)
	}
	_, err := h.resolveWeights(nil)
	return err
}

// resolveWeights returns one weight per member, with a sum of 1. Generator.Draw documents weights.
func (h generatorHeader) resolveWeights(weights map[string]float64) ([]float32, error) {
	labels := h.listLabels()
	for _, label := range slices.Sorted(maps.Keys(weights)) {
		if !slices.Contains(labels, label) {
			return nil, fmt.Errorf("weights name %q, and the generator has the styles of %q", label, labels)
		}
	}
	members, sum := slices.Clone(h.Members), 0.0
	for i := range members {
		if weights != nil {
			members[i].Weight = weights[members[i].Label]
		}
		if !(members[i].Weight >= 0) {
			return nil, fmt.Errorf("the weight of %q is %g, expected a number of at least 0", members[i].Label, members[i].Weight)
		}
		sum += members[i].Weight
	}
	if sum == 0 || math.IsInf(sum, 0) {
		return nil, fmt.Errorf("the weights of %d members sum to %g, expected a finite sum above 0", len(members), sum)
	}
	resolved := make([]float32, len(members))
	for i, member := range members {
		resolved[i] = float32(member.Weight / sum)
	}
	return resolved, nil
}

// Generator draws sketches of photos in any blend of its members' styles. It is immutable and safe for concurrent use.
type Generator struct {
	header generatorHeader
	// Exactly one of styles and retiredStyles is set.
	styles        *styleSet
	retiredStyles *retired.Styles
}

// newEmptyGenerator returns a generator into which valueCount weights will be loaded. It allocates increasing prefixes of the
// members, so that a small file with a long header cannot request much memory.
func newEmptyGenerator(header generatorHeader, valueCount int) (*Generator, error) {
	const initialMemberCount = 8 // A usual generator is allocated once.
	if err := header.checkMembers(); err != nil {
		return nil, err
	}
	for memberCount := initialMemberCount; ; memberCount *= 2 {
		generator, err := allocateGenerator(header.replaceMembers(header.Members[:min(memberCount, len(header.Members))]))
		if err != nil || memberCount >= len(header.Members) {
			return generator, err
		}
		if countTensorValues(generator.GetTensors()) > valueCount {
			return nil, fmt.Errorf("%d weights are too few for %d members", valueCount, len(header.Members))
		}
	}
}

func countTensorValues(tensors []model.NamedTensor) (valueCount int) {
	for _, tensor := range tensors {
		valueCount += len(tensor.Values)
	}
	return valueCount
}

func allocateGenerator(header generatorHeader) (*Generator, error) {
	if config, isFound := GetConfig(header.Model); isFound {
		return &Generator{header: header, styles: config.newStyleSet(header.Members)}, nil
	}
	if imageSize, isFound := retired.GetImageSize(header.Model); isFound {
		return &Generator{header: header, retiredStyles: retired.NewStyles(imageSize, header.listLabels())}, nil
	}
	return nil, fmt.Errorf("model %q is not built in; install a newer sketchmix", header.Model)
}

func (g *Generator) encodeGenerator() ([]byte, error) {
	return record.Encode(g.header, record.GatherValues(g.GetTensors()))
}

// LoadGenerator decodes a stored generator of a built-in or a retired model.
func LoadGenerator(encoded []byte) (*Generator, error) {
	var header generatorHeader
	values, err := record.Decode(encoded, &header)
	if err != nil {
		return nil, fmt.Errorf("load generator: %w", err)
	}
	generator, err := newEmptyGenerator(header, len(values))
	if err != nil {
		return nil, fmt.Errorf("load generator: %w", err)
	}
	if err := record.ScatterValues(generator.GetTensors(), values); err != nil {
		return nil, fmt.Errorf("load generator of model %q: %w", header.Model, err)
	}
	return generator, nil
}

// LoadGeneratorFromTensors is the inverse of GetTensors and GetMetadata. The tensors may be in any order.
func LoadGeneratorFromTensors(tensors []model.NamedTensor, metadata map[string]string) (*Generator, error) {
	var header generatorHeader
	if err := json.Unmarshal([]byte(metadata[metadataKey]), &header); err != nil {
		return nil, fmt.Errorf("load generator: the metadata has no valid %q; export a mix of a built-in model again", metadataKey)
	}
	generator, err := newEmptyGenerator(header, countTensorValues(tensors))
	if err != nil {
		return nil, fmt.Errorf("load generator: %w", err)
	}
	valuesByName := map[string][]float32{}
	for _, tensor := range tensors {
		valuesByName[tensor.Name] = tensor.Values
	}
	for _, tensor := range generator.GetTensors() {
		if err := record.ScatterValues([]model.NamedTensor{tensor}, valuesByName[tensor.Name]); err != nil {
			return nil, fmt.Errorf("load generator: tensor %q: %w", tensor.Name, err)
		}
	}
	return generator, nil
}

// GetImageSize returns the width and height of photos and sketches in pixels.
func (g *Generator) GetImageSize() int {
	size, _ := GetImageSize(g.header.Model)
	return size
}

// GetChannelCount returns the number of interleaved channels of a photo: 1 for luminance, or 3 for red, green and blue.
func (g *Generator) GetChannelCount() int {
	if g.styles != nil && g.styles.config.isColor() {
		return 3
	}
	return 1
}

// GetMembers returns the labels of the generator's styles, the requester's first.
func (g *Generator) GetMembers() []string { return g.header.listLabels() }

// GetTensors returns all weights. The caller must not change their values.
func (g *Generator) GetTensors() []model.NamedTensor {
	if g.styles == nil {
		return g.retiredStyles.ListTensors()
	}
	return g.styles.listTensors()
}

// GetMetadata returns what LoadGeneratorFromTensors needs besides the tensors.
func (g *Generator) GetMetadata() map[string]string {
	encoded, _ := json.Marshal(g.header) // It is empty for weights that checkMembers refuses.
	return map[string]string{metadataKey: string(encoded)}
}

// BuildRetiredMetadata returns the result of GetMetadata for a generator of a retired model, with one weight per label.
func BuildRetiredMetadata(modelName string, labels []string, weights []float64) map[string]string {
	header := generatorHeader{Model: modelName}
	for i, label := range labels {
		header.Members = append(header.Members, member{Label: label, Weight: weights[i]})
	}
	return (&Generator{header: header}).GetMetadata()
}

// ReplaceStyle returns a copy of g that draws member index as other does. Both are of the same built-in model and members.
func (g *Generator) ReplaceStyle(index int, other *Generator) *Generator {
	styles := *g.styles
	styles.members, styles.drawers = slices.Clone(styles.members), slices.Clone(styles.drawers)
	styles.members[index], styles.drawers[index] = other.styles.members[index], other.styles.drawers[index]
	return &Generator{header: g.header.replaceMembers(styles.members), styles: &styles}
}
