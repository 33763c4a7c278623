package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/model/gan"
)

func TestListsOfStudiosAreSearchedPagedAndCompleted(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1, gan.ListDefinitions()...)
	for _, id := range []string{"lagos", "lima", "lisbon", "oslo-lima"} {
		cluster.EnrollStudio(id)
	}
	requester, _ := startStyledStudio(t, cluster, "a")
	listFirstColumn := func(home testHome, arguments ...string) (column []string, notice string) {
		output, notice, err := executeInHome(t.Context(), home.path, "", arguments...)
		require.NoError(t, err)
		for line := range strings.Lines(output) {
			column = append(column, strings.Fields(line)[0])
		}
		return column, notice
	}
	for home, command := range map[testHome][]string{requester: {"mix", "partners"}, {t, cluster.GetHome("admin")}: {"admin", "studio", "list"}} {
		column, notice := listFirstColumn(home, append(command, "--search", "LI", "--limit", "2")...)
		require.Equal(t, []string{"lima", "lisbon"}, column[1:])
		require.Equal(t, "More studios follow: add --after lisbon\n", notice)
		column, notice = listFirstColumn(home, append(command, "--search", "LI", "--limit", "2", "--after", "lisbon")...)
		require.Equal(t, []string{"oslo-lima"}, column[1:])
		require.Empty(t, notice)
	}
	column, _ := listFirstColumn(requester, "__complete", "mix", "create", "--with", "lagos=30%,li")
	require.Equal(t, []string{"lagos=30%,lima", "lagos=30%,lisbon"}, column[:len(column)-1]) // The last line is the directive.
}
