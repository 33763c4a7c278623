package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJoinIsRefusedUntilTheNodeAnnouncesThatItCanLoadTheState(t *testing.T) {
	node := newRestartedNode(t, "abc")
	node.config.CanLoadState = func(metadata []byte) bool { return string(metadata) == "present" }
	join := MemberChange{Member: Member{Peer: Peer{Name: "b"}, ID: 7}, RequestedAfter: Position{Term: 2, Index: 2}}
	for _, metadata := range []string{"", "earlier", "present"} {
		node.HandleMessage(Message{From: "b", ClusterID: "test", Ping: &Ping{Metadata: []byte(metadata)}})
		require.Equal(t, metadata != "present", node.isRefusedJoin(join), "metadata %q", metadata)
	}
}
