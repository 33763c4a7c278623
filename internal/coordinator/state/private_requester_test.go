package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func (f *fixture) createPrivateMix(cohort ...string) uint64 {
	create := newCreate("private", cohort...)
	create.GetCreateMix().HeadKey, create.GetCreateMix().AllowsPrivateRequester = []byte("key"), true
	return f.requireApplied(create).Mix.Spec.Number
}

func TestQuorumIsAMajorityOfTheContributingMembers(t *testing.T) {
	for partnerCount, expectedQuorum := range map[int]uint32{1: 1, 2: 2, 3: 2, 4: 3, 5: 3} {
		f := newLevel4Fixture(t, 2, 1)
		f.requireApplied(newSetSharing("a", &apiv1.Sharing{Studios: []string{"c"}}))
		mix := f.createPrivateMix(studioIDs[:partnerCount+1]...)
		require.Equal(t, expectedQuorum, f.getStatus(mix).Quorum)
		for range 3 {
			f.requireRefused(f.newUpload("a", mix, 1), apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE)
			f.requireRefused(f.newPreview("a", mix), apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE)
			f.uploadDeltas(mix, studioIDs[1:partnerCount+1]...)
		}
		require.Equal(t, apiv1.MixState_MIX_STATE_COMPLETE, f.requireApplied(f.newComplete(mix)).Mix.Status.State)
	}
}

func TestWithdrawalMakesARequesterPrivateFromLevel4(t *testing.T) {
	for level, expectedVersion := range map[uint32]uint32{3: 1, 4: 2} {
		f := newFixture(t, 3, 1)
		f.requireApplied(newRaiseLevel(level))
		mix := f.createPrivateMix("a", "b")
		f.uploadDeltas(mix, "a", "b", "b")
		f.requireApplied(newSetSharing("a", &apiv1.Sharing{}))
		f.requireApplied(newSetSharing("a", &apiv1.Sharing{IsSharedWithAll: true}))
		require.Equal(t, expectedVersion, f.getStatus(mix).Version)
		require.Equal(t, level == 4, f.getStatus(mix).Members[0].IsPrivate)
	}
}
