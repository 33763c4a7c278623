package nodepool

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASilentAddressDelaysTheNextDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dial := func(ctx context.Context, _, address string) (net.Conn, error) {
			if address == "silent" {
				<-ctx.Done()
			}
			if address != "open" {
				return nil, net.ErrClosed
			}
			connection, _ := net.Pipe()
			return connection, nil
		}
		startTime := time.Now()
		connection, address, err := DialFirst(t.Context(), []string{"closed", "silent", "open", "silent"}, time.Second, dial)
		require.NoError(t, err)
		require.NoError(t, connection.Close())
		require.Equal(t, "open", address)
		require.Equal(t, time.Second, time.Since(startTime))

		connection, _, err = DialFirst(t.Context(), []string{"first", "second"}, time.Second, dial)
		require.Nil(t, connection)
		require.ErrorIs(t, err, net.ErrClosed)
		require.Regexp(t, "first: .*\n  second: ", err.Error())
	})
}
