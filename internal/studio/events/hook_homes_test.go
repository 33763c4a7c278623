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
