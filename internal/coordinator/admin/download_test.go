package admin_test

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
	"github.com/sketchmix/sketchmix/internal/coordinator/backup"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/pki"
)

type countingConnection struct {
	net.Conn
	byteCount *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.byteCount.Add(int64(byteCount))
	return byteCount, err
}

// countDownloadedBytes runs one command with a new client in the administrator's home, and does not count the handshake.
func (f *mixFixture) countDownloadedBytes(runCommand func(context.Context, *admin.Client) error) int64 {
	var byteCount atomic.Int64
	adminClient, err := admin.NewClient(f.GetHome(admin.AdminHomeName), func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return countingConnection{connection, &byteCount}, err
	})
	require.NoError(f.t, err)
	defer adminClient.Close()
	ctx := coordinatortest.NewContext(f.t)
	_, err = adminClient.ListReceipts(ctx, f.mix)
	require.NoError(f.t, err)
	byteCount.Store(0)
	require.NoError(f.t, runCommand(ctx, adminClient))
	return byteCount.Load()
}

func TestUsageDownloadsNoMixOutsideItsPeriod(t *testing.T) {
	t.Parallel()
	f := startMix(t, 1)
	for index := range 30 {
		f.createMix(fmt.Sprint("mix-", index))
	}
	require.Less(t, f.countDownloadedBytes(func(ctx context.Context, adminClient *admin.Client) error {
		_, err := adminClient.SumUsage(ctx, time.Time{}, time.Now().AddDate(-1, 0, 0), coordinatortest.Timeout)
		return err
	}), int64(500))
}

func TestInvitationDownloadsOnlyTheRostersChanges(t *testing.T) {
	t.Parallel()
	f := startMix(t, 1)
	countInvitationBytes := func(studio string) int64 {
		return f.countDownloadedBytes(func(ctx context.Context, adminClient *admin.Client) error {
			_, err := adminClient.Invite(ctx, studio, time.Hour)
			return err
		})
	}
	initialBytes := countInvitationBytes("first")
	for index := range 30 {
		f.EnrollStudio(fmt.Sprint("joined-", index))
	}
	_, err := f.clients[1].Leave(coordinatortest.NewContext(t))
	require.NoError(t, err)
	require.Less(t, countInvitationBytes("last"), initialBytes+500)

	home := f.GetHome(admin.AdminHomeName)
	roster, err := backup.ReadRoster(filepath.Join(pki.GetIdentityDirectory(home), "latest.roster"), home)
	require.NoError(t, err)
	require.Len(t, roster.Studios, 33)
	require.Equal(t, "studio-b", roster.Studios[32].Id)
	require.True(t, roster.Studios[32].IsRemoved)
	require.Empty(t, roster.CompleteDigest)
}
