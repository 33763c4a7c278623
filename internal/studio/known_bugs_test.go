package studio

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/backup"
	"github.com/sketchmix/sketchmix/internal/studio/store"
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

func TestKnownBugNewAuthorityAdoptsTheStoreOfAnUnrelatedConsortium(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	startAgents(studio)
	studio.stopAgent()
	unrelated, err := pki.OpenCredentials(coordinatortest.StartCluster(t, 1).EnrollStudio("a").Home)
	require.NoError(t, err)
	var violation error
	if backup.AdoptStoredConsortiumID(studio.config.Home, unrelated) == nil && store.FormatOwner(unrelated) == studio.agent.store.GetOwner() {
		violation = errors.New("the credentials of an unrelated consortium open the store")
	}
	knownbug.ExpectFailure(t, "unrelated-authority", violation)
}
