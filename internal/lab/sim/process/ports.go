package process

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Port blocks lie below 16,384, where the ephemeral range of some virtual machines begins, so that the kernel does not
// assign the port of a killed node to another socket.
const (
	firstBlockPort  = 10_000
	blockPortCount  = 16
	blockCount      = 399
	maxAttemptCount = 100
)

// PortBlock is a range of free loopback ports. It holds a listener on the block's first port, which excludes every
// other simulation on the host from the block and which the kernel releases if the simulator dies.
type PortBlock struct {
	// Ports are the usable ports.
	Ports []int
	lock  net.Listener
}

// ReservePortBlock reserves 15 ports.
func ReservePortBlock() (*PortBlock, error) {
	var err error
	for range maxAttemptCount {
		var block *PortBlock
		if block, err = reservePortBlockAt(firstBlockPort + rand.IntN(blockCount)*blockPortCount); err == nil {
			return block, nil
		}
	}
	return nil, fmt.Errorf("no block of %d loopback ports was free in %d attempts: %w", blockPortCount, maxAttemptCount, err)
}

func reservePortBlockAt(lockPort int) (*PortBlock, error) {
	lock, err := net.Listen("tcp", FormatLoopbackAddress(lockPort))
	if err != nil {
		return nil, err
	}
	block := &PortBlock{lock: lock}
	for port := lockPort + 1; port < lockPort+blockPortCount; port++ {
		listener, err := net.Listen("tcp", FormatLoopbackAddress(port))
		if err != nil {
			block.Release()
			return nil, err
		}
		_ = listener.Close()
		block.Ports = append(block.Ports, port)
	}
	return block, nil
}

// Release makes the block available to other simulations.
func (b *PortBlock) Release() {
	_ = b.lock.Close()
}

// FormatLoopbackAddress returns the host:port address of a loopback port.
func FormatLoopbackAddress(port int) string {
	return fmt.Sprintf("127.0.0.1:%d", port)
}
