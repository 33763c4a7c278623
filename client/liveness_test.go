package client

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReplacementIsDialedBeforeASilentNodeIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTripTime = 200 * time.Millisecond
		conn := &connection{address: testAddresses[0], startTime: time.Now(), roundTripTime: roundTripTime}
		dialTimes := make(chan time.Duration, 8)
		client, err := New(Config{Addresses: testAddresses, TLS: new(tls.Config), Dial: func(ctx context.Context, address string) (net.Conn, error) {
			dialTimes <- conn.getAge()
			return ignoreDial(ctx, address)
		}})
		require.NoError(t, err)
		defer client.Close()
		conn.ctx, conn.fail = context.WithCancelCause(client.ctx)
		client.subscription = &subscription{}
		client.pending.addCall()
		watcher := &supervisor{client: client, ctx: client.ctx, failures: map[string]error{}, roundTripTime: roundTripTime}

		const lateReadTime = silenceTimeout + roundTripTime
		time.AfterFunc(lateReadTime, func() { conn.lastRead.Store(int64(conn.getAge())) })
		require.Nil(t, watcher.watchSilence(conn))
		require.Equal(t, lateReadTime+silenceTimeout+silenceRoundTripCount*roundTripTime+silenceRecheckDelay, conn.getAge(),
			"a late byte keeps the connection, and an unfinished dial does not delay its end")
		require.Len(t, dialTimes, 2)
		require.Equal(t, []time.Duration{silenceTimeout, lateReadTime + silenceTimeout}, []time.Duration{<-dialTimes, <-dialTimes})
	})
}
