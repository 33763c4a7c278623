package gan

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/gan/blend"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/outline"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// minTransportSize is the smallest image size whose strokes are wide enough for blend.TransportInk.
const minTransportSize = 32

// styleSet holds the networks of a generator, with one drawer per member.
type styleSet struct {
	config   *Config
	members  []member
	preparer preparer
	drawers  []drawer
}

func (c *Config) newStyleSet(members []member) *styleSet {
	styles := &styleSet{config: c, members: members, drawers: make([]drawer, len(members))}
	styles.preparer, _ = c.newTeacher()
	for index, member := range members {
		if member.IsTeacher {
			_, styles.drawers[index] = c.newTeacher()
		} else {
			styles.drawers[index] = c.newGenerator()
		}
	}
	return styles
}

func (s *styleSet) listTensors() []model.NamedTensor {
	tensors := network.ListTensors(s.preparer.ListParameters())
	for index, style := range s.drawers {
		for _, tensor := range network.ListTensors(style.ListParameters()) {
			tensor.Name = "style." + s.members[index].Label + "." + tensor.Name
			tensors = append(tensors, tensor)
		}
	}
	return tensors
}

// Sketches holds every member's sketch of one photo, from which any blend is made without running a network. It is
// immutable and safe for concurrent use.
type Sketches struct {
	generator *Generator
	inks      [][]uint8
	// guide is the argument of blend.MatchFeatures, below minTransportSize.
	guide plane.Plane
	// A retired model draws photo again for each blend.
	photo []uint8
	seed  uint64
}

func (g *Generator) getPhotoBytes() int {
	return g.GetImageSize() * g.GetImageSize() * g.GetChannelCount()
}

// DrawStyles draws one photo in each member's style. The result depends only on photo and seed.
func (g *Generator) DrawStyles(photo []uint8, seed uint64) (*Sketches, error) {
	if len(photo) != g.getPhotoBytes() {
		return nil, fmt.Errorf("photo has %d bytes, expected %d", len(photo), g.getPhotoBytes())
	}
	if g.styles == nil {
		return &Sketches{generator: g, photo: slices.Clone(photo), seed: seed}, nil
	}
	return g.drawStyles(photo, g.styles.preparer.Prepare(photo), seed, len(g.header.Members)), nil
}

// DrawStylesInMask is DrawStyles for the garment under mask instead of the finder's. g must have 3 channels.
func (g *Generator) DrawStylesInMask(photo []uint8, mask plane.Plane, seed uint64) (*Sketches, error) {
	size := g.GetImageSize()
	if g.GetChannelCount() == 1 || len(photo) != g.getPhotoBytes() || len(mask.Values) != size*size {
		return nil, fmt.Errorf("photo has %d bytes and mask %d values, expected %d pixels of a color model", len(photo), len(mask.Values), size*size)
	}
	return g.drawStyles(photo, finder.ExtractGarment(plane.DecodeBytes(photo, size), mask), seed, len(g.header.Members)), nil
}

// drawStyles draws the first memberCount members.
func (g *Generator) drawStyles(photo, prepared []uint8, seed uint64, memberCount int) *Sketches {
	sketches := &Sketches{generator: g, inks: make([][]uint8, len(g.styles.drawers))}
	config, photoSeed := g.styles.config, rand.NewPCG(seed, uint64(crc32.ChecksumIEEE(photo))).Uint64()
	if seed != 0 && config.isColor() {
		prepared = displacePhoto(prepared, config.ImageSize, photoSeed)
	}
	aligner := newStrokeAligner(config.appendLayout(prepared), config.ImageSize)
	for index, style := range g.styles.drawers[:memberCount] {
		sketches.inks[index] = aligner.drawStyle(style, photoSeed, config.CandidateCount)
	}
	if config.isColor() {
		finder.EraseBackdrop(prepared, config.ImageSize, sketches.inks[:memberCount]...)
	}
	if size := g.styles.config.ImageSize; size < minTransportSize {
		sketches.guide = plane.DecodeBytes(prepared, size)[outline.DepthChannel]
	}
	return sketches
}

// DescribePhotoProblem returns why the sketch of a photo that Draw accepts may be wrong, or "".
func (g *Generator) DescribePhotoProblem(photo []uint8) string {
	if g.styles == nil {
		return ""
	}
	if garmentFinder, isColor := g.styles.preparer.(*finder.Finder); isColor {
		return garmentFinder.DescribeDoubt(photo)
	}
	return ""
}

// GetSizeBytes returns the memory that s holds besides its generator.
func (s *Sketches) GetSizeBytes() int {
	sizeBytes := len(s.photo) + 4*len(s.guide.Values)
	for _, ink := range s.inks {
		sizeBytes += len(ink)
	}
	return sizeBytes
}

// Blend returns the ink of the sketch for weights, as Generator.Draw does.
func (s *Sketches) Blend(weights map[string]float64) ([]uint8, error) {
	if s.generator.styles == nil {
		return s.generator.Draw(s.photo, weights, s.seed)
	}
	resolved, err := s.generator.header.resolveWeights(weights)
	if err != nil {
		return nil, err
	}
	return s.blendInks(resolved), nil
}

func (s *Sketches) blendInks(weights []float32) []uint8 {
	config := s.generator.styles.config
	var layers []blend.Layer
	for index, weight := range weights {
		if weight > 0 {
			layers = append(layers, blend.Layer{Ink: plane.DecodeBytes(s.inks[index], config.ImageSize)[0], Weight: weight})
		}
	}
	switch {
	case len(layers) == 1:
		return plane.EncodeBytes(layers[0].Ink)
	case config.ImageSize < minTransportSize:
		var minGuide float32
		if config.HasDeposits { // The generators of the -v2 models keep their pixels.
			minGuide = blend.ExteriorGuide
		}
		return plane.EncodeBytes(blend.MatchFeatures(layers, s.guide, minGuide, network.NewSketchFilters(config.ToneWindow)))
	}
	return plane.EncodeBytes(config.transportInk(layers, s.generator.header.BlendVersion))
}

// TransportInk is blend.TransportInk with the settings of a new generator of the model.
func (c *Config) TransportInk(layers []blend.Layer) plane.Plane {
	return c.transportInk(layers, latestBlendVersion)
}

func (c *Config) transportInk(layers []blend.Layer, blendVersion int) plane.Plane {
	options := blend.TransportOptions{
		StrokeScale:   max(1, c.ImageSize/64), // A pen line is about one 64th of a drawing's width.
		ExcludesFills: c.ImageSize >= 256 || c.isColor() && blendVersion > 0,
	}
	if c.HasDeposits && c.ImageSize >= 256 { // The stored generators of the smaller models keep their pixels.
		options.DetailWeight = 0.5 // More makes thick lines jagged. See journal/blend-score.md.
	}
	return blend.TransportInk(layers, options)
}

// Draw returns one sketch (ink) per photo. Both are concatenated square images of GetImageSize pixels.
//
// Nil weights select the requested blend. Other weights are by member label, need not sum to 1, and count as 0 where absent.
// A sketch depends only on its own photo, the weights and seed. Seed 0 follows a color photo most closely.
func (g *Generator) Draw(photos []uint8, weights map[string]float64, seed uint64) ([]uint8, error) {
	if len(photos)%g.getPhotoBytes() != 0 {
		return nil, fmt.Errorf("photos has %d bytes, expected a multiple of %d", len(photos), g.getPhotoBytes())
	}
	resolved, err := g.header.resolveWeights(weights)
	if err != nil {
		return nil, err
	}
	if g.styles == nil {
		return g.retiredStyles.Draw(photos, resolved, seed), nil
	}
	memberCount := len(resolved)
	for resolved[memberCount-1] == 0 {
		memberCount--
	}
	sketches := make([]uint8, 0, len(photos)/g.GetChannelCount())
	for photo := range slices.Chunk(photos, g.getPhotoBytes()) {
		sketches = append(sketches, g.drawStyles(photo, g.styles.preparer.Prepare(photo), seed, memberCount).blendInks(resolved)...)
	}
	return sketches, nil
}
