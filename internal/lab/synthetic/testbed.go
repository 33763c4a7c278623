package synthetic

import (
	"math"
	"slices"
)

// TestBed draws mixes on which a training method is developed or judged.
type TestBed struct {
	// IsHeldOut selects the held-out third of the families and not the development families.
	IsHeldOut bool
	// Photos is the range of the studios' cameras.
	Photos PhotoVariation
	// FashionMNIST, if not nil, replaces the procedural garments with real photos and the families with photo filters.
	FashionMNIST *FashionMNIST
}

// Mix is a cohort and a requested blend. Index 0 of each slice is the requester.
type Mix struct {
	Studios     []Studio
	FamilyNames []string
	// Weights sum to 1.
	Weights []float64
	// PairCounts are the sizes of the studios' data sets, log-uniform from 2,000 to 20,000.
	PairCounts []int
}

// ListFamilies returns the families from which the test bed draws.
func (b TestBed) ListFamilies() []Family {
	families := slices.Concat(regularFills, irregularFills, structuredFills, lineVariations, surrounds)
	if b.FashionMNIST != nil {
		families = slices.Clone(filterFamilies)
	}
	return slices.DeleteFunc(families, func(family Family) bool { return family.IsHeldOut != b.IsHeldOut })
}

// SampleMix returns a cohort of 2 to 6 studios of distinct families. Seven consecutive seeds cover the cohort sizes.
// The styles, weights and garments of a seed do not depend on b.Photos.
func (b TestBed) SampleMix(seed uint64) Mix {
	cohortSizes := [...]int{2, 3, 4, 3, 5, 2, 6}
	random, cameraRandom := newRandom(seed, 1<<62), newRandom(seed, 1<<62+1)
	families := b.ListFamilies()
	random.Shuffle(len(families), func(i, j int) { families[i], families[j] = families[j], families[i] })
	var mix Mix
	var totalWeight float64
	for index, family := range families[:min(len(families), cohortSizes[seed%uint64(len(cohortSizes))])] {
		mix.Studios = append(mix.Studios, Studio{
			Seed: random.Uint64(), Style: family.SampleStyle(random), CategoryWeights: sampleCategoryWeights(random),
			Camera: sampleCamera(cameraRandom, b.Photos), FashionMNIST: b.FashionMNIST,
		})
		mix.FamilyNames = append(mix.FamilyNames, family.Name)
		mix.PairCounts = append(mix.PairCounts, int(2000*math.Pow(10, random.Float64())))
		mix.Weights = append(mix.Weights, float64(1+random.IntN(3)))
		totalWeight += mix.Weights[index]
	}
	for index := range mix.Weights {
		mix.Weights[index] /= totalWeight
	}
	return mix
}

// ListStyles returns the style of each studio.
func (m Mix) ListStyles() []Style {
	styles := make([]Style, len(m.Studios))
	for index, studio := range m.Studios {
		styles[index] = studio.Style
	}
	return styles
}
