package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/pki"
)

func TestSurvivorAnnouncesARecoveryWithoutAnOutboundConnection(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	pings, replies := make(chan protocol.Message, 1), make(chan protocol.Message, 3)
	survivor, address := startTransport(t, issueNode(t, authority, "node-3"), func(message protocol.Message) { pings <- message })
	retired, _ := startTransport(t, issueNode(t, authority, "node-4"), func(message protocol.Message) { replies <- message })
	retired.SetPeers(t.Context(), []protocol.Peer{address})

	const recoveredTerm = 1 << 40
	// Only the last ping comes from a node that has missed the recovery.
	for index, ping := range []protocol.Ping{{HasNoData: true}, {MembershipTerm: recoveredTerm + 1}, {MembershipTerm: 7}} {
		retired.SendMessage(protocol.Message{To: "node-3", Ping: &ping})
		<-pings
		survivor.SendMessage(protocol.Message{To: "node-4", ClusterID: "test", Membership: &protocol.Announcement{
			Membership: protocol.Membership{Position: protocol.Position{Term: recoveredTerm, Index: uint64(index)}},
		}})
	}
	select {
	case reply := <-replies:
		require.Equal(t, "node-3", reply.From)
		require.Equal(t, "test", reply.ClusterID)
		require.EqualValues(t, 2, reply.Membership.Position.Index)
	case <-time.After(30 * time.Second):
		require.Fail(t, "the retired node received no membership")
	}
}
