package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestHashOfARetiredOrReplacedMemberDoesNotCount(t *testing.T) {
	history, detector := new(hashHistory), divergenceDetector{}
	history.addHashes([]*statepb.StateHash{{TickCount: 5, Hash: []byte("own")}})
	metadata, err := (&statepb.NodeAnnouncement{StateHash: &statepb.StateHash{TickCount: 5, Hash: []byte("other")}}).MarshalVT()
	require.NoError(t, err)
	findDiffering := func(id uint64, metadata []byte) []string {
		peer := replica.MemberStatus{Peer: replica.Peer{Name: "peer"}, ID: id, Metadata: metadata}
		return detector.findDifferingPeers(replica.Status{Name: "self", Members: []replica.MemberStatus{peer}}, history)
	}
	require.Equal(t, []string{"peer"}, findDiffering(2, metadata))
	require.Empty(t, findDiffering(0, metadata))
	require.Empty(t, findDiffering(3, nil))
}
