package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

func TestRestoreAfterAJoinKeepsTheBackupsRestrictions(t *testing.T) {
	cluster := coordinatortest.StartCluster(t, 1)
	lost, remote := cluster.EnrollStudio("studio-a"), &apiv1.Sharing{}
	consent.ReplaceStyle(remote, "flats", &apiv1.Sharing{IsSharedWithAll: true})
	require.NoError(t, lost.NewClient(t).SetSharing(coordinatortest.NewContext(t), remote))
	require.NoError(t, lost.Credentials.UpdateProfile(func(profile *pki.Profile) {
		profile.Sharing = &apiv1.Sharing{ForbidsPrivateRequests: true}
	}))
	var archive bytes.Buffer
	require.NoError(t, writeArchive(t, &archive, lost.Home, openStore(t, lost.Home)))

	enrolled := cluster.EnrollStudio("studio-a")
	require.False(t, consent.IsPrivate(enrolled.Credentials.GetProfile().Sharing, "flats"))
	_, err := restoreArchive(&archive, enrolled.Home)
	require.NoError(t, err)
	sharing := enrolled.Credentials.GetProfile().Sharing
	require.True(t, sharing.GetIsSharedWithAll())
	require.True(t, consent.IsPrivate(sharing, "flats"))
	require.True(t, sharing.GetForbidsPrivateRequests())
}
