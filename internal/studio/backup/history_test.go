package backup

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
)

func setFlatsShared(t *testing.T, credentials *pki.Credentials, isShared bool) {
	require.NoError(t, credentials.UpdateProfile(func(profile *pki.Profile) {
		profile.Sharing = &apiv1.Sharing{}
		policy.ReplaceStyle(profile.Sharing, "flats", &apiv1.Sharing{IsSharedWithAll: isShared})
	}))
}

func TestOnlyABackupOutsideTheHistoryRestrictsSharing(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	original := cluster.EnrollStudio("studio-a")
	createKeyring(t, original.Home)
	first, second := archiveHome(t, original.Home), archiveHome(t, original.Home)
	addDesigner(t, original.Home)
	third, rejoined := archiveHome(t, original.Home), cluster.EnrollStudio("studio-a")
	isRestrictedBy := func(archive []byte, home string, credentials *pki.Credentials) bool {
		setFlatsShared(t, credentials, true)
		restoreHome(t, archive, home)
		return policy.IsPrivate(credentials.GetProfile().Sharing, "flats")
	}
	require.True(t, isRestrictedBy(second, rejoined.Home, rejoined.Credentials))
	require.False(t, isRestrictedBy(second, rejoined.Home, rejoined.Credentials))
	require.False(t, isRestrictedBy(first, rejoined.Home, rejoined.Credentials))
	require.True(t, isRestrictedBy(third, rejoined.Home, rejoined.Credentials))

	require.NoError(t, os.Rename(getIdentityPath(rejoined.Home, keyFile), getIdentityPath(original.Home, keyFile)))
	require.False(t, isRestrictedBy(third, original.Home, original.Credentials))
}

func TestRestoreReplacesAnUnusedSealingKey(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	home, rejoined := cluster.EnrollStudio("studio-a").Home, cluster.EnrollStudio("studio-a").Home
	expected, err := sealing.OpenKeyring(home)
	require.NoError(t, err)
	createKeyring(t, rejoined)
	restoreHome(t, archiveHome(t, home), rejoined)
	actual, err := sealing.OpenKeyring(rejoined)
	require.NoError(t, err)
	require.Equal(t, expected.GetPublicKey(), actual.GetPublicKey())
}

func TestHistoryIsRemovedOnlyWithoutAProfile(t *testing.T) {
	home := coordinatortest.StartCluster(t, 1).EnrollStudio("studio-a").Home
	archiveHome(t, home)
	require.NoError(t, RemoveHistoryWithoutProfile(home))
	require.FileExists(t, getHistoryPath(home))
	require.NoError(t, os.Remove(getIdentityPath(home, profileFile)))
	require.NoError(t, RemoveHistoryWithoutProfile(home))
	require.NoFileExists(t, getHistoryPath(home))
}

func TestStoredHistoryVersion1IsRead(t *testing.T) {
	history, err := readHistory("../../compatibility/upgrade/testdata/identity/3c5dd8e")
	require.NoError(t, err)
	require.Equal(t, []string{"02f4e95b3cb2114296af201e6c8bbdc094af9d07178bd371d178c405aaed63ef"}, history.ArchiveDigests)
}

func TestStoredHistoryHasTheBaseOfItsSettings(t *testing.T) {
	history, err := readHistory("../../compatibility/upgrade/testdata/identity/8c66fc6/rejoined")
	require.NoError(t, err)
	require.Equal(t, []string{history.SettingsSource}, history.ArchiveDigests)
	require.Contains(t, history.SettingDigests, "descriptions.json")
}
