package enrollment_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

func TestJoiningAgainKeepsTheRestrictionsThatTheCoordinatorLacks(t *testing.T) {
	requireRestrictionsAfterJoin(t, false)
}

func TestJoiningAfterTheLossOfTheKeyKeepsTheRestrictions(t *testing.T) {
	requireRestrictionsAfterJoin(t, true)
}

func requireRestrictionsAfterJoin(t *testing.T, isKeyLost bool) {
	cluster, ctx := coordinatortest.StartCluster(t, 1), coordinatortest.NewContext(t)
	studio, remote, held := cluster.EnrollStudio("a"), &apiv1.Sharing{}, &apiv1.Sharing{ForbidsPrivateRequests: true}
	consent.ReplaceStyle(remote, "flats", &apiv1.Sharing{IsSharedWithAll: true})
	consent.ReplaceStyle(remote, "coats", &apiv1.Sharing{IsSharedWithAll: true})
	consent.ReplaceStyle(held, "coats", &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true})
	require.NoError(t, studio.NewClient(t).SetSharing(ctx, remote))
	require.NoError(t, studio.Credentials.UpdateProfile(func(profile *pki.Profile) { profile.Sharing = held }))
	if isKeyLost {
		require.NoError(t, os.Remove(filepath.Join(pki.GetIdentityDirectory(studio.Home), "credentials.pem")))
	}

	invitation, err := cluster.Admin.InviteAgain(ctx, "a", time.Hour)
	require.NoError(t, err)
	credentials, err := enrollment.Join(ctx, enrollment.JoinRequest{
		Token: invitation.Token, Home: studio.Home, Sharing: &apiv1.Sharing{Studios: []string{"b"}},
		MergeSharing: consent.MergeEnrolledSharing,
	})
	require.NoError(t, err)
	sharing := credentials.GetProfile().Sharing
	require.Equal(t, "b", enrollment.DescribeSharing(sharing))
	require.Equal(t, "none", enrollment.DescribeSharing(sharing.FindStyle("flats")))
	require.Equal(t, "all (after approval)", enrollment.DescribeSharing(sharing.FindStyle("coats")))
	require.True(t, sharing.GetForbidsPrivateRequests())
}
