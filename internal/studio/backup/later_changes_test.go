package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/account"
)

func TestRestoreTakesTheLaterDefaultStyle(t *testing.T) {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	designer := addDesigner(t, home)
	setStyles := func(style string) {
		accounts, _ := openWorkspaces(t, home)
		for _, name := range []string{account.OwnerName, designer.Name} {
			_, err := accounts.SetDefaultStyle(name, style)
			require.NoError(t, err)
		}
	}
	setStyles("first")
	image := copyHome(t, home)
	setStyles("second")
	archive := archiveHome(t, home)
	setStyles("third")
	for restoredHome, expected := range map[string]string{image: "second", home: "third"} {
		restoreHome(t, archive, restoredHome)
		accounts, _ := openWorkspaces(t, restoredHome)
		for _, restored := range accounts.ListAccounts() {
			require.Equal(t, expected, restored.DefaultStyle)
		}
	}
}
