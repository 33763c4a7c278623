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
	// roundingTolerance is above the error of a sum of decimal fractions.
	roundingTolerance = 1e-9
)

// weightList is the value of a flag that names styles. Styles without a weight may accompany only percentages.
type weightList struct {
	flag string
	// entries holds every style. Those of unweighted have the weight 0.
	entries, unweighted        []*apiv1.StudioWeight
	hasWeights, hasPercentages bool
	total, largest             float64
}

// parseWeights parses lists of STUDIO[/STYLE][=WEIGHT].
func parseWeights(flag string, lists []string) (*weightList, error) {
	list, hasRelativeWeights := &weightList{flag: flag}, false
	for item := range strings.SplitSeq(strings.Join(lists, ","), ",") {
		if strings.TrimSpace(item) == "" {
			continue
		}
		label, text, hasWeight := strings.Cut(item, "=")
		studio, style, _ := strings.Cut(label, "/")
		entry := &apiv1.StudioWeight{Studio: strings.ToLower(strings.TrimSpace(studio)), Style: strings.TrimSpace(style)}
		if list.entries = append(list.entries, entry); !hasWeight {
			list.unweighted = append(list.unweighted, entry)
			continue
		}
		number, isPercentage := strings.CutSuffix(strings.TrimSpace(text), "%")
		weight, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		if err != nil || !(weight >= 0) || math.IsInf(weight, 0) {
			return nil, fmt.Errorf("%s: the weight in %q is not a number of at least 0; write STUDIO=2, STUDIO=0.25 or STUDIO=25%%",
				flag, item)
		}
		if isPercentage {
			weight, list.hasPercentages = weight/100, true
		}
		list.hasWeights, hasRelativeWeights = true, hasRelativeWeights || !isPercentage
		entry.Weight, list.total, list.largest = weight, list.total+weight, max(list.largest, weight)
	}
	if hasRelativeWeights && len(list.unweighted) > 0 {
		return nil, fmt.Errorf("%s has entries with and without a weight (at %q); give every style a weight, or use percentages, "+
			"and write decimals with a point", flag, apiv1.FormatLabel(list.unweighted[0]))
	}
	return list, nil
}

// checkPercentages refuses percentages that scaling to a sum of 100% would change.
func (l *weightList) checkPercentages() error {
	if l.hasPercentages && math.Abs(l.total-1) > percentageTolerance {
		return fmt.Errorf("the weights in %s sum to %.4g%%, expected 100%%; correct them, or write relative weights without %%",
			l.flag, 100*l.total)
	}
	return nil
}

// divideRemainder gives the unweighted styles equal parts of what the others leave of 100%.
func (l *weightList) divideRemainder() error {
	if l.total > 1-roundingTolerance {
		return fmt.Errorf("the weights in %s sum to %.4g%% and leave nothing for %s; lower them",
			l.flag, 100*l.total, apiv1.FormatLabel(l.unweighted[0]))
	}
	for _, entry := range l.unweighted {
		entry.Weight = (1 - l.total) / float64(len(l.unweighted))
	}
	return nil
}

// parseBlend returns the weights of a sketch.
func parseBlend(lists []string) ([]*apiv1.StudioWeight, error) {
	list, err := parseWeights("--weights", lists)
	if err != nil {
		return nil, err
	}
	if len(list.unweighted) > 0 {
		return list.entries, list.divideRemainder()
	}
	return list.entries, list.checkPercentages()
}

// selectOwnStyle returns the style from which a new mix starts: that of --style, or else the account's default. If the account
// has none and the studio has no default style, it is the first listed style of this studio.
func (l *weightList) selectOwnStyle(status *apiv1.AgentStatus, styleFlag *string) *apiv1.StudioWeight {
	own := &apiv1.StudioWeight{Studio: status.GetStudio(), Style: status.GetAccount().GetDefaultStyle()}
	index := slices.IndexFunc(l.entries, func(entry *apiv1.StudioWeight) bool { return entry.GetStudio() == own.GetStudio() })
	hasDefault := slices.ContainsFunc(status.GetStyles(),
		func(style *apiv1.LocalStyle) bool { return style.GetName() == own.GetStyle() })
	if styleFlag != nil {
		own.Style = *styleFlag
	} else if index >= 0 && own.GetStyle() == "" && !hasDefault {
		own.Style = l.entries[index].GetStyle()
	}
	return own
}

// buildCohort returns the weights of a new mix. If own is not listed, it takes part in the remainder of weights that sum to
// less than 1. Otherwise it stays unlisted, and the agent gives it the mean.
func (l *weightList) buildCohort(own *apiv1.StudioWeight) ([]*apiv1.StudioWeight, error) {
	if !l.hasWeights {
		return l.entries, nil
	}
	var labels []string
	for _, entry := range l.entries {
		if labels = append(labels, apiv1.FormatLabel(entry)); entry.GetWeight() == 0 && !slices.Contains(l.unweighted, entry) {
			return nil, fmt.Errorf("%s gives %s the weight 0; leave it out, or use `sketchmix draw --weights` later",
				l.flag, apiv1.FormatLabel(entry))
		}
	}
	ownLabel, isListed := apiv1.MatchName(labels, apiv1.FormatLabel(own))
	if !isListed && l.total < 1-roundingTolerance {
		l.entries, l.unweighted = append(l.entries, own), append(l.unweighted, own)
	}
	switch {
	case len(l.unweighted) > 0:
		return l.entries, l.divideRemainder()
	case isListed:
		return l.entries, l.checkPercentages()
	case l.total < 1+roundingTolerance || l.hasPercentages:
		return nil, fmt.Errorf("the weights in %s sum to %.4g%% and leave nothing for your own studio's starting style; "+
			"lower them, choose a listed style with --style, or write relative weights and add %s=WEIGHT", l.flag, 100*l.total, ownLabel)
	case len(l.entries) == 1 || l.largest >= minPercentageLikeWeight:
		return nil, fmt.Errorf("the weights in %s do not determine your own studio's share; write percentages such as %s=30%%, "+
			"or add %s=WEIGHT", l.flag, labels[0], ownLabel)
	}
	return l.entries, nil
}
