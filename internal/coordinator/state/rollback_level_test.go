package state_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/knownbug"
)

func TestKnownBugRecoveryBelowLevel3SkipsItsRollback(t *testing.T) {
	checkRollback := func(level uint32) error {
		f := newFixture(t, 2, 1)
		f.requireApplied(newRaiseLevel(2))
		if level > 2 {
			f.requireApplied(newRaiseLevel(level))
		}
		tick := newRollbackTick(&statepb.LostHistory{AuditEventCount: 70})
		_, _, err := f.machine.Apply(f.store, []*statepb.Command{tick})
		require.NoError(t, err)
		roster, err := f.machine.GetRoster(f.store)
		require.NoError(t, err)
		if roster.UnixMs != tick.GetTick().UnixMs {
			return errors.New("the recovery's tick did not update the roster")
		}
		return nil
	}
	require.NoError(t, checkRollback(3))
	knownbug.ExpectFailure(t, "load3/02", checkRollback(2))
}
