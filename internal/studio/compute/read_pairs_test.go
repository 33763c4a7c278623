package compute

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

func TestRunningTaskReadsItsPairsDuringAPause(t *testing.T) {
	testWithExternalHead(t, func(t *testing.T, f *externalFixture) {
		granted := f.acquireLease()
		require.NoError(t, f.Styles.WaitUntilUsable(t.Context(), ""))
		_, err := f.SetLimits(&apiv1.ComputeLimits{IsPaused: new(true)})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		page, err := f.Styles.ReadPage(ctx, styles.PageRequest{Size: 16, ChannelCount: 1, Count: 2})
		require.NoError(t, err)
		require.Equal(t, 2, page.Pairs.GetCount())
		f.completeRound(granted, 1)
		require.Nil(t, f.acquireLease())
	})
}
