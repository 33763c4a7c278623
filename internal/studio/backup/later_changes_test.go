package backup

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/account"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestRemovedAccountGivesItsNameToItsSuccessor(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home, rejoined := cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home
	removed := addDesigner(t, home)
	image := copyHome(t, home)
	restoreHome(t, archiveHome(t, home), rejoined)
	accounts, workspaces := openWorkspaces(t, home)
	require.NoError(t, accounts.RemoveAccount(removed.Name, []string{"earlier"}, workspaces.RemoveWorkspace))
	successor, archive := addDesigner(t, home), archiveHome(t, home)
	removedName := "maria-removed-" + removed.GetID()[:6]
	for _, restoredHome := range []string{image, rejoined} {
		for _, expected := range [][]string{{removedName}, nil} {
			result, err := RestoreArchive(bytes.NewReader(archive), restoredHome)
			require.NoError(t, err)
			require.Equal(t, expected, result.RenamedAccounts)
		}
		accounts, _ := openWorkspaces(t, restoredHome)
		namesByID := map[string]string{}
		for _, listed := range accounts.ListAccounts()[1:] {
			namesByID[listed.GetID()] = listed.Name
		}
		require.Equal(t, map[string]string{removed.GetID(): removedName, successor.GetID(): "maria"}, namesByID)
		require.False(t, accounts.ListAccounts()[2].HasRequested(&apiv1.MixRequest{Id: "earlier", Designer: "maria"}))
	}
}

func TestBackupWithoutAccountsTakesMixesOnlyFromTheAccountsOfANewHome(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home, restored, unrelated := cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home
	request := &apiv1.MixRequest{Id: "own", Designer: addDesigner(t, home).Name, Cohort: []*apiv1.Share{{Studio: "studio-a"}}}
	addDesigner(t, unrelated)
	restoreHome(t, archiveStore(t, home, func(records *store.Store) {
		require.NoError(t, records.PutMix(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 7, Request: request}}}))
	}), restored)
	var damaged, missing bytes.Buffer
	useStore(t, home, func(records *store.Store) {
		writeFile(t, getIdentityPath(home, "accounts.json"), "{")
		require.ErrorContains(t, WriteArchive(&damaged, home, records), "accounts.json")
		require.NoError(t, os.Remove(getIdentityPath(home, "accounts.json")))
		require.NoError(t, WriteArchive(&missing, home, records))
	})
	for restoredHome, expected := range map[string]bool{restored: true, unrelated: false} {
		for _, archive := range [][]byte{damaged.Bytes(), missing.Bytes()} {
			restoreHome(t, archive, restoredHome)
			accounts, _ := openWorkspaces(t, restoredHome)
			require.Equal(t, expected, accounts.ListAccounts()[1].HasRequested(request))
		}
	}
}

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

func TestRestoreKeepsBothVersionsOfANamedBlend(t *testing.T) {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	saveBlends := func(seed uint64, names ...string) {
		_, workspaces := openWorkspaces(t, home)
		for _, name := range names {
			_, err := workspaces.SaveBlend(account.OwnerName,
				&apiv1.SavedBlend{Mix: 7, Name: name, Seed: seed, Weights: []*apiv1.StudioWeight{{Studio: "studio-b", Weight: 1}}})
			require.NoError(t, err)
		}
	}
	saveBlends(1, "", "bold", "unchanged")
	image := copyHome(t, home)
	for _, seed := range []uint64{2, 3} {
		saveBlends(seed, "", "bold")
		archive := archiveHome(t, home)
		restoreHome(t, archive, image)
		restoreHome(t, archive, image)
	}
	_, workspaces := openWorkspaces(t, image)
	index, err := workspaces.GetWorkspace(account.OwnerName)
	require.NoError(t, err)
	seedsByName := map[string]uint64{}
	for _, blend := range index.GetBlends() {
		seedsByName[blend.GetName()] = blend.GetSeed()
	}
	require.Equal(t, map[string]uint64{"": 1, "bold": 1, "unchanged": 1, "bold (restored 1)": 2, "bold (restored 2)": 3}, seedsByName)
}
