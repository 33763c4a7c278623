package rpc

import (
	"cmp"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

type pacedSocket struct {
	net.Conn
	raw        syscall.RawConn
	pacer      pacer
	updateTime time.Time
}

// PaceSocket lets the kernel pace a TCP socket once its link has dropped a burst. Calls of Write must not overlap.
func PaceSocket(socket net.Conn) net.Conn {
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &pacedSocket{Conn: socket, raw: raw, updateTime: time.Now()}
		}
	}
	return socket
}

func (s *pacedSocket) Write(data []byte) (int, error) {
	if elapsed := time.Since(s.updateTime); elapsed >= pacingInterval {
		s.updateTime = s.updateTime.Add(elapsed)
		// After an error, the socket keeps its rate.
		_ = s.raw.Control(func(descriptor uintptr) { s.updateRate(int(descriptor), elapsed) })
	}
	return s.Conn.Write(data)
}

func (s *pacedSocket) updateRate(descriptor int, elapsed time.Duration) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return
	}
	previousRate := s.pacer.rate
	s.pacer.updateRate(socketCounts{info.Bytes_acked, info.Data_segs_out, info.Total_retrans}, elapsed)
	if s.pacer.rate != previousRate {
		const unlimitedRate = -1
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, cmp.Or(int(s.pacer.rate), unlimitedRate))
	}
}
