package replica

import "github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"

// BroadcastNote passes note to the handler of each peer, outside the log. It never blocks, and a note may be lost. A node of release
// 2f407166 ends the connection on which one arrives. The caller must not modify note afterwards.
func (n *Node) BroadcastNote(note []byte) {
	select {
	case n.driver.Load().inputs <- func(*protocol.Core) { n.transport.BroadcastNote(note) }:
	default:
	}
}

// SetNoteHandler sets the function that receives the peers' notes. It must not block.
func (n *Node) SetNoteHandler(handle func(note []byte)) { n.noteHandler.Store(&handle) }

func (n *Node) handleNote(note []byte) {
	if handle := n.noteHandler.Load(); handle != nil {
		(*handle)(note)
	}
}
