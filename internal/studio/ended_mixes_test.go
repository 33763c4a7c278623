package studio

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// finishMixWithoutB requires that the agent of b is stopped, and that of c runs.
func (s *testStudio) finishMixWithoutB(id string) *apiv1.Mix {
	s.createMix(id, "b", "c")
	callAgent(s, s.api.FinishMix, &apiv1.FinishMixRequest{Mix: id, WithoutStudios: []string{"b"}})
	return s.requireFinalState(id, statePartial).GetMix()
}

// listMixEvents returns the numbers of the mixes that have events, by kind.
func (s *testStudio) listMixEvents() map[string][]uint64 {
	s.waitForHistory()
	numbers := map[string][]uint64{}
	require.NoError(s.t, s.agent.store.VisitEvents(0, math.MaxInt64, func(stored *storepb.Event) error {
		if event := stored.GetEvent(); event.GetMix() != 0 {
			numbers[event.GetKind()] = append(numbers[event.GetKind()], event.GetMix())
		}
		return nil
	}))
	return numbers
}

func TestNewStoreHasEventsOnlyForMixesThatEndedSinceTheLoss(t *testing.T) {
	for _, replacement := range []string{"restart", "restore", "join"} {
		t.Run(replacement, func(t *testing.T) {
			cluster, studios := enrollStudios(t, 3)
			requester, member := studios[0], studios[1]
			startAgents(studios...)
			var archive bytes.Buffer
			require.NoError(t, backup.WriteArchive(&archive, member.config.Home, member.agent.records, member.agent.store))
			member.stopAgent()
			reported := requester.finishMixWithoutB("reported")
			startAgents(member)
			member.waitForEvent("studio_dropped")
			// A new home has only the coordinator's list as evidence. Its times are those of ticks.
			mixCount := 0
			coordinatortest.WaitUntil(t, "the member has worked after the drop", func() bool {
				mixCount++
				id := fmt.Sprint("own-", mixCount)
				member.createMix(id, "c")
				return member.requireFinalState(id, stateComplete).GetMix().GetStatus().GetEndedUnixMs() > reported.GetStatus().GetEndedUnixMs()
			})
			studios[2].stopAgent()
			own := member.createMix("cancelled", "c").GetMix().GetSpec().GetNumber()
			member.removeState()
			credentials := member.agent.credentials
			lost := coordinatortest.Studio{Config: client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS()}}
			_, err := lost.NewClient(t).CancelMix(member.ctx, own)
			require.NoError(t, err)
			startAgents(studios[2])
			dropped := []uint64{requester.finishMixWithoutB("after-loss").GetSpec().GetNumber()}
			switch replacement {
			case "restore":
				member.config.Home = t.TempDir()
				_, err := backup.RestoreArchive(&archive, member.config.Home)
				require.NoError(t, err)
			case "join":
				member.config.Home = cluster.EnrollStudio("b").Home
			}
			dropped = append(dropped, requester.finishMixWithoutB("after-replacement").GetSpec().GetNumber())
			member.startAgent()
			require.Equal(t, map[string][]uint64{"studio_dropped": dropped, "mix_cancelled": {own}}, member.listMixEvents())
		})
	}
}

func TestMixThatEndedBeforeTheFirstConnectionOfAStudioIsAnEvent(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	startAgents(studios[0], studios[2])
	number := studios[0].finishMixWithoutB("coats").GetSpec().GetNumber()
	studios[1].startAgent()
	require.Equal(t, map[string][]uint64{"studio_dropped": {number}}, studios[1].listMixEvents())
}

func TestStudioThatLeftAfterItsHeadReportsTheDropOfTheRealOutcome(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	requester, member := studios[0], studios[1]
	blocker := requester.blockGenerators()
	startAgents(studios...)
	mix := requester.createMix("coats", "b", "c")
	blocker.waitUntilReached(t)
	require.NoError(t, member.agent.mixes.EndLiveMixes(mixes.ReasonLeftConsortium))
	member.stopAgent()
	request := &apiv1.DropMembersRequest{Mix: mix.GetMix().GetSpec().GetNumber(), Studios: []string{"b"}, Reason: "left the consortium"}
	_, err := requester.agent.client.DropMembers(requester.ctx, request)
	require.NoError(t, err)
	callAgent(requester, requester.api.CancelMix, &apiv1.MixSelector{Mix: "coats"})
	member.startAgent()
	require.NoError(t, member.agent.mixes.CopyMixList(member.ctx))
	require.Equal(t, []uint64{request.GetMix()}, member.listMixEvents()["studio_dropped"])
}

func TestSuccessOutlivesTheStoreAndARestoreOfTheCluster(t *testing.T) {
	for name, isRestored := range map[string]bool{"without-backup": false, "with-older-backup": true} {
		t.Run(name, func(t *testing.T) {
			cluster, studios := enrollStudios(t, 2)
			requester := studios[0]
			startAgents(requester)
			requester.createMix("coats", "b")
			restoreCluster := backUpCluster(t, cluster)
			var archive bytes.Buffer
			require.NoError(t, backup.WriteArchive(&archive, requester.config.Home, requester.agent.records, requester.agent.store))
			startAgents(studios[1])
			requester.requireFinalState("coats", stateComplete)
			requester.stopAgent()
			restoreCluster()
			require.NoError(t, os.RemoveAll(store.GetDirectory(requester.config.Home)))
			if isRestored {
				_, err := backup.RestoreArchive(&archive, requester.config.Home)
				require.NoError(t, err)
			}
			requester.startAgent()
			requester.requireFinalState("coats", stateComplete)
			requester.requireGenerator("coats", "a", "b")
		})
	}
}

func TestEndAndDisclosureOutliveLostStateAndAClusterRestore(t *testing.T) {
	for name, isRestored := range map[string]bool{"without-backup": false, "with-older-backup": true} {
		t.Run(name, func(t *testing.T) {
			cluster, studios := enrollStudios(t, 3)
			requester, member := studios[0], studios[1]
			startAgents(requester)
			selectors := map[apiv1.MixState]*apiv1.MixSelector{
				stateComplete:                      getNumberSelector(requester.createMix("complete", "b")),
				statePartial:                       getNumberSelector(requester.createMix("partial", "b", "c")),
				apiv1.MixState_MIX_STATE_CANCELLED: getNumberSelector(requester.createMix("cancelled", "b", "c")),
			}
			requester.stopAgent()
			startAgents(member)
			require.NoError(t, member.agent.mixes.CopyMixList(member.ctx))
			restoreCluster := backUpCluster(t, cluster)
			var archive bytes.Buffer
			require.NoError(t, backup.WriteArchive(&archive, member.config.Home, member.agent.records, member.agent.store))
			startAgents(requester)
			callAgent(requester, requester.api.FinishMix, &apiv1.FinishMixRequest{Mix: "partial", WithoutStudios: []string{"c"}})
			callAgent(requester, requester.api.CancelMix, &apiv1.MixSelector{Mix: "cancelled"})
			for state, selector := range selectors {
				requester.requireFinalState(selector.GetMix(), state)
				member.requireFinalState(selector.GetMix(), state)
			}
			requester.removeState()
			member.removeState()
			restoreCluster()
			if isRestored {
				_, err := backup.RestoreArchive(&archive, member.config.Home)
				require.NoError(t, err)
			}
			for _, studio := range studios[:2] {
				startAgents(studio)
				require.NoError(t, studio.agent.mixes.CopyMixList(studio.ctx))
				for state, selector := range selectors {
					require.Equal(t, state, callAgent(studio, studio.api.GetMix, selector).GetMix().GetStatus().GetState())
				}
				require.Contains(t, callAgent(studio, studio.api.GetMix, selectors[statePartial]).GetExplanation(), "Complete without c (")
			}
			require.Contains(t, callAgent(requester, requester.api.GetMix, selectors[stateComplete]).GetExplanation(), "cannot be trained again")
			holders := callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{}).GetHolders()
			require.NotEmpty(t, holders)
			require.Equal(t, "a", holders[0].GetStudio())
			require.Equal(t, apiv1.Disclosure_DISCLOSURE_STYLE, holders[0].GetDisclosure())
		})
	}
}

func TestDropOfARemovedStudioOutlivesTheStateDirectory(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	blocker := member.blockRounds(1)
	startAgents(studios...)
	selector := getNumberSelector(requester.createMix("coats", "b"))
	blocker.waitUntilReached(t)
	require.NoError(t, member.agent.mixes.EndLiveMixes(mixes.ReasonLeftConsortium))
	member.removeState()
	callAgent(requester, requester.api.CancelMix, selector)
	startAgents(member)
	require.Empty(t, member.listMixEvents(), "the lost store had the event of the drop")
	status := callAgent(member, member.api.GetMix, selector).GetMix().GetStatus()
	require.Equal(t, "left the consortium", status.GetMembers()[1].GetDropReason())
}

func TestAgentRepeatsADeletionThatARestoreOfTheClusterHasLost(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	for _, id := range []string{"deleted", "kept"} {
		callAgent(requester, requester.api.CancelMix, getNumberSelector(requester.createMix(id, "b")))
	}
	restoreCluster := backUpCluster(t, cluster)
	callAgent(requester, requester.api.CancelMix, getNumberSelector(requester.createMix("after-backup", "b")))
	require.NoError(t, requester.agent.mixes.DeleteMix(requester.ctx, 1))
	require.NoError(t, requester.agent.mixes.DeleteMix(requester.ctx, 3))
	restoreCluster()
	isDeleted := func(number uint64) bool {
		mix, err := requester.agent.client.GetMix(requester.ctx, number)
		require.NoError(t, err)
		return mix.GetStatus().GetIsDeleted()
	}
	coordinatortest.WaitUntil(t, "the restored cluster has the deletion", func() bool { return isDeleted(1) })
	require.False(t, isDeleted(2))
}

func TestUsesNameAHolderOfAMixThatClusterAndStudioHaveLost(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	restoreCluster := backUpCluster(t, cluster)
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	_, err := cluster.Admin.RemoveStudio(requester.ctx, "a") // It also stores the newest roster in the administrator's home.
	require.NoError(t, err)
	restoreCluster()
	listUnrecordedHolders := func() []string {
		require.NoError(t, member.agent.mixes.CopyMixList(member.ctx))
		return callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{}).GetUnrecordedHolders()
	}
	member.removeSummaries()
	member.removeState()
	startAgents(member)
	require.Equal(t, []string{"a"}, listUnrecordedHolders())
}

// listHoldersAfterALaterMix returns the unrecorded holders of a selection without recorded mixes. Before that, a has received a
// style of b in a mix that the cluster and b have lost, and then in a recorded one.
func listHoldersAfterALaterMix(t *testing.T, hasEarlierMix bool) []string {
	cluster, studios := enrollStudios(t, 3)
	requester, member := studios[0], studios[1]
	directory := t.TempDir()
	writeStyle(t, directory, 1, dataset.MinPairCount)
	member.config.Data = styles.DirectorySource(directory)
	writeStyle(t, filepath.Join(directory, "styles", "flats"), 2, dataset.MinPairCount)
	startAgents(requester, member)
	if hasEarlierMix {
		requester.createMix("earlier", "b")
		requester.requireFinalState("earlier", stateComplete)
	}
	restoreCluster := backUpCluster(t, cluster)
	requester.createMix("lost", "b")
	requester.requireFinalState("lost", stateComplete)
	_, err := cluster.Admin.RemoveStudio(requester.ctx, "c") // It also stores the newest roster in the administrator's home.
	require.NoError(t, err)
	restoreCluster()
	member.removeState()
	member.removeSummaries()
	startAgents(member)
	requester.createMix("recorded", "b")
	requester.requireFinalState("recorded", stateComplete)
	require.NoError(t, member.agent.mixes.CopyMixList(member.ctx))
	require.Empty(t, callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{Style: new("")}).GetUnrecordedHolders())
	uses := callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{Style: new("flats")})
	require.Equal(t, hasEarlierMix, len(uses.GetHolders()) > 0, "only a rebuilt record has unknown pairs")
	require.Empty(t, uses.GetUnrecordedHolders(), "no mix has had this style")
	return callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{}).GetUnrecordedHolders()
}

func TestRecordedMixDoesNotHideTheHolderOfALostOne(t *testing.T) {
	require.Equal(t, []string{"a"}, listHoldersAfterALaterMix(t, false))
}

func TestEarlierMixDoesNotHideTheHolderOfALostOne(t *testing.T) {
	require.Equal(t, []string{"a"}, listHoldersAfterALaterMix(t, true))
}

func TestRebuiltRecordHasTheFinalCounts(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	requester.createMix("coats", "b")
	restoreCluster := backUpCluster(t, cluster)
	startAgents(studios[1])
	expected := requester.requireFinalState("coats", stateComplete).GetMix().GetStatus()
	requester.removeState()
	restoreCluster()
	startAgents(requester)
	require.NoError(t, requester.agent.mixes.CopyMixList(requester.ctx))
	rebuilt := callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "coats"})
	actual := rebuilt.GetMix().GetStatus()
	require.Equal(t, expected.GetVersion(), actual.GetVersion())
	for index, member := range expected.GetMembers() {
		require.Equal(t, member.GetContributionCount(), actual.GetMembers()[index].GetContributionCount())
	}
}

// loseStoreAfterALoggedDrop returns a stopped requester without a store, whose generator file of "coats" precedes the drop of c in
// its end log. The cluster has been restored to the start of that mix.
func loseStoreAfterALoggedDrop(t *testing.T) (*coordinatortest.Cluster, *testStudio) {
	cluster, studios := enrollStudios(t, 3)
	requester := studios[0]
	startAgents(requester)
	spec := requester.createMix("coats", "b", "c").GetMix().GetSpec()
	restoreCluster := backUpCluster(t, cluster)
	startAgents(studios[1:]...)
	requester.requireFinalState("coats", stateComplete)
	requester.stopAgent()
	restoreCluster()
	require.NoError(t, os.RemoveAll(store.GetDirectory(requester.config.Home)))
	requester.removeSummaries()
	// As if member 2 had been dropped between the storage of the generator and the completion.
	requester.putMigratedFacts(spec, mixes.MigratedFacts{State: statePartial, DroppedMembers: 1 << 2})
	return cluster, requester
}

func TestLoggedDropHidesAnEarlierGeneratorOffline(t *testing.T) {
	cluster, requester := loseStoreAfterALoggedDrop(t)
	cluster.StopNode("restored")
	requester.startAgent()
	require.Nil(t, callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "coats"}).GetGenerator())
}

func TestLoggedDropHidesAStoredGeneratorFromBeforeTheDrop(t *testing.T) {
	_, requester := loseStoreAfterALoggedDrop(t)
	startAgents(requester)
	require.NoError(t, requester.agent.mixes.CopyMixList(requester.ctx))
	rebuilt := callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "coats"})
	require.Contains(t, rebuilt.GetExplanation(), "Complete without c (")
	require.Nil(t, rebuilt.GetGenerator())
}

func TestRebuiltSuccessIsNotTrainedAndTakesTheOriginalGenerator(t *testing.T) {
	for name, testCase := range map[string]struct{ hasLoggedDrops, isRestored bool }{
		"restore": {true, true}, "restore-unknown-drops": {false, true}, "copy": {true, false}, "copy-unknown-drops": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, studios := enrollStudios(t, 3)
			requester := studios[0]
			blocker := requester.blockGenerators()
			startAgents(studios...)
			spec := requester.createMix("coats", "b", "c").GetMix().GetSpec()
			blocker.waitUntilReached(t)
			restoreCluster := backUpCluster(t, cluster)
			request := &apiv1.DropMembersRequest{Mix: spec.GetNumber(), Studios: []string{"c"}, Reason: "vetoed"}
			_, err := requester.agent.client.DropMembers(requester.ctx, request)
			require.NoError(t, err)
			close(blocker.opened)
			expectedExplanation := requester.requireFinalState("coats", statePartial).GetExplanation()
			var archive bytes.Buffer
			require.NoError(t, backup.WriteArchive(&archive, requester.config.Home, requester.agent.records, requester.agent.store))
			generatorDirectory, copyDirectory := store.GetGeneratorDirectory(store.GetDirectory(requester.config.Home)), t.TempDir()
			require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(generatorDirectory)))
			requester.removeState()
			requester.removeSummaries()
			facts := mixes.MigratedFacts{State: statePartial}
			if testCase.hasLoggedDrops {
				facts.DroppedMembers = 1 << 2
			}
			requester.putMigratedFacts(spec, facts)
			restoreCluster()
			startAgents(requester)
			require.NoError(t, requester.agent.mixes.CopyMixList(requester.ctx))
			selector := &apiv1.MixSelector{Mix: "coats"}
			require.True(t, callAgent(requester, requester.api.GetMix, selector).GetIsGeneratorUnrecoverable())
			requester.stopAgent()
			if testCase.isRestored {
				_, err = backup.RestoreArchive(&archive, requester.config.Home)
			} else {
				err = os.CopyFS(generatorDirectory, os.DirFS(copyDirectory))
			}
			require.NoError(t, err)
			requester.blockGenerators()
			startAgents(requester)
			coordinatortest.WaitUntil(t, "the mix has a generator", func() bool {
				return callAgent(requester, requester.api.GetMix, selector).GetGenerator() != nil
			})
			requester.requireGenerator("coats", "a", "b")
			require.Equal(t, expectedExplanation, callAgent(requester, requester.api.GetMix, selector).GetExplanation())
		})
	}
}

func TestRestoreReplacesARetrainedGeneratorWithTheOriginal(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(studios...)
	number := requester.createMix("coats", "b").GetMix().GetSpec().GetNumber()
	expected := requester.requireFinalState("coats", stateComplete).GetGenerator()
	var archive bytes.Buffer
	require.NoError(t, backup.WriteArchive(&archive, requester.config.Home, requester.agent.records, requester.agent.store))
	requester.removeState()
	startAgents(requester)
	selector := &apiv1.MixSelector{Mix: "coats"}
	coordinatortest.WaitUntil(t, "the generator is trained again", func() bool {
		return requester.agent.store.Generators.HasGeneratorFile(number) && callAgent(requester, requester.api.GetMix, selector).GetGenerator() != nil
	})
	requester.stopAgent()
	_, err := backup.RestoreArchive(&archive, requester.config.Home)
	require.NoError(t, err)
	startAgents(requester)
	stored, err := requester.agent.store.Generators.GetGeneratorRecord(number)
	require.NoError(t, err)
	require.False(t, mixes.HasSucceeded(stored.GetMix().GetStatus()), "the original was trained while the mix was live")
	require.Equal(t, expected.GetDurableUnixMs(), callAgent(requester, requester.api.GetMix, selector).GetGenerator().GetDurableUnixMs())
}

func TestShownDropOutlivesARestoreOfTheCluster(t *testing.T) {
	cluster, studios := enrollStudios(t, 3)
	requester := studios[0]
	startAgents(requester)
	selector := getNumberSelector(requester.createMix("coats", "b", "c"))
	restoreCluster := backUpCluster(t, cluster)
	callAgent(requester, requester.api.FinishMix, &apiv1.FinishMixRequest{Mix: "coats", WithoutStudios: []string{"c"}})
	requester.stopAgent()
	restoreCluster()
	startAgents(requester)
	requester.requireFinalState(selector.GetMix(), apiv1.MixState_MIX_STATE_FAILED)
	members := callAgent(requester, requester.api.GetMix, selector).GetMix().GetStatus().GetMembers()
	require.True(t, members[1].IsActive())
	require.False(t, members[2].IsActive())
}

func TestLosslessRestoreNamesNoUnrecordedHolder(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	requester.createMix("coats", "b")
	requester.requireFinalState("coats", stateComplete)
	member.stopAgent()
	backUpCluster(t, cluster)()
	startAgents(member)
	require.NoError(t, member.agent.mixes.CopyMixList(member.ctx))
	require.Empty(t, callAgent(member, member.api.ListUses, &apiv1.ListUsesRequest{}).GetUnrecordedHolders())
}
