package mixes

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// IsLocal reports whether a mix blends only the studio's own styles, and so has no coordinator.
func IsLocal(spec *apiv1.MixSpec) bool { return len(spec.GetRequest().GetCohort()) == 1 }

// HasSucceeded reports whether a mix has ended with a generator.
func HasSucceeded(status *apiv1.MixStatus) bool {
	return status.GetState() == apiv1.MixState_MIX_STATE_COMPLETE || status.GetState() == apiv1.MixState_MIX_STATE_PARTIAL
}

// ListStyles returns the requested blend: the cohort's styles in its order, and then the requester's further ones. It does not
// set is_outdated and is_withdrawn.
func ListStyles(record *storepb.MixRecord) []*apiv1.MixStyle {
	styles := listRequestedStyles(record)
	for _, used := range record.GetGenerator().GetStyles() {
		setRevision(styles, used)
	}
	setRequestedWeights(styles, record.GetRequestedWeights())
	return styles
}

// setRequestedWeights ignores weights for other styles, which are from a refused request that has reused the mix's ID.
func setRequestedWeights(styles []*apiv1.MixStyle, weights []*apiv1.StudioWeight) {
	weightByLabel := map[string]float64{}
	for _, entry := range weights {
		weightByLabel[apiv1.FormatLabel(entry)] = entry.GetWeight()
	}
	isMissing := func(style *apiv1.MixStyle) bool { return weightByLabel[apiv1.FormatLabel(style)] == 0 }
	if len(weights) == len(styles) && !slices.ContainsFunc(styles, isMissing) {
		for _, style := range styles {
			style.RequestedWeight = weightByLabel[apiv1.FormatLabel(style)]
		}
	}
}

// listRequestedStyles is ListStyles with the revisions that a new generator would learn.
func listRequestedStyles(record *storepb.MixRecord) (styles []*apiv1.MixStyle) {
	cohort, totalPpm := RevealOwnStyle(record).GetSpec().GetRequest().GetCohort(), 0.0
	for _, share := range cohort {
		totalPpm += float64(share.GetWeightPpm())
	}
	for i, share := range cohort {
		styles = append(styles, &apiv1.MixStyle{
			Studio: share.GetStudio(), Style: share.GetStyle(), Weight: float64(share.GetWeightPpm()) / totalPpm,
			Revision: record.GetMix().GetStatus().GetMembers()[i].GetStyleRevision(), Terms: record.GetMix().GetSpec().GetTerms(i),
		})
	}
	requesterWeight := styles[0].GetWeight()
	for i, own := range record.GetOwnStyles() {
		if weight := requesterWeight * own.GetWeight(); i == 0 {
			styles[0].Weight = weight
		} else {
			styles = append(styles, &apiv1.MixStyle{Studio: cohort[0].GetStudio(), Style: own.GetStyle(), Weight: weight})
		}
	}
	for _, used := range record.GetUsedRevisions() {
		setRevision(styles, used)
	}
	return styles
}

// styleRevision is a message that names a revision of a style.
type styleRevision interface {
	GetStudio() string
	GetStyle() string
	GetRevision() uint64
}

func isSameStyle(first, second styleRevision) bool {
	return first.GetStudio() == second.GetStudio() && first.GetStyle() == second.GetStyle()
}

// findRevision returns the index of expected in list, or -1.
func findRevision[T styleRevision](list []T, expected styleRevision) int {
	return slices.IndexFunc(list, func(entry T) bool {
		return isSameStyle(entry, expected) && entry.GetRevision() == expected.GetRevision()
	})
}

// mergeRevisions returns held, which it does not change, followed by the sources that held lacks.
func mergeRevisions(held []*storepb.StyleRevision, studio string, sources []*apiv1.PairSource) []*storepb.StyleRevision {
	// The first source is the newest.
	for _, source := range slices.Backward(sources) {
		used := &storepb.StyleRevision{Studio: studio, Style: source.GetStyle(), Revision: source.GetRevision()}
		if findRevision(held, used) < 0 {
			held = append(slices.Clip(held), used)
		}
	}
	return held
}

func normalizeWeights(styles []*apiv1.GeneratorStyle) {
	total := 0.0
	for _, style := range styles {
		total += style.GetWeight()
	}
	for _, style := range styles {
		style.Weight /= total
	}
}

func setRevision(styles []*apiv1.MixStyle, used styleRevision) {
	for _, style := range styles {
		if isSameStyle(style, used) {
			style.Revision = used.GetRevision()
		}
	}
}

// listGeneratorStyles is listRequestedStyles without the dropped members, with weights that sum to 1.
func listGeneratorStyles(record *storepb.MixRecord) (styles []*apiv1.GeneratorStyle) {
	mix := record.GetMix()
	for _, style := range listRequestedStyles(record) {
		if mix.GetStatus().GetMembers()[mix.GetSpec().FindMember(style.GetStudio())].IsActive() {
			styles = append(styles, &apiv1.GeneratorStyle{
				Studio: style.GetStudio(), Style: style.GetStyle(), Weight: style.GetWeight(), Revision: style.GetRevision(),
			})
		}
	}
	normalizeWeights(styles)
	return styles
}

// isGeneratorCurrent reports whether a generator was trained for this version and these members.
func isGeneratorCurrent(info *apiv1.GeneratorInfo, status *apiv1.MixStatus) bool {
	if status.GetState() == apiv1.MixState_MIX_STATE_PARTIAL &&
		(status.CountActiveMembers() == len(status.GetMembers()) || status.GetReason() == ReasonUnknownDrops) {
		return false // status may lack a drop, so a generator that matches it may have a dropped style.
	}
	return info != nil && info.GetVersion() == status.GetVersion() && store.CountStudios(info) == status.CountActiveMembers()
}

// GetCurrentGenerator hides a generator that still draws the style of a member that has, or may have, been dropped, and one whose mix was
// cancelled between its storage and the mix's completion. One from deposits appears only once the coordinator has checked the consent again.
func GetCurrentGenerator(record *storepb.MixRecord) *apiv1.GeneratorInfo {
	status := record.GetMix().GetStatus()
	if record.GetIsStatusUnconfirmed() && !status.GetState().IsFinal() {
		return nil
	}
	if spec := record.GetMix().GetSpec(); spec.UsesDeposits() && spec.GetFeatureLevel() >= 5 && !HasSucceeded(status) {
		return nil
	}
	if status.GetState() != apiv1.MixState_MIX_STATE_CANCELLED && isGeneratorCurrent(record.GetGenerator(), status) {
		return record.GetGenerator()
	}
	return nil
}

// hasDroppedStyle reports whether a generator draws the style of a member that is not active.
func hasDroppedStyle(info *apiv1.GeneratorInfo, mix *apiv1.Mix) bool {
	return slices.ContainsFunc(info.GetStyles(), func(style *apiv1.GeneratorStyle) bool {
		return !mix.GetStatus().GetMembers()[mix.GetSpec().FindMember(style.GetStudio())].IsActive()
	})
}
