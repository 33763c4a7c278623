package state

import apiv1 "github.com/sketchmix/sketchmix/api/v1"

// listMemberTerms returns the value of MixSpec.member_terms for a request that checkPartners has accepted.
func (m *Machine) listMemberTerms(request *apiv1.MixRequest) (listed []*apiv1.Terms) {
	for index, share := range request.Cohort {
		if terms := m.studios[share.Studio].Studio.Sharing.FindStyle(share.Style).GetTerms(); index > 0 && terms != nil {
			if listed == nil {
				listed = allocateMessages[apiv1.Terms](len(request.Cohort))
			}
			listed[index] = terms.CloneVT()
		}
	}
	return listed
}

// checkTerms refuses a style with terms to a requester that cannot enforce them, and a blend that they forbid.
func (m *Machine) checkTerms(request *apiv1.MixRequest, enforcesTerms bool) error {
	totalPpm := uint64(0)
	for _, share := range request.Cohort {
		totalPpm += uint64(share.WeightPpm)
	}
	// A requester rounds each weight to a part per million.
	const roundingPpm = 100 * apiv1.MaxCohortSize
	for index, terms := range m.listMemberTerms(request) {
		share, percent := request.Cohort[index], uint64(terms.MaxSharePercent)
		switch {
		case !terms.IsEmpty() && !enforcesTerms:
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED,
				"%s has terms (%s) that this studio's agent cannot enforce; upgrade the agent", apiv1.FormatLabel(share), terms.Describe())
		case percent > 0 && 100*uint64(share.WeightPpm) > percent*totalPpm+roundingPpm*totalPpm/maxWeightPpm:
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_TERMS,
				"the owner of %s allows at most %d%% of a sketch; give it a smaller share", apiv1.FormatLabel(share), percent)
		}
	}
	return nil
}
