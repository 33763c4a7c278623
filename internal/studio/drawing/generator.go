// Package drawing turns photo files into sketch files with a stored or an exported generator, and exports generators.
package drawing

import (
	"cmp"
	"fmt"
	"maps"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/lru"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

// The keys of the provenance in a sketch and in an export. mixIDKey sorts first, where decoding.IsGeneratedSketch expects it.
const (
	mixIDKey     = "sketchmix_mix_id"
	mixNumberKey = "sketchmix_mix_number"
	modelKey     = "sketchmix_model"
	previewKey   = "sketchmix_preview"
	seedKey      = "sketchmix_seed"
	versionKey   = "sketchmix_version"
	// Only an export has the next two, which name the styles.
	revisionsKey = "sketchmix_revisions"
	weightsKey   = "sketchmix_weights"
	// Only a sketch has the next two.
	photoKey  = "sketchmix_photo"
	sharesKey = "sketchmix_shares"
)

// sketchCacheBytes holds the pure sketches of 200 photos in 6 styles at 128 pixels.
const sketchCacheBytes = 24 << 20

// Drawer runs a generator's networks. gan.Generator documents the methods.
type Drawer interface {
	GetImageSize() int
	GetChannelCount() int
	Draw(photos []uint8, weights map[string]float64, seed uint64) ([]uint8, error)
}

// Generator is a Drawer with its provenance. It is safe for concurrent use.
type Generator struct {
	drawer Drawer
	// labels names the styles, and provenance describes their default blend.
	labels     []string
	provenance map[string]string
	// defaultWeights and limits are by label. An imported generator has neither.
	defaultWeights map[string]float64
	limits         map[string]styleLimit
	// pureSketches lets another blend of a photo skip the networks.
	pureSketches *lru.Cache[sketchKey, *gan.Sketches]
	// photoProblems lets it skip the finder.
	photoProblems *lru.Cache[string, string]
}

type sketchKey struct {
	photo string
	seed  uint64
}

func newGenerator(drawer Drawer, labels []string, provenance map[string]string) *Generator {
	return &Generator{
		drawer: drawer, labels: labels, provenance: provenance, limits: map[string]styleLimit{},
		pureSketches: lru.NewCache[sketchKey, *gan.Sketches](sketchCacheBytes), photoProblems: lru.NewCache[string, string](MaxPhotoCount),
	}
}

// NewGenerator returns the generator of a mix, which enforces the terms in spec.
func NewGenerator(drawer Drawer, spec *apiv1.MixSpec, info *apiv1.GeneratorInfo) *Generator {
	var labels []string
	weights, revisions := map[string]float64{}, map[string]uint64{}
	for _, style := range info.GetStyles() {
		label := apiv1.FormatLabel(style)
		labels, weights[label], revisions[label] = append(labels, label), style.GetWeight(), style.GetRevision()
	}
	provenance := map[string]string{
		mixIDKey:     spec.GetRequest().GetId(),
		mixNumberKey: strconv.FormatUint(spec.GetNumber(), 10),
		modelKey:     spec.GetRequest().GetModel(),
		revisionsKey: formatByLabel("%s=%d", labels, revisions),
		versionKey:   strconv.Itoa(int(info.GetVersion())),
		weightsKey:   formatByLabel(weightFormat, labels, weights),
	}
	if info.GetDurableUnixMs() == 0 {
		provenance[previewKey] = "true"
	}
	generator := newGenerator(drawer, labels, provenance)
	generator.defaultWeights = weights
	for index, share := range spec.GetRequest().GetCohort() {
		generator.limits[apiv1.FormatLabel(share)] = styleLimit{terms: spec.GetTerms(index)}
	}
	return generator
}

const weightFormat = "%s=%.6g"

func formatByLabel[Value any](format string, labels []string, values map[string]Value) string {
	items := make([]string, len(labels))
	for i, label := range labels {
		items[i] = fmt.Sprintf(format, label, values[label])
	}
	return strings.Join(items, ",")
}

// GetSeed returns the seed that the generator was exported with, or 0.
func (g *Generator) GetSeed() (uint64, error) {
	return strconv.ParseUint(cmp.Or(g.provenance[seedKey], "0"), 10, 64)
}

// resolveWeights returns weights that sum to 1 and that the terms allow, or nil for the default blend.
func (g *Generator) resolveWeights(requested []*apiv1.StudioWeight) (map[string]float64, error) {
	if len(requested) == 0 {
		return g.limitDefaultWeights(), nil
	}
	weights, total := map[string]float64{}, 0.0
	for _, entry := range requested {
		label, isFound := apiv1.MatchName(g.labels, apiv1.FormatLabel(entry))
		if !isFound {
			return nil, apiv1.NewInvalidRequest("the generator has no style of %.140q; it has %s", label, strings.Join(g.labels, ", "))
		}
		if _, isRepeated := weights[label]; isRepeated {
			return nil, apiv1.NewInvalidRequest("the weights name %s twice", label)
		}
		weight := entry.GetWeight()
		if !(weight >= 0 && weight <= apiv1.MaxRelativeWeight) {
			return nil, apiv1.NewInvalidRequest("the weight of %s is %g, expected 0 to %g", label, weight, apiv1.MaxRelativeWeight)
		}
		weights[label] = weight
		total += weight
	}
	if total == 0 {
		return nil, apiv1.NewInvalidRequest("all weights are 0, expected at least one positive weight")
	}
	for _, entry := range requested {
		label, _ := apiv1.MatchName(g.labels, apiv1.FormatLabel(entry))
		weights[label] /= total
		if err := g.limits[label].checkShare(label, weights[label]); err != nil {
			return nil, err
		}
	}
	return weights, nil
}

// ComputeShares returns the share of each label in the sketches of a mix's generator for requested, or nil if it refuses them.
func (g *Generator) ComputeShares(requested []*apiv1.StudioWeight) map[string]float64 {
	weights, err := g.resolveWeights(requested)
	if weights == nil && err == nil {
		return g.defaultWeights
	}
	return weights
}

// buildMetadata returns the provenance of an export. Nil weights are the default blend.
func (g *Generator) buildMetadata(weights map[string]float64, seed uint64) map[string]string {
	metadata := maps.Clone(g.provenance)
	metadata[seedKey] = strconv.FormatUint(seed, 10)
	if weights != nil {
		metadata[weightsKey] = formatByLabel(weightFormat, g.labels, weights)
	}
	return metadata
}
