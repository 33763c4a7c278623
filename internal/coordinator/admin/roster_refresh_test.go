package admin

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestWaitingCallersShareARefreshThatFollowsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refreshes refreshGroup
		var callers sync.WaitGroup
		var startCount uint64
		refresh := func(context.Context) (*apiv1.Roster, error) {
			startCount++
			time.Sleep(time.Second)
			return &apiv1.Roster{AuditEventCount: startCount}, nil
		}
		for _, expected := range []uint64{1, 2, 2, 2} {
			callers.Go(func() {
				roster, err := refreshes.runRefresh(t.Context(), refresh)
				assert.NoError(t, err)
				assert.Equal(t, expected, roster.GetAuditEventCount())
			})
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := refreshes.runRefresh(ctx, refresh)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		callers.Wait()
	})
}

func TestOnlyALargeAndNewRosterIsReused(t *testing.T) {
	client := &Client{home: t.TempDir()}
	path := getRosterPath(client.home)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.False(t, client.hasRecentRoster())
	require.NoError(t, os.WriteFile(path, make([]byte, rosterBytesPerSecond-1), 0o600))
	require.False(t, client.hasRecentRoster())
	require.NoError(t, os.Truncate(path, 100*rosterBytesPerSecond))
	require.True(t, client.hasRecentRoster())
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-maxRosterReuse)))
	require.False(t, client.hasRecentRoster())
}
