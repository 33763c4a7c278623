package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestStatusDistinguishesABlockedMixFromASlowOne(t *testing.T) {
	const running, waiting = apiv1.MixState_MIX_STATE_RUNNING, apiv1.MixState_MIX_STATE_WAITING
	const queued = apiv1.MixState_MIX_STATE_QUEUED
	status := SummarizeOverview(&apiv1.Overview{
		Studios: []*apiv1.Studio{
			{Id: "a", KeyFingerprint: []byte{1}, IsOnline: true}, {Id: "007", KeyFingerprint: []byte{2}},
		},
		EndedMixCounts: map[string]uint32{"complete": 4},
		LiveMixes: []*apiv1.Mix{
			newTestMix(1, &apiv1.MixStatus{State: queued, Members: []*apiv1.MemberStatus{{}, {}}}),
			newTestMix(2, &apiv1.MixStatus{
				State: running, Round: 3, Members: []*apiv1.MemberStatus{{Role: apiv1.MemberRole_MEMBER_ROLE_EXPECTED}, {}},
			}),
			newTestMix(3, &apiv1.MixStatus{State: running, HasFinishedRounds: true, Members: []*apiv1.MemberStatus{{}, {}}}),
			newTestMix(4, &apiv1.MixStatus{State: waiting, Members: []*apiv1.MemberStatus{{}, {IsAwaited: true}}}),
			newTestMix(5, &apiv1.MixStatus{
				State: waiting, Members: []*apiv1.MemberStatus{{}, {IsAwaited: true, NeedsApproval: true}},
			}),
		},
	})
	var causes []string
	for _, mix := range status.LiveMixes {
		causes = append(causes, mix.State+": "+mix.Cause)
	}
	require.Equal(t, []string{
		"waiting: cannot proceed without 007 (offline)",
		"waiting: cannot proceed without 007 (has not approved)",
		"running: round 3 expects a",
		"running: a is training the generator",
		"queued: a is at its limit of concurrent mixes",
	}, causes)
	require.Equal(t, []string{"4", "5"}, status.Studios[0].BlockedMixes)
	require.Equal(t, []string{"2", "3"}, status.Studios[1].PendingMixes)
	require.Equal(t, map[string]uint32{"queued": 1, "running": 2, "waiting": 2, "complete": 4,
		"partial": 0, "failed": 0, "cancelled": 0}, status.MixCounts)
}

func TestPartnerThatCannotSendItsKeyToARevokedRequesterBlocksNothing(t *testing.T) {
	status := SummarizeOverview(&apiv1.Overview{
		Studios: []*apiv1.Studio{{Id: "a", Sharing: &apiv1.Sharing{}}, {Id: "007", KeyFingerprint: []byte{2}, IsOnline: true}},
		LiveMixes: []*apiv1.Mix{newTestMix(1, &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_WAITING, Members: []*apiv1.MemberStatus{
			{}, {IsAwaited: true, DepositNeed: apiv1.DepositNeed_DEPOSIT_NEED_KEY},
		}})},
	})
	require.Equal(t, "cannot proceed without a (revoked)", status.LiveMixes[0].Cause)
	require.Empty(t, status.Studios[0].BlockedMixes)
}
