package apiv1

const (
	// MaxLostMixCount bounds a ReportLostMixesRequest.
	MaxLostMixCount = 16
	// MaxLostMixBytes bounds each of its mixes.
	MaxLostMixBytes = 8192
	// MaxLostReuseCount bounds the usage.reusing_mixes of each.
	MaxLostReuseCount = 64
)

// ListDeliveredMembers returns the indexes of the partners whose deposits are in the version of a mix of deposits.
func (x *Mix) ListDeliveredMembers() (indexes []int) {
	for index, member := range x.GetStatus().GetMembers() {
		if index > 0 && member.GetContributionCount() > 0 && x.GetSpec().UsesDeposits() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
