package scenario

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// Share is one entry of a mix's weights.
type Share struct {
	Studio string
	// Style is empty for the studio's default style.
	Style  string
	Weight float64
}

// ListShares returns the requester's shares of mix, followed by the others, each in ascending order of their keys. A key
// that is no studio's ID is split at its last slash into a studio and a style.
func (s *Scenario) ListShares(mix Mix) []Share {
	var own, others []Share
	for _, key := range slices.Sorted(maps.Keys(mix.Weights)) {
		share := Share{Studio: key, Weight: mix.Weights[key]}
		if slash := strings.LastIndex(key, "/"); slash >= 0 && s.FindStudio(key) < 0 {
			share.Studio, share.Style = key[:slash], key[slash+1:]
		}
		if share.Studio == mix.Requester {
			own = append(own, share)
		} else {
			others = append(others, share)
		}
	}
	return append(own, others...)
}

// ListCohort returns the distinct studios of ListShares.
func (s *Scenario) ListCohort(mix Mix) (cohort []string) {
	for _, share := range s.ListShares(mix) {
		if !slices.Contains(cohort, share.Studio) {
			cohort = append(cohort, share.Studio)
		}
	}
	return cohort
}

// Style is a named style of a studio.
type Style struct {
	Name string
	// IsShared is set if another studio's mix uses the style. Otherwise it stays private.
	IsShared bool
}

// ListNamedStyles returns, by studio ID and in ascending order of name, the styles that StyleCount creates or a mix names.
func (s *Scenario) ListNamedStyles() map[string][]Style {
	isShared := map[string]map[string]bool{}
	for _, studio := range s.Studios {
		isShared[studio.ID] = map[string]bool{}
		for number := 1; number < s.StyleCount; number++ {
			isShared[studio.ID][formatStyleName(number)] = false
		}
	}
	for _, mix := range s.Mixes {
		for _, share := range s.ListShares(mix) {
			if share.Style != "" {
				isShared[share.Studio][share.Style] = isShared[share.Studio][share.Style] || share.Studio != mix.Requester
			}
		}
	}
	styles := map[string][]Style{}
	for id, names := range isShared {
		for _, name := range slices.Sorted(maps.Keys(names)) {
			styles[id] = append(styles[id], Style{name, names[name]})
		}
	}
	return styles
}

func formatStyleName(number int) string { return fmt.Sprintf("style-%02d", number) }

// assignStyles replaces each default style in the mixes with a seeded choice among the studio's StyleCount styles.
func (s *Scenario) assignStyles() {
	random := rand.New(rand.NewPCG(uint64(s.Seed), 1))
	for _, mix := range s.Mixes {
		for _, share := range s.ListShares(mix) {
			if number := random.IntN(max(1, s.StyleCount)); number > 0 && share.Style == "" {
				delete(mix.Weights, share.Studio)
				mix.Weights[share.Studio+"/"+formatStyleName(number)] += share.Weight
			}
		}
	}
}
