package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const generatorOutdated = apiv1.RefusalCode_REFUSAL_CODE_GENERATOR_OUTDATED

func (f *fixture) newCheckedComplete(mix uint64, replacementCount uint32, origins ...uint64) *statepb.Command {
	command := f.newComplete(mix)
	command.GetCompleteMix().ReplacementCount, command.GetCompleteMix().OriginMixes = &replacementCount, origins
	return command
}

func (f *fixture) narrowList(studio string, partners ...string) {
	f.commitDecisions(studio, &commitRequest{Sharing: &apiv1.Sharing{Studios: partners}})
}

func TestCompletionNeedsTheDepositThatTheGeneratorLearned(t *testing.T) {
	f := newDepositFixture(t)
	mix := f.createDepositMix("a", "b")
	f.requireApplied(newDelivery("a", mix, 1))
	f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
	f.storeDeposit("b", 9)
	f.requireRefused(f.newCheckedComplete(mix, 0), generatorOutdated)
	f.requireApplied(newDelivery("a", mix, 1))
	f.requireRefused(f.newCheckedComplete(mix, 0), generatorOutdated)
	f.requireApplied(f.newCheckedComplete(mix, 1))
	f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
	require.Equal(t, apiv1.MixState_MIX_STATE_COMPLETE, f.requireApplied(f.newCheckedComplete(mix, 1)).Mix.Status.State, "a repeated request")
}

func TestCompletionNeedsEveryShaperOfAReusedGenerator(t *testing.T) {
	f := newDepositFixture(t)
	origin, mix := f.createDepositMix("a", "b", "c"), f.createDepositMix("a", "b")
	require.True(t, f.requestReuse(mix, origin))
	f.commitDecisions("c", &commitRequest{WithdrawnStyles: []string{""}})
	f.requireRefused(f.newCheckedComplete(mix, 0, origin), generatorOutdated)
	require.False(t, f.requestReuse(mix, origin))
	f.requireApplied(f.newCheckedComplete(mix, 0))
}

func TestCompletionWithoutAReplacementCountDropsAWithdrawnPartner(t *testing.T) {
	f := newDepositFixture(t)
	mix := f.createDepositMix("a", "b", "c")
	f.commitDecisions("c", &commitRequest{WithdrawnStyles: []string{""}})
	status := f.requireApplied(f.newComplete(mix)).Mix.Status
	require.Equal(t, running, status.State)
	require.Contains(t, status.Members[2].DropReason, "withdrawn")
	require.Equal(t, apiv1.MixState_MIX_STATE_PARTIAL, f.requireApplied(f.newComplete(mix)).Mix.Status.State)
}

func TestCompletionWithoutAReplacementCountKeepsAConsentingPartner(t *testing.T) {
	f := newDepositFixture(t)
	wideOrigin, origin, mix := f.createDepositMix("a", "b", "c"), f.createDepositMix("a", "b"), f.createDepositMix("a", "b")
	require.False(t, f.requestReuseWith(mix, wideOrigin, false), "only the loss of b could answer a withdrawal of c")
	require.True(t, f.requestReuseWith(mix, origin, false))
	f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
	f.storeDeposit("b", 3)
	completion := f.newComplete(mix)
	completion.GetCompleteMix().OriginMixes = []uint64{origin}
	require.Equal(t, apiv1.MixState_MIX_STATE_COMPLETE, f.requireApplied(completion).Mix.Status.State, "the same revision is deposited again")
	f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
	f.storeDeposit("b", 9)
	require.Contains(t, f.requireApplied(f.newComplete(origin)).Mix.Status.Members[1].DropReason, "withdrawn")
}

func TestFinishedMixAwaitsAKeyThatTheRequesterLostBelowLevel5(t *testing.T) {
	f := newLevel4Fixture(t, 1, 1)
	for _, studio := range []string{"a", "b"} {
		f.commitDecisions(studio, &commitRequest{})
	}
	f.storeDeposit("a", 2)
	deposit := f.newDeposit("b", 3, 0)
	f.requireApplied(deposit)
	f.requireApplied(newDepositKeys(deposit, "a"))
	mix := f.createDepositMix("a", "b")
	f.requireApplied(f.newComplete(mix))
	f.requireApplied(newInvite("a", "second"))
	f.requireApplied(newEnroll("a", "second", "new key"))
	f.requireApplied(newRaiseLevel(apiv1.MaxFeatureLevel))
	require.Contains(t, f.applyCommand(newDelivery("a", mix, 1)).Refusal.GetMessage(), "has yet to send the key")
	f.requireApplied(newDepositKeys(deposit, "a"))
	f.requireApplied(newDelivery("a", mix, 1))
}

func TestShorterListLetsAMixFinishWithItsDeposit(t *testing.T) {
	f := newDepositFixture(t)
	origin, follower, excluded := f.createDepositMix("a", "b"), f.createDepositMix("a", "b"), f.createDepositMix("a", "b", "c")
	f.narrowList("b", "a", "d")
	f.narrowList("b", "a")
	require.False(t, f.getStatus(excluded).Members[1].IsActive())
	f.requireRefused(newDelivery("a", excluded, 1), depositEnded)
	later := f.createDepositMix("a", "b")
	require.Equal(t, needsDeposit, f.getStatus(later).Members[1].DepositNeed)
	f.requireApplied(f.newCheckedComplete(origin, 0))
	f.requireRefused(newDelivery("a", origin, 1), depositEnded)

	f.storeDeposit("b", 3)
	f.skipTime(3 * time.Hour)
	require.False(t, f.requestReuse(later, origin))
	require.True(t, f.requestReuse(follower, origin))
	f.requireApplied(f.newCheckedComplete(follower, 0, origin))
	f.skipTime(time.Hour)
	require.Equal(t, 9, f.countKeys('T'), "a delta, a head and a key per studio")
}

func TestShorterListOfAParentStyleSparesOnlyTheCohortsThatItAllows(t *testing.T) {
	for partners, isSpared := range map[string]bool{"a": true, "c": false} {
		f, all := newDepositFixture(t), &apiv1.Sharing{IsSharedWithAll: true}
		setParentSharing := func(parent *apiv1.Sharing) {
			sharing := &apiv1.Sharing{IsSharedWithAll: true, Styles: []*apiv1.StyleSharing{{Style: "parent", Sharing: parent}}}
			f.commitDecisions("b", &commitRequest{IsWidening: true, Sharing: sharing})
		}
		setParentSharing(all)
		deposit := f.newDeposit("b", 5, 0)
		deposit.GetUpload().Header.Deposit.ParentStyles = []string{"parent"}
		f.requireApplied(deposit)
		f.requireApplied(newDepositKeys(deposit, "a"))
		mix := f.createDepositMix("a", "b")
		setParentSharing(&apiv1.Sharing{Studios: []string{partners}})
		require.Equal(t, isSpared, f.applyCommand(f.newCheckedComplete(mix, 0)).Refusal == nil)
	}
}

// The oracle follows each generator from its delivery: it is forbidden once a partner that has shaped it withdraws pairs or excludes the requester.
func TestNoMixCompletesFromAWithdrawnDepositAndNoOtherIsRefused(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := newDepositFixture(t)
		type generator struct {
			mix              uint64
			partner          string
			replacementCount uint32
			isForbidden      bool
		}
		var generators []*generator
		for step := range 30 {
			partner := rapid.SampledFrom([]string{"b", "c"}).Draw(t, "partner")
			switch action := rapid.SampledFrom([]string{"request", "train", "complete", "withdraw", "exclude", "narrow"}).Draw(t, "action"); {
			case action == "request":
				generators = append(generators, &generator{mix: f.createDepositMix("a", partner), partner: partner})
			case action == "withdraw" || action == "exclude" || action == "narrow":
				switch action {
				case "withdraw":
					f.commitDecisions(partner, &commitRequest{WithdrawnStyles: []string{""}})
				case "exclude":
					f.narrowList(partner, "d")
				}
				f.commitDecisions(partner, &commitRequest{IsWidening: true, Sharing: &apiv1.Sharing{Studios: []string{"a", "d", fmt.Sprint("other-", step)}}})
				f.storeDeposit(partner, 3)
				for _, trained := range generators {
					trained.isForbidden = trained.isForbidden || trained.partner == partner && action != "narrow"
				}
			case len(generators) == 0:
			case action == "train":
				trained := rapid.SampledFrom(generators).Draw(t, "generator")
				if f.applyCommand(newDelivery("a", trained.mix, 1)).Refusal == nil {
					trained.isForbidden, trained.replacementCount = false, uint32(len(f.getStatus(trained.mix).Members[1].ReplacedDeposits))
				}
			default:
				trained := rapid.SampledFrom(generators).Draw(t, "generator")
				refusal := f.applyCommand(f.newCheckedComplete(trained.mix, trained.replacementCount)).Refusal
				if require.Equal(t, trained.isForbidden, refusal != nil, refusal); refusal == nil {
					generators = slices.DeleteFunc(generators, func(other *generator) bool { return other == trained })
				}
			}
		}
	})
}

func TestUsedDepositOutlastsTheRequestersNewJoin(t *testing.T) {
	f := newDepositFixture(t)
	f.commitDecisions("c", &commitRequest{Sharing: &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}})
	mix := f.createDepositMix("a", "b", "c")
	f.requireApplied(newApprove("c", mix))
	perMix := f.newDeposit("c", 4, mix)
	f.requireApplied(perMix)
	f.requireApplied(newDepositKeys(perMix, "a"))
	f.requireApplied(f.newComplete(mix))
	f.requireApplied(newInvite("a", "second"))
	f.requireApplied(newEnroll("a", "second", "new key"))
	f.commitDecisions("a", &commitRequest{Sharing: &apiv1.Sharing{}})
	require.Equal(t, needsKey, f.getStatus(f.createDepositMix("a", "b")).Members[1].DepositNeed)
	f.storeDeposit("b", 9)
	f.requireApplied(newDelivery("a", mix, 1))
	f.requireApplied(newDelivery("a", mix, 2))
	for _, partner := range []string{"b", "c"} {
		f.commitDecisions(partner, &commitRequest{WithdrawnStyles: []string{""}})
	}
	f.requireRefused(newDelivery("a", mix, 1), depositEnded)
	require.Zero(t, f.countKeys('T'))
}

func TestRevocationOfTheInviterAllowsStandingDeposits(t *testing.T) {
	f := newDepositFixture(t)
	for studio, administrator := range map[string]string{"b": "revoked", "c": "other"} {
		invite := newInvite(studio, "second")
		invite.Administrator = administrator
		f.requireApplied(invite)
	}
	list := &statepb.RevocationList{Sequence: 1, SignedList: []byte("list"), Subject: "admin revoked"}
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_SetRevocationList{SetRevocationList: list}})
	f.requireApplied(f.newDeposit("b", 3, 0))
	f.requireRefused(f.newDeposit("c", 3, 0), apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE)
}

func TestExpiryOfAnInvitationIsAnnounced(t *testing.T) {
	f := newDepositFixture(t)
	invite := newInvite("b", "second")
	f.requireApplied(invite)
	before, err := f.machine.SummarizeRequester(f.store, "b")
	require.NoError(t, err)
	f.tick.MonotonicMs, f.tick.UnixMs = f.tick.MonotonicMs+1, invite.GetInvite().ExpiresUnixMs
	_, changes, err := f.machine.Apply(f.store, []*statepb.Command{{Operation: &statepb.Command_Tick{Tick: f.tick}}})
	require.NoError(t, err)
	require.Equal(t, []string{"b"}, changes.RekeyedStudios)
	after, err := f.machine.SummarizeRequester(f.store, "b")
	require.NoError(t, err)
	require.NotEqual(t, before, after)
}
