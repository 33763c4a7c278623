package client

import (
	"errors"
	"slices"
)

var errMoved = errors.New("the session moves to a node with fewer studios")

// waitForMove returns nil once conn has failed, or a connection to the node that conn's node prefers, for which it ends conn. It
// ignores a request during any call, and conn serves until the other node has completed the handshake.
func (c *Client) waitForMove(conn *connection) *connection {
	for {
		var address string
		select {
		case address = <-conn.preferredAddresses:
		case <-conn.ctx.Done():
			return nil
		}
		if address == conn.address || !slices.Contains(c.getAddresses(), address) || !c.hasOnlySession() {
			continue
		}
		successor, err := c.openConnection(conn.ctx, address, 0)
		if err != nil {
			continue
		}
		if c.hasOnlySession() {
			conn.fail(errMoved)
			return successor
		}
		successor.fail(errMoved)
	}
}

// hasOnlySession reports whether RunSession is all that waits for the node, which then holds no part of an upload either.
func (c *Client) hasOnlySession() bool {
	return c.pending.getCount() == 1 && c.getSubscription() != nil && !c.hasUnfinishedUpload()
}

// handlePreferredAddress takes SessionResponse.preferred_address.
func (c *connection) handlePreferredAddress(address string) {
	select {
	case c.preferredAddresses <- address:
	default:
	}
}
