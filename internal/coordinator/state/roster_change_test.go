package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestApplyReportsEveryChangeOfTheRoster(t *testing.T) {
	checkWorkloads(t, func(t *rapid.T, f *fixture) {
		store, index := kv.Memory{}, new(state.AuditIndex)
		machine, err := state.Load(store)
		require.NoError(t, err)
		readRoster := func() proto.Message {
			roster, err := index.GetRoster(machine, store)
			require.NoError(t, err)
			require.NoError(t, state.AddStyleHolders(roster, store))
			roster.UnixMs = 0
			return proto.Clone(roster)
		}
		previous, unchangedCount := readRoster(), 0
		for _, command := range f.log {
			_, changes, err := machine.Apply(store, []*statepb.Command{command.CloneVT()})
			require.NoError(t, err)
			if roster := readRoster(); changes.MayChangeRoster {
				previous = roster
			} else {
				unchangedCount++
				require.True(t, proto.Equal(previous, roster), "%v has changed the roster", command)
			}
		}
		require.Positive(t, unchangedCount)
	})
}
