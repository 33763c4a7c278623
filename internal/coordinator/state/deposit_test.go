package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	needsDeposit = apiv1.DepositNeed_DEPOSIT_NEED_DEPOSIT
	needsKey     = apiv1.DepositNeed_DEPOSIT_NEED_KEY
	depositEnded = apiv1.RefusalCode_REFUSAL_CODE_DEPOSIT_ENDED
)

// newDepositFixture has standing deposits of a, b and c, which add 2, 3 and 4 to every weight and have keys for a.
func newDepositFixture(t require.TestingT) *fixture {
	f := newLevel4Fixture(t, 1, 1)
	for index, studio := range studioIDs[:3] {
		f.commitDecisions(studio, &commitRequest{})
		f.storeDeposit(studio, float32(index+2))
	}
	f.requireApplied(newRaiseLevel(apiv1.MaxFeatureLevel)) // The deposits of level 4 outlast the upgrade.
	return f
}

func (f *fixture) newDeposit(studio string, value float32, mix uint64) *statepb.Command {
	delta, err := f.layout.EncodeDelta(0, make([]float32, tensorLength), slices.Repeat([]float32{value}, tensorLength), apiv1.MaxBudgetBytes)
	require.NoError(f.t, err)
	header := &apiv1.DeltaHeader{
		CommitPoint: f.getCommitPoint(studio).Token, StyleRevision: uint64(value),
		Deposit: &apiv1.DepositHeader{Model: testModelName, DeltaBytes: uint32(len(delta)), Mix: mix},
	}
	command := newUploadCommand(studio, header, fmt.Append(delta, "head ", len(f.log)))
	command.DeltaNorm, _ = f.layout.MeasureDelta(0, delta)
	return command
}

func newDepositKeys(deposit *statepb.Command, requester string) *statepb.Command {
	request := &apiv1.AddDepositKeysRequest{
		CommitPoint: deposit.GetUpload().Header.CommitPoint, Digest: deposit.GetUpload().Digest, IsLast: true,
		Keys: []*apiv1.DepositKey{{Requester: requester, HeadKeyId: apiv1.ComputeHeadKeyID([]byte("key")), WrappedKey: []byte("wrapped")}},
	}
	return &statepb.Command{Studio: deposit.Studio, Operation: &statepb.Command_AddDepositKeys{AddDepositKeys: request}}
}

func (f *fixture) storeDeposit(studio string, value float32) {
	deposit := f.newDeposit(studio, value, 0)
	f.requireApplied(deposit)
	f.requireApplied(newDepositKeys(deposit, "a"))
}

func (f *fixture) newDepositMix(cohort ...string) *statepb.Command {
	create := newCreate(fmt.Sprint("deposits-", len(f.log)), cohort...)
	request := create.GetCreateMix()
	request.HeadKey, request.AllowsPrivateRequester, request.UsesDeposits = []byte("key"), true, true
	return create
}

func (f *fixture) createDepositMix(cohort ...string) uint64 {
	return f.requireApplied(f.newDepositMix(cohort...)).Mix.Spec.Number
}

func newDelivery(studio string, mix uint64, memberIndex uint32) *statepb.Command {
	request := &apiv1.GetDepositRequest{Mix: mix, MemberIndex: memberIndex}
	return &statepb.Command{Studio: studio, Operation: &statepb.Command_RecordDelivery{RecordDelivery: request}}
}

// skipTime advances the logical clock by more than ticks could in a test.
func (f *fixture) skipTime(duration time.Duration) {
	globals := new(statepb.Globals)
	require.NoError(f.t, globals.UnmarshalVT(f.store["g"]))
	globals.NowMs += uint64(duration.Milliseconds())
	f.store["g"], _ = globals.MarshalVT()
	f.reloadMachine()
	f.advanceTime(state.TickInterval)
}

func TestMixOfDepositsCompletesWithOfflinePartners(t *testing.T) {
	f := newDepositFixture(t)
	f.disconnectStudios("b", "c")
	mix := f.createDepositMix("a", "b", "c")
	require.InDelta(t, 3, f.readWeights("a", mix).GetShared()[0], 0.05)
	require.Len(t, f.getReceipts(mix)[0].Contributions, 3)
	_, err := f.machine.GetVersion(f.store, "b", mix, 1)
	require.ErrorContains(t, err, "only the requester")
	f.requireRefused(newDelivery("b", mix, 2), apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED)
	f.requireRefused(newDelivery("d", mix, 2), apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN)
	f.requireApplied(newDelivery("a", mix, 2))
	require.Equal(t, apiv1.MixState_MIX_STATE_COMPLETE, f.requireApplied(f.newComplete(mix)).Mix.Status.State)
	f.requireApplied(newDelivery("a", mix, 2))
	require.Equal(t, []uint64{0, 0, 2}, f.getMix(mix).Usage.DeliveryCounts)
	require.Equal(t, []string{"a"}, f.requireApplied(newRemove("b")).StyleHolders)
}

func TestPrivateRequesterNeedsNoDeposit(t *testing.T) {
	f := newDepositFixture(t)
	f.commitDecisions("a", &commitRequest{Sharing: &apiv1.Sharing{Studios: []string{"c"}}})
	f.requireApplied(f.newDeposit("a", 2, 0))
	require.InDelta(t, 3, f.readWeights("a", f.createDepositMix("a", "b")).GetShared()[0], 0.05)
}

func TestWithdrawnDepositIsNeitherUsedNorDelivered(t *testing.T) {
	restrict := func(request *commitRequest) func(*fixture) {
		return func(f *fixture) {
			f.commitDecisions("b", request)
			f.commitDecisions("b", &commitRequest{IsWidening: true, Sharing: &apiv1.Sharing{IsSharedWithAll: true}})
		}
	}
	apply := func(command *statepb.Command) func(*fixture) { return func(f *fixture) { f.requireApplied(command) } }
	for name, withdraw := range map[string]func(*fixture){
		"deleted pair": restrict(&commitRequest{WithdrawnStyles: []string{""}}),
		"shorter list": restrict(&commitRequest{Sharing: &apiv1.Sharing{Studios: []string{"a"}}}),
		"approval":     restrict(&commitRequest{Sharing: &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}}),
		"removal":      apply(newRemove("b")),
		"revocation":   apply(&statepb.Command{Studio: "b", Operation: &statepb.Command_RevokeStudio{RevokeStudio: &statepb.RevokeStudio{}}}),
		"invitation":   apply(newInvite("b", "second")),
		"recovery":     apply(&statepb.Command{Operation: &statepb.Command_Tick{Tick: &statepb.Tick{Term: 5<<20 + 1<<19}}}),
		"restore":      func(f *fixture) { f.restoreBackup(f.store) },
		"30 days": func(f *fixture) {
			f.disconnectStudios("b")
			f.skipTime(719 * time.Hour)
			require.Contains(f.t, f.store, "Lb\x00")
			f.skipTime(time.Hour)
			require.Contains(f.t, f.store, "Lc\x00")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDepositFixture(t)
			f.requireApplied(newSettings(&apiv1.Settings{WeightRetentionMs: 1 << 35}))
			mix := f.createDepositMix("a", "b")
			f.requireApplied(f.newComplete(mix))
			withdraw(f)
			f.requireRefused(newDelivery("a", mix, 1), depositEnded)
			require.Zero(t, f.applyCommand(f.newDepositMix("a", "b")).Mix.GetStatus().GetVersion())
			for key := range f.store {
				require.NotRegexp(t, "^[LT]b\x00", key)
			}
		})
	}
}

func TestReplacedRequesterWaitsForANewKey(t *testing.T) {
	f := newDepositFixture(t)
	f.requireApplied(newInvite("a", "second"))
	f.requireApplied(newEnroll("a", "second", "new key"))
	f.commitDecisions("a", &commitRequest{Sharing: &apiv1.Sharing{}})
	mix, otherKey := f.createDepositMix("a", "b"), f.newDepositMix("a", "b")
	f.requireRoles(mix, waiting, noRole, expected)
	require.Equal(t, needsKey, f.getStatus(mix).Members[1].DepositNeed)
	f.disconnectStudios("a")
	f.storeDeposit("b", 1)
	require.Zero(t, f.getStatus(mix).Version)
	f.connectStudio("a", 0)
	require.True(t, f.getStatus(mix).HasFinishedRounds)
	otherKey.GetCreateMix().HeadKey = []byte("other")
	require.Equal(t, needsKey, f.requireApplied(otherKey).Mix.Status.Members[1].DepositNeed)
}

func TestEarlierDepositServesUntilItsSuccessorHasKeys(t *testing.T) {
	f := newDepositFixture(t)
	profile := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: 4}}}
	f.requireApplied(&statepb.Command{Studio: "b", Operation: &statepb.Command_SetProfile{SetProfile: profile}})
	create := f.newDepositMix("a", "b")
	create.GetCreateMix().IsRefresh = true
	refresh := f.requireApplied(create).Mix
	require.Equal(t, apiv1.DepositNeed_DEPOSIT_NEED_REVISION, refresh.Status.Members[1].DepositNeed)
	successor := f.newDeposit("b", 4, 0)
	f.requireApplied(successor)
	mix := f.createDepositMix("a", "b")
	require.EqualValues(t, 3, f.getStatus(mix).Members[1].StyleRevision)
	f.requireApplied(newDepositKeys(successor, "a"))
	require.EqualValues(t, 4, f.getStatus(refresh.Spec.Number).Members[1].StyleRevision)

	f.requireApplied(f.newComplete(mix))
	f.skipTime(6 * 24 * time.Hour)
	f.requireApplied(newDelivery("a", mix, 1))
	f.skipTime(2 * 24 * time.Hour)
	require.Equal(t, 9, f.countKeys('T'), "a delta, a head and a key per studio")
}

func TestStyleWithApprovalHasOneDepositPerMix(t *testing.T) {
	f := newDepositFixture(t)
	delayed := f.newDeposit("b", 3, 0)
	f.commitDecisions("b", &commitRequest{Sharing: &apiv1.Sharing{Studios: []string{"a"}, RequiresApproval: true}})
	f.requireRefused(delayed, commitPointOutdated)
	f.requireRefused(f.newDeposit("b", 3, 0), apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED)
	mix, other := f.createDepositMix("a", "b"), f.createDepositMix("a", "b")
	deposit := f.newDeposit("b", 3, mix)
	f.requireRefused(deposit, apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE)
	f.requireApplied(newApprove("b", mix))
	f.requireApplied(newApprove("b", other))
	f.requireRefused(f.newUpload("b", mix, 1), apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE)
	f.requireApplied(deposit)
	f.requireRefused(newDepositKeys(deposit, "c"), apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED)
	f.requireApplied(newDepositKeys(deposit, "a"))
	require.True(t, f.getStatus(mix).HasFinishedRounds)
	require.Equal(t, needsDeposit, f.getStatus(other).Members[1].DepositNeed)
}

func TestMemberWithoutADepositIsDroppedAfterItsAbsence(t *testing.T) {
	f := newDepositFixture(t)
	f.requireRefused(f.newDepositMix("a", "b", "d"), apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED)
	f.commitDecisions("d", &commitRequest{})
	mix := f.createDepositMix("a", "b", "d")
	f.skipTime(71 * time.Hour)
	require.Empty(t, f.getReceipts(mix))
	f.skipTime(time.Hour)
	require.Len(t, f.getReceipts(mix)[0].Contributions, 2)
	require.Equal(t, apiv1.MixState_MIX_STATE_PARTIAL, f.requireApplied(f.newComplete(mix)).Mix.Status.State)
}

// runDepositWorkload applies random commands of studios that use deposits.
func runDepositWorkload(t *rapid.T) *fixture {
	f := newDepositFixture(t)
	f.requireApplied(newSettings(&apiv1.Settings{MaxConcurrentMixCount: 2, AbsenceTimeoutMs: 20_000}))
	for range rapid.IntRange(20, 80).Draw(t, "step count") {
		cohort := rapid.Permutation(studioIDs[:3]).Draw(t, "cohort")
		studio, mix := cohort[0], rapid.Uint64Range(0, 6).Draw(t, "mix")
		switch rapid.IntRange(0, 8).Draw(t, "action") {
		case 0, 1:
			f.applyCommand(f.newDepositMix(cohort[:2+mix%2]...))
		case 2, 3:
			deposit := f.newDeposit(studio, 1, mix*(mix%2))
			f.applyCommand(deposit)
			f.applyCommand(newDepositKeys(deposit, cohort[1]))
			f.applyCommand(newDepositKeys(deposit, cohort[2]))
		case 4:
			f.commitDecisions(studio, &commitRequest{WithdrawnStyles: []string{""}})
		case 5:
			f.applyCommand(newDelivery(studio, mix, 1))
			f.applyCommand(newDrop(studio, mix, studio))
		case 6:
			f.disconnectStudios(studio)
		case 7:
			f.connectStudio(studio, 0)
		case 8:
			f.requireApplied(newInvite(studio, fmt.Sprint(len(f.log))))
			f.requireApplied(newEnroll(studio, fmt.Sprint(len(f.log)-1), "new key"))
		}
	}
	return f
}

func checkAllWorkloads(t *testing.T, checkProperty func(*rapid.T, *fixture)) {
	checkWorkloads(t, checkProperty)
	checkInParallel(t, "deposits", func(t *rapid.T) { checkProperty(t, runDepositWorkload(t)) })
}

func (f *fixture) countDepositKeys() (count int) {
	for key := range f.store {
		if key[0] == 'T' {
			count++
		}
	}
	return count
}

func TestNewGenerationDeletesDepositsInSteps(t *testing.T) {
	f := newDepositFixture(t)
	ended := f.newDeposit("c", 5, 0)
	f.requireApplied(ended)
	f.requireApplied(newDepositKeys(ended, "a"))
	const extraKeyCount = 20_000 // As those of a large consortium, and in front of c's.
	for index := range extraKeyCount {
		f.store[fmt.Sprintf("Ta\x00%032dk%d\x00", 0, index)] = []byte("key")
	}
	f.tick = &statepb.Tick{Term: 5<<20 + 1<<19}
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_Tick{Tick: f.tick.CloneVT()}})
	require.Greater(t, f.countDepositKeys(), 1000)

	ended.GetUpload().Header.CommitPoint = f.commitDecisions("c", &commitRequest{}).Token
	f.requireApplied(ended)
	f.advanceTime(time.Second)
	require.Equal(t, 2, f.countDepositKeys(), "only the delta and the head of the new upload remain")
	require.NotContains(t, f.store, "G")
}

func TestPendingInvitationForbidsStandingDeposits(t *testing.T) {
	f := newDepositFixture(t)
	f.requireApplied(newInvite("b", "second"))
	f.requireRefused(f.newDeposit("b", 3, 0), apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE)
	f.requireApplied(f.newDeposit("b", 3, f.createDepositMix("a", "b")))
}

func TestMixOfDepositsRefusesAStyleWithoutPairs(t *testing.T) {
	for styleState, isRefused := range map[apiv1.StyleState]bool{
		apiv1.StyleState_STYLE_STATE_IMPORTING: false, apiv1.StyleState_STYLE_STATE_UNREADABLE: false,
		apiv1.StyleState_STYLE_STATE_UNDERSIZED: true, apiv1.StyleState_STYLE_STATE_ABSENT: true,
	} {
		f := newDepositFixture(t)
		// The second profile, with only a key, keeps the style's state.
		for _, profile := range []*apiv1.StudioProfile{{Styles: []*apiv1.StyleProfile{{State: styleState}}}, {HeadKey: []byte("key")}} {
			f.requireApplied(&statepb.Command{Studio: "b", Operation: &statepb.Command_SetProfile{SetProfile: profile}})
		}
		require.Equal(t, isRefused, f.applyCommand(f.newDepositMix("a", "b")).Refusal != nil, styleState)
	}
}
