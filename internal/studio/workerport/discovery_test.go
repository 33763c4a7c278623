package workerport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBroadcastHostHasAllHostBitsSet(t *testing.T) {
	for _, mask := range []net.IPMask{net.CIDRMask(22, 32), net.CIDRMask(118, 128)} {
		require.Equal(t, "192.168.7.255", computeBroadcastHost(&net.IPNet{IP: net.IPv4(192, 168, 5, 9), Mask: mask}).String())
	}
}
