package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// A crash between any two commands, those between quorum and commit included, loses nothing and commits once.
func TestPromise1AcceptedDeltaSurvivesReload(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b", "c")
	var uploads []*statepb.Command
	for index, studio := range []string{"a", "b", "c"} {
		uploads = append(uploads, f.newUpload(studio, mix, float32(1+index)))
		for _, upload := range uploads {
			f.requireApplied(upload)
			f.reloadMachine()
		}
	}
	require.EqualValues(t, 1, f.getStatus(mix).Version)
	require.Len(t, f.getReceipts(mix), 1)
	require.InDelta(t, 2, f.readWeights("a", mix).GetShared()[0], 0.02)
}

func TestPromise2FirstDeltaWins(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b")
	first, different := f.newUpload("a", mix, 1), f.newUpload("a", mix, 5)
	f.requireApplied(first)
	f.requireApplied(first)
	f.requireRefused(different, apiv1.RefusalCode_REFUSAL_CODE_CONFLICT)
	f.requireRoles(mix, running, delivered, expected)

	f.requireApplied(f.newUpload("b", mix, 3))
	f.requireApplied(first)
	f.requireRefused(different, apiv1.RefusalCode_REFUSAL_CODE_CONFLICT)
	f.requireRoles(mix, running, expected, expected)
	require.InDelta(t, 2, f.readWeights("b", mix).GetShared()[0], 0.02)

	f.requireApplied(newCancel("a", mix))
	f.requireApplied(first)
}

func TestPromise2OnlyTheCohortContributes(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b", "c")
	f.requireRefused(f.newUpload("non-member", mix, 1), apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN)
	f.requireRefused(f.newUpload("", mix, 1), apiv1.RefusalCode_REFUSAL_CODE_STUDIO_UNKNOWN)
	f.requireApplied(newDrop("c", mix, "c"))
	f.requireRefused(f.newUpload("c", mix, 1), apiv1.RefusalCode_REFUSAL_CODE_NOT_ELIGIBLE)
}

func TestPromise2DeltaMustAddressTheOpenRound(t *testing.T) {
	f := newFixture(t, 2, 1)
	mix := f.createMix("a", "b")
	for code, change := range map[apiv1.RefusalCode]func(*apiv1.DeltaHeader){
		apiv1.RefusalCode_REFUSAL_CODE_ROUND_CLOSED:       func(header *apiv1.DeltaHeader) { header.Round++ },
		apiv1.RefusalCode_REFUSAL_CODE_WRONG_BASE_VERSION: func(header *apiv1.DeltaHeader) { header.BaseVersion++ },
		apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN:        func(header *apiv1.DeltaHeader) { header.Mix++ },
	} {
		upload := f.newUpload("a", mix, 1)
		change(upload.GetUpload().Header)
		f.requireRefused(upload, code)
	}
}

func TestPromise3CheckpointContinuesTheChain(t *testing.T) {
	const roundCount = 100
	f := newFixture(t, roundCount, 1)
	mix := f.createMix("a", "b")
	for round := 1; round <= roundCount; round++ {
		f.uploadDeltas(mix, "a", "b")
		weights := f.readWeights("b", mix)
		require.EqualValues(t, round, weights.GetVersion())
		require.InEpsilon(t, round, weights.GetShared()[0], 0.02)
		require.LessOrEqual(t, f.countKeys('v'), 32)
		require.Zero(t, f.countKeys('d'))
	}
}

func TestPromise4DeadlineAloneRefusesRoundWithoutQuorum(t *testing.T) {
	for name, hasFailover := range map[string]bool{"same leader": false, "after a failover": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, 1)
			mix := f.createMix("a", "b", "c")
			dropped := f.newUpload("a", mix, 9)
			f.requireApplied(dropped)
			if hasFailover {
				f.reloadMachine()
				f.tick = &statepb.Tick{Term: 2}
				f.advanceTime(5*time.Second + state.PresenceInterval)
			}
			f.advanceTime(roundTimeout - state.TickInterval)
			require.Zero(t, f.getStatus(mix).RefusedRoundCount)
			f.advanceTime(state.TickInterval)

			status := f.getStatus(mix)
			require.Equal(t, []uint32{0, 2, 1}, []uint32{status.Version, status.Round, status.RefusedRoundCount})
			require.Zero(t, f.countKeys('d'))
			f.requireApplied(dropped)
			f.requireRoles(mix, waiting, standby, expected, expected)

			f.uploadDeltas(mix, "b", "a")
			require.InDelta(t, 1, f.readWeights("a", mix).GetShared()[0], 0.02)
		})
	}
}

func TestPromise4DeltaOfTheBudgetIsRefused(t *testing.T) {
	f := newFixture(t, 2, 1)
	lowered := newCreate("lowered", "a", "b")
	lowered.GetCreateMix().BudgetBytes = 1000
	for mix, budgetBytes := range map[uint64]int{f.createMix("a", "b"): 400_000, f.requireApplied(lowered).Mix.Spec.Number: 1000} {
		upload := f.newUpload("a", mix, 1)
		upload.GetUpload().Payload = make([]byte, budgetBytes)
		f.requireRefused(newClaim(upload, 1), apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET)
		f.requireRefused(upload, apiv1.RefusalCode_REFUSAL_CODE_OVER_BUDGET)
		upload.GetUpload().Payload = make([]byte, budgetBytes-1)
		f.requireApplied(newClaim(upload, 1))
	}
}
