package ablation

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

// variant is one row of the table. Its zero value is the default method under default conditions.
type variant struct {
	name string
	// isRenderer replaces training with the renderer of the interpolated style parameters.
	isRenderer bool
	// hasNoFakes is gan.Config.HasNoFakes.
	hasNoFakes bool
	conditions Conditions
	// renderPairs, if not nil, replaces a member's usual pairs.
	renderPairs func(studio synthetic.Studio, member int, seed uint64, imageSize int) *dataset.Pairs
}

// usualPairCount is the size of a small studio's data set.
const usualPairCount = 2000

var variants = []variant{
	{name: "default"},
	{name: "interpolated-renderer", isRenderer: true},
	{name: "direct-supervision", conditions: Conditions{IsSupervised: true}},
	{name: "zeroed-deltas", conditions: Conditions{ZeroesDeltas: true}},
	{name: "no-fakes", hasNoFakes: true},
	{name: "unaveraged", conditions: Conditions{IsUnaveraged: true}},
	{name: "own-delta-omitted", conditions: Conditions{OmitsOwnDelta: true}},
	{name: "reused", conditions: Conditions{ReusesGenerators: true}},
	{name: "data-imbalance", renderPairs: func(studio synthetic.Studio, member int, _ uint64, imageSize int) *dataset.Pairs {
		return studio.RenderPairs([]int{usualPairCount, usualPairCount / 10}[member%2], imageSize)
	}},
	{name: "one-category", renderPairs: func(studio synthetic.Studio, member int, seed uint64, imageSize int) *dataset.Pairs {
		studio.CategoryWeights = [synthetic.CategoryCount]float64{}
		studio.CategoryWeights[(seed+uint64(member))%synthetic.CategoryCount] = 1
		return studio.RenderPairs(usualPairCount, imageSize)
	}},
	{name: "no-rounds", conditions: Conditions{IsAbsent: func(member int, _ uint32) bool { return member == 1 }}},
}

// ListVariantNames returns the name of each variant, the default one first.
func ListVariantNames() (names []string) {
	for _, variant := range variants {
		names = append(names, variant.name)
	}
	return names
}

// appliesTo reports whether the model has what the variant changes: live rounds, or deposits.
func (v variant) appliesTo(config *gan.Config) bool {
	if config.HasDeposits {
		return v.conditions.IsAbsent == nil
	}
	return !v.conditions.OmitsOwnDelta && !v.conditions.ReusesGenerators
}

func selectVariants(config *gan.Config, names []string) (selected []variant, _ error) {
	var validNames []string
	for index, candidate := range variants {
		if !candidate.appliesTo(config) {
			continue
		}
		if validNames = append(validNames, candidate.name); index == 0 || len(names) == 0 || slices.Contains(names, candidate.name) {
			selected = append(selected, candidate)
		}
	}
	for _, name := range names {
		if !slices.Contains(validNames, name) {
			return nil, fmt.Errorf("variant %q does not exist; those of model %s are %s", name, config.Name, strings.Join(validNames, ", "))
		}
	}
	return selected, nil
}
