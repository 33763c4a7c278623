//go:build !linux

package rpc

import "net"

// PaceSocket returns socket. Only Linux has BBR as a default.
func PaceSocket(socket net.Conn) net.Conn { return socket }
