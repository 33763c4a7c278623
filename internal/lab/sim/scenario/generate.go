package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	maxStudioCount = 10_000
	maxMixCount    = 1_000_000
	// Partner popularity follows a Zipf law with this exponent within each block of studios.
	popularityExponent  = 0.7
	popularityBlockSize = 40
)

// hardwareClasses lists a laptop, two desktops and a rack, which are equally likely.
var hardwareClasses = []struct {
	slotCount int
	slowdown  float64
}{{1, 2.5}, {4, 1.5}, {4, 1.5}, {16, 1}}

// GeneratorConfig holds the parameters of GenerateScenario.
type GeneratorConfig struct {
	Name                             string
	Seed                             int64
	NodeCount, StudioCount, MixCount int
	// WindowSeconds is the interval over which the requests are uniformly distributed.
	WindowSeconds float64
	// DaySeconds, if positive, is the length of a day during which some studios sleep.
	DaySeconds float64
}

// GenerateScenario draws a scenario in which a few studios are in far more cohorts than the rest.
// Equal configurations give equal scenarios.
func GenerateScenario(config GeneratorConfig) (*Scenario, error) {
	if config.StudioCount < apiv1.MinCohortSize || config.StudioCount > maxStudioCount {
		return nil, fmt.Errorf("the studio count is %d; expected %d to %d", config.StudioCount, apiv1.MinCohortSize, maxStudioCount)
	}
	if config.MixCount < 1 || config.MixCount > maxMixCount {
		return nil, fmt.Errorf("the mix count is %d; expected 1 to %d", config.MixCount, maxMixCount)
	}
	if config.DaySeconds != 0 && !(config.DaySeconds >= minDaySeconds && config.WindowSeconds/config.DaySeconds <= maxDayCount) {
		return nil, fmt.Errorf("the day has %g s; expected at least %d, and at most %d days", config.DaySeconds, minDaySeconds, maxDayCount)
	}
	random := rand.New(rand.NewPCG(uint64(config.Seed), 0))
	scenario := &Scenario{Name: config.Name, Seed: config.Seed, CoordinatorNodes: config.NodeCount}
	cumulativePopularity := make([]float64, config.StudioCount)
	totalPopularity := 0.0
	for i := range config.StudioCount {
		scenario.Studios = append(scenario.Studios, generateStudio(random, i))
		totalPopularity += math.Pow(float64(i%popularityBlockSize+1), -popularityExponent)
		cumulativePopularity[i] = totalPopularity
	}
	pauses := generatePauses(random, scenario.Studios, config)
	for _, studio := range scenario.Studios {
		scenario.Faults = append(scenario.Faults, pauses[studio.ID]...)
	}
	requestSeconds := make([]float64, config.MixCount)
	for i := range requestSeconds {
		requestSeconds[i] = math.Round(random.Float64()*config.WindowSeconds*100) / 100
	}
	slices.Sort(requestSeconds)
	for _, atSeconds := range requestSeconds {
		mix := generateMix(random, scenario.Studios, cumulativePopularity)
		for isAsleep(pauses[mix.Requester], atSeconds) {
			mix = generateMix(random, scenario.Studios, cumulativePopularity)
		}
		mix.AtSeconds = atSeconds
		scenario.Mixes = append(scenario.Mixes, mix)
	}
	return scenario, scenario.Validate()
}

func generateStudio(random *rand.Rand, studioIndex int) Studio {
	hardware := chooseItem(random, hardwareClasses...)
	return Studio{
		ID:              fmt.Sprintf("studio-%02d", studioIndex+1),
		Pairs:           int(math.Round(2000 * math.Pow(10, random.Float64()))),
		Workstations:    15,
		ComputeSlots:    hardware.slotCount,
		ComputeSlowdown: hardware.slowdown,
		UplinkKbps:      chooseItem[float64](random, 900, 950, 1000, 1050, 1100),
		DownlinkKbps:    chooseItem[float64](random, 4000, 8000, 20000),
		RoundTripMs:     chooseItem[float64](random, 20, 40, 80, 200),
	}
}

// generateMix draws a uniform requester with 2 to 5 shares, and partners by popularity with 1 to 3 shares each.
func generateMix(random *rand.Rand, studios []Studio, cumulativePopularity []float64) Mix {
	requester := chooseItem(random, studios...).ID
	cohortSize := apiv1.MinCohortSize + random.IntN(min(apiv1.MaxCohortSize, len(studios))-apiv1.MinCohortSize+1)
	weights := map[string]float64{requester: chooseItem[float64](random, 2, 3, 4, 5)}
	shareSum := weights[requester]
	for len(weights) < cohortSize {
		partnerIndex, _ := slices.BinarySearch(cumulativePopularity, random.Float64()*cumulativePopularity[len(studios)-1])
		if partner := studios[partnerIndex].ID; weights[partner] == 0 {
			weights[partner] = chooseItem[float64](random, 1, 2, 3)
			shareSum += weights[partner]
		}
	}
	for id, share := range weights {
		weights[id] = math.Round(share/shareSum*1e4) / 1e4
	}
	return Mix{Requester: requester, Weights: weights}
}

func chooseItem[Item any](random *rand.Rand, items ...Item) Item {
	return items[random.IntN(len(items))]
}
