package cli

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// percentageTolerance accepts rounded percentages, such as three times 33%, as a whole.
	percentageTolerance = 0.025
	// minPercentageLikeWeight is the weight from which a number without a percent sign may be meant as a percentage.
	minPercentageLikeWeight = 10
)

// weightList is the value of a flag that names studios, each with a weight or all without.
type weightList struct {
	flag                       string
	entries                    []*apiv1.StudioWeight
	hasWeights, hasPercentages bool
	total, largest             float64
}

// parseWeights parses lists of STUDIO or STUDIO=WEIGHT.
func parseWeights(flag string, lists []string) (*weightList, error) {
	list := &weightList{flag: flag}
	for item := range strings.SplitSeq(strings.Join(lists, ","), ",") {
		if strings.TrimSpace(item) == "" {
			continue
		}
		studio, text, hasWeight := strings.Cut(item, "=")
		if len(list.entries) > 0 && hasWeight != list.hasWeights {
			return nil, fmt.Errorf("%s has entries with and without a weight (at %q); give every studio a weight or none, and write decimals with a point", flag, item)
		}
		entry := &apiv1.StudioWeight{Studio: strings.ToLower(strings.TrimSpace(studio))}
		if list.hasWeights = hasWeight; hasWeight {
			number, isPercentage := strings.CutSuffix(strings.TrimSpace(text), "%")
			weight, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
			if err != nil || !(weight >= 0) || math.IsInf(weight, 0) {
				return nil, fmt.Errorf("%s: the weight in %q is not a number of at least 0; write STUDIO=2, STUDIO=0.25 or STUDIO=25%%", flag, item)
			}
			if isPercentage {
				weight, list.hasPercentages = weight/100, true
			}
			entry.Weight, list.total, list.largest = weight, list.total+weight, max(list.largest, weight)
		}
		list.entries = append(list.entries, entry)
	}
	return list, nil
}

// checkPercentages refuses percentages that scaling to a sum of 100% would change.
func (l *weightList) checkPercentages() error {
	if l.hasPercentages && math.Abs(l.total-1) > percentageTolerance {
		return fmt.Errorf("the weights in %s sum to %.4g%%, expected 100%%; correct them, or write relative weights without %%", l.flag, 100*l.total)
	}
	return nil
}

// buildBlend returns the weights of a sketch. Studios without weights count equally.
func (l *weightList) buildBlend() ([]*apiv1.StudioWeight, error) {
	if !l.hasWeights {
		for _, entry := range l.entries {
			entry.Weight = 1
		}
	}
	return l.entries, l.checkPercentages()
}

// buildCohort returns the weights of a new mix. An unlisted requester gets the remainder of weights that sum to less
// than 1. Otherwise it stays unlisted, and the agent gives it the mean.
func (l *weightList) buildCohort(requester string) ([]*apiv1.StudioWeight, error) {
	if !l.hasWeights {
		return l.entries, nil
	}
	for _, entry := range l.entries {
		if entry.GetWeight() == 0 {
			return nil, fmt.Errorf("%s gives %s the weight 0; leave it out, or use `sketchmix draw --weights` later", l.flag, entry.GetStudio())
		}
	}
	switch {
	case slices.ContainsFunc(l.entries, func(entry *apiv1.StudioWeight) bool { return entry.GetStudio() == requester }):
		return l.entries, l.checkPercentages()
	case l.total < 1-1e-9:
		return append(l.entries, &apiv1.StudioWeight{Studio: requester, Weight: 1 - l.total}), nil
	case l.total < 1+1e-9 || l.hasPercentages:
		return nil, fmt.Errorf("the weights in %s sum to %.4g%% and leave nothing for your own studio; lower them, or write relative weights and add %s=WEIGHT",
			l.flag, 100*l.total, requester)
	case len(l.entries) == 1 || l.largest >= minPercentageLikeWeight:
		return nil, fmt.Errorf("the weights in %s do not determine your own studio's share; write percentages such as %s=30%%, or add %s=WEIGHT",
			l.flag, l.entries[0].GetStudio(), requester)
	}
	return l.entries, nil
}
