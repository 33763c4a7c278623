package state_test

import (
	"bufio"
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// Each line of the file is the digest of the store that commit 1dd2685 computed from a log, and then that log, in
// hexadecimal. The logs include fields that only feature level 2 knows.
func TestLevel1LogsReplayBitForBit(t *testing.T) { requireReplayedLogs(t, "testdata/level-1-logs.gz") }

// The same for commit 178d49d, with logs of runRandomWorkload and runLateWorkload.
func TestLevel2LogsReplayBitForBit(t *testing.T) { requireReplayedLogs(t, "testdata/level-2-logs.gz") }

// The same for commit 2f407166 at levels 3 and 4, with the logs of its tests and of random deposits, consents and recoveries.
func TestLevel4LogsReplayBitForBit(t *testing.T) { requireReplayedLogs(t, "testdata/level-4-logs.gz") }

func requireReplayedLogs(t *testing.T, path string) {
	t.Parallel()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	lines, logCount := bufio.NewScanner(reader), 0
	for lines.Buffer(nil, 1<<24); lines.Scan(); logCount++ {
		f, fields := &fixture{t: t, store: kv.Memory{}}, strings.Fields(lines.Text())
		f.reloadMachine()
		for _, field := range fields[1:] {
			encoded, err := hex.DecodeString(field)
			require.NoError(t, err)
			command, err := state.DecodeCommand(encoded)
			require.NoError(t, err)
			f.applyCommand(command)
		}
		digest := sha256.New()
		for _, key := range slices.Sorted(maps.Keys(f.store)) {
			fmt.Fprintf(digest, "%x=%x\n", key, f.store[key])
		}
		require.Equal(t, fields[0], hex.EncodeToString(digest.Sum(nil)), "log %d", logCount)
	}
	require.NoError(t, lines.Err())
	require.Greater(t, logCount, 100)
}

func TestStateHashDetectsEachKindOfDifference(t *testing.T) {
	computeHash := func(change func(f *fixture, mix uint64)) []byte {
		f := newFixture(t, 2, 1)
		f.requireApplied(newRaiseLevel(2))
		change(f, f.createMix("a", "b"))
		f.advanceTime(17 * time.Second)
		return f.stateHashes[len(f.stateHashes)-1].Hash
	}
	for name, change := range map[string]func(f *fixture, mix uint64, value int){
		"delta": func(f *fixture, mix uint64, value int) { f.requireApplied(f.newUpload("a", mix, float32(value))) },
		"consent": func(f *fixture, _ uint64, value int) {
			f.requireApplied(newSetSharing("c", &apiv1.Sharing{Studios: studioIDs[:value]}))
		},
		"update": func(f *fixture, mix uint64, value int) {
			upload := f.newUpload("a", mix, 1)
			upload.GetUpload().Payload = f.newUpload("a", mix, float32(value)).GetUpload().Payload
			f.requireApplied(upload)
			f.uploadDeltas(mix, "b")
			f.requireApplied(newCancel("a", mix))
		},
	} {
		first := computeHash(func(f *fixture, mix uint64) { change(f, mix, 1) })
		require.Equal(t, first, computeHash(func(f *fixture, mix uint64) { change(f, mix, 1) }), name)
		require.NotEqual(t, first, computeHash(func(f *fixture, mix uint64) { change(f, mix, 2) }), name)
	}
}

func TestRemovalErasesRowsInBoundedStepsAndThenPurges(t *testing.T) {
	const mixCount = 80
	f := newFixture(t, 0, 1)
	for range mixCount {
		mix := f.createMix("a", "b")
		f.uploadDeltas(mix, "a")
		f.requireApplied(f.newUpload("b", mix, 3))
		f.requireApplied(f.newComplete(mix))
	}
	row := string(f.newUpload("b", 1, 3).GetUpload().Payload)
	countRows := func() (count int) {
		for _, value := range f.store {
			count += strings.Count(string(value), row)
		}
		return count
	}
	f.requireApplied(newRaiseLevel(2))
	require.Equal(t, []string{"a"}, f.requireApplied(newRemove("b")).StyleHolders)
	require.Zero(t, f.readWeights("a", mixCount).GetRow(1)[0], "the rows are hidden at once")
	for _, expectedCount := range []int{mixCount, mixCount - 32, mixCount - 64} {
		require.Equal(t, expectedCount, countRows())
		require.Zero(t, f.purgeCount)
		require.Zero(t, f.machine.CountUnsealedErasures())
		f.reloadMachine()
		f.applyTick(state.TickInterval)
	}
	require.Zero(t, countRows())
	require.Equal(t, 1, f.purgeCount)
	require.EqualValues(t, 1, f.machine.CountUnsealedErasures())
}

func TestRemovalDropsTheStudioFromLiveMixesInBoundedSteps(t *testing.T) {
	const mixCount = 300
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(2))
	f.requireApplied(newSettings(&apiv1.Settings{MaxConcurrentMixCount: mixCount}))
	for range mixCount - 2 {
		f.createMix("a", "b", "c")
	}
	open, finished := f.createMix("a", "b", "c"), f.createMix("a", "b", "c")
	f.uploadDeltas(open, "a", "b", "c", "b")
	f.uploadDeltas(finished, "a", "b", "c", "a", "b", "c")
	countMemberships := func() int {
		return len(slices.DeleteFunc(f.machine.ListLiveMixes("b"), func(mix *apiv1.Mix) bool {
			return !mix.Status.Members[1].IsActive()
		}))
	}
	f.requireApplied(newRemove("b"))
	require.Equal(t, mixCount-128, countMemberships())
	f.reloadMachine()
	f.applyTick(state.TickInterval)
	require.Equal(t, mixCount-256, countMemberships())

	f.uploadDeltas(open, "a", "c")
	f.requireRefused(f.newComplete(finished), apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED)
	_, err := f.machine.GetVersion(f.store, "a", finished, 2)
	require.Positive(t, apiv1.FindRefusal(err).GetRetryAfterMs())
	f.requireApplied(newInvite("b", "second invitation"))
	f.requireApplied(newEnroll("b", "second invitation", "second key"))
	f.createMix("c", "b")

	f.applyTick(state.TickInterval)
	require.Equal(t, 1, countMemberships(), "only the mix that was created after the studio rejoined includes it")
	require.True(t, f.getStatus(open).HasFinishedRounds)
	require.Zero(t, f.getStatus(open).Members[1].RowCount)
	require.Equal(t, apiv1.MixState_MIX_STATE_PARTIAL, f.requireApplied(f.newComplete(finished)).Mix.Status.State)
}

func TestLevelRisesInBoundedStepsWithoutLosingAStyleHolder(t *testing.T) {
	f := newFixture(t, 0, 1)
	f.requireApplied(newSettings(&apiv1.Settings{MaxConcurrentMixCount: 2000}))
	first := f.createMix("c", "b")
	for range 1100 {
		f.createMix("a", "b")
	}
	last := f.createMix("d", "b")
	f.uploadDeltas(last, "d", "b")
	f.requireApplied(newRaiseLevel(2))
	f.reloadMachine()
	require.EqualValues(t, 1, f.machine.GetFeatureLevel())
	f.requireRefused(newRemove("b"), apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED)
	f.uploadDeltas(first, "c", "b")
	f.requireApplied(f.newComplete(last))
	f.requireApplied(newRaiseLevel(2))
	require.EqualValues(t, 2, f.machine.GetFeatureLevel())
	require.Equal(t, []string{"c", "d"}, f.requireApplied(newRemove("b")).StyleHolders)
}

func TestRaiseToLevel3KeepsTheRecordsOfLevel2(t *testing.T) {
	f := newFixture(t, 2, 1)
	f.requireApplied(newRaiseLevel(2))
	mix := f.createMix("a", "b")
	f.uploadDeltas(mix, "a", "b", "a")
	expected := maps.Clone(f.store)
	f.requireApplied(newRaiseLevel(3))
	f.reloadMachine()
	require.True(t, f.machine.HasLevel3())
	expected["g"] = f.store["g"]
	require.Equal(t, expected, f.store)
}

func TestMomentumThatWasRegisteredAtLevel1StaysIgnored(t *testing.T) {
	f, registered := newFixture(t, 1, 1), newTestModel(t, 1, 1)
	registered.Manifest.Name, registered.Manifest.MomentumPermille = "early", 500
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_RegisterModel{RegisterModel: registered}})
	f.requireApplied(newRaiseLevel(2))
	f.reloadMachine()
	stored, err := f.machine.GetModel(f.store, "early")
	require.NoError(t, err)
	require.Zero(t, stored.Manifest.MomentumPermille)
	require.Zero(t, f.machine.ListManifests()[0].MomentumPermille)
}

func TestShortReceiptRetentionAlsoEndsTheWeights(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(3))
	f.requireApplied(newSettings(&apiv1.Settings{ReceiptRetentionMs: 1000}))
	mix := f.createMix("a", "b")
	f.uploadDeltas(mix, "a", "b")
	f.requireApplied(newCancel("a", mix))
	f.advanceTime(2 * time.Second)
	require.Zero(t, f.countKeys('m')+f.countKeys('r')+f.countKeys('v'))
}

func TestRetentionDeletesHeadsAndResiduals(t *testing.T) {
	f := newFixture(t, 3, 1)
	f.requireApplied(newRaiseLevel(2))
	f.requireApplied(newSettings(&apiv1.Settings{WeightRetentionMs: 1000}))
	create := newCreate("sealed", "a", "b")
	create.GetCreateMix().HeadKey = []byte{1}
	mix := f.requireApplied(create).Mix.Spec.Number
	f.requireApplied(f.newPreview("b", mix))
	f.requireApplied(f.newUpload("a", mix, 1.01))
	f.requireApplied(f.newUpload("b", mix, 1.3))
	require.Equal(t, []int{1, 1}, []int{f.countKeys('h'), f.countKeys('e')})
	require.EqualValues(t, 7, f.getStatus(mix).Members[1].StyleRevision)
	f.requireApplied(newCancel("a", mix))
	f.advanceTime(2 * time.Second)
	require.Zero(t, f.countKeys('h')+f.countKeys('e')+f.countKeys('v'))
}

func TestAncestryDigestIsRecordedOnlyFromLevel3(t *testing.T) {
	for level, expected := range map[uint32]uint32{2: 0, 3: 9} {
		f := newFixture(t, 3, 1)
		for next := uint32(2); next <= level; next++ {
			f.requireApplied(newRaiseLevel(next))
		}
		create := newCreate("sealed", "a", "b")
		create.GetCreateMix().HeadKey = []byte{1}
		mix := f.requireApplied(create).Mix.Spec.Number
		preview := f.newPreview("b", mix)
		preview.GetUpload().Header.AncestryDigest = 9
		f.requireApplied(preview)
		require.Equal(t, expected, f.getStatus(mix).Members[1].AncestryDigest)
	}
}
