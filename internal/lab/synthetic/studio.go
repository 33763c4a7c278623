package synthetic

import (
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// Studio is a source of pairs.
type Studio struct {
	// Seed determines the studio's garments.
	Seed  uint64
	Style Style
	// CategoryWeights are the relative frequencies of the garment categories.
	CategoryWeights [CategoryCount]float64
	Camera          Camera
	// FashionMNIST, if not nil, supplies the garments.
	FashionMNIST *FashionMNIST
}

// NewStudio returns studio studioIndex of the consortium that seed determines. The first 45 studios have
// distinct combinations of outline, fill and shadow; later ones repeat them with other small variations.
func NewStudio(seed uint64, studioIndex int) Studio {
	random := newRandom(seed, uint64(studioIndex))
	return Studio{
		Seed: random.Uint64(), Style: selectStyle(seed, studioIndex, random), CategoryWeights: sampleCategoryWeights(random),
	}
}

// newRandom returns a generator for one (seed, stream) pair. Adjacent seeds give unrelated sequences.
func newRandom(seed, stream uint64) *rand.Rand {
	mixer := rand.NewPCG(seed, stream)
	return rand.New(rand.NewPCG(mixer.Uint64(), mixer.Uint64()))
}

// sampleCategoryWeights draws from Dirichlet(1), up to normalization.
func sampleCategoryWeights(random *rand.Rand) (weights [CategoryCount]float64) {
	for category := range weights {
		weights[category] = random.ExpFloat64()
	}
	return weights
}

var (
	outlineStyles = []Style{{StrokeWidth: 0.95, Ink: 0.95}, {StrokeWidth: 1.7, Ink: 1}, {StrokeWidth: 0.7, Ink: 0.65}}
	fillStyles    = []Style{
		{}, {HorizontalHatch: 0.7}, {VerticalHatch: 0.7}, {DiagonalHatch: 0.7}, {Tone: 0.3}, {Tone: 0.6},
		{HorizontalHatch: 0.42, VerticalHatch: 0.42},
		{HorizontalHatch: 0.4, DiagonalHatch: 0.5},
		{VerticalHatch: 0.4, DiagonalHatch: 0.5},
	}
	// leadingCombinations go to the first studios, which the demo shows: they differ the most.
	leadingCombinations = []combination{{0, 0, false}, {2, 1, false}, {1, 4, false}, {0, 2, false}, {1, 3, false}, {2, 0, true}}
)

// combination selects an element of outlineStyles and one of fillStyles.
type combination struct {
	outlineIndex, fillIndex int
	hasShadow               bool
}

func listCombinations(seed uint64) []combination {
	var rest []combination
	for index := range 2 * len(outlineStyles) * len(fillStyles) {
		candidate := combination{index / 2 % len(outlineStyles), index / 2 / len(outlineStyles), index%2 == 1}
		hidesShadow := candidate.hasShadow && outlineStyles[candidate.outlineIndex].StrokeWidth > 1.5
		if !hidesShadow && !slices.Contains(leadingCombinations, candidate) {
			rest = append(rest, candidate)
		}
	}
	newRandom(seed, 1<<63).Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return slices.Concat(leadingCombinations, rest)
}

func selectStyle(seed uint64, studioIndex int, random *rand.Rand) Style {
	combinations := listCombinations(seed)
	selected := combinations[studioIndex%len(combinations)]
	style := fillStyles[selected.fillIndex]
	style.StrokeWidth, style.Ink = outlineStyles[selected.outlineIndex].StrokeWidth, outlineStyles[selected.outlineIndex].Ink
	if selected.hasShadow {
		style.Shadow = 0.55
	}
	for _, parameter := range []*float64{
		&style.StrokeWidth, &style.Ink, &style.Tone, &style.HorizontalHatch, &style.VerticalHatch, &style.DiagonalHatch, &style.Shadow,
	} {
		*parameter *= sampleUniform(random, 0.92, 1)
	}
	return style
}

// RenderPairs draws the studio's first count pairs at size×size pixels. Pair i does not depend on count.
func (s Studio) RenderPairs(count, size int) *dataset.Pairs {
	pairs := dataset.NewPairs(count, size)
	for index := range count {
		random := newRandom(s.Seed, uint64(index))
		// The sketch has its own generator because the photo consumes a number of values that depends on size.
		sketchRandom := newRandom(random.Uint64(), 0)
		garment := s.sampleGarment(random, s.sampleCategory(random), size, false)
		copy(pairs.GetPhoto(index), garment.Photo)
		copy(pairs.GetSketch(index), s.Style.RenderSketch(garment, sketchRandom))
	}
	return pairs
}

// RenderEvaluationGarments returns count garments that are in no studio's pairs, photographed by this studio.
// Garment i has category i mod CategoryCount.
func (s Studio) RenderEvaluationGarments(count, size int) []*Garment {
	const evaluationSeed = 999
	garments := make([]*Garment, count)
	for index := range garments {
		garments[index] = s.sampleGarment(newRandom(evaluationSeed, 1<<63+uint64(index)), index%CategoryCount, size, true)
	}
	return garments
}

func (s Studio) sampleCategory(random *rand.Rand) int {
	selected, totalWeight := 0, 0.0
	for category, weight := range s.CategoryWeights {
		totalWeight += weight
		if random.Float64()*totalWeight < weight {
			selected = category
		}
	}
	return selected
}

func (s Studio) sampleGarment(random *rand.Rand, category, size int, isForEvaluation bool) *Garment {
	var garment *Garment
	switch {
	case s.FashionMNIST == nil:
		garment = sampleSilhouette(random, category, size)
		s.Camera.shadeGarment(canvas{garment, random})
	case isForEvaluation:
		garment = s.FashionMNIST.test.sampleGarment(random, category, size)
	default:
		garment = s.FashionMNIST.training.sampleGarment(random, category, size)
	}
	s.Camera.takePhoto(canvas{garment, random})
	return garment
}
