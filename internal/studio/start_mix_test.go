package studio

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestRequestWithoutEntriesFollowsThePartnersTerms(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	startAndDeposit(studios...)
	studios[1].setSharing(&apiv1.Sharing{IsSharedWithAll: true, Terms: &apiv1.Terms{MaxSharePercent: 20, ForbidsExport: true}})
	request := &apiv1.CreateLocalMixRequest{Id: "m", Name: "coats", Weights: []*apiv1.StudioWeight{{Studio: "b"}}}
	created := callAgent(studios[0].testStudio, studios[0].api.CreateMix, request)
	require.EqualValues(t, 200_000, created.GetMix().GetSpec().GetRequest().GetCohort()[1].GetWeightPpm())
	require.Equal(t, "coats", created.GetName())
	studios[0].requirePartners("m", "head 2 average 1.5")
}

func TestWatchedMixIsComparedWithEntriesFromItsTraining(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	requester, training := studios[0], newBarrier()
	requester.learner.trainingHook = training.waitUntilOpen
	addPair := studios[1].useGrowingData()
	startAndDeposit(studios...)
	used := requester.createMix("m", "b").GetMix().GetStatus().GetMembers()[1].GetStyleRevision()
	training.waitUntilReached(t)
	studios[1].stopAgent()
	addPair()
	studios[1].startAgent()
	coordinatortest.WaitUntil(t, "the catalogue has the next revision", func() bool {
		catalog, err := requester.agent.client.ListNamedPartners(requester.ctx, "b")
		return err == nil && !slices.Contains([]uint64{0, used}, catalog.GetPartners()[0].GetProfile().GetStyles()[0].GetRevision())
	})
	stream, err := requester.api.WatchMixes(requester.ctx, connect.NewRequest(&apiv1.WatchMixesRequest{Mix: "m"}))
	require.NoError(t, err)
	defer stream.Close()
	require.True(t, stream.Receive())
	close(training.opened)
	last := stream.Msg()
	for stream.Receive() {
		last = stream.Msg()
	}
	require.NoError(t, stream.Err())
	require.NotNil(t, last.GetGenerator())
	require.True(t, last.GetIsOutdated())
}
