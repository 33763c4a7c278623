package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// readSegmentCounts returns the kernel's counters of a TCP connection, or zeros.
func readSegmentCounts(connection net.Conn) (sentCount, retransmittedCount uint32) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return 0, 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				sentCount, retransmittedCount = info.Data_segs_out, info.Total_retrans
			}
		})
	}
	return sentCount, retransmittedCount
}
