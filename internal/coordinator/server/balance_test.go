package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestMovesGoToTheHealthyNodeWithTheFewestSessions(t *testing.T) {
	newMember := func(name string, sessionCount *uint32, isHealthy bool) protocol.MemberStatus {
		metadata, err := (&statepb.NodeAnnouncement{SessionCount: sessionCount}).MarshalVT()
		require.NoError(t, err)
		return protocol.MemberStatus{Peer: replica.Peer{Name: name, ClientAddress: name}, IsHealthy: isHealthy, Metadata: metadata}
	}
	status := replica.Status{Name: "own", Members: []protocol.MemberStatus{
		newMember("own", new(uint32(0)), true), newMember("down", new(uint32(0)), false), newMember("older", nil, true),
		newMember("fewest", new(uint32(1000)), true), newMember("other", new(uint32(3000)), true),
	}}
	for ownCount, expectedCount := range map[uint32]uint32{0: 0, 2150: 0, 2180: 17, 9000: maxMovesPerInterval} {
		address, moveCount := computeMoves(status, ownCount)
		if require.Equal(t, expectedCount, moveCount, ownCount); moveCount > 0 {
			require.Equal(t, "fewest", address)
		}
	}
}
