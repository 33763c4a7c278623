package studio

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model/training"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

func TestMixOfDepositsNeedsNoPartnerOnline(t *testing.T) {
	_, studios := enrollLearningStudios(t, 3)
	startAndDeposit(studios...)
	studios[1].stopAgent()
	studios[2].stopAgent()
	requester := studios[0]
	require.Equal(t, testDepositModelName, requester.createMix("m", "b", "c").GetMix().GetSpec().GetRequest().GetModel())
	mix := requester.requirePartners("m", "head 2 average 2.0", "head 3 average 2.0")
	require.Equal(t, stateComplete, mix.GetMix().GetStatus().GetState())
	require.Empty(t, mix.GetQualityProblem())
	require.Equal(t, []uint64{0, 1, 1}, requester.getUsage(mix).GetDeliveryCounts())
	for _, studio := range studios {
		rounds, _ := studio.trainer.getTasks()
		require.Empty(t, rounds)
		require.Equal(t, 1, studio.trainer.pretrainCount, "only the model with deposits is prepared")
	}
}

func TestPrivateRequesterLearnsFromPartnersAlone(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	startAndDeposit(studios...)
	studios[0].setSharing(&apiv1.Sharing{})
	studios[0].createMix("m", "b")
	mix := studios[0].requirePartners("m", "head 2 average 2.0")
	require.Zero(t, studios[0].getUsage(mix).GetAcceptedBytes()[0])
}

func TestMixSaysWhichDepositItWaitsFor(t *testing.T) {
	_, studios := enrollLearningStudios(t, 3)
	startAndDeposit(studios[:2]...)
	requester := studios[0]
	for _, id := range []string{"finished", "cancelled", "awaited"} {
		requester.createMix(id, "b", "c")
	}
	requester.waitForMix("awaited", "names the deposit", func(mix *apiv1.LocalMix) bool {
		return strings.Contains(mix.GetExplanation(), "Waiting for c (offline; it has not deposited its style yet)")
	})
	callAgent(requester.testStudio, requester.api.CancelMix, &apiv1.MixSelector{Mix: "cancelled"})
	callAgent(requester.testStudio, requester.api.FinishMix, &apiv1.FinishMixRequest{Mix: "finished", WithoutStudios: []string{"c"}})
	require.Equal(t, statePartial, requester.requirePartners("finished", "head 2 average 1.5").GetMix().GetStatus().GetState())
	startAgents(studios[2].testStudio)
	requester.requirePartners("awaited", "head 2 average 1.5", "head 3 average 2.0")
	require.Nil(t, requester.requireFinalState("cancelled", stateCancelled).GetGenerator())
}

func TestRoundCountSelectsLiveRoundsAndRefreshKeepsThem(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	startAndDeposit(studios...)
	requester := studios[0]
	limited, named := newCreateRequest("limited", "b"), newCreateRequest("named", "b")
	limited.RoundCount, named.Model = averagedRoundCount, testModelName
	for request, expected := range map[*apiv1.CreateLocalMixRequest]string{limited: testModelName, named: testDepositModelName} {
		callAgent(requester.testStudio, requester.api.CreateMix, request)
		requester.requireGenerator(request.GetId(), "a", "b")
		requester.requireFinalState(request.GetId(), stateComplete)
		refresh := &apiv1.RepeatMixRequest{Mix: request.GetId(), Id: request.GetId() + "-2"}
		for range 2 {
			require.Equal(t, expected, callAgent(requester.testStudio, requester.api.RepeatMix, refresh).GetMix().GetSpec().GetRequest().GetModel())
		}
		requester.requireFinalState(refresh.GetId(), stateComplete)
	}
	limited.Id, limited.Model = "refused", testDepositModelName
	require.ErrorContains(t, getCallError(requester.testStudio, requester.api.CreateMix, limited), "no round count")
}

func TestClusterWithoutTheDepositModelRunsLiveRounds(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	studios[0].config.Models[1].Definition = newTestModel(t, "unregistered", 1e12)
	startAgents(studios[0].testStudio, studios[1].testStudio)
	studios[0].createMix("m", "b")
	studios[0].requireGenerator("m", "a", "b")
}

func TestMixOfOwnStylesUsesTheBasesOfDeposits(t *testing.T) {
	_, studios := enrollLearningStudios(t, 1)
	requester := studios[0]
	requester.useDefaultAndNamedStyle()
	startAgents(requester.testStudio)
	request := &apiv1.CreateLocalMixRequest{Id: "m", Weights: []*apiv1.StudioWeight{{Studio: "a", Style: "anna"}}}
	callAgent(requester.testStudio, requester.api.CreateMix, request)
	mix := requester.requirePartners("m")
	require.Len(t, mix.GetGenerator().GetStyles(), 2)
	require.Equal(t, testDepositModelName, mix.GetMix().GetSpec().GetRequest().GetModel())
}

func TestLaterMixReusesAndRecordsEachUse(t *testing.T) {
	_, studios := enrollLearningStudios(t, 3)
	startAndDeposit(studios...)
	requester := studios[0]
	requester.createMix("origin", "b", "c")
	origin := requester.requirePartners("origin", "head 2 average 2.0", "head 3 average 2.0")
	requester.stopAgent()
	startAgents(requester.testStudio)
	requester.createMix("later", "b")
	later := requester.requirePartners("later", "head 2 average 2.0")
	require.Equal(t, origin.GetMix().GetSpec().GetNumber(), later.GetGenerator().GetStyles()[1].GetOriginMix())
	require.Equal(t, []uint64{0, 1}, requester.getUsage(later).GetDeliveryCounts())
	require.Equal(t, []uint64{later.GetMix().GetSpec().GetNumber()}, studios[2].getUsage(origin).GetReusingMixes())

	studios[2].withdrawDeposits()
	requester.createMix("last", "b")
	require.Zero(t, requester.requirePartners("last", "head 2 average 1.5").GetGenerator().GetStyles()[1].GetOriginMix())
	requester.stopAgent()
	startAgents(requester.testStudio)
	coordinatortest.WaitUntil(t, "the style of c is deleted", func() bool { return len(requester.listKeptFiles()) == 1 })
}

func TestRejectedGeneratorIsNoReuse(t *testing.T) {
	_, studios := enrollLearningStudios(t, 3)
	requester := studios[0]
	requester.learner.rejectsKeptGenerators = true
	startAndDeposit(studios...)
	requester.createMix("origin", "b", "c")
	origin := requester.requirePartners("origin", "head 2 average 2.0", "head 3 average 2.0")
	requester.createMix("later", "b")
	requester.requirePartners("later", "head 2 average 1.5")
	usage := studios[2].getUsage(origin)
	require.Empty(t, usage.GetReusingMixes())
	require.Zero(t, usage.GetReuseCount())
}

func TestConcurrentMixesTrainAStyleOnce(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	requester, blocker := studios[0], newBarrier()
	requester.learner.trainingHook = blocker.waitUntilOpen
	startAndDeposit(studios...)
	requester.createMix("cancelled", "b")
	blocker.waitUntilReached(t)
	for _, id := range []string{"first", "second", "third"} {
		mix := requester.createMix(id, "b")
		coordinatortest.WaitUntil(t, id+" waits for the generator", func() bool { return len(requester.getUsage(mix).GetDeliveryCounts()) > 0 })
	}
	callAgent(requester.testStudio, requester.api.CancelMix, &apiv1.MixSelector{Mix: "cancelled"})
	blocker.waitUntilReached(t)
	close(blocker.opened)
	for _, id := range []string{"first", "second", "third"} {
		requester.requirePartners(id, "head 2 average 1.5")
	}
	require.EqualValues(t, 1, requester.learner.trainedCount.Load())
	require.EqualValues(t, 2, requester.learner.reusedCount.Load())
}

// interruptAfterCommit returns studios whose requester is stopped, and has the mixes "m" with b and c, and "alone" with c. Both have their version.
func interruptAfterCommit(t *testing.T) []learningStudio {
	return interruptAfterCommitAtLevel(t, apiv1.MaxFeatureLevel)
}

func interruptAfterCommitAtLevel(t *testing.T, featureLevel uint32) []learningStudio {
	_, studios := enrollLearningStudiosAtLevel(t, featureLevel, 3)
	requester, blocker := studios[0], newBarrier()
	requester.learner.assemblyHook = blocker.waitUntilOpen
	startAndDeposit(studios...)
	requester.createMix("m", "b", "c")
	blocker.waitUntilReached(t)
	require.EqualValues(t, 1, requester.createMix("alone", "c").GetMix().GetStatus().GetVersion())
	requester.stopAgent()
	close(blocker.opened)
	return studios
}

func TestWithdrawalAfterTheCommitDropsItsMember(t *testing.T) {
	studios := interruptAfterCommit(t)
	requester := studios[0]
	studios[2].setSharing(&apiv1.Sharing{})
	studios[2].setSharing(&apiv1.Sharing{IsSharedWithAll: true})
	studios[2].waitForStandingDeposit("a")
	startAgents(requester.testStudio)
	mix := requester.requirePartners("m", "head 2 average 2.0")
	require.Equal(t, statePartial, mix.GetMix().GetStatus().GetState())
	require.Contains(t, mix.GetExplanation(), "without c (")
	require.Contains(t, requester.requireFinalState("alone", stateFailed).GetExplanation(), "Failed: c: ")
}

func TestMixWaitsForTheReplacementOfAnEndedDeposit(t *testing.T) {
	studios := interruptAfterCommit(t)
	requester, partner := studios[0], studios[2]
	partner.withdrawDeposits()
	startAgents(requester.testStudio)
	for _, id := range []string{"m", "alone"} {
		requester.waitForMix(id, "waits for c", func(mix *apiv1.LocalMix) bool {
			return strings.Contains(mix.GetExplanation(), "its deposit has ended") && mix.GetGenerator() == nil
		})
	}
	callAgent(requester.testStudio, requester.api.FinishMix, &apiv1.FinishMixRequest{Mix: "m", WithoutStudios: []string{"c"}})
	require.Equal(t, statePartial, requester.requirePartners("m", "head 2 average 2.0").GetMix().GetStatus().GetState())
	callAgent(partner.testStudio, partner.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(false)})
	require.Equal(t, stateComplete, requester.requirePartners("alone", "head 3 average 1.5").GetMix().GetStatus().GetState())
}

func TestShorterListAfterTheCommitKeepsItsMember(t *testing.T) {
	studios := interruptAfterCommit(t)
	requester, partner := studios[0], studios[2]
	partner.setSharing(&apiv1.Sharing{Studios: []string{"a", "b"}})
	partner.waitForStandingDeposit("a")
	partner.stopAgent()
	startAgents(requester.testStudio)
	// Both mixes have the same deposit of c, so either may reuse the other's generator of it. The recorded origin determines the average.
	first, second := requester.requireFinalState("m", stateComplete), requester.requireFinalState("alone", stateComplete)
	generatorsByOrigin := map[uint64]string{
		first.GetMix().GetSpec().GetNumber(): "head 3 average 2.0", second.GetMix().GetSpec().GetNumber(): "head 3 average 1.5",
	}
	getExpectedGenerator := func(mix *apiv1.LocalMix, styleIndex int) string {
		return generatorsByOrigin[cmp.Or(mix.GetGenerator().GetStyles()[styleIndex].GetOriginMix(), mix.GetMix().GetSpec().GetNumber())]
	}
	requester.requirePartners("m", "head 2 average 2.0", getExpectedGenerator(first, 2))
	requester.requirePartners("alone", getExpectedGenerator(second, 1))
	requester.createMix("later", "b")
	require.Zero(t, requester.requirePartners("later", "head 2 average 1.5").GetGenerator().GetStyles()[1].GetOriginMix(),
		"the version of m holds an ended deposit")
}

const maxReplacementCount = 16

// exhaustReplacements replaces the deposit of c in both mixes of interruptAfterCommit maxReplacementCount times, and withdraws it once more.
func exhaustReplacements(t *testing.T, featureLevel uint32) (requester, partner learningStudio) {
	studios := interruptAfterCommitAtLevel(t, featureLevel)
	requester, partner = studios[0], studios[2]
	credentials := requester.agent.credentials
	coordinator, err := client.New(client.Config{Addresses: credentials.GetAddresses(), TLS: credentials.GetClientTLS()})
	require.NoError(t, err)
	t.Cleanup(coordinator.Close)
	listed, err := coordinator.ListMixes(requester.ctx, 0)
	require.NoError(t, err)
	require.Len(t, listed, 2)
	for range maxReplacementCount {
		partner.withdrawDeposits()
		callAgent(partner.testStudio, partner.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(false)})
		for _, mix := range listed {
			coordinatortest.WaitUntil(t, "the deposit is replaced", func() bool {
				_, err := coordinator.GetDeposit(requester.ctx, mix.GetSpec().GetNumber(), mix.GetSpec().FindMember("c"))
				return err == nil
			})
		}
	}
	partner.withdrawDeposits()
	startAgents(requester.testStudio)
	return requester, partner
}

func TestDepositThatCannotBeReplacedDropsItsMemberAtLevel4(t *testing.T) {
	requester, _ := exhaustReplacements(t, 4)
	mix := requester.requirePartners("m", "head 2 average 2.0")
	require.Equal(t, statePartial, mix.GetMix().GetStatus().GetState())
	require.Contains(t, mix.GetExplanation(), "c (its deposit was withdrawn")
	require.Contains(t, requester.requireFinalState("alone", stateFailed).GetExplanation(), "last partner c (its deposit was withdrawn")
}

func TestSeventeenthWithdrawalKeepsItsMember(t *testing.T) {
	requester, partner := exhaustReplacements(t, apiv1.MaxFeatureLevel)
	requester.waitForMix("m", "waits for the deposit", func(mix *apiv1.LocalMix) bool { return strings.Contains(mix.GetExplanation(), "its deposit has ended") })
	callAgent(partner.testStudio, partner.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: new(false)})
	status := requester.requirePartners("m", "head 2 average 2.0", "head 3 average 2.0").GetMix().GetStatus()
	require.Equal(t, stateComplete, status.GetState())
	require.EqualValues(t, maxReplacementCount+1, status.CountReplacedDeposits())
	requester.requireFinalState("alone", stateComplete)
}

func TestReplacementOfADepositNeedsANewlyRequiredApproval(t *testing.T) {
	studios := interruptAfterCommit(t)
	requester, partner := studios[0], studios[2]
	partner.setSharing(newApprovalSharing())
	startAgents(requester.testStudio)
	mix := requester.waitForMix("alone", "waits for the approval", func(mix *apiv1.LocalMix) bool {
		return strings.Contains(mix.GetExplanation(), "c (its owner has not approved")
	})
	spec := mix.GetMix().GetSpec()
	require.True(t, partner.agent.decisions.GetPolicy().DecideMix(spec).IsApprovalPending)
	partner.waitForMix(fmt.Sprint(spec.GetNumber()), "asks for the approval", (*apiv1.LocalMix).GetNeedsApproval)
	_, err := partner.agent.mixes.ApproveMix(partner.ctx, "owner", spec, false)
	require.NoError(t, err)
	requester.requirePartners("alone", "head 3 average 1.5")
	requester.waitForMix("m", "still waits", func(mix *apiv1.LocalMix) bool { return mix.GetMix().GetStatus().GetMembers()[2].GetNeedsApproval() })
}

func TestMixOfDepositsSurvivesEachInterruption(t *testing.T) {
	for name, interrupt := range map[string]func(learningStudio){
		"restart":    func(learningStudio) {},
		"lost state": func(s learningStudio) { s.removeState() },
		"damaged kept style": func(s learningStudio) {
			for _, path := range s.listKeptFiles() {
				require.NoError(s.t, os.Truncate(path, 20))
			}
		},
	} {
		for _, step := range []string{"training", "assembly"} {
			t.Run(name+" in the "+step, func(t *testing.T) {
				_, studios := enrollLearningStudios(t, 2)
				requester, blocker := studios[0], newBarrier()
				if requester.learner.trainingHook = blocker.waitUntilOpen; step == "assembly" {
					requester.learner.trainingHook, requester.learner.assemblyHook = nil, blocker.waitUntilOpen
				}
				startAndDeposit(studios...)
				studios[1].stopAgent()
				requester.createMix("m", "b")
				blocker.waitUntilReached(t)
				requester.stopAgent()
				interrupt(requester)
				close(blocker.opened)
				startAgents(requester.testStudio)
				require.Equal(t, stateComplete, requester.requirePartners("m", "head 2 average 1.5").GetMix().GetStatus().GetState())
			})
		}
	}
}

func TestLostGeneratorNeedsItsDeposits(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	startAndDeposit(studios...)
	requester := studios[0]
	requester.createMix("m", "b")
	mix := requester.requirePartners("m", "head 2 average 1.5")
	loseGenerator := func() {
		requester.removeGeneratorFile(mix)
		stored, err := requester.agent.mixes.ReadGenerator(mix.GetMix().GetSpec().GetNumber())
		require.NoError(t, err)
		require.Nil(t, stored)
	}
	loseGenerator()
	requester.requirePartners("m", "head 2 average 1.5")
	require.Equal(t, []uint64{0, 2}, requester.getUsage(mix).GetDeliveryCounts())
	studios[1].withdrawDeposits()
	loseGenerator()
	mix = requester.waitForMix("m", "is unrecoverable", (*apiv1.LocalMix).GetIsGeneratorUnrecoverable)
	require.Contains(t, mix.GetExplanation(), "was withdrawn")
}

func TestReplacedHomeRecoversWhileThePartnerIsOff(t *testing.T) {
	cluster, studios := enrollLearningStudios(t, 2)
	startAndDeposit(studios...)
	requester, partner := studios[0], studios[1]
	var archive bytes.Buffer
	require.NoError(t, backup.WriteArchive(&archive, requester.config.Home, requester.agent.records, requester.agent.store))
	requester.createMix("m", "b")
	requester.requirePartners("m", "head 2 average 1.5")
	requester.stopAgent()
	partner.stopAgent()
	requester.config.Home = cluster.EnrollStudio("a").Home
	_, err := backup.RestoreArchive(&archive, requester.config.Home)
	require.NoError(t, err)
	startAgents(requester.testStudio)
	requester.requirePartners("m", "head 2 average 1.5")
}

func TestChangedHeadKeyWaitsForThePartnersApproval(t *testing.T) {
	_, studios := enrollLearningStudios(t, 2)
	startAndDeposit(studios...)
	requester, partner := studios[0], studios[1]
	requester.createMix("before", "b")
	requester.requirePartners("before", "head 2 average 1.5")
	requester.restartWithoutKeys()
	mix := requester.createMix("after", "b")
	waiting := requester.waitForPause("after", 1, mixes.ReasonKeyChanged)
	require.Contains(t, waiting.GetExplanation(), "it has not sent a the key of its deposit yet")
	_, err := partner.agent.mixes.ApproveMix(partner.ctx, "owner", mix.GetMix().GetSpec(), true)
	require.NoError(t, err)
	requester.requirePartners("after", "head 2 average 1.5")
}

func startWithLearningWorker(t *testing.T, onWorker training.DepositTrainer) learningStudio {
	_, studios := enrollLearningStudios(t, 2)
	requester := studios[0]
	requester.openWorkerPort()
	startAndDeposit(studios...)
	added := requester.addWorker("w")
	added.config.Models = append(added.config.Models, requester.config.Models[1])
	added.config.Models[1].NewDepositTrainer = func([]byte) (training.DepositTrainer, error) { return onWorker, nil }
	added.startWorker()
	added.waitUntilOnline()
	return requester
}

func TestWorkerLearnsPartners(t *testing.T) {
	onWorker := &fakeLearner{}
	requester := startWithLearningWorker(t, onWorker)
	requester.createMix("m", "b")
	requester.requirePartners("m", "head 2 average 1.5")
	require.EqualValues(t, 1, onWorker.trainedCount.Load())
	require.Zero(t, requester.learner.trainedCount.Load())
}

// corruptingLearner returns generators that no assembly accepts.
type corruptingLearner struct{ *fakeLearner }

func (corruptingLearner) LearnPartner(context.Context, training.PartnerTask) (*training.PartnerStyle, error) {
	return &training.PartnerStyle{Generator: []byte("corrupt")}, nil
}

func TestCorruptGeneratorOfAWorkerIsLearnedAgain(t *testing.T) {
	requester := startWithLearningWorker(t, corruptingLearner{&fakeLearner{}})
	requester.createMix("m", "b")
	requester.requirePartners("m", "head 2 average 1.5")
}
