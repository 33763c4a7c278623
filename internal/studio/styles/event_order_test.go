package styles

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/membership"
)

func TestHoldIsReportedBeforeItIsStored(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		var stateAtEvent *membership.State
		f.stateMutex.Lock()
		f.onEvent = func(kind string) {
			if kind == eventPairsHeld {
				stateAtEvent = f.decisions.GetPolicy().Membership
			}
		}
		f.stateMutex.Unlock()
		stateBefore := f.decisions.GetPolicy().Membership
		for _, side := range []string{"photos", "sketches"} {
			f.rewriteFile(side+"/client/secret-0.png", side+"/main/secret-9.png", func(content []byte) []byte { return content })
		}
		f.requireSeeds("", "public")
		f.stateMutex.Lock()
		defer f.stateMutex.Unlock()
		require.True(t, stateAtEvent == stateBefore, "the event precedes the change")
		require.False(t, stateAtEvent == f.decisions.GetPolicy().Membership)
	})
}
