package mixes

// A requester uploads nothing that it has learned from a style which it does not share with the whole cohort. A built-in generator
// draws that style with its own teacher, so the mix continues on the partners' deltas.

import (
	"context"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	reasonPrivate         = "it uploads nothing of its private style"
	reasonPrivateIsNeeded = "its style is private, and the mix cannot finish without its deltas; share the style with the partners"
)

// decidePrivateWork applies while the coordinator expects deltas of a private requester: until it has committed the withdrawal, or
// permanently if the request does not allow a private requester.
func decidePrivateWork(inputs mixInputs) decision {
	switch isAllowed := inputs.spec.GetRequest().GetAllowsPrivateRequester(); {
	case isAllowed:
	case inputs.isBuiltIn && inputs.status.GetIsCatchUp(): // The requester's head is empty.
		return decision{work: selectWork(inputs), preview: selectPreview(inputs), reason: inputs.delayReason}
	case !inputs.isBuiltIn || inputs.status.CountActiveMembers() <= apiv1.MinCohortSize:
		return decision{work: workKey{kind: workWithdrawal}, reason: reasonPrivateIsNeeded}
	}
	return decision{preview: selectPreview(inputs), reason: reasonPrivate}
}

// checkPrivateQuorum refuses a private request with one partner below feature level 4, where every quorum is at least 2.
func (r *Runner) checkPrivateQuorum(ctx context.Context, request *apiv1.MixRequest) error {
	cohort := request.GetCohort()
	if r.client.GetFeatureLevel() >= 4 || len(cohort) != apiv1.MinCohortSize ||
		!r.getPolicy().DecideMix(&apiv1.MixSpec{Request: request}).IsPrivate {
		return nil
	}
	_, err := r.client.GetCommitPoint(ctx, nil) // The client may not have had a session yet.
	if apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED, "style %s is not shared with %s, and such a mix needs "+
			"two partners until the administrator has upgraded every coordinator node; add a partner, or ask your owner to share the style",
			apiv1.FormatLabel(cohort[0]), cohort[1].GetStudio())
	}
	return err
}
