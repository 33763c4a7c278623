package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestApplyReportsEveryChangeOfTheRoster(t *testing.T) {
	checkWorkloads(t, func(t *rapid.T, f *fixture) {
		store, index := kv.Memory{}, new(state.AuditIndex)
		machine, err := state.Load(store)
		require.NoError(t, err)
		readRoster := func() *apiv1.Roster {
			roster, err := index.GetRoster(machine, store)
			require.NoError(t, err)
			require.NoError(t, state.AddStyleHolders(roster, store))
			roster.UnixMs = 0
			return proto.CloneOf(roster)
		}
		previous, unchangedCount := readRoster(), 0
		for _, command := range f.log {
			isMixTraffic := machine.IsMixTraffic(command)
			_, changes, err := machine.Apply(store, []*statepb.Command{command.CloneVT()})
			require.NoError(t, err)
			roster := readRoster()
			if !changes.MayChangeRoster {
				unchangedCount++
				require.True(t, proto.Equal(previous, roster), "%v has changed the roster", command)
			}
			if isMixTraffic {
				require.True(t, proto.Equal(omitMixTraffic(previous), omitMixTraffic(roster)), "%v has changed an access", command)
			}
			previous = roster
		}
		require.Positive(t, unchangedCount)
	})
}

func omitMixTraffic(roster *apiv1.Roster) *apiv1.Roster {
	roster = proto.CloneOf(roster)
	roster.LastMixNumber = 0
	for _, history := range roster.Histories {
		history.StyleHolders, history.HeldStyles = nil, nil
	}
	return roster
}
