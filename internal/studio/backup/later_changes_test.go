package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

func TestPinnedKeyThatDiffersFromTheBackupsNeedsApprovalUnlessTheHomeIsLater(t *testing.T) {
	newSpec := func(requester, key string) *apiv1.MixSpec {
		return &apiv1.MixSpec{Request: &apiv1.MixRequest{HeadKey: []byte(key), Cohort: []*apiv1.Share{{Studio: requester}}}}
	}
	openKeyring := func(home string) *sealing.Keyring {
		keyring, err := sealing.OpenKeyring(home)
		require.NoError(t, err)
		return keyring
	}
	cluster := coordinatortest.StartCluster(t, 1)
	home, rejoined := cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home
	archived, changed, unchanged := newSpec("b", "first"), newSpec("b", "second"), newSpec("c", "third")
	require.NoError(t, openKeyring(home).PinKey(archived))
	require.NoError(t, openKeyring(home).PinKey(unchanged))
	archive := archiveHome(t, home)
	withNewKeyring := copyHome(t, home)
	require.NoError(t, os.Remove(sealing.GetKeyringPath(withNewKeyring)))
	for restoredHome, needsApproval := range map[string]bool{home: false, rejoined: true, withNewKeyring: true} {
		require.NoError(t, openKeyring(restoredHome).PinKey(changed))
		require.NoError(t, openKeyring(restoredHome).PinKey(unchanged))
		restoreHome(t, archive, restoredHome)
		keyring := openKeyring(restoredHome)
		require.Equal(t, needsApproval, keyring.HasKeyChanged(changed))
		require.True(t, keyring.HasKeyChanged(archived))
		require.False(t, keyring.HasKeyChanged(unchanged))

		require.NoError(t, keyring.PinKey(changed))
		restoreHome(t, archive, restoredHome)
		require.False(t, openKeyring(restoredHome).HasKeyChanged(changed))
	}
}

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
