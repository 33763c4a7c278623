package studio

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func startStudiosWithOwnStyles(t *testing.T) (*coordinatortest.Cluster, *testStudio) {
	cluster, studios := enrollStudios(t, 2)
	source, err := simdata.ParseDrawnData("1:0:0:0:anna,ben")
	require.NoError(t, err)
	studios[0].config.Data = source
	startAgents(studios...)
	callAgent(studios[0], studios[0].api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "anna", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	return cluster, studios[0]
}

func newOwnStylesRequest(partners ...*apiv1.Share) mixes.Request {
	cohort := append([]*apiv1.Share{{Studio: "a", Style: "anna", WeightPpm: 800_000}}, partners...)
	return mixes.Request{
		Mix:       &apiv1.MixRequest{Id: "coats", Model: testModelName, Cohort: cohort},
		OwnStyles: []*apiv1.StudioWeight{{Studio: "a", Style: "anna", Weight: 3}, {Studio: "a", Style: "ben", Weight: 1}},
	}
}

func (s *testStudio) requireBlend(selector string, expected map[string]float64) {
	mix := s.waitForMix(selector, "has a generator", func(mix *apiv1.LocalMix) bool { return mix.GetGenerator() != nil })
	stored, err := s.agent.mixes.ReadGenerator(mix.GetMix().GetSpec().GetNumber())
	require.NoError(s.t, err)
	task, actual := &apiv1.GeneratorTask{}, map[string]float64{}
	require.NoError(s.t, proto.Unmarshal(stored.GetGenerator(), task))
	for i, member := range task.GetMembers() {
		actual[member.GetLabel()] = member.GetWeight()
		require.Equal(s.t, member.GetStyle() == "ben", len(member.GetBase()) > 0)
		require.NotZero(s.t, stored.GetInfo().GetStyles()[i].GetRevision())
	}
	require.InDeltaMapValues(s.t, expected, actual, 1e-6)
	s.requireFinalState(selector, stateComplete)
}

func TestBlendOfOwnStylesNeedsNoCoordinator(t *testing.T) {
	cluster, requester := startStudiosWithOwnStyles(t)
	cluster.StopNode("node-1")
	requester.agent.compute.SetSuspended(true)
	created, err := requester.agent.mixes.CreateMix(requester.ctx, newOwnStylesRequest())
	require.NoError(t, err)
	requester.stopAgent()
	requester.startAgent()
	requester.requireBlend("coats", map[string]float64{"a/anna": 0.75, "a/ben": 0.25})
	repeated, err := requester.agent.mixes.CreateMix(requester.ctx, newOwnStylesRequest())
	require.NoError(t, err)
	require.Equal(t, created.GetSpec().GetNumber(), repeated.GetSpec().GetNumber())
	_, err = requester.agent.mixes.CreateMix(requester.ctx, newOwnStylesRequest(&apiv1.Share{Studio: "b", WeightPpm: 1}))
	require.ErrorContains(t, err, "belongs to another request")
	deltas, _ := requester.readLedger()
	require.Empty(t, deltas)
}

func TestOwnStylesBesideAPartnerSurviveALostStateDirectory(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	_, err := requester.agent.mixes.CreateMix(requester.ctx, newOwnStylesRequest(&apiv1.Share{Studio: "b", WeightPpm: 200_000}))
	require.NoError(t, err)
	expected := map[string]float64{"a/anna": 0.6, "a/ben": 0.2, "b": 0.2}
	requester.requireBlend("coats", expected)
	requester.stopAgent()
	require.NoError(t, os.RemoveAll(pki.GetStateDirectory(requester.config.Home)))
	requester.startAgent()
	requester.requireBlend("coats", expected)
}

func TestNothingLearnedFromADeletedPairIsUploaded(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	member, directory := studios[1], t.TempDir()
	member.config.Data, member.config.DataDirectory = nil, directory
	require.NoError(
		t,
		dataset.WritePairs(directory, synthetic.NewStudio(1, 0).RenderPairs(dataset.MinPairCount+5, testImageSize)),
	)
	blocker := member.blockRounds(2)
	startAgents(studios...)
	studios[0].createMix("coats", "b")
	blocker.waitUntilReached(t)
	oldRevision := member.agent.compute.Styles.GetRevision("")
	sketches, err := filepath.Glob(filepath.Join(directory, "sketches", "*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(sketches[0]))
	coordinatortest.WaitUntil(
		t,
		"the deletion is seen",
		func() bool { return member.agent.compute.Styles.GetRevision("") != oldRevision },
	)
	close(blocker.opened)

	styles := studios[0].requireFinalState("coats", stateComplete).GetGenerator().GetStyles()
	require.Equal(t, member.agent.compute.Styles.GetRevision(""), styles[1].GetRevision())
	tasks, _ := member.trainer.getTasks()
	require.EqualValues(t, 2, tasks[3].GetVersion(), "the round is trained again")
	require.Empty(t, tasks[3].GetLocalState())
}

func TestRestoreIntoARejoinedHomeKeepsTheLocalMixesOfBoth(t *testing.T) {
	t.Run("deleted", func(t *testing.T) { testRestoreIntoARejoinedHome(t, true) })
	t.Run("kept", func(t *testing.T) { testRestoreIntoARejoinedHome(t, false) })
}

func testRestoreIntoARejoinedHome(t *testing.T, isDeleted bool) {
	cluster, studio := startStudiosWithOwnStyles(t)
	blend := map[string]float64{"a/anna": 0.75, "a/ben": 0.25}
	createLocalMix := func(id string) {
		request := newOwnStylesRequest()
		request.Mix.Id = id
		_, err := studio.agent.mixes.CreateMix(studio.ctx, request)
		require.NoError(t, err)
		studio.requireBlend(id, blend)
	}
	createLocalMix("archived")
	var archive bytes.Buffer
	require.NoError(t, backup.WriteArchive(&archive, studio.config.Home, studio.agent.records, studio.agent.store))
	studio.stopAgent()

	studio.config.Home = cluster.EnrollStudio("a").Home
	startAgents(studio)
	createLocalMix("rejoined")
	if isDeleted {
		callAgent(studio, studio.api.DeleteMix, &apiv1.MixSelector{Mix: "rejoined"})
	}
	studio.stopAgent()
	require.NoError(t, os.RemoveAll(filepath.Join(pki.GetStateDirectory(studio.config.Home), "store")))
	_, err := backup.RestoreArchive(&archive, studio.config.Home)
	require.NoError(t, err)
	startAgents(studio)
	callAgent(studio, studio.api.GetMix, &apiv1.MixSelector{Mix: "archived"})
	if studio.requireBlend("archived", blend); !isDeleted {
		studio.requireBlend("rejoined", blend)
	}
}

func TestDefaultModelSuitsTheFilesOfEveryMember(t *testing.T) {
	large := newTestModel(t, "large", time.Hour)
	_, studios := enrollStudios(t, 3, newTestModel(t, testModelName, time.Hour), large)
	for index, imageSize := range []int{2 * testImageSize, 2 * testImageSize, testImageSize} {
		config := &studios[index].config
		config.Models = append(config.Models, config.Models[0])
		config.Models[1].Definition, config.Models[1].ImageSize, config.PreparedModels = large, 2*testImageSize, nil
		var err error
		config.Data, err = simdata.ParseDrawnData(fmt.Sprint("1:0:64:", imageSize))
		require.NoError(t, err)
	}
	startAgents(studios...)
	requester := studios[0]
	coordinatortest.WaitUntil(t, "c has published its style", func() bool {
		partners := callAgent(requester, requester.api.ListPartners, &apiv1.ListPartnersRequest{}).GetPartners()
		styles := partners[1].GetProfile().GetStyles()
		return len(styles) > 0 && styles[0].GetRevision() != 0
	})
	for partner, expected := range map[string]string{"b": "large", "c": testModelName} {
		require.Equal(t, expected, requester.createMix("with-"+partner, partner).GetMix().GetSpec().GetRequest().GetModel())
	}
}

func TestDefaultModelSuitsEveryOwnStyle(t *testing.T) {
	large := newTestModel(t, "large", time.Hour)
	_, studios := enrollStudios(t, 1, newTestModel(t, testModelName, time.Hour), large)
	requester, source := studios[0], styles.RenderedSource{}
	for name, description := range map[string]string{"": "1:0:64:32", "fine": "1:1:64:32", "small": "1:2:64:16"} {
		parsed, err := simdata.ParseDrawnData(description)
		require.NoError(t, err)
		source[name] = parsed[""]
	}
	config := &requester.config
	config.Data, config.Models = source, append(config.Models, config.Models[0])
	config.Models[1].Definition, config.Models[1].ImageSize = large, 2*testImageSize
	startAgents(requester)
	for style, expected := range map[string]string{"fine": "large", "small": testModelName} {
		request := &apiv1.CreateLocalMixRequest{Weights: []*apiv1.StudioWeight{{Studio: "a", Style: style}}}
		require.Equal(t, expected, callAgent(requester, requester.api.PlanMix, request).GetModel())
	}
}

func TestForbiddingUnsharedRequestsCoversEveryOwnStyle(t *testing.T) {
	_, requester := startStudiosWithOwnStyles(t)
	request := &apiv1.CreateLocalMixRequest{Id: "coats", Style: new("anna"), Weights: []*apiv1.StudioWeight{{Studio: "b"}, {Studio: "a", Style: "ben"}}}
	callAgent(requester, requester.api.CreateMix, request)
	requester.requireFinalState("coats", stateComplete)
	for style, expected := range map[string]apiv1.Disclosure{"anna": apiv1.Disclosure_DISCLOSURE_DELTAS, "ben": apiv1.Disclosure_DISCLOSURE_NOTHING} {
		uses := callAgent(requester, requester.api.ListUses, &apiv1.ListUsesRequest{Style: &style})
		require.Equal(t, expected, uses.GetMixes()[0].GetDisclosure(), style)
	}

	requester.agent.compute.SetSuspended(true)
	request.Id = "unfinished"
	callAgent(requester, requester.api.CreateMix, request)
	callAgent(requester, requester.api.UpdatePolicy, &apiv1.StudioPolicy{ForbidsUnsharedRequests: new(true)})
	requester.agent.compute.SetSuspended(false)
	ended := requester.waitForMix("unfinished", "has ended", func(mix *apiv1.LocalMix) bool { return mix.GetMix().GetStatus().GetState().IsFinal() })
	require.NotEqual(t, stateComplete, ended.GetMix().GetStatus().GetState())
	request.Id = "refused"
	require.ErrorContains(t, getCallError(requester, requester.api.CreateMix, request), "style a/ben is not shared with b")
}
