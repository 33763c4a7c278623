package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// recallLateMember opens a round in which b and c have standing skip requests, and the less loaded b is late.
func recallLateMember(t *testing.T, level uint32) (*fixture, uint64) {
	f := newFixture(t, 20, 1)
	f.requireApplied(newRaiseLevel(level))
	f.connectStudio("b", 1000)
	f.connectStudio("c", 60_000)
	mix := f.createMix("a", "b", "c")
	for _, studio := range []string{"b", "c"} {
		skip := f.newSkip(studio, mix)
		skip.GetSkip().RoundCount, skip.GetSkip().RoundCostUs = 10, 10_000
		f.requireApplied(skip)
	}
	f.uploadDeltas(mix, "a", "c")
	f.advanceTime(3 * time.Second)
	require.EqualValues(t, 2, f.getStatus(mix).Round)
	return f, mix
}

func TestRoundDoesNotCountOnARecalledLateMember(t *testing.T) {
	f, mix := recallLateMember(t, 3)
	f.requireRoles(mix, running, expected, optional, expected)
}

// The roles are those of a running node of commit 178d49d, beside which a node restarts during an upgrade.
func TestReloadAtLevel2KeepsTheRolesOfARunningNode(t *testing.T) {
	f, mix := recallLateMember(t, 2)
	f.reloadMachine()
	f.advanceTime(time.Second)
	f.requireRoles(mix, running, expected, expected, skipped)

	f.requireApplied(newSettings(&apiv1.Settings{}))
	f.advanceTime(time.Second)
	f.requireRoles(mix, running, expected, optional, expected)
}

func TestVersionThatCannotBeComputedFailsOnlyItsMix(t *testing.T) {
	f := newFixture(t, 3, 1)
	f.requireApplied(newRaiseLevel(2))
	failing, other := f.createMix("a", "b"), f.createMix("a", "b")
	f.requireApplied(newUploadCommand("a", f.newUpload("a", failing, 1).GetUpload().Header, []byte("not a payload")))
	f.uploadDeltas(failing, "b", "a", "b")
	f.uploadDeltas(other, "a", "b")
	f.advanceTime(state.TickInterval)
	require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getStatus(failing).State)
	require.Contains(t, f.getStatus(failing).Reason, "version 1 could not be computed")
	require.Equal(t, running, f.getStatus(other).State)

	store := kv.Memory{}
	machine, err := state.Load(store)
	require.NoError(t, err)
	_, _, err = machine.Apply(store, f.log)
	require.NoError(t, err)
	require.Equal(t, f.store, store, "one batch has the same outcome")
}
