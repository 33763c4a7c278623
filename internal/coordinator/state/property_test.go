package state_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// runRandomWorkload applies a random sequence of valid, invalid and replayed commands, and may raise the level to maxLevel.
func runRandomWorkload(t *rapid.T, maxLevel uint32) *fixture {
	f := newFixture(t, 2, rapid.Uint32Range(0, 2).Draw(t, "row round count"))
	f.requireApplied(newSettings(&apiv1.Settings{AbsenceTimeoutMs: 40_000, MaxConcurrentMixCount: 2, WeightRetentionMs: 30_000}))
	f.createMix("a", "b", "c")
	members := studioIDs[:5]
	raiseIndex := rapid.IntRange(0, 60).Draw(t, "raise index")
	for index := range rapid.IntRange(20, 80).Draw(t, "action count") {
		if index == raiseIndex {
			f.requireApplied(newRaiseLevel(maxLevel))
		}
		studio := rapid.SampledFrom(members).Draw(t, "studio")
		mixes, err := f.machine.ListMixes(f.store, "", 0, 100)
		require.NoError(t, err)
		mix := rapid.SampledFrom(mixes).Draw(t, "mix").Spec.Number
		upload := f.newUpload(studio, mix, float32(rapid.IntRange(1, 3).Draw(t, "value")))
		actions := map[string]func(){
			"create": func() {
				cohort := rapid.Permutation(members).Draw(t, "cohort")[:rapid.IntRange(2, 5).Draw(t, "cohort size")]
				command := newCreate(fmt.Sprint("random-", len(f.log)), cohort...)
				command.GetCreateMix().HeadKey = rapid.SampledFrom([][]byte{{1}, nil}).Draw(t, "head key")
				f.applyCommand(command)
			},
			"preview": func() { f.applyCommand(f.newPreview(studio, mix)) },
			"pause": func() {
				f.applyCommand(newPause(studio, mix, rapid.SampledFrom([]string{"paused", ""}).Draw(t, "reason")))
			},
			"deliver":    func() { f.deliverExpectedDeltas(mix) },
			"upload":     func() { f.applyCommand(upload) },
			"claim":      func() { f.applyCommand(newClaim(upload, rapid.Uint64Range(1, 2).Draw(t, "token"))) },
			"skip":       func() { f.applyCommand(f.newSkip(studio, mix)) },
			"complete":   func() { f.applyCommand(f.newComplete(mix)) },
			"replay":     func() { f.applyCommand(rapid.SampledFrom(f.log).Draw(t, "replayed")) },
			"wait":       func() { f.advanceTime(time.Duration(rapid.IntRange(1, 12).Draw(t, "seconds")) * time.Second) },
			"disconnect": func() { delete(f.backlogs, studio) },
			"connect":    func() { f.connectStudio(studio, rapid.Uint32Range(0, 2).Draw(t, "backlog")) },
			"control": func() {
				f.applyCommand(rapid.SampledFrom([]*statepb.Command{
					newApprove(studio, mix), newDrop(studio, mix, studio), newCancel(studio, mix), newDelete(studio, mix),
					newSetSharing(studio, &apiv1.Sharing{Studios: members[1:], RequiresApproval: true}), newRemove(members[4]),
				}).Draw(t, "command"))
			},
		}
		actions[rapid.SampledFrom(slices.Sorted(maps.Keys(actions))).Draw(t, "action")]()
	}
	return f
}

// runSkippingWorkload runs sealed mixes whose loaded members send standing skip requests, and so need merged updates.
func runSkippingWorkload(t *rapid.T) *fixture {
	f, members := newFixture(t, 6, 1), studioIDs[:5]
	f.requireApplied(newRaiseLevel(2))
	const mixCount = 3
	for index := range mixCount {
		command := newCreate(fmt.Sprint("sealed-", index), rapid.Permutation(members).Draw(t, "cohort")[:3+index]...)
		command.GetCreateMix().HeadKey = []byte{1}
		f.requireApplied(command)
	}
	for range 60 {
		studio, mix := rapid.SampledFrom(members).Draw(t, "studio"), rapid.Uint64Range(1, mixCount).Draw(t, "mix")
		switch rapid.IntRange(0, 7).Draw(t, "action") {
		case 0, 1, 2:
			skip := f.newSkip(studio, mix)
			skip.GetSkip().RoundCount, skip.GetSkip().RoundCostUs = rapid.Uint32Range(1, 8).Draw(t, "round count"), 50_000
			f.applyCommand(skip)
		case 3:
			f.connectStudio(studio, rapid.Uint32Range(0, 3).Draw(t, "backlog")*200)
		case 4:
			f.applyCommand(newPause(studio, mix, "paused"))
			f.deliverExpectedDeltas(mix)
			f.applyCommand(newPause(studio, mix, ""))
		default:
			f.deliverExpectedDeltas(mix)
		}
	}
	return f
}

// runLateWorkload lets time pass while members skip, pause, disconnect and miss rounds, in more mixes than may run at once.
func runLateWorkload(t *rapid.T, level uint32) *fixture {
	f, members := newFixture(t, 8, rapid.Uint32Range(0, 1).Draw(t, "row round count")), studioIDs[:5]
	f.requireApplied(newRaiseLevel(level))
	f.requireApplied(newSettings(&apiv1.Settings{MaxConcurrentMixCount: 2}))
	const mixCount = 4
	for index := range mixCount {
		partners := rapid.Permutation(members[1:]).Draw(t, "partners")[:2+index%3]
		command := newCreate(fmt.Sprint("late-", index), append([]string{"a"}, partners...)...)
		command.GetCreateMix().HeadKey = []byte{1}
		f.requireApplied(command)
	}
	// Uniform choices reach a late member with a standing skip, which rapid's bias towards small values rarely does.
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	var pauses []*statepb.Command
	for range 80 {
		studio, mix := members[random.IntN(len(members))], 1+random.Uint64N(mixCount)
		switch random.IntN(12) {
		case 0, 1, 2:
			skip := f.newSkip(studio, mix)
			skip.GetSkip().RoundCount, skip.GetSkip().RoundCostUs = 8, 50_000
			f.applyCommand(skip)
		case 3:
			f.connectStudio(studio, random.Uint32N(4)*1000)
		case 4:
			f.applyCommand(newPause(studio, mix, "paused"))
			pauses = append(pauses, newPause(studio, mix, ""))
		case 5:
			for ; len(pauses) > 0; pauses = pauses[1:] {
				f.applyCommand(pauses[0])
			}
		case 6:
			if random.IntN(4) == 0 {
				delete(f.backlogs, studio)
			}
		case 7, 8:
			f.advanceTime(time.Duration(1+random.IntN(3)) * time.Second)
		default:
			for _, other := range slices.DeleteFunc(slices.Clone(members), func(other string) bool { return other == studio }) {
				f.applyCommand(f.newUpload(other, mix, 1))
			}
		}
	}
	for _, resumption := range pauses {
		f.applyCommand(resumption)
	}
	return f
}

// checkWorkloads checks a property after each kind of random workload.
func checkWorkloads(t *testing.T, checkProperty func(*rapid.T, *fixture)) {
	t.Parallel()
	checkInParallel(t, "random", func(t *rapid.T) { checkProperty(t, runRandomWorkload(t, apiv1.MaxFeatureLevel)) })
	checkInParallel(t, "skipping", func(t *rapid.T) { checkProperty(t, runSkippingWorkload(t)) })
	checkInParallel(t, "late", func(t *rapid.T) { checkProperty(t, runLateWorkload(t, apiv1.MaxFeatureLevel)) })
}

func checkInParallel(t *testing.T, name string, checkProperty func(*rapid.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		rapid.Check(t, checkProperty)
	})
}

// deliverExpectedDeltas does what cooperating agents would do for the mix's open round.
func (f *fixture) deliverExpectedDeltas(mix uint64) {
	current := f.getMix(mix)
	for index, member := range current.Status.Members {
		studio := current.Spec.Request.Cohort[index].Studio
		if member.NeedsApproval {
			f.applyCommand(newApprove(studio, mix))
		} else if member.Role == expected {
			f.applyCommand(f.newUpload(studio, mix, 1))
		}
	}
}

// checkReceipts requires that each acknowledged delta, and no other, is in the receipt of its round, and that each
// version has its quorum.
func (f *fixture) checkReceipts() {
	acknowledged := map[string][]byte{}
	formatSlot := func(mix uint64, round uint32, studio string) string { return fmt.Sprint(mix, "/", round, "/", studio) }
	for index, command := range f.log {
		if upload := command.GetUpload(); upload != nil && !upload.Header.IsPreview() && f.results[index].Refusal == nil {
			slot := formatSlot(upload.Header.Mix, upload.Header.Round, command.Studio)
			require.True(f.t, acknowledged[slot] == nil || bytes.Equal(acknowledged[slot], upload.Digest), "two deltas in slot %s", slot)
			acknowledged[slot] = upload.Digest
		}
	}
	recorded := map[string][]byte{}
	mixes, err := f.machine.ListMixes(f.store, "", 0, 100)
	require.NoError(f.t, err)
	for _, mix := range mixes {
		var version uint32
		for index, receipt := range f.getReceipts(mix.Spec.Number) {
			require.EqualValues(f.t, index+1, receipt.Round)
			for _, contribution := range receipt.Contributions {
				recorded[formatSlot(mix.Spec.Number, receipt.Round,
					mix.Spec.Request.Cohort[contribution.MemberIndex].Studio)] = contribution.Digest
			}
			if receipt.Version > 0 {
				version++
				require.Equal(f.t, version, receipt.Version)
				require.GreaterOrEqual(f.t, len(receipt.Contributions), int(receipt.Quorum))
				require.True(f.t, receipt.Quorum >= 2 || receipt.IsCatchUp && f.layout.IsPerMember(receipt.Phase))
			}
		}
		require.Equal(f.t, version, mix.Status.Version)
	}
	require.Equal(f.t, acknowledged, recorded)
}

func TestEveryMixEndsWithValidReceipts(t *testing.T) {
	checkWorkloads(t, func(t *rapid.T, f *fixture) {
		for _, studio := range studioIDs {
			f.backlogs[studio] = 0
		}
		for range 100 {
			liveMixes := f.machine.ListLiveMixes("")
			if len(liveMixes) == 0 {
				break
			}
			f.advanceTime(state.TickInterval)
			for _, mix := range liveMixes {
				f.deliverExpectedDeltas(mix.Spec.Number)
				f.applyCommand(f.newComplete(mix.Spec.Number))
			}
		}
		require.Empty(t, f.machine.ListLiveMixes(""))
		require.Zero(t, f.countKeys('d'))
		f.checkReceipts()
	})
}

func TestLimitOfRunningMixesHoldsAfterEveryCommand(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := &fixture{t: t, store: kv.Memory{}}
		f.reloadMachine()
		for _, command := range runLateWorkload(t, apiv1.MaxFeatureLevel).log {
			f.applyCommand(command)
			runningMixes := slices.DeleteFunc(f.machine.ListLiveMixes("a"), func(mix *apiv1.Mix) bool {
				return mix.Status.State != running
			})
			require.LessOrEqual(t, len(runningMixes), 2)
		}
	})
}

func TestOutcomeIsIndependentOfBatchingAndReloading(t *testing.T) {
	checkAllWorkloads(t, func(t *rapid.T, f *fixture) {
		store := kv.Memory{}
		for start := 0; start < len(f.log); {
			end := min(start+rapid.IntRange(1, 200).Draw(t, "batch size"), len(f.log))
			machine, err := state.Load(store)
			require.NoError(t, err)
			results, _, err := machine.Apply(store, f.log[start:end])
			require.NoError(t, err)
			for index, result := range results {
				expectedResult := f.results[start+index]
				require.True(t, proto.Equal(expectedResult.Refusal, result.Refusal) && proto.Equal(expectedResult.Mix, result.Mix),
					"command %d", start+index)
			}
			start = end
		}
		require.Equal(t, f.store, store)
	})
}

// A machine that was just loaded advances every mix on a tick.
func TestSkippingIdleMixesChangesNothing(t *testing.T) {
	checkAllWorkloads(t, func(t *rapid.T, f *fixture) {
		expectedStore, actualStore := kv.Memory{}, kv.Memory{}
		running, err := state.Load(actualStore)
		require.NoError(t, err)
		for index := range f.log {
			reloaded, err := state.Load(expectedStore)
			require.NoError(t, err)
			_, _, err = reloaded.Apply(expectedStore, f.log[index:index+1])
			require.NoError(t, err)
			_, _, err = running.Apply(actualStore, f.log[index:index+1])
			require.NoError(t, err)
			require.True(t, maps.EqualFunc(expectedStore, actualStore, bytes.Equal), "command %d: %v", index, f.log[index])
		}
	})
}

// deferringStore performs no deferred write itself.
type deferringStore struct {
	kv.Memory
	deferredWrite kv.DeferredWrite
}

func (s *deferringStore) SetDeferred(write kv.DeferredWrite) { s.deferredWrite = write }

func TestOutcomeIsIndependentOfWhenDeferredWritesRun(t *testing.T) {
	checkWorkloads(t, func(t *rapid.T, f *fixture) {
		store := &deferringStore{Memory: kv.Memory{}}
		machine, err := state.Load(store)
		require.NoError(t, err)
		for batch := range slices.Chunk(f.log, rapid.IntRange(1, 20).Draw(t, "batch size")) {
			_, _, err := machine.Apply(store, batch)
			require.NoError(t, err)
		}
		require.NoError(t, store.deferredWrite(store.Set))
		require.Equal(t, f.store, store.Memory)
	})
}
