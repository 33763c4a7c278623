package events

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyItsOwnHomeDisablesAHook(t *testing.T) {
	laptop, desk := []byte("laptop"), []byte("desk")
	for name, test := range map[string]struct {
		home, otherHome []byte
		isKept          bool
	}{"successor": {desk, laptop, true}, "own home": {laptop, desk, false}, "successor without a standby": {desk, nil, false}} {
		agent := openTestAgent(t, "a", t.TempDir())
		first, err := agent.log.OpenHook("true", laptop, desk)
		require.NoError(t, err)
		agent.appendProblems(1, "pending")
		_, err = agent.log.OpenHook("", test.home, test.otherHome)
		require.NoError(t, err)
		returned, err := agent.log.OpenHook("true", laptop, desk)
		require.NoError(t, err)
		require.Equal(t, test.isKept, returned.lastSequence == first.lastSequence, name)
	}
}

func TestHookStateWithoutAHomeEndsOnceNeitherHomeHasAHook(t *testing.T) {
	laptop, desk := []byte("laptop"), []byte("desk")
	for deskCommand, isKept := range map[string]bool{"": false, "true": true} {
		agent := openTestAgent(t, "a", t.TempDir())
		first, err := agent.log.OpenHook("true", nil, nil)
		require.NoError(t, err)
		agent.appendProblems(1, "pending")
		for range 2 {
			_, err = agent.log.OpenHook("", laptop, desk)
			require.NoError(t, err)
		}
		_, err = agent.log.OpenHook(deskCommand, desk, laptop)
		require.NoError(t, err)
		later, err := agent.log.OpenHook("true", laptop, desk)
		require.NoError(t, err)
		require.Equal(t, isKept, later.lastSequence == first.lastSequence)
	}
}
