package mixes

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// matchStyles returns the index in styles of each style that shaped an earlier mix. It returns nil unless styles has all of
// them at the same revision, because every member of that mix shaped its trunk, and so each of its warm starts.
func matchStyles(earlierStyles, styles []*apiv1.GeneratorStyle) (indexes []int) {
	for _, earlier := range earlierStyles {
		index := findRevision(styles, earlier)
		if index < 0 || earlier.GetRevision() == 0 {
			return nil
		}
		indexes = append(indexes, index)
	}
	return indexes
}

// hasSameAncestry reports whether each style of an earlier mix has started from the same pairs of other styles in mix. A style's
// revision does not cover those, and they may have been deleted.
func hasSameAncestry(earlier, mix *apiv1.Mix) bool {
	for earlierIndex, share := range earlier.GetSpec().GetRequest().GetCohort() {
		member, index := earlier.GetStatus().GetMembers()[earlierIndex], mix.GetSpec().FindMember(share.GetStudio())
		if member.IsActive() && index >= 0 && member.GetAncestryDigest() != mix.GetStatus().GetMembers()[index].GetAncestryDigest() {
			return false
		}
	}
	return true
}

// addWarmStarts gives each member of task the newest warm start that it may use. styles describes the members.
func (t *generatorTrainer) addWarmStarts(task *apiv1.GeneratorTask, mix *apiv1.Mix, styles []*apiv1.GeneratorStyle) {
	numbers, _ := t.config.Store.Generators.ListWarmStartMixes() // Training works without warm starts.
	for _, number := range numbers {
		record, _ := t.config.Store.GetMix(number)
		if record.GetMix().GetSpec().GetRequest().GetModel() != task.GetModel() ||
			hasDroppedContributor(record.GetMix().GetStatus()) || !hasSameAncestry(record.GetMix(), mix) {
			continue
		}
		indexes := matchStyles(record.GetGenerator().GetStyles(), styles)
		if !slices.ContainsFunc(indexes, func(index int) bool { return len(task.GetMembers()[index].GetWarmStart()) == 0 }) {
			continue
		}
		warmStarts := t.config.Store.Generators.GetWarmStarts(number)
		for i, index := range indexes[:min(len(indexes), len(warmStarts))] {
			if member := task.GetMembers()[index]; len(member.GetWarmStart()) == 0 {
				member.WarmStart = warmStarts[i]
			}
		}
	}
}

// hasDroppedContributor reports whether a dropped member, which the generator's styles omit, has shaped the trunk.
func hasDroppedContributor(status *apiv1.MixStatus) bool {
	return slices.ContainsFunc(status.GetMembers(), func(member *apiv1.MemberStatus) bool {
		return !member.IsActive() && member.GetContributionCount() > 0
	})
}

// storeWarmStarts keeps what was learned of each style whose result is good.
func (t *generatorTrainer) storeWarmStarts(number uint64, result *apiv1.GeneratorResult, info *apiv1.GeneratorInfo) {
	warmStarts, hasWarmStart := make([][]byte, len(result.GetStyles())), false
	for i, style := range result.GetStyles() {
		if info.GetStyles()[i].GetQualityProblem() == "" && len(style.GetWarmStart()) > 0 {
			warmStarts[i], hasWarmStart = style.GetWarmStart(), true
		}
	}
	err := t.config.Store.Generators.DeleteWarmStarts(number)
	if hasWarmStart {
		err = t.config.Store.Generators.PutWarmStarts(number, warmStarts)
	}
	if err != nil {
		t.config.Logger.Warn("cannot store warm starts", "mix", number, "error", err)
	}
}
