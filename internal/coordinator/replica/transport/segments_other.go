//go:build !linux

package transport

import "net"

// readSegmentCounts returns zeros. Packet loss then shows only in the delay of the probes, some seconds later.
func readSegmentCounts(net.Conn) (sentCount, retransmittedCount uint32) { return 0, 0 }
