package server_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

func TestDepositsSurviveTheLeaderAndAreVerified(t *testing.T) {
	t.Parallel()
	for _, deltaBytes := range []int{smallDeltaBytes, largeDeltaBytes} {
		cluster := startCluster(t, 3)
		studios, ctx := cluster.startStudios(3), cluster.ctx
		layout := cluster.registerModel(deltaBytes, func(manifest *apiv1.Manifest) { manifest.Phases[0].RoundCount = 1 })
		request := &apiv1.MixRequest{
			Id: "deposits", Model: layout.GetManifest().GetName(), HeadKey: []byte("key"), AllowsPrivateRequester: true, UsesDeposits: true,
		}
		var point *apiv1.CommitPoint
		for index, studio := range studios {
			base, err := studio.GetCommitPoint(ctx, nil)
			require.NoError(t, err)
			point, err = studio.CommitDecisions(ctx, base, &apiv1.CommitDecisionsRequest{})
			require.NoError(t, err)
			delta := loadmodel.GenerateDelta(layout, 0, uint64(index))
			header := &apiv1.DeltaHeader{
				CommitPoint: point.GetToken(), Deposit: &apiv1.DepositHeader{Model: request.GetModel(), DeltaBytes: uint32(len(delta))},
			}
			payload := slices.Concat(delta, []byte("head"))
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_MALFORMED_DELTA, studio.UploadDelta(ctx, header, payload[1:]))
			requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET,
				studio.UploadDelta(ctx, header, slices.Concat(delta, make([]byte, apiv1.MaxBudgetBytes))))
			require.NoError(t, studio.UploadDelta(ctx, header, payload))
			require.NoError(t, studio.AddDepositKeys(ctx, point.GetToken(), model.Digest(payload), []*apiv1.DepositKey{
				{Requester: studios[0].id, HeadKeyId: apiv1.ComputeHeadKeyID(request.GetHeadKey()), WrappedKey: []byte("wrapped")},
			}))
			listed, err := studio.ListDeposits(ctx)
			require.NoError(t, err)
			require.EqualValues(t, 1, listed.GetKeySets()[0].GetKeyCount())
			request.Cohort = append(request.Cohort, &apiv1.Share{Studio: studio.id, WeightPpm: 1})
		}
		studios[1].Close()
		cluster.findNode(true).stop()

		_, err := studios[0].GetModel(ctx, request.GetModel())
		require.NoError(t, err)
		created, err := studios[0].CreateMix(ctx, request)
		require.NoError(t, err)
		require.True(t, created.GetStatus().GetHasFinishedRounds())
		mix := &testMix{number: created.GetSpec().GetNumber()}
		studios[0].waitForVersion(mix, 1)
		deposit, err := studios[0].GetDeposit(ctx, mix.number, 2)
		require.NoError(t, err)
		require.Equal(t, "head wrapped", string(deposit.GetSealedHead())+" "+string(deposit.GetWrappedKey()))
		_, err = studios[0].CompleteMix(ctx, &apiv1.CompleteMixRequest{Mix: mix.number, Version: 1, MemberCount: 3})
		require.NoError(t, err)
		cluster.waitUntil(func() bool { return studios[2].getView(mix).status.GetState().IsFinal() })
		require.Zero(t, studios[2].getView(mix).version)

		// The session has delivered the first mix, so it precedes this one. A small version then costs no further round trip.
		request.Id = "second"
		created, err = studios[0].CreateMix(ctx, request)
		require.NoError(t, err)
		second := &testMix{number: created.GetSpec().GetNumber()}
		studios[0].waitForVersion(second, 1)
		require.Equal(t, deltaBytes == smallDeltaBytes, studios[0].getView(second).firstEventVersionCount == 1)

		_, err = studios[2].CommitDecisions(ctx, point, &apiv1.CommitDecisionsRequest{WithdrawnStyles: []string{""}})
		require.NoError(t, err)
		_, err = studios[0].GetDeposit(ctx, mix.number, 2)
		requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_DEPOSIT_ENDED, err)
		require.Equal(t, 3, cluster.checkHistory().AcceptedUploadCount)
	}
}

func TestDownloadOfADepositResumesOnALinkThatBreaksBeforeItEnds(t *testing.T) {
	runOnSimulatedClock(t, func(t *testing.T) {
		const deltaBytes, limitBytes = 100_000, 30_000
		cluster := startCluster(t, 1)
		studios, ctx := cluster.startStudios(2), cluster.ctx
		layout := cluster.registerModel(deltaBytes, func(manifest *apiv1.Manifest) { manifest.Phases[0].RoundCount = 1 })
		request := &apiv1.MixRequest{
			Id: "deposits", Model: layout.GetManifest().GetName(), HeadKey: []byte("key"), AllowsPrivateRequester: true, UsesDeposits: true,
		}
		var delta []byte
		for index, studio := range studios {
			base, err := studio.GetCommitPoint(ctx, nil)
			require.NoError(t, err)
			point, err := studio.CommitDecisions(ctx, base, &apiv1.CommitDecisionsRequest{})
			require.NoError(t, err)
			delta = loadmodel.GenerateDelta(layout, 0, uint64(index))
			header := &apiv1.DeltaHeader{
				CommitPoint: point.GetToken(), Deposit: &apiv1.DepositHeader{Model: request.GetModel(), DeltaBytes: uint32(len(delta))},
			}
			payload := slices.Concat(delta, []byte("head"))
			require.NoError(t, studio.UploadDelta(ctx, header, payload))
			require.NoError(t, studio.AddDepositKeys(ctx, point.GetToken(), model.Digest(payload), []*apiv1.DepositKey{
				{Requester: studios[0].id, HeadKeyId: apiv1.ComputeHeadKeyID(request.GetHeadKey()), WrappedKey: []byte("wrapped")},
			}))
			request.Cohort = append(request.Cohort, &apiv1.Share{Studio: studio.id, WeightPpm: 1})
		}
		requester := studios[0]
		created, err := requester.CreateMix(ctx, request)
		require.NoError(t, err)
		mix := &testMix{number: created.GetSpec().GetNumber()}
		requester.waitForVersion(mix, 1)

		requester.link.limitConnections(false, true, limitBytes)
		deposit, err := requester.GetDeposit(ctx, mix.number, 1)
		require.NoError(t, err)
		require.Equal(t, delta, deposit.GetDelta())
		require.Greater(t, requester.link.dialCount.Load(), int64(3), "the download was interrupted")
		require.Less(t, requester.link.dialCount.Load(), int64(maxLimitedDialCount), "the download did not resume")
		stored, err := requester.GetMix(ctx, mix.number)
		require.NoError(t, err)
		require.LessOrEqual(t, stored.GetUsage().GetDeliveryCounts()[1], uint64(3), "a chunk is no delivery")
	})
}
