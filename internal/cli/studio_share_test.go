package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

func TestSharePrefersTheExactNameToAnAbsentStyleOfAnotherCase(t *testing.T) {
	home, data := startStyledStudio(t, coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...), "a", "Flats")
	home.requireSuccess("studio", "share", "all", "--style", "Flats")
	require.NoError(t, os.Rename(filepath.Join(data, "styles", "Flats"), filepath.Join(data, "styles", "flats")))
	home.waitForOutput(`"flats"`, "studio", "style", "list", "--json")
	require.Contains(t, home.requireSuccess("studio", "share", "all", "--style", "flats"), "Now sharing flats with")
}

func TestShareReportsTheRemovalOfTheStudio(t *testing.T) {
	cluster, _ := startIdleCluster(t)
	home := testHome{t, cluster.EnrollStudio("a").Home}
	_, err := cluster.Admin.RemoveStudio(t.Context(), "a")
	require.NoError(t, err)
	home.startAgent("--synthetic")
	output := home.requireSuccess("studio", "share", "none")
	require.Contains(t, output, "has left the consortium or was removed")
	require.NotContains(t, output, "has not answered")
}

func TestShareExplainsAndSetsOfflineUse(t *testing.T) {
	cluster, _ := startIdleCluster(t)
	home := testHome{t, cluster.EnrollStudio("a").Home}
	home.requireSuccess("studio", "share", "all", "--offline-use=false") // It needs no agent.
	home.startAgent("--synthetic")
	home.waitForOutput("Offline use is off", "studio", "status")
	require.Contains(t, home.requireSuccess("studio", "share", "all", "--offline-use"), "Only the coordinator enforces your list")
	require.Contains(t, home.requireSuccess("studio", "policy", "--offline-use=false"), "Offline use is off")
	require.Contains(t, home.requireSuccess("studio", "share", "all"), "Offline use is off")
}

func TestAllowingOfflineUseKeepsTheRestrictionOfOneStyle(t *testing.T) {
	cluster, _ := startIdleCluster(t)
	home := testHome{t, cluster.EnrollStudio("a").Home}
	home.startAgent("--synthetic")
	home.requireSuccess("studio", "share", "all", "--offline-use=false")
	require.Contains(t, home.requireSuccess("studio", "policy", "--offline-use"), "Offline use is on, except for the default style.")
	require.Contains(t, home.requireSuccess("studio", "share", "all"), "Offline use is off")
	home.requireSuccess("studio", "share", "all", "--offline-use")
	require.Contains(t, home.requireSuccess("studio", "policy", "--offline-use=false"), "Offline use is off.")
}

func TestStudioThatHasLeftIsNotWarnedOfItsDeposits(t *testing.T) {
	cluster, _ := startIdleCluster(t)
	home := testHome{t, cluster.EnrollStudio("a").Home}
	stopAgent := home.startAgent("--synthetic")
	home.requireSuccess("studio", "leave", "a")
	home.waitForOutput("has left the consortium", "studio", "status")
	require.NotContains(t, home.requireWarnings("studio", "pause"), "partners can still use")
	require.NotContains(t, home.requireSuccess("studio", "status"), "partners can still use")
	stopAgent()
	require.Contains(t, home.requireSuccess("studio", "share", "none"), "has left the consortium or was removed")
}

func TestShareWithoutAnAgentNamesTheRevocationOfItsKey(t *testing.T) {
	cluster, _ := startIdleCluster(t)
	home := testHome{t, cluster.EnrollStudio("a").Home}
	require.NoError(t, cluster.Admin.RevokeStudio(t.Context(), "a"))
	home.requireFailure("was revoked or replaced", "studio", "share", "none")
}
