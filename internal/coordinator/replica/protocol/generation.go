package protocol

import "github.com/sketchmix/sketchmix/internal/common/generation"

const (
	termsPerEpoch = 1 << 20
	// rollbackTermOffset is the first term of an epoch whose recovery may have lost writes. It exceeds the number of elections
	// between two recoveries.
	rollbackTermOffset = termsPerEpoch / 2
)

// getEpoch returns the epoch of a term. Each recovery begins one, whose history outranks those of all earlier epochs.
func getEpoch(term uint64) uint64 { return term / termsPerEpoch }

// IsRecoveryBetween reports whether term belongs to a recovery after previousTerm.
func IsRecoveryBetween(previousTerm, term uint64) bool {
	return getEpoch(term) > getEpoch(previousTerm)
}

// IsRollbackBetween is IsRecoveryBetween for a recovery that may have lost acknowledged writes.
func IsRollbackBetween(previousTerm, term uint64) bool {
	return IsRecoveryBetween(previousTerm, term) && term%termsPerEpoch >= rollbackTermOffset
}

// PredatesRecovery reports whether the sender of p has data, and is unaware of a recovery that membership follows.
func (p *Ping) PredatesRecovery(membership Membership) bool {
	return !p.HasNoData && IsRecoveryBetween(p.MembershipTerm, membership.Position.Term)
}

// Generation orders the histories of one cluster.
type Generation = generation.Generation

func (m Membership) getGeneration() Generation {
	return Generation{Epoch: getEpoch(m.Position.Term), PromotionCount: m.PromotionCount}
}
