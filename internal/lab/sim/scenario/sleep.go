package scenario

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// sleepingFraction of the studios are paused for nightFraction of each day. The others are always on.
	sleepingFraction = 0.55
	nightFraction    = 0.6
	// A studio requests no mix within bedtimeMarginSeconds before a pause, or wakeMarginSeconds after it.
	bedtimeMarginSeconds = 5
	wakeMarginSeconds    = 2
	minDaySeconds        = 30
	maxDayCount          = 1000
)

// generatePauses returns the nights of the sleeping studios, by ID. Half of them are in one time zone, and a quarter in each of two others.
func generatePauses(random *rand.Rand, studios []Studio, config GeneratorConfig) map[string][]Fault {
	if config.DaySeconds == 0 {
		return nil
	}
	pauses := map[string][]Fault{}
	for _, index := range random.Perm(len(studios))[:int(sleepingFraction*float64(len(studios)))] {
		id, zoneDays := studios[index].ID, chooseItem(random, 0, 0, 0.27, 0.67)+0.05*random.Float64()
		for day := zoneDays - 1; day*config.DaySeconds < config.WindowSeconds; day++ {
			startSeconds, endSeconds := math.Round(max(0, day)*config.DaySeconds), math.Round((day+nightFraction)*config.DaySeconds)
			if endSeconds > startSeconds {
				pauses[id] = append(pauses[id], Fault{AtSeconds: startSeconds, Action: ActionPause, Target: id, DurationSeconds: new(endSeconds - startSeconds)})
			}
		}
	}
	return pauses
}

func isAsleep(pauses []Fault, atSeconds float64) bool {
	return slices.ContainsFunc(pauses, func(pause Fault) bool {
		return atSeconds >= pause.AtSeconds-bedtimeMarginSeconds && atSeconds <= pause.AtSeconds+*pause.DurationSeconds+wakeMarginSeconds
	})
}
