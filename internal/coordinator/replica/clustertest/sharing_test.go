package clustertest

import (
	"time"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/sharing"
)

// copyPollInterval stands in for the signal that a copy has arrived.
const copyPollInterval = 5 * time.Millisecond

// connection is a process's end of the proposal sharing with one peer, as package transport drives it.
type connection struct {
	encoder sharing.Encoder
	decoder sharing.Decoder
	// blocked holds the message that waits for a copy, and those behind it.
	blocked []protocol.Message
}

func (p *process) getConnection(peerName string) *connection {
	if p.connections[peerName] == nil {
		p.connections[peerName] = &connection{
			encoder: sharing.Encoder{Cache: p.sharedEntries}, decoder: sharing.Decoder{Cache: p.sharedEntries},
		}
		p.connections[peerName].encoder.StartConnection()
	}
	return p.connections[peerName]
}

func (p *process) sendMessage(message protocol.Message) {
	p.simulation.sendMessage(p.getConnection(message.To).encoder.EncodeMessage(message))
	if copied, isShared := p.sharedEntries.ShareProposal(message); isShared {
		for _, peer := range p.connectedPeers {
			if copied.To = peer.Name; peer.Name != message.To {
				p.simulation.sendMessage(copied)
			}
		}
	}
}

func (p *process) receiveMessage(message protocol.Message) {
	switch inbound := p.getConnection(message.From); {
	case inbound.decoder.StoreCopy(message):
		p.simulation.counts["proposal copied"]++
	case !message.IsBulk():
		p.core.HandleMessage(message)
	default:
		if inbound.blocked = append(inbound.blocked, message); len(inbound.blocked) == 1 {
			p.decodeMessages(inbound)
		}
	}
}

func (p *process) decodeMessages(inbound *connection) {
	for ; len(inbound.blocked) > 0; inbound.blocked = inbound.blocked[1:] {
		message := inbound.blocked[0]
		wait, err := inbound.decoder.RestoreEntries(message)
		if wait != nil {
			p.scheduleInput(copyPollInterval, func() { p.decodeMessages(inbound) })
			return
		}
		if err != nil {
			p.simulation.recordEvent("reference without a copy", p.peer.Name, err)
			inbound.decoder.EndConnection()
			inbound.decoder, inbound.blocked = sharing.Decoder{Cache: p.sharedEntries}, nil
			if sender := p.simulation.findNode(message.From).process; sender != nil {
				sender.getConnection(p.peer.Name).encoder.EndConnection()
				sender.getConnection(p.peer.Name).encoder.StartConnection()
			}
			return
		}
		p.core.HandleMessage(message)
	}
}
