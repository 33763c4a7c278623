package admin_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
)

func TestUsageSumsTheMixesOfAPeriod(t *testing.T) {
	t.Parallel()
	f, ctx := startMix(t, 1), coordinatortest.NewContext(t)
	expected := []admin.StudioUsage{
		{Studio: "studio-a", RequestedMixCount: 2, ContributionCount: 1, ComputeMs: 30},
		{Studio: "studio-b", PartnerMixCount: 1, ContributionCount: 1, ComputeMs: 70},
	}
	for i, studioClient := range f.clients {
		payload := loadmodel.GenerateDelta(f.layout, 0, uint64(i))
		expected[i].AcceptedBytes = uint64(len(payload))
		require.NoError(t,
			studioClient.UploadDelta(ctx, &apiv1.DeltaHeader{Mix: f.mix, Round: 1, ComputeMs: expected[i].ComputeMs}, payload))
	}
	f.createMix("without-uploads")
	tomorrow := time.Now().AddDate(0, 0, 1)
	usages, err := f.Admin.SumUsage(ctx, time.Time{}, tomorrow, coordinatortest.Timeout)
	require.NoError(t, err)
	require.Equal(t, expected, usages)
	usages, err = f.Admin.SumUsage(ctx, tomorrow, time.Time{}, coordinatortest.Timeout)
	require.NoError(t, err)
	require.Empty(t, usages)

	_, err = f.clients[0].CancelMix(ctx, f.mix)
	require.NoError(t, err)
	ended := f.Admin.GetClusterStatus(ctx).EndedMixes
	require.Len(t, ended, 1)
	require.Equal(t, "rounds", ended[0].Stages[len(ended[0].Stages)-1].Stage)
}

func TestStagesAddUpToTheLifetimeOfAMix(t *testing.T) {
	mix := &apiv1.Mix{
		Spec:   &apiv1.MixSpec{CreatedUnixMs: 1000},
		Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_COMPLETE, EndedUnixMs: 1900},
		Usage:  &apiv1.MixUsage{StartedUnixMs: 1100, RoundsFinishedUnixMs: 1600, HeadsFinishedUnixMs: 1550},
	}
	require.Equal(t, "[{queue 100} {rounds 500} {heads 0} {generator 300}]", fmt.Sprint(mix.ListStageDurations()))
}
