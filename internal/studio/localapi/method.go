package localapi

// This file chooses between the two built-in models of an image size: the one with deposits, and the one with live rounds.

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// needsLiveRounds reports whether a request sets a limit that only live rounds have. A deposit serves many mixes.
func needsLiveRounds(request *apiv1.CreateLocalMixRequest) bool {
	return request.GetRoundCount() > 1 || request.GetBudgetBytes() != 0 && request.GetBudgetBytes() < apiv1.MaxBudgetBytes
}

// selectMethod returns the model of the size of plan's with which every member can take part. It prefers the studio's default.
func (s *Server) selectMethod(catalog *partnerCache, request *apiv1.CreateLocalMixRequest, plan *apiv1.MixPlan) string {
	hasOlderAgent := slices.ContainsFunc(plan.GetWeights(), func(entry *apiv1.StudioWeight) bool {
		return catalog.getEntry(entry.GetStudio()).hasOlderAgent
	})
	return s.compute.Styles.SelectMethod(plan.GetModel(), !needsLiveRounds(request) && !hasOlderAgent)
}

// isMethodRefused reports whether the cluster or a partner may be too old for deposits, which the agent had not learned.
func isMethodRefused(err error) bool {
	code := apiv1.FindRefusal(err).GetCode()
	return code == apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED || code == apiv1.RefusalCode_REFUSAL_CODE_MODEL_UNKNOWN
}
