package studio

import (
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

const clientPairCount = 4

// stopWithClientPairs returns a mix that can use the deposit of a stopped owner, whose default style has the directory "client".
func stopWithClientPairs(t *testing.T) (*depositScenario, *bareRequester, *apiv1.Mix) {
	s, source := newDepositScenario(t), t.TempDir()
	writeStyle(t, source, 9, clientPairCount)
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.Rename(filepath.Join(source, side), filepath.Join(s.directory, side, "client")))
	}
	requester := s.addRequester("b")
	startAgents(s.owner)
	mix := requester.createMix("")
	requester.requireHead(mix)
	s.owner.stopAgent()
	return s, requester, mix
}

func TestDefiningAStyleNeedsNoAgent(t *testing.T) {
	s, requester, mix := stopWithClientPairs(t)
	defineStyle := func(path string) (*connect.Response[apiv1.ListStylesResponse], error) {
		return s.owner.openHomeService().DefineStyle(t.Context(), connect.NewRequest(&apiv1.DefineStyleRequest{Name: "client", Subdirectories: []string{path}}))
	}
	_, err := defineStyle("misspelled")
	require.ErrorContains(t, err, "misspelled")
	requester.requireHead(mix)

	response, err := defineStyle("client")
	require.NoError(t, err)
	require.Equal(t, "true", response.Header().Get(agentclient.ConfirmedHeader))
	require.EqualValues(t, clientPairCount, response.Msg.GetStyles()[0].GetPairCount())
	_, err = requester.downloadDeposit(mix)
	require.NotNil(t, apiv1.FindRefusal(err))
	_, err = defineStyle("client")
	require.NoError(t, err, "an unconfirmed command is repeated")
	_, err = defineStyle("photos")
	require.ErrorContains(t, err, "exists")

	// The other home's copy of the data lacks the file.
	require.NoError(t, os.Remove(filepath.Join(s.directory, "styles", "client.txt")))
	startAgents(s.owner)
	s.owner.waitForBase("", ownerPairCount, hasSourceCount(1))
	callAgent(s.owner, s.owner.api.RemoveStyle, &apiv1.RemoveStyleRequest{Name: "client", AllowsWiderSharing: true})
	s.owner.waitForBase("", ownerPairCount+clientPairCount, func([]*apiv1.PairSource) bool { return true })
}

func TestSplitWithoutAnAgentMakesTheStylePrivate(t *testing.T) {
	s, requester, mix := stopWithClientPairs(t)
	_, err := s.owner.openHomeService().RemoveStyle(t.Context(), connect.NewRequest(&apiv1.RemoveStyleRequest{}))
	require.ErrorContains(t, err, "not the result")
	requester.requireHead(mix)
	response, err := s.owner.openHomeService().SplitStyle(t.Context(), connect.NewRequest(&apiv1.SplitStyleRequest{GroupNames: []string{"", "client"}}))
	require.NoError(t, err)
	require.Equal(t, "true", response.Header().Get(agentclient.ConfirmedHeader))
	require.False(t, response.Msg.GetStyles()[0].GetSharing().IsShared())
	_, err = requester.downloadDeposit(mix)
	require.NotNil(t, apiv1.FindRefusal(err))
}

func TestRemovalWithoutAnAgentEndsTheSharing(t *testing.T) {
	s, _, _ := stopWithClientPairs(t)
	startAgents(s.owner)
	callAgent(s.owner, s.owner.api.DefineStyle, &apiv1.DefineStyleRequest{Name: "client", Subdirectories: []string{"client"}})
	callAgent(s.owner, s.owner.api.SetSharing, &apiv1.SetLocalSharingRequest{Style: "client", Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
	s.owner.stopAgent()
	response, err := s.owner.openHomeService().RemoveStyle(t.Context(), connect.NewRequest(&apiv1.RemoveStyleRequest{Name: "client"}))
	require.NoError(t, err)
	require.Equal(t, "true", response.Header().Get(agentclient.ConfirmedHeader))
	require.False(t, response.Msg.GetStyles()[0].GetSharing().IsShared())
}

func TestVetoBesideAStandbyLeavesTheMixAtLevel4(t *testing.T) {
	_, studios := enrollLearningStudiosAtLevel(t, 4, 2)
	requester, member := studios[0], studios[1]
	laptop := startLaptop(member.testStudio)
	_, err := laptop.joinStandby(laptop.addStandby())
	require.NoError(t, err)
	startAgents(requester.testStudio)
	requester.agent.compute.SetSuspended(true)
	member.waitForStandingDeposit("a")
	request := newCreateRequest("vetoed", "b")
	request.Model = testDepositModelName
	mix := callAgent(requester.testStudio, requester.api.CreateMix, request)
	laptop.stopAgent()
	response, err := member.openHomeService().VetoMix(t.Context(), connect.NewRequest(getNumberSelector(mix)))
	require.NoError(t, err)
	require.Equal(t, "true", response.Header().Get(agentclient.ConfirmedHeader))
	require.False(t, response.Msg.GetMix().GetStatus().GetMembers()[1].IsActive())
	_, err = requester.agent.client.GetDeposit(requester.ctx, mix.GetMix().GetSpec().GetNumber(), 1)
	require.NotNil(t, apiv1.FindRefusal(err))
}

func TestDefiningAStyleWithoutAnAgentEndsTheDepositOfMovedPairs(t *testing.T) {
	s, requester, mix := stopWithClientPairs(t)
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.Rename(filepath.Join(s.directory, side, "client"), filepath.Join(s.directory, side, "moved")))
	}
	response, err := s.owner.openHomeService().DefineStyle(t.Context(), connect.NewRequest(&apiv1.DefineStyleRequest{Name: "client", Subdirectories: []string{"moved"}}))
	require.NoError(t, err)
	require.EqualValues(t, clientPairCount, response.Msg.GetStyles()[0].GetPairCount(), "the log holds the pairs back in a copy that lacks the move")
	_, err = requester.downloadDeposit(mix)
	require.NotNil(t, apiv1.FindRefusal(err))
}

func TestDefiningAStyleBesideAStandbyEndsTheSharingOfAnUnrecognizedMove(t *testing.T) {
	for name, test := range map[string]struct{ hasStandby, isEdited bool }{
		"edited beside a standby":  {true, true},
		"unedited":                 {true, false},
		"edited without a standby": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			s, _, _ := stopWithClientPairs(t)
			if test.hasStandby {
				laptop := startLaptop(s.owner)
				_, err := laptop.joinStandby(laptop.addStandby())
				require.NoError(t, err)
				laptop.stopAgent()
			}
			for _, side := range []string{"photos", "sketches"} {
				require.NoError(t, os.Rename(filepath.Join(s.directory, side, "client"), filepath.Join(s.directory, side, "moved")))
			}
			if test.isEdited {
				paths, err := filepath.Glob(filepath.Join(s.directory, "sketches", "moved", "*"))
				require.NoError(t, err)
				content, err := os.ReadFile(paths[0])
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(paths[0], append(content, 0), 0o600))
			}
			request := &apiv1.DefineStyleRequest{Name: "client", Subdirectories: []string{"moved"}}
			_, err := s.owner.openHomeService().DefineStyle(t.Context(), connect.NewRequest(request))
			expectsPrivate := test.hasStandby && test.isEdited
			if expectsPrivate {
				require.ErrorContains(t, err, "cannot tell")
				response, repeatErr := s.owner.openHomeService().DefineStyle(t.Context(), connect.NewRequest(request))
				require.NoError(t, repeatErr)
				require.Equal(t, "true", response.Header().Get(agentclient.ConfirmedHeader))
			} else {
				require.NoError(t, err)
			}
			laptop := startLaptop(s.owner)
			require.Equal(t, expectsPrivate, policy.IsPrivate(laptop.current.Load().decisions.GetPolicy().Point.GetSharing(), ""))
		})
	}
}
