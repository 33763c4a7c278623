package studio

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func newApprovalSharing() *apiv1.Sharing {
	return &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}
}

func (s *testStudio) waitForEvent(kind string) {
	coordinatortest.WaitUntil(s.t, "there is an event "+kind, func() bool {
		return slices.ContainsFunc(callAgent(s, s.api.ListEvents, &apiv1.ListEventsRequest{}).GetEvents(),
			func(event *apiv1.StudioEvent) bool { return event.GetKind() == kind })
	})
}

func (s *testStudio) requireNoUpload() {
	s.t.Helper()
	deltas, _ := s.readLedger()
	require.Empty(s.t, deltas)
}

func (s *testStudio) removeState() {
	s.stopAgent()
	require.NoError(s.t, os.RemoveAll(pki.GetStateDirectory(s.config.Home)))
}

func TestAgentRequiresTheApprovalThatTheCoordinatorLacks(t *testing.T) {
	for _, outcome := range []string{"approved", "cancelled"} {
		t.Run(outcome, func(t *testing.T) {
			cluster, studios := enrollStudios(t, 2)
			requester, member := studios[0], studios[1]
			cluster.StopNode("node-1")
			member.startAgent()
			member.restrictSharing(newApprovalSharing())
			member.stopAgent()
			cluster.StartNode("node-1")
			startAgents(requester)
			selector := getNumberSelector(requester.createMix("coats", "b"))
			startAgents(member)
			requester.waitForPause("coats", 1, mixes.ReasonNotApproved)
			member.waitForEvent("approval_requested")
			member.stopAgent()
			startAgents(member)
			require.True(t, callAgent(member, member.api.GetMix, selector).GetNeedsApproval())
			member.requireNoUpload()
			if outcome == "cancelled" {
				callAgent(requester, requester.api.CancelMix, selector)
				member.waitForEvent("approval_expired")
				return
			}
			callAgent(member, member.api.ApproveMix, selector)
			requester.requireFinalState("coats", stateComplete)
		})
	}
}

func TestRequiringApprovalHoldsOnlyAMixWithoutADelta(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	blocker := newBarrier()
	var roundCount atomic.Int32
	member.trainer.roundHook = func(ctx context.Context, _ *apiv1.RoundTask, _ *apiv1.RoundResult) error {
		if roundCount.Add(1) == 1 {
			return nil
		}
		return blocker.waitUntilOpen(ctx)
	}
	startAgents(studios...)
	requester.createMix("started", "b")
	blocker.waitUntilReached(t)
	held := getNumberSelector(requester.createMix("held", "b"))
	member.waitForMix(held.GetMix(), "is known", func(*apiv1.LocalMix) bool { return true })
	member.setSharing(newApprovalSharing())
	close(blocker.opened)
	requester.requireFinalState("started", stateComplete)
	requester.waitForPause("held", 1, mixes.ReasonNotApproved)
	member.requireDeltasOfOneMix()
}

func TestApprovalOutlastsLostState(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	blocker := member.blockRounds(0)
	startAgents(studios...)
	callAgent(member, member.api.ApproveMix, requestApproval(requester, member))
	blocker.waitUntilReached(t)
	member.removeState()
	close(blocker.opened)
	startAgents(member)
	requester.requireFinalState("coats", stateComplete)
}

func TestEndingTheNeedForApprovalReleasesWaitingMixes(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	requestApproval(requester, member)
	member.setSharing(&apiv1.Sharing{IsSharedWithAll: true})
	requester.requireFinalState("coats", stateComplete)
}

// requestApproval returns the mix "coats" once it waits for the owner of member.
func requestApproval(requester, member *testStudio) *apiv1.MixSelector {
	member.setSharing(newApprovalSharing())
	selector := getNumberSelector(requester.createMix("coats", "b"))
	member.waitForMix(selector.GetMix(), "needs approval", (*apiv1.LocalMix).GetNeedsApproval)
	return selector
}

// restrictSharing does not wait for the coordinator.
func (s *testStudio) restrictSharing(sharing *apiv1.Sharing) {
	require.NoError(s.t, s.agent.decisions.SetSharing(s.ctx, decisions.SharingCommand{Sharing: sharing}))
}

func TestHomeWithoutAnApprovalAsksAgain(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	blocker, earlierHome := member.blockRounds(0), copyDirectory(t, member.config.Home)
	startAgents(studios...)
	callAgent(member, member.api.ApproveMix, requestApproval(requester, member))
	blocker.waitUntilReached(t)
	member.stopAgent()
	member.config.Home = earlierHome
	close(blocker.opened)
	startAgents(member)
	requester.waitForPause("coats", 1, mixes.ReasonNotApproved)
	member.requireNoUpload()
}

func TestOfflineDepartureOutlastsLostState(t *testing.T) {
	for reason, leaveMix := range map[string]func(*testing.T, *testStudio){
		"vetoed": func(t *testing.T, member *testStudio) {
			_, err := member.agent.mixes.VetoMix("owner", member.agent.mixes.ListActiveMixes()[0].Spec)
			require.NoError(t, err)
		},
		// The coordinator words the reason if the commit of the restriction arrives before the request to leave.
		"does not share|stopped sharing": func(_ *testing.T, member *testStudio) {
			member.restrictSharing(&apiv1.Sharing{})
		},
		"disabled the model": func(t *testing.T, member *testStudio) {
			require.NoError(t, member.agent.mixes.LeaveModelMixes(testModelName))
		},
	} {
		t.Run(reason, func(t *testing.T) {
			cluster, studios := enrollStudios(t, 2)
			requester, member := studios[0], studios[1]
			blocker := member.blockRounds(0)
			startAgents(studios...)
			requester.createMix("coats", "b")
			blocker.waitUntilReached(t)
			cluster.StopNode("node-1")
			leaveMix(t, member)
			member.removeState()
			close(blocker.opened)
			cluster.StartNode("node-1")
			startAgents(member)
			require.Regexp(t, reason, requester.requireFinalState("coats", stateFailed).GetExplanation())
			member.requireNoUpload()
		})
	}
}

// blockingObserver holds each upload just before it is written to the connection.
type blockingObserver struct {
	client.NopObserver
	studio  *testStudio
	blocker *barrier
}

func (o *blockingObserver) ObserveUploadSent(*apiv1.DeltaHeader, []byte) {
	_ = o.blocker.waitUntilOpen(o.studio.ctx)
}

// connectionCounter counts the sessions that a log reports.
type connectionCounter struct{ atomic.Int32 }

func (c *connectionCounter) Write(line []byte) (int, error) {
	c.Add(int32(strings.Count(string(line), "connected to the coordinator")))
	return len(line), nil
}

func TestVetoDiscardsAnUploadThatTheConnectionHolds(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester, member := studios[0], studios[1]
	observer := &blockingObserver{studio: member, blocker: newBarrier()}
	connections := &connectionCounter{}
	member.config.Observer, member.config.Logger = observer, slog.New(slog.NewTextHandler(connections, nil))
	startAgents(studios...)
	requester.createMix("coats", "b")
	observer.blocker.waitUntilReached(t)
	_, err := member.agent.mixes.VetoMix("owner", member.agent.mixes.ListActiveMixes()[0].Spec)
	require.NoError(t, err)
	close(observer.blocker.opened)
	requester.requireFinalState("coats", stateFailed)
	coordinatortest.WaitUntil(t, "the agent has replaced its connection", func() bool { return connections.Load() > 1 })
}

// startOutdatedHome starts, while the cluster is stopped, a copy of a home that has since withdrawn its default style.
func startOutdatedHome(t *testing.T) (*coordinatortest.Cluster, *testStudio) {
	cluster, studios := enrollStudios(t, 1)
	studio := studios[0]
	oldHome := copyDirectory(t, studio.config.Home)
	startAgents(studio)
	studio.setSharing(&apiv1.Sharing{RequiresApproval: true})
	studio.stopAgent()

	cluster.StopNode("node-1")
	studio.config.Home = oldHome
	studio.startAgent()
	return cluster, studio
}

func (s *testStudio) shareFlats() error {
	return s.agent.decisions.SetSharing(s.ctx, decisions.SharingCommand{Style: "flats", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
}

func (s *testStudio) isSynchronized() bool { return s.agent.decisions.GetPolicy().IsSynchronized }

func TestRestoredAgentWidensOnlyWhatItsOwnerSets(t *testing.T) {
	cluster, studio := startOutdatedHome(t)
	cluster.StartNode("node-1")
	coordinatortest.WaitUntil(t, "the consents are compared", studio.isSynchronized)
	require.NoError(t, studio.shareFlats())
	require.True(t, studio.agent.decisions.WaitForConfirmation(studio.ctx))
	sharing := callAgent(studio, studio.api.ListPartners, &apiv1.ListPartnersRequest{}).GetSharing()
	require.True(t, policy.IsPrivate(sharing, ""))
	require.True(t, sharing.GetRequiresApproval())
	require.False(t, policy.IsPrivate(sharing, "flats"))
}

// The copy cannot tell whether the other home's change precedes or follows its own.
func TestOfflineChoiceOfACopyDoesNotUndoAnotherHomesWithdrawal(t *testing.T) {
	cluster, studio := startOutdatedHome(t)
	require.ErrorIs(t, studio.shareFlats(), policy.ErrOffline)
	cluster.StartNode("node-1")
	coordinatortest.WaitUntil(t, "the copy has reported", studio.isSynchronized)
	sharing := callAgent(studio, studio.api.ListPartners, &apiv1.ListPartnersRequest{}).GetSharing()
	require.True(t, policy.IsPrivate(sharing, ""))
	require.True(t, sharing.GetRequiresApproval())
	require.True(t, policy.IsPrivate(sharing, "flats"))
}

func TestCoordinatorKnowsOfADeletionWhenTheCallReturns(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	selector := getNumberSelector(requester.createMix("coats", "b"))
	callAgent(requester, requester.api.CancelMix, selector)
	require.NoError(t, requester.agent.mixes.DeleteMix(requester.ctx, 1))
	record, err := requester.agent.store.GetMix(1)
	require.NoError(t, err)
	require.True(t, record.GetMix().GetStatus().GetIsDeleted())
}

func TestLeavingEndsMixesDurably(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester, disk := studios[0], vfs.NewCrashableMem()
	requester.config.fileSystem = disk
	require.NoError(t, os.MkdirAll(pki.GetStateDirectory(requester.config.Home), 0o700))
	startAgents(requester)
	requester.createMix("coats", "b")
	_, err := requester.api.Leave(requester.ctx, connect.NewRequest(&apiv1.LeaveRequest{}))
	require.NoError(t, err)
	requester.config.fileSystem = disk.CrashClone(vfs.CrashCloneCfg{})
	requester.stopAgent()
	cluster.StopNode("node-1")
	requester.startAgent()
	mix := callAgent(requester, requester.api.GetMix, &apiv1.MixSelector{Mix: "coats"})
	require.Equal(t, stateFailed, mix.GetMix().GetStatus().GetState())
}

func TestAgentEndsItsMixesWhenItLearnsThatTheStudioHasLeft(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	requester.createMix("coats", "b")
	requester.stopAgent()
	credentials, err := pki.OpenCredentials(requester.config.Home)
	require.NoError(t, err)
	studio := coordinatortest.Studio{Config: client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS()}}
	_, err = studio.NewClient(t).Leave(requester.ctx)
	require.NoError(t, err)
	requester.startAgent()
	require.Contains(t, requester.requireFinalState("coats", stateFailed).GetExplanation(), "left the consortium")
}

func TestApprovingAnUnsealedMixKeepsThePinnedKey(t *testing.T) {
	_, studios := enrollStudios(t, 2, newTestModel(t, testModelName, time.Hour), newTestModel(t, externalModelName, time.Hour))
	requester, member := studios[0], studios[1]
	startAgents(studios...)
	requester.createMix("sealed", "b")
	requester.requireFinalState("sealed", stateComplete)
	for _, studio := range studios {
		callAgent(studio, studio.api.EnableModel, &apiv1.ModelSelector{Name: externalModelName})
	}
	unsealed, err := requester.agent.client.CreateMix(requester.ctx, &apiv1.MixRequest{
		Id: "coats", Model: externalModelName, Cohort: []*apiv1.Share{{Studio: "a", WeightPpm: 500_000}, {Studio: "b", WeightPpm: 500_000}},
	})
	require.NoError(t, err)
	paused := member.waitForPause("2", 1, mixes.ReasonKeyChanged)
	require.Contains(t, paused.GetExplanation(), "It has no key.")
	require.NotContains(t, paused.GetExplanation(), "joined again")
	selector := getNumberSelector(paused)
	selector.AcceptsNewKey = true
	callAgent(member, member.api.ApproveMix, selector)
	runExternalTrainers(studios...)
	require.True(t, member.agent.decisions.GetPolicy().HasKeyChanged("a", unsealed.GetSpec().GetRequest().GetHeadKey()), "a key is still pinned")
}

func TestDropInTheResultOfACallIsPermanent(t *testing.T) {
	_, studios := enrollStudios(t, 3)
	requester := studios[0]
	startAgents(requester)
	earlier := requester.createMix("coats", "b", "c").GetMix()
	result := proto.CloneOf(earlier)
	result.Status.Members[2].DropReason = "its owner vetoed the mix"
	require.NoError(t, requester.agent.mixes.RecordResponse(result))
	requester.agent.mixes.HandleEvent(client.Event{Spec: earlier.GetSpec(), Status: earlier.GetStatus()})
	record, err := requester.agent.store.GetMix(1)
	require.NoError(t, err)
	require.False(t, record.GetMix().GetStatus().GetMembers()[2].IsActive())
}

func (s *testStudio) hasKeyChanged(spec *apiv1.MixSpec) bool {
	return s.agent.decisions.GetPolicy().HasKeyChanged(spec.GetRequester(), spec.GetRequest().GetHeadKey())
}
