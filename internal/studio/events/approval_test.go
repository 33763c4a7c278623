package events

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// describeMemberChange returns the message of the only event of a change of studio b in a mix of studio a.
func describeMemberChange(t *testing.T, previous, current *apiv1.MemberStatus) string {
	buildRecord := func(member *apiv1.MemberStatus) *storepb.MixRecord {
		return &storepb.MixRecord{Mix: &apiv1.Mix{
			Spec:   &apiv1.MixSpec{Request: &apiv1.MixRequest{Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}}}},
			Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_WAITING, Members: []*apiv1.MemberStatus{{}, member}},
		}}
	}
	detector := &Detector{studio: "b"}
	events := detector.RecordMixChange(buildRecord(previous), buildRecord(current), false)
	require.Len(t, events, 1)
	return detector.DescribeMixEvent(events[0], "")
}

func TestChangedKeyIsAnEventAlsoAfterARoutineRequest(t *testing.T) {
	routine := &apiv1.MemberStatus{NeedsApproval: true}
	require.NotContains(t, describeMemberChange(t, &apiv1.MemberStatus{}, routine), "key")
	rekeyed := &apiv1.MemberStatus{NeedsApproval: true, PauseReason: mixes.ReasonKeyChanged}
	require.Contains(t, describeMemberChange(t, routine, rekeyed), "changed key")
}

func TestExpiredApprovalDoesNotDenyEarlierUploads(t *testing.T) {
	for contributionCount, expected := range []string{"has not used", "had already used"} {
		paused := &apiv1.MemberStatus{PauseReason: mixes.ReasonKeyChanged, ContributionCount: uint32(contributionCount)}
		dropped := &apiv1.MemberStatus{DropReason: "absent", ContributionCount: uint32(contributionCount)}
		require.Contains(t, describeMemberChange(t, paused, dropped), expected)
	}
}
