package server_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

func TestStartMixChecksTheCatalogueAndDeliversTheDeposits(t *testing.T) {
	t.Parallel()
	const imageSize = 32
	cluster := startCluster(t, 1)
	studios, ctx := cluster.startStudios(3), cluster.ctx
	layout := cluster.registerModel(smallDeltaBytes, func(manifest *apiv1.Manifest) { manifest.Phases[0].RoundCount = 1 })
	request := &apiv1.StartMixRequest{AssumedImageSize: imageSize, Request: &apiv1.MixRequest{
		Id: "m", Model: layout.GetManifest().GetName(), HeadKey: []byte("key"), AllowsPrivateRequester: true, UsesDeposits: true,
	}}
	setStyle := func(index int, style *apiv1.StyleProfile) {
		require.NoError(t, studios[index].SetProfile(ctx, &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{style}}))
	}
	var point *apiv1.CommitPoint
	var digests [][]byte
	for index, studio := range studios {
		base, err := studio.GetCommitPoint(ctx, nil)
		require.NoError(t, err)
		point, err = studio.CommitDecisions(ctx, base, &apiv1.CommitDecisionsRequest{})
		require.NoError(t, err)
		delta := loadmodel.GenerateDelta(layout, 0, uint64(index))
		payload := slices.Concat(delta, []byte("head"))
		digests = append(digests, model.Digest(payload))
		require.NoError(t, studio.UploadDelta(ctx, &apiv1.DeltaHeader{
			CommitPoint: point.GetToken(), Deposit: &apiv1.DepositHeader{Model: layout.GetManifest().GetName(), DeltaBytes: uint32(len(delta))},
		}, payload))
		require.NoError(t, studio.AddDepositKeys(ctx, point.GetToken(), digests[index], []*apiv1.DepositKey{
			{Requester: studios[0].id, HeadKeyId: apiv1.ComputeHeadKeyID([]byte("key")), WrappedKey: []byte("wrapped")},
		}))
		setStyle(index, &apiv1.StyleProfile{Revision: 1, ImageSize: imageSize})
		request.Request.Cohort = append(request.Request.Cohort, &apiv1.Share{Studio: studio.id, WeightPpm: 1})
	}

	for name, style := range map[string]*apiv1.StyleProfile{
		"smaller images": {Revision: 1, ImageSize: imageSize / 2},
		"no revision":    {ImageSize: imageSize},
		"too few pairs":  {Revision: 1, State: apiv1.StyleState_STYLE_STATE_UNDERSIZED},
	} {
		setStyle(2, style)
		_, _, err := studios[0].StartMix(ctx, request)
		declined, isDeclined := errors.AsType[*client.CatalogError](err)
		require.True(t, isDeclined, "%s: %v", name, err)
		require.Len(t, declined.Catalog.GetPartners(), 2, name)
	}
	listed, err := studios[0].ListMixes(ctx, 0)
	require.NoError(t, err)
	require.Empty(t, listed)

	setStyle(2, &apiv1.StyleProfile{Revision: 1, ImageSize: 2 * imageSize})
	request.Deposits = []*apiv1.GetDepositRequest{{MemberIndex: 2, HeldDigest: digests[2]}, {MemberIndex: 9}, {MemberIndex: 1}}
	startMix := func() (mix *apiv1.Mix, indexes []int, heads []string) {
		mix, deposits, err := studios[0].StartMix(ctx, request)
		require.NoError(t, err)
		require.NoError(t, deposits.Visit(ctx, func(memberIndex int, response *apiv1.GetDepositResponse) {
			indexes, heads = append(indexes, memberIndex), append(heads, string(response.GetSealedHead()))
		}))
		return mix, indexes, heads
	}
	created, indexes, heads := startMix()
	require.Equal(t, []int{2, 1}, indexes)
	require.Equal(t, []string{"", "head"}, heads)
	reported, err := studios[0].GetMix(ctx, created.GetSpec().GetNumber())
	require.NoError(t, err)
	require.Equal(t, []uint64{0, 1, 1}, reported.GetUsage().GetDeliveryCounts())

	for required, expectedHead := range map[string]string{string(digests[1]): "head", "replaced": ""} {
		response, err := studios[0].UseDeposit(ctx, &apiv1.GetDepositRequest{Mix: created.GetSpec().GetNumber(), MemberIndex: 1, RequiredDigest: []byte(required)})
		require.NoError(t, err)
		require.Equal(t, digests[1], response.GetDeposit().GetDigest())
		require.Equal(t, expectedHead, string(response.GetSealedHead()))
	}

	request.MembersWithoutDownload = []uint32{1, 2}
	_, indexes, _ = startMix()
	require.Equal(t, []int{2}, indexes, "an answer with a download is omitted")
	request.MembersWithoutDownload = nil

	_, err = studios[2].CommitDecisions(ctx, point, &apiv1.CommitDecisionsRequest{WithdrawnStyles: []string{""}})
	require.NoError(t, err)
	repeated, indexes, _ := startMix()
	require.Equal(t, created.GetSpec().GetNumber(), repeated.GetSpec().GetNumber())
	require.Equal(t, []int{1}, indexes, "a withdrawn deposit is omitted")

	// The repetition after a lost answer must not depend on the catalogue. Another plan under that ID needs it to find the same mix.
	setStyle(1, &apiv1.StyleProfile{Revision: 1, ImageSize: imageSize / 2})
	repeated, _, _ = startMix()
	require.Equal(t, created.GetSpec().GetNumber(), repeated.GetSpec().GetNumber())
	otherPlan := proto.CloneOf(request)
	otherPlan.Request.Cohort[1].WeightPpm++
	_, _, err = studios[0].StartMix(ctx, otherPlan)
	require.ErrorAs(t, err, new(*client.CatalogError))

	request.Deposits = append(request.Deposits, request.Deposits...)
	_, _, err = studios[0].StartMix(ctx, request)
	requireRefusal(t, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST, err)
	_, err = studios[0].GetModel(ctx, layout.GetManifest().GetName())
	require.NoError(t, err)
	cluster.checkHistory()
}
