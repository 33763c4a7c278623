package state_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func newInstanceClaim(instance, observedInstance uint64, predecessors ...uint64) *statepb.Command {
	claim := &statepb.ClaimInstance{Predecessors: predecessors, ObservedInstance: &observedInstance}
	return &statepb.Command{Studio: "a", Instance: instance, Operation: &statepb.Command_ClaimInstance{ClaimInstance: claim}}
}

func TestLateClaimOfAReplacedAgentHasNoEffect(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(3))
	f.tick = &statepb.Tick{Term: 2, UnixMs: 1000}
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_Tick{Tick: f.tick}})
	late := newInstanceClaim(1, 0)
	require.False(t, f.requireApplied(late).IsFenced)
	require.False(t, f.requireApplied(newInstanceClaim(2, 0, 1)).IsFenced, "a successor's claim through a lagging node")
	requireNoEffect := func() {
		before := maps.Clone(f.store)
		require.True(t, f.requireApplied(late).IsFenced)
		require.Equal(t, before, f.store)
	}
	requireNoEffect()
	require.Zero(t, f.machine.GetStudio("a").InstanceConflictUnixMs)

	require.True(t, f.requireApplied(newInstanceClaim(1, 2)).IsFenced)
	require.EqualValues(t, 1000, f.machine.GetStudio("a").InstanceConflictUnixMs, "the replaced agent still runs")

	f.disconnectStudios("a")
	f.advanceTime(10 * time.Second)
	require.False(t, f.machine.GetStudio("a").IsOnline)
	requireNoEffect()
	require.False(t, f.requireApplied(newInstanceClaim(3, 2)).IsFenced)
}
