package protocol

// IsRecoveryBetween reports whether term belongs to a recovery after previousTerm.
func IsRecoveryBetween(previousTerm, term uint64) bool {
	return getEpoch(term) > getEpoch(previousTerm)
}
