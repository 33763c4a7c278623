package standby

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListenAddressKeepsItsInterface(t *testing.T) {
	require.Equal(t, "127.0.0.1:7461", deriveListenAddress([]string{"127.0.0.1:7461"}))
	require.Equal(t, ":7461", deriveListenAddress([]string{"192.0.2.1:7461", "laptop:7461", "127.0.0.1:7461"}))
	require.Empty(t, deriveListenAddress(nil))
}

func TestOnlyADefaultPortIsReplacedWhenBusy(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	busy := listener.Addr().String()
	configured, err := resolveListenAddress(busy, "", nil)
	require.NoError(t, err)
	require.Equal(t, busy, configured)
	fallback, err := resolveListenAddress("", busy, []string{busy})
	require.NoError(t, err)
	require.NotEqual(t, busy, fallback)
	require.Contains(t, fallback, "127.0.0.1:")
	absent, err := resolveListenAddress("", "", []string{busy})
	require.NoError(t, err)
	require.Empty(t, absent, "a page that the owner no longer serves on the LAN")
}
