package studio

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// writeStyle writes count pairs, of a sequence that depends on seed, to directory.
func writeStyle(t *testing.T, directory string, seed, count int) {
	require.NoError(t, dataset.WritePairs(directory, simdata.NewDrawnSource(0, seed, count)[""].RenderPairs(testImageSize)))
}

// waitForBase returns the style's base once it has pairCount pairs and isExpected is true of its sources.
func (s *testStudio) waitForBase(style string, pairCount int, isExpected func([]*apiv1.PairSource) bool) (base *styles.Base) {
	coordinatortest.WaitUntil(s.t, "the base is trained", func() bool {
		base = s.agent.compute.Styles.FindBase(testModelName, style)
		return base != nil && len(base.PairIDs) == pairCount && isExpected(base.Sources)
	})
	return base
}

func hasSourceCount(count int) func([]*apiv1.PairSource) bool {
	return func(sources []*apiv1.PairSource) bool { return len(sources) == count }
}

// loseRevisionOfAMix returns a stopped partner of a complete mix, whose style's history is lost, and its data directory.
func loseRevisionOfAMix(t *testing.T) (*testStudio, string) {
	_, studios := enrollStudios(t, 2)
	requester, member, directory := studios[0], studios[1], t.TempDir()
	writeStyle(t, directory, 1, dataset.MinPairCount)
	member.config.Data = styles.DirectorySource(directory)
	startAgents(studios...)
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	member.stopAgent()
	member.updateRecords(func(batch *records.Batch) {
		table := records.NewTable[styles.Change]("style-revisions")
		changes, err := table.List(batch)
		require.NoError(t, err)
		for key := range changes {
			table.Delete(batch, key)
		}
	})
	return member, directory
}

func TestMixOfALostRevisionIsListedAfterAnAddedPair(t *testing.T) {
	member, directory := loseRevisionOfAMix(t)
	writeStyle(t, directory, 1, dataset.MinPairCount+1)
	startAgents(member)
	member.waitForBase("", dataset.MinPairCount+1, hasSourceCount(1))
	uses := callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{Paths: []string{"photos/000000.png"}})
	require.Len(t, uses.GetMixes(), 1)
	require.Len(t, uses.GetHolders(), 1)
	// An import before the admission of the added pair finds the lost revision again.
	mix := uses.GetMixes()[0]
	isFound := member.agent.compute.Styles.HasRevision("", mix.GetMix().GetStatus().GetMembers()[1].GetStyleRevision())
	require.Equal(t, !isFound, mix.GetHasUnknownPairs())
}

func TestMixWhoseRevisionTheHistoryHasLostIsListedForAllPairs(t *testing.T) {
	member, directory := loseRevisionOfAMix(t)
	// With all earlier pairs, an import before the admission of the new ones would find the lost revision.
	writeStyle(t, directory, 1, dataset.MinPairCount+2)
	require.NoError(t, os.Remove(filepath.Join(directory, "photos", "000000.png")))
	startAgents(member)
	member.waitForBase("", dataset.MinPairCount+1, hasSourceCount(1))
	uses := callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{Paths: []string{"photos"}})
	require.Len(t, uses.GetMixes(), 1)
	require.True(t, uses.GetMixes()[0].GetHasUnknownPairs())
	require.Len(t, uses.GetHolders(), 1)
}

func TestUsesCoverTheParentOfAFurtherOwnStyle(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	requester, directory := studios[0], t.TempDir()
	writeStyle(t, filepath.Join(directory, "styles", "anna"), 1, dataset.MinPairCount)
	requester.config.Data = styles.DirectorySource(directory)
	startAgents(requester)
	requester.waitForBase("anna", dataset.MinPairCount, hasSourceCount(1))
	requester.stopAgent()
	writeStyle(t, directory, 2, dataset.MinPairCount)
	writeStyle(t, filepath.Join(directory, "styles", "ben"), 3, dataset.MinPairCount)
	startAgents(requester)
	requester.waitForBase("ben", dataset.MinPairCount, hasSourceCount(2))
	_, err := requester.agent.mixes.CreateMix(requester.ctx, newOwnStylesRequest())
	require.NoError(t, err)
	requester.requireFinalState("coats", stateComplete)
	require.Len(t, callAgent(requester, requester.api.ListUses, &apiv1.ListUsesRequest{Paths: []string{"photos"}}).GetMixes(), 1)
}

func TestRecordOfABackupFromTheMiddleOfAnEndedMixHasUnknownPairs(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0] // Its disclosure does not rise with its head.
	blocker := requester.blockRounds(1)
	startAgents(studios...)
	requester.createMix("coats", "b")
	blocker.waitUntilReached(t)
	requester.stopAgent()
	stateDirectory := pki.GetStateDirectory(requester.config.Home)
	copiedState := copyDirectory(t, stateDirectory)
	close(blocker.opened)
	startAgents(requester)
	require.False(t, requester.requireFinalState("coats", stateComplete).GetHasUnknownPairs())
	requester.removeState()
	requester.removeSummaries()
	require.NoError(t, os.RemoveAll(stateDirectory))
	require.NoError(t, os.Rename(copiedState, stateDirectory))
	startAgents(requester)
	require.True(t, requester.requireFinalState("coats", stateComplete).GetHasUnknownPairs())
}

func TestNewAccountDoesNotOwnItsPredecessorsReturningMix(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(studios...)
	callAgent(requester, requester.api.AddAccount, &apiv1.Account{Name: "maria"})
	_, err := requester.agent.mixes.CreateMix(requester.ctx, mixes.Request{Mix: &apiv1.MixRequest{
		Id: "coats", Model: testModelName, Designer: "maria",
		Cohort: []*apiv1.Share{{Studio: "a", WeightPpm: 500_000}, {Studio: "b", WeightPpm: 500_000}},
	}})
	require.NoError(t, err)
	requester.requireFinalState("coats", stateComplete)
	callAgent(requester, requester.api.RemoveAccount, &apiv1.Account{Name: "Maria"})
	requester.removeState()
	cluster.StopNode("node-1")
	requester.startAgent()
	token := callAgent(requester, requester.api.AddAccount, &apiv1.Account{Name: "maria"}).GetToken()
	cluster.StartNode("node-1")
	requester.requireFinalState("coats", stateComplete)
	statusCode, body := requester.postWithToken(requester.ctx, apiv1connect.AgentServiceDeleteMixProcedure, token,
		strings.NewReader(`{"mix": "coats"}`))
	require.NotEqual(t, http.StatusOK, statusCode)
	require.Contains(t, string(body), "another account")
}

func TestWarmStartEndsWithThePairsOfAPartnersParentStyle(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member, directory := studios[0], studios[1], t.TempDir()
	writeStyle(t, directory, 1, dataset.MinPairCount+1)
	writeStyle(t, filepath.Join(directory, "styles", "flats"), 2, dataset.MinPairCount)
	member.config.Data = styles.DirectorySource(directory)
	startAgents(studios...)
	base := member.waitForBase("flats", dataset.MinPairCount, hasSourceCount(2))
	callAgent(member, member.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "flats", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	require.True(t, member.agent.decisions.WaitForConfirmation(member.ctx))
	getWarmStart := func(id string) []byte {
		request := newCreateRequest(id, "b")
		request.Weights[0].Style = "flats"
		callAgent(requester, requester.api.CreateMix, request)
		number := requester.requireFinalState(id, stateComplete).GetMix().GetSpec().GetNumber()
		stored, err := requester.agent.mixes.ReadGenerator(number)
		require.NoError(t, err)
		task := &apiv1.GeneratorTask{}
		require.NoError(t, proto.Unmarshal(stored.GetGenerator(), task))
		return task.GetMembers()[1].GetWarmStart()
	}
	require.Empty(t, getWarmStart("first"))
	require.NotEmpty(t, getWarmStart("second"))
	require.NoError(t, os.Remove(filepath.Join(directory, "photos", "000000.png")))
	member.waitForBase("flats", dataset.MinPairCount, func(sources []*apiv1.PairSource) bool {
		return sources[len(sources)-1].GetRevision() != base.Sources[1].GetRevision()
	})
	require.Empty(t, getWarmStart("third"))
}

func TestUsesOfAStyleThatIsDefinedDuringAPauseListItsHolders(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member, directory := studios[0], studios[1], t.TempDir()
	writeStyle(t, directory, 1, dataset.MinPairCount)
	member.config.Data = styles.DirectorySource(directory)
	startAgents(studios...)
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	_, err := member.agent.compute.SetLimits(&apiv1.ComputeLimits{IsPaused: new(true)})
	require.NoError(t, err)
	callAgent(member, member.api.DefineStyle, &apiv1.DefineStyleRequest{Name: "anna", Subdirectories: []string{"photos/000000.png"}})
	uses := callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{Style: new("Anna")})
	require.Len(t, uses.GetMixes(), 1)
	require.Len(t, uses.GetHolders(), 2)
	require.Equal(t, "anna", uses.GetHolders()[1].GetStyle())
}
