package studio

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

func TestKnownBugOldCopyOfAHomeShowsAnOlderVersionUntilItConnects(t *testing.T) {
	cluster, studios := enrollStudios(t, 2)
	requester := studios[0]
	startAgents(requester)
	selector := getNumberSelector(requester.createMix("coats", "b"))
	requester.stopAgent()
	oldHome := copyDirectory(t, requester.config.Home)
	startAgents(studios...)
	shownVersion := requester.requireFinalState("coats", stateComplete).GetMix().GetStatus().GetVersion()
	requester.stopAgent()
	cluster.StopNode("node-1")
	requester.config.Home = oldHome
	requester.startAgent()
	var violation error
	if mix := callAgent(requester, requester.api.GetMix, selector); mix.GetMix().GetStatus().GetVersion() < shownVersion {
		require.Contains(t, mix.GetExplanation(), "may be out of date")
		violation = fmt.Errorf("version %d is shown after version %d", mix.GetMix().GetStatus().GetVersion(), shownVersion)
	}
	knownbug.ExpectFailure(t, "K11", violation)
}
