package mixes

// The name of a style can be confidential. A request whose own style is not shared with its cohort has an alias in the requester's
// share, and the name only in sealed_own_styles. The stored spec keeps the alias, because the genesis hash covers it. No consent names
// the alias, so the requester stays private in that mix.

import (
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// formatStyleAlias is the same for each attempt of a request, and does not link two mixes of one style.
func formatStyleAlias(request *apiv1.MixRequest) string {
	digest := sha256.Sum256([]byte(request.GetId()))
	return fmt.Sprintf("private-%x", digest[:4])
}

// hideOwnStyle replaces the name of the requester's style, unless sharing allows it for the whole cohort.
func hideOwnStyle(request *Request, sharing *apiv1.Sharing) {
	own := request.Mix.GetCohort()[0]
	if own.GetStyle() == "" || sharing.FindStyle(own.GetStyle()).FindForbiddenStudio(own.GetStudio(), request.Mix.GetCohort()) == "" {
		return
	}
	if len(request.OwnStyles) == 0 {
		request.OwnStyles = []*apiv1.StudioWeight{{Studio: own.GetStudio(), Style: own.GetStyle(), Weight: 1}}
	}
	own.Style = formatStyleAlias(request.Mix)
}

// RevealOwnStyle returns the mix of record, or a copy in which the requester's style has its name instead of the alias.
func RevealOwnStyle(record *storepb.MixRecord) *apiv1.Mix {
	mix, ownStyles := record.GetMix(), record.GetOwnStyles()
	if request := mix.GetSpec().GetRequest(); len(ownStyles) > 0 && request.GetCohort()[0].GetStyle() == formatStyleAlias(request) {
		mix = proto.CloneOf(mix)
		mix.Spec.Request.Cohort[0].Style = ownStyles[0].GetStyle()
	}
	return mix
}

// GetMemberShare returns the share of studio, which is a member, in RevealOwnStyle of record.
func GetMemberShare(record *storepb.MixRecord, studio string) *apiv1.Share {
	spec := RevealOwnStyle(record).GetSpec()
	return spec.GetRequest().GetCohort()[spec.FindMember(studio)]
}
