package studio

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/lab/simagent/simdata"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func TestOneDepositServesMixesWhileTheAgentIsOff(t *testing.T) {
	s := newDepositScenario(t)
	early := s.addRequester("early")
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	late := s.addRequester("late")
	s.waitForDeposit("", 2)
	s.owner.stopAgent()
	first, second := early.requireHead(early.createMix("")), late.requireHead(late.createMix(""))
	require.Equal(t, first.GetDeposit().GetDigest(), second.GetDeposit().GetDigest())

	absent := s.addRequester("absent")
	waiting := absent.createMix("")
	requireNeed(t, waiting, apiv1.DepositNeed_DEPOSIT_NEED_KEY)
	startAgents(s.owner)
	require.Equal(t, first.GetDeposit().GetDigest(), absent.requireHead(waiting).GetDeposit().GetDigest())
	require.Len(t, s.listUploads(), 1)
}

func (s *depositScenario) deleteOnePair() {
	photoPaths, err := filepath.Glob(filepath.Join(s.directory, "photos", "*"))
	require.NoError(s.t, err)
	require.NoError(s.t, os.Remove(photoPaths[0]))
}

func (s *depositScenario) setPaused(isPaused bool) {
	callAgent(s.owner, s.owner.api.UpdateLimits, &apiv1.ComputeLimits{IsPaused: &isPaused})
	s.waitUntilConfirmed()
}

// waitUntilConfirmed outlasts decisions.ConfirmationTimeout, after which a command returns with its restriction unconfirmed.
func (s *depositScenario) waitUntilConfirmed() {
	_, err := s.owner.agent.decisions.WaitUntil(s.owner.ctx, (*policy.Policy).IsConfirmed)
	require.NoError(s.t, err)
}

// restrictStoppedHome needs no running agent, so only the coordinator can end the deposits.
func (s *depositScenario) restrictStoppedHome(sharing *apiv1.Sharing) {
	s.owner.stopAgent()
	coordinatortest.WaitUntil(s.t, "the restriction is confirmed", func() bool {
		result, err := restrictHome(s.owner.ctx, s.owner.config.Home, sharing)
		require.NoError(s.t, err)
		return result.IsConfirmed
	})
}

// requireEndedDeposit needs a mix that has ended, or an owner that cannot deposit again. Otherwise the requester receives a replacement.
func requireEndedDeposit(t *testing.T, requester *bareRequester, mix *apiv1.Mix) {
	t.Helper()
	_, err := requester.downloadDeposit(mix)
	require.NotNil(t, apiv1.FindRefusal(err), "the download has the error %v, expected a refusal", err)
}

// Each action concerns the default style. The style "anna" has started from it, so its deposit ends too.
func TestEachWithdrawalEndsTheDeposits(t *testing.T) {
	t.Parallel()
	for name, withdraw := range map[string]func(*depositScenario){
		"none":          func(s *depositScenario) { s.owner.setSharing(&apiv1.Sharing{}) },
		"narrower list": func(s *depositScenario) { s.owner.setSharing(&apiv1.Sharing{Studios: []string{"b"}}) },
		"approval":      func(s *depositScenario) { s.owner.setSharing(newApprovalSharing()) },
		"stopped home":  func(s *depositScenario) { s.restrictStoppedHome(&apiv1.Sharing{Studios: []string{"b"}}) },
		"pause":         func(s *depositScenario) { s.setPaused(true) },
		"offline use": func(s *depositScenario) {
			callAgent(s.owner, s.owner.api.UpdatePolicy, &apiv1.StudioPolicy{StyleOfflineUse: map[string]bool{"": false}})
			s.waitUntilConfirmed()
		},
		"leave":      func(s *depositScenario) { callAgent(s.owner, s.owner.api.Leave, &apiv1.LeaveRequest{}) },
		"revocation": func(s *depositScenario) { require.NoError(s.t, s.cluster.Admin.RevokeStudio(s.owner.ctx, "a")) },
		"removal": func(s *depositScenario) {
			_, err := s.cluster.Admin.RemoveStudio(s.owner.ctx, "a")
			require.NoError(s.t, err)
		},
		"new invitation": func(s *depositScenario) {
			_, err := s.cluster.Admin.InviteAgain(s.owner.ctx, "a", time.Hour)
			require.NoError(s.t, err)
		},
		"deleted pair": func(s *depositScenario) {
			s.deleteOnePair()
			require.NoError(s.t, s.owner.agent.compute.Styles.WaitForNewScan(s.owner.ctx))
			s.waitUntilConfirmed()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDepositScenario(t)
			requester := s.addRequester("b")
			startAgents(s.owner)
			s.addChildStyle()
			var mixes, completedMixes []*apiv1.Mix
			var digests [][]byte
			for _, style := range []string{"", "anna"} {
				s.waitForDeposit(style, 1)
				mixes = append(mixes, requester.createMix(style))
				deposit := requester.requireHead(mixes[len(mixes)-1]).GetDeposit()
				require.Empty(t, deposit.GetHeader().GetParentStyles())
				digests = append(digests, deposit.GetDigest())
				completed := requester.createMix(style)
				requester.requireHead(completed)
				requester.completeMix(completed)
				requester.requireHead(completed)
				completedMixes = append(completedMixes, completed)
			}
			withdraw(s)
			for index, mix := range mixes {
				requireEndedDeposit(t, requester, completedMixes[index])
				// Only an owner that still consents may replace the deposit. The sharing of "anna" does not change.
				keepsConsent := slices.Contains([]string{"offline use", "deleted pair"}, name) ||
					index == 1 && slices.Contains([]string{"none", "approval"}, name)
				if name == "narrower list" || name == "stopped home" { // The list still has the cohort, so only later mixes lose the deposit.
					require.Equal(t, digests[index], requester.requireHead(mix).GetDeposit().GetDigest())
					later := requester.createMix(mix.GetSpec().GetRequest().GetCohort()[1].GetStyle())
					if name == "stopped home" {
						requireNeed(t, later, apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT)
					} else {
						require.NotContains(t, digests, requester.requireHead(later).GetDeposit().GetDigest())
					}
				} else if !keepsConsent {
					requireEndedDeposit(t, requester, mix)
				} else if download, err := requester.downloadDeposit(mix); apiv1.FindRefusal(err) == nil {
					require.NoError(t, err)
					require.NotContains(t, digests, download.GetDeposit().GetDigest())
				}
			}
		})
	}
}

func TestDepositReturnsUnderAFreshKey(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*depositScenario){
		"resume": func(s *depositScenario) {
			s.setPaused(true)
			s.setPaused(false)
		},
		"shared again": func(s *depositScenario) {
			s.owner.setSharing(&apiv1.Sharing{})
			s.owner.setSharing(&apiv1.Sharing{Studios: []string{"b"}})
		},
		"restore": func(s *depositScenario) { backUpCluster(s.t, s.cluster)() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newDepositScenario(t)
			requester := s.addRequester("b")
			startAgents(s.owner)
			earlier := requester.requireHead(requester.createMix(""))
			interrupt(s)
			mix := requester.createMix("")
			later := requester.requireHead(mix)
			later.WrappedKey = earlier.GetWrappedKey()
			_, err := requester.keyring.OpenDepositHead(mix.GetSpec(), 1, later)
			require.Error(t, err, "the earlier key must not open the later head")
			require.Len(t, s.listUploads(), 2)
		})
	}
}

func TestStaleHomeDepositsOnlyPerMixUntilConfirmed(t *testing.T) {
	s := newDepositScenario(t)
	requester := s.addRequester("b")
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	s.owner.stopAgent()
	oldHome := copyDirectory(t, s.owner.config.Home)
	startAgents(s.owner)
	s.setPaused(true)
	s.owner.stopAgent()
	s.owner.config.Home = oldHome
	startAgents(s.owner)
	coordinatortest.WaitUntil(t, "the pause is adopted", func() bool { return s.owner.getStatus().GetLimits().GetIsPaused() })
	s.setPaused(false)
	mix := requester.createMix("")
	require.Equal(t, mix.GetSpec().GetNumber(), requester.requireHead(mix).GetDeposit().GetHeader().GetMix())
	require.Empty(t, s.owner.getStatus().GetDeposits())
	require.Contains(t, s.owner.getStatus().GetProblem(), "the default style is not confirmed")
	s.owner.setSharing(&apiv1.Sharing{IsSharedWithAll: true})
	s.waitForDeposit("", 1)
	require.Empty(t, s.owner.getStatus().GetProblem())
}

func TestOldDepositServesUntilAddedPairsAreTrained(t *testing.T) {
	s := newDepositScenario(t)
	requester, blocker, pretrain := s.addRequester("b"), newBarrier(), s.owner.config.Models[0].Pretrain
	s.owner.config.Models[0].Pretrain = func(
		ctx context.Context, pairs *dataset.Pairs, task *apiv1.PretrainTask, report func(*apiv1.PretrainProgress),
	) (*apiv1.PretrainResult, error) {
		if pairs.GetCount() > ownerPairCount && blocker.waitUntilOpen(ctx) != nil {
			return nil, ctx.Err()
		}
		return pretrain(ctx, pairs, task, report)
	}
	startAgents(s.owner)
	oldRevision := s.waitForDeposit("", 1).GetRevision()
	added := t.TempDir()
	writeStyle(t, added, 3, 1)
	for _, side := range []string{"sketches", "photos"} {
		paths, err := filepath.Glob(filepath.Join(added, side, "*"))
		require.NoError(t, err)
		require.NoError(t, os.Rename(paths[0], filepath.Join(s.directory, side, "added"+filepath.Ext(paths[0]))))
	}
	blocker.waitUntilReached(t)
	coordinatortest.WaitUntil(t, "the new revision is published", func() bool {
		catalog, err := requester.ListPartners(s.owner.ctx)
		return err == nil && catalog.GetPartners()[0].GetProfile().GetStyles()[0].GetRevision() != oldRevision
	})
	require.Equal(t, oldRevision, requester.requireHead(requester.createMix("")).GetDeposit().GetStyleRevision())
	refresh := requester.createMix("", func(request *apiv1.MixRequest) { request.IsRefresh = true })
	requireNeed(t, refresh, apiv1.DepositNeed_DEPOSIT_NEED_REVISION)
	close(blocker.opened)
	require.NotEqual(t, oldRevision, requester.requireHead(refresh).GetDeposit().GetStyleRevision())
	require.Len(t, s.listUploads(), 2)
}

func TestStyleWithApprovalDepositsOnlyPerApprovedMix(t *testing.T) {
	s := newDepositScenario(t)
	requester := s.addRequester("b")
	s.owner.stopAgent = func() {}
	s.restrictStoppedHome(newApprovalSharing())
	startAgents(s.owner)
	approved, unapproved := requester.createMix(""), requester.createMix("")
	selector := &apiv1.MixSelector{Mix: fmt.Sprint(approved.GetSpec().GetNumber())}
	s.owner.waitForMix(selector.GetMix(), "needs approval", (*apiv1.LocalMix).GetNeedsApproval)
	callAgent(s.owner, s.owner.api.ApproveMix, selector)
	requester.requireHead(approved)
	requireEndedDeposit(t, requester, unapproved)
	require.Len(t, s.listUploads(), 1)
	require.Equal(t, approved.GetSpec().GetNumber(), s.listUploads()[0].GetMix())
}

func TestChangedKeyGetsNoDepositKeyUntilApproved(t *testing.T) {
	s := newDepositScenario(t)
	s.addRequester("b")
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	replaced := s.addRequester("b")
	s.waitForDeposit("", 0)
	mix := replaced.createMix("")
	requireNeed(t, mix, apiv1.DepositNeed_DEPOSIT_NEED_KEY)
	selector := &apiv1.MixSelector{Mix: fmt.Sprint(mix.GetSpec().GetNumber()), AcceptsNewKey: true}
	s.owner.waitForMix(selector.GetMix(), "has a changed key", (*apiv1.LocalMix).GetHasKeyChanged)
	requireEndedDeposit(t, replaced, mix)
	callAgent(s.owner, s.owner.api.ApproveMix, selector)
	replaced.requireHead(mix)
}

func TestJoinPublishesTheKeyBeforeAnyAgentRuns(t *testing.T) {
	s := newDepositScenario(t)
	startAgents(s.owner)
	invitation, err := s.cluster.Admin.Invite(s.owner.ctx, "b", time.Hour)
	require.NoError(t, err)
	joined := newTestStudio(t, t.TempDir(), 2, s.owner.config.Models[0].Definition)
	request := enrollment.JoinRequest{Token: invitation.Token, Home: joined.config.Home, Sharing: &apiv1.Sharing{IsSharedWithAll: true}}
	_, _, err = Join(s.owner.ctx, JoinRequest{JoinRequest: request})
	require.NoError(t, err)
	s.waitForDeposit("", 1)
	startAgents(joined)
	require.NoError(t, joined.agent.decisions.GetPolicy().CheckStandingDeposit("", nil), "the home is neither stale nor upgraded")
}

func TestReturningAgentListsTheDeliveriesThatItMissed(t *testing.T) {
	s := newDepositScenario(t)
	requester := s.addRequester("b")
	startAgents(s.owner)
	s.addChildStyle()
	s.waitForDeposit("anna", 1)
	s.owner.waitForHistory()
	s.owner.stopAgent()
	ended, live := requester.createMix("anna"), requester.createMix("anna")
	_, err := requester.CompleteMix(s.owner.ctx, &apiv1.CompleteMixRequest{Mix: ended.GetSpec().GetNumber(), Version: 1, MemberCount: 2})
	require.NoError(t, err)
	_, err = requester.UseDeposit(s.owner.ctx, &apiv1.GetDepositRequest{Mix: live.GetSpec().GetNumber(), MemberIndex: 1, OriginMix: ended.GetSpec().GetNumber()})
	require.NoError(t, err)
	startAgents(s.owner)
	coordinatortest.WaitUntil(t, "both deliveries are events", func() bool { return len(s.owner.listMixEvents()["style_delivered"]) == 2 })
	// The pairs of the default style have shaped the deposit too.
	uses := callAgent(s.owner, s.owner.api.ListUses, &apiv1.ListUsesRequest{Paths: []string{"photos"}})
	require.Len(t, uses.GetMixes(), 2)
	for _, mix := range uses.GetMixes() {
		require.Equal(t, apiv1.Disclosure_DISCLOSURE_STYLE, mix.GetDisclosure())
		require.False(t, mix.GetHasUnknownPairs())
	}
	require.Equal(t, []uint64{live.GetSpec().GetNumber()}, uses.GetMixes()[1].GetMix().GetUsage().GetReusingMixes())
	require.Len(t, uses.GetHolders(), 1)
	require.EqualValues(t, 2, uses.GetHolders()[0].GetMixCount())
}

func TestUpgradedHomeAsksOnceBeforeOfflineUse(t *testing.T) {
	s := newDepositScenario(t)
	requester := s.addRequester("b")
	_, err := sealing.OpenKeyring(s.owner.config.Home) // The migration takes it for that of an earlier release's agent.
	require.NoError(t, err)
	startAgents(s.owner)
	s.owner.waitForEvent("offline_use_undecided")
	mix := requester.createMix("")
	require.Equal(t, mix.GetSpec().GetNumber(), requester.requireHead(mix).GetDeposit().GetHeader().GetMix())
	s.owner.stopAgent()
	startAgents(s.owner)
	require.Nil(t, s.owner.getStatus().GetPolicy().AllowsOfflineUse)
	require.Len(t, s.listUploads(), 1)
	callAgent(s.owner, s.owner.api.UpdatePolicy, &apiv1.StudioPolicy{AllowsOfflineUse: new(true)})
	s.waitForDeposit("", 1)
	events := callAgent(s.owner, s.owner.api.ListEvents, &apiv1.ListEventsRequest{}).GetEvents()
	require.Len(t, slices.DeleteFunc(events, func(event *apiv1.StudioEvent) bool { return event.GetKind() != "offline_use_undecided" }), 1)
}

func TestReadyAgentCanBeTurnedOff(t *testing.T) {
	s := newDepositScenario(t)
	requester, blocker := s.addRequester("b"), newBarrier()
	s.owner.config.Observer = &blockingObserver{studio: s.owner, blocker: blocker}
	s.owner.startAgent()
	blocker.waitUntilReached(t)
	require.False(t, s.owner.getStatus().GetIsReady())
	close(blocker.opened)
	coordinatortest.WaitUntil(t, "the agent is ready", func() bool { return s.owner.getStatus().GetIsReady() })
	s.owner.stopAgent()
	requester.requireHead(requester.createMix(""))
}

func TestStyleIsDepositedForAPartnersSmallerModel(t *testing.T) {
	s := newDepositScenario(t)
	small := s.owner.config.Models[0]
	large, manifest := small, small.Definition.GetManifest().CloneVT()
	manifest.Name, large.ImageSize = "large", 2*testImageSize
	var err error
	large.Definition, err = model.NewModel(manifest, make([]float32, 8), make([]float32, 8))
	require.NoError(t, err)
	require.NoError(t, s.cluster.Admin.RegisterModel(s.owner.ctx, large.Definition))
	directory := t.TempDir()
	require.NoError(t, dataset.WritePairs(directory, simdata.NewDrawnSource(0, 1, ownerPairCount)[""].RenderPairs(large.ImageSize)))
	s.owner.config.Data, s.owner.config.Models = styles.DirectorySource(directory), []Model{small, large}
	requester := s.addRequester("b")
	startAgents(s.owner)
	require.Equal(t, "large", s.waitForDeposit("", 1).GetModel())
	require.Len(t, s.listUploads(), 1)
	profile := &apiv1.StudioProfile{HeadKey: requester.keyring.GetPublicKey(), Styles: []*apiv1.StyleProfile{{ImageSize: testImageSize}}}
	require.NoError(t, requester.SetProfile(s.owner.ctx, profile))
	coordinatortest.WaitUntil(t, "both models have a deposit", func() bool {
		listed := s.owner.getStatus().GetDeposits()
		return len(listed) == 2 && listed[1].GetIsCurrent()
	})
	s.owner.stopAgent()
	requester.requireHead(requester.createMix(""))
}

func TestGrowthKeepsDepositsAndARecoveryEndsThem(t *testing.T) {
	s := newDepositScenario(t)
	requester, ctx := s.addRequester("b"), s.owner.ctx
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	s.owner.stopAgent()
	for _, name := range []string{"node-2", "node-3"} {
		require.NoError(t, s.cluster.Admin.AddNode(ctx, s.cluster.ReserveNode(name), s.cluster.Directory))
		s.cluster.StartNode(name)
		s.cluster.WaitUntilServing(name)
	}
	coordinatortest.WaitUntil(t, "all nodes vote", func() bool {
		return !slices.ContainsFunc([]string{"node-2", "node-3"}, func(name string) bool {
			status, err := s.cluster.Admin.GetNodeStatus(ctx, name)
			return err != nil || status.GetRole() == "learner"
		})
	})
	requester.requireHead(requester.createMix(""))

	s.cluster.StopNode("node-2")
	s.cluster.StopNode("node-3")
	var plan *admin.RecoveryPlan
	coordinatortest.WaitUntil(t, "the survivor has no leader", func() bool {
		var err error
		plan, err = s.cluster.Admin.PlanRecovery(ctx)
		return err == nil
	})
	require.NoError(t, s.cluster.Admin.RecoverCluster(ctx, plan))
	mix := requester.createMix("")
	requireNeed(t, mix, apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT)
	startAgents(s.owner)
	requester.requireHead(mix)
}

func TestAgentIsReadyOnlyOnceItsDepositFollowsADecision(t *testing.T) {
	t.Parallel()
	for name, decide := range map[string]func(*depositScenario){
		"narrower list": func(s *depositScenario) { s.owner.setSharing(&apiv1.Sharing{Studios: []string{"b"}}) },
		"resume": func(s *depositScenario) {
			s.setPaused(true)
			coordinatortest.WaitUntil(s.t, "the deposit has ended", func() bool { return len(s.owner.getStatus().GetDeposits()) == 0 })
			s.setPaused(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDepositScenario(t)
			requester := s.addRequester("b")
			startAgents(s.owner)
			s.waitForDeposit("", 1)
			decide(s)
			coordinatortest.WaitUntil(t, "the agent is ready", func() bool { return s.owner.getStatus().GetIsReady() })
			s.owner.stopAgent()
			requireNeed(t, requester.createMix(""), apiv1.DepositNeed_DEPOSIT_NEED_UNSPECIFIED)
		})
	}
}

func TestRequesterThatJoinsAgainKeepsASupersededDeposit(t *testing.T) {
	s := newDepositScenario(t)
	requester := s.addRequester("b")
	s.owner.stopAgent = func() {}
	s.restrictStoppedHome(&apiv1.Sharing{Studios: []string{"b"}}) // A group key would open the superseded deposit too.
	startAgents(s.owner)
	mix := requester.createMix("")
	firstRevision := requester.requireHead(mix).GetDeposit().GetStyleRevision()
	s.owner.stopAgent()
	writeStyle(t, s.directory, 1, ownerPairCount+1)
	startAgents(s.owner)
	coordinatortest.WaitUntil(t, "the added pair is deposited", func() bool { return s.waitForDeposit("", 1).GetRevision() != firstRevision })
	requester.requireHead(mix)

	require.NoError(t, s.cluster.Admin.RevokeStudio(s.owner.ctx, "b"))
	enrolled := s.cluster.EnrollStudio("b")
	requester.Client = enrolled.NewClient(t)
	require.NoError(t, requester.SetProfile(s.owner.ctx, &apiv1.StudioProfile{HeadKey: requester.keyring.GetPublicKey()}))
	s.owner.stopAgent()
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	require.Equal(t, firstRevision, requester.requireHead(mix).GetDeposit().GetStyleRevision())
}

func TestUsesListsTheVersionsDepositAndItsReplacement(t *testing.T) {
	s := newDepositScenario(t)
	requester := s.addRequester("b")
	startAgents(s.owner)
	mix := requester.createMix("")
	first := requester.requireHead(mix).GetDeposit().GetStyleRevision()
	s.deleteOnePair()
	coordinatortest.WaitUntil(t, "the remaining pairs are deposited", func() bool { return s.waitForDeposit("", 1).GetRevision() != first })
	s.owner.stopAgent()
	second := requester.requireHead(mix).GetDeposit().GetStyleRevision()
	requester.completeMix(mix)
	startAgents(s.owner)
	s.owner.requireFinalState(fmt.Sprint(mix.GetSpec().GetNumber()), stateComplete)
	record, err := s.owner.agent.store.GetMix(mix.GetSpec().GetNumber())
	require.NoError(t, err)
	var used []uint64
	for _, revision := range record.GetUsedRevisions()[:record.GetUploadedRevisionCount()] {
		used = append(used, revision.GetRevision())
	}
	require.Equal(t, []uint64{first, second}, used)
	require.False(t, record.GetHasUnrecordedUploads())
}

func TestStatusShowsThatAnInvitationHasEndedTheDeposits(t *testing.T) {
	s := newDepositScenario(t)
	s.addRequester("b")
	startAgents(s.owner)
	s.waitForDeposit("", 1)
	_, err := s.cluster.Admin.InviteAgain(s.owner.ctx, "a", time.Hour)
	require.NoError(t, err)
	coordinatortest.WaitUntil(t, "the status names the invitation", func() bool {
		status := s.owner.getStatus()
		return len(status.GetDeposits()) == 0 && strings.Contains(status.GetProblem(), "has an invitation that replaces its key")
	})
	s.owner.setSharing(&apiv1.Sharing{})
	coordinatortest.WaitUntil(t, "a private style has no problem", func() bool { return s.owner.getStatus().GetProblem() == "" })
}

func TestStyleKeepsOfflineUseWhenItsParentForbidsIt(t *testing.T) {
	s := newDepositScenario(t)
	s.addRequester("b")
	startAgents(s.owner)
	s.addChildStyle()
	s.waitForDeposit("anna", 1)
	callAgent(s.owner, s.owner.api.UpdatePolicy, &apiv1.StudioPolicy{StyleOfflineUse: map[string]bool{"": false}})
	s.owner.waitForBase("anna", ownerPairCount, hasSourceCount(1))
	coordinatortest.WaitUntil(t, "only anna has a deposit", func() bool {
		listed := s.owner.getStatus().GetDeposits()
		return len(listed) == 1 && listed[0].GetStyle() == "anna" && listed[0].GetIsCurrent()
	})
}
