package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
)

func TestShareChangesOnlyTheNamedTerms(t *testing.T) {
	enrolled := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a")
	owner := testHome{t, enrolled.Home}
	requireTerms := func(expected string, flags ...string) {
		t.Helper()
		require.Contains(t, owner.requireSuccess(append([]string{"studio", "share", "all"}, flags...)...), "Now sharing with all"+expected+".\n")
	}
	stopAgent := owner.startAgent("--data", t.TempDir())
	requireTerms("")
	requireTerms(" (no export, at most 30% of a sketch)", "--max-share", "30%")
	requireTerms(" (no export, at most 30% of a sketch)")
	requireTerms(" (no export, at most 30% of a sketch, ends with a withdrawal)", "--end-with-withdrawal")
	requireTerms(" (no export, ends with a withdrawal)", "--max-share", "100%")
	for _, share := range []string{"30", "0.3", "0%", "101%", "12.5%", "NaN%"} {
		owner.requireFailure("expected a whole percentage", "studio", "share", "all", "--max-share", share)
	}
	owner.requireFailure("nothing binds an exported file", "studio", "share", "all", "--allow-export", "--max-share", "30%")
	requireTerms("", "--allow-export")
	stopAgent()
	requireTerms(" (no export, at most 20% of a sketch)", "--max-share", "20%")
	requireTerms(" (no export, at most 20% of a sketch)")
	owner.requireFailure("wider sharing needs one", "studio", "share", "all", "--allow-export")
	response, err := enrolled.NewClient(t).GetSharing(coordinatortest.NewContext(t))
	require.NoError(t, err)
	require.EqualValues(t, 20, response.GetSharing().GetTerms().GetMaxSharePercent())
}
