package transport

import (
	"bufio"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
)

// A node that has missed a recovery must learn of it before it serves. The survivor's own dial may be waiting for a SYN to be
// retransmitted, and it never dials a node that it does not know. So it also answers on the connection of that node's ping.

// replyRoute leads back to the sender of ping. Nothing reads replies once the connection has ended.
type replyRoute struct {
	ping    protocol.Ping
	replies chan<- protocol.Message
}

func (t *Transport) setReplyRoute(name string, route replyRoute) {
	t.replyMutex.Lock()
	defer t.replyMutex.Unlock()
	t.replyRoutes[name] = route
}

// offerReply never blocks. The next ping causes another announcement.
func (t *Transport) offerReply(message protocol.Message) {
	if message.Membership == nil {
		return
	}
	t.replyMutex.Lock()
	defer t.replyMutex.Unlock()
	if route, hasRoute := t.replyRoutes[message.To]; hasRoute && route.ping.PredatesRecovery(message.Membership.Membership) {
		select {
		case route.replies <- message:
		default:
		}
	}
}

// receiveReplies reads an outbound connection until it fails.
func (t *Transport) receiveReplies(peerName string, connection *peerConnection) error {
	for reader := bufio.NewReader(connection); ; {
		message, err := readFrame(reader)
		if err != nil {
			return err
		}
		if message.Membership != nil {
			t.config.OnMessage(protocol.Message{
				From: peerName, To: t.config.Name, ClusterID: message.ClusterID, Membership: message.Membership,
			})
		}
	}
}
