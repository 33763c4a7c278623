package client

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// timedSocket records the longest time between two writes.
type timedSocket struct {
	net.Conn
	lastWriteTime time.Time
	longestPause  time.Duration
}

func (s *timedSocket) Write(buffer []byte) (int, error) {
	s.longestPause, s.lastWriteTime = max(s.longestPause, time.Since(s.lastWriteTime)), time.Now()
	return len(buffer), nil
}

// The node of an unsubscribed session answers only arriving bytes, so each pause of the cap counts toward silenceTimeout.
func TestUplinkCapKeepsItsRateWithShortPauses(t *testing.T) {
	for _, bytesPerSecond := range []int{MinUplinkBytesPerSecond, 5000, 50_000, 1_000_000} {
		synctest.Test(t, func(t *testing.T) {
			capped, startTime := new(Client), time.Now()
			require.NoError(t, capped.SetUplinkLimit(bytesPerSecond))
			socket := &timedSocket{lastWriteTime: startTime}
			metered := &meteredSocket{Conn: socket, client: capped, connection: &connection{ctx: t.Context()}}
			_, err := metered.Write(make([]byte, 10*bytesPerSecond))
			require.NoError(t, err)
			require.InDelta(t, 10, time.Since(startTime).Seconds(), 0.11)
			require.Less(t, socket.longestPause, silenceTimeout/10)
		})
	}
}
