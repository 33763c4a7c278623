package model

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// ResolvePlan returns the layout with the plan of one mix. That of a sealed mix has the requested number of averaged
// rounds, and one round in its per-member phase, whose payloads are sealed heads.
func (l *Layout) ResolvePlan(spec *apiv1.MixSpec) *Layout {
	if !spec.IsSealed() || l.isSealed {
		return l
	}
	resolved := *l
	resolved.isSealed, resolved.roundCounts = true, slices.Clone(l.roundCounts)
	phaseCount, roundCount := l.CountAveragedRounds()
	if l.HasRows() {
		resolved.roundCounts[phaseCount] = 1
	}
	if requested := spec.GetRequest().GetRoundCount(); requested >= phaseCount && requested < roundCount {
		// Each phase keeps one round. The others are distributed in proportion.
		var original, assigned uint64
		for i, count := range l.roundCounts[:phaseCount] {
			original += uint64(count - 1)
			share := original*uint64(requested-phaseCount)/uint64(roundCount-phaseCount) - assigned
			resolved.roundCounts[i], assigned = 1+uint32(share), assigned+share
		}
	}
	return &resolved
}

// CountAveragedRounds returns the number of averaged phases and of their rounds, which bound a request's round_count.
func (l *Layout) CountAveragedRounds() (phaseCount, roundCount uint32) {
	for phase, count := range l.roundCounts {
		if !l.IsPerMember(uint32(phase)) {
			phaseCount, roundCount = phaseCount+1, roundCount+count
		}
	}
	return phaseCount, roundCount
}

// GetRoundCount returns the number of rounds in the plan.
func (l *Layout) GetRoundCount() (total uint32) {
	for _, count := range l.roundCounts {
		total += count
	}
	return total
}

// HasRows reports whether the plan ends with a per-member phase.
func (l *Layout) HasRows() bool { return l.IsPerMember(uint32(len(l.phases) - 1)) }

// IsPerMember reports whether phase exists and trains per-member tensors.
func (l *Layout) IsPerMember(phase uint32) bool {
	return phase < uint32(len(l.phases)) && l.phases[phase].tensors[0].GetKind() == apiv1.TensorKind_TENSOR_KIND_PER_MEMBER
}

// FindPhase returns the phase of the round on top of baseVersion. Past the plan's end, that is the last phase.
func (l *Layout) FindPhase(baseVersion uint32) uint32 {
	for phase, count := range l.roundCounts {
		if baseVersion < count {
			return uint32(phase)
		}
		baseVersion -= count
	}
	return uint32(len(l.phases) - 1)
}

// IsLastOfPhase reports whether the plan has no further round in the phase of the round on top of baseVersion.
func (l *Layout) IsLastOfPhase(baseVersion uint32) bool {
	return baseVersion+1 >= l.GetRoundCount() || l.FindPhase(baseVersion+1) != l.FindPhase(baseVersion)
}

// CountSharedWeights returns the size of all averaged tensors, which is that of the vector in which an update is computed.
func (l *Layout) CountSharedWeights() int { return l.shared.vectorSize }

// CountCheckpointWeights returns the most weights that a checkpoint of a mix with this plan encodes.
func (l *Layout) CountCheckpointWeights(memberCount int) int {
	weightCount := l.shared.vectorSize
	if l.manifest.GetMomentumPermille() > 0 {
		weightCount *= 2
	}
	if !l.isSealed {
		weightCount += memberCount * l.row.vectorSize
	}
	return weightCount
}
