package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestApplyRunsDuringAReadAndAReloadEndsIt(t *testing.T) {
	stateMachine, store := NewStateMachine(), kv.Memory{}
	require.NoError(t, stateMachine.Load(store))
	tick, err := state.EncodeCommand(&statepb.Command{Operation: &statepb.Command_Tick{Tick: &statepb.Tick{UnixMs: 7}}})
	require.NoError(t, err)
	results := make(chan error, 2)
	err = stateMachine.ViewYielding(func(machine *state.Machine, reader kv.Reader) (err error) {
		go func() {
			_, err := stateMachine.Apply(store, [][]byte{tick}, func() error { return nil })
			results <- err
		}()
		for machine.GetUnixMs() != 7 {
			require.NoError(t, state.YieldLock(reader))
		}
		go func() { results <- stateMachine.Load(kv.Memory{}) }()
		for err == nil {
			err = state.YieldLock(reader)
		}
		return err
	})
	require.ErrorContains(t, err, "reloaded its state")
	require.NoError(t, <-results)
	require.NoError(t, <-results)
}
