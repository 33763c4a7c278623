package server

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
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

// The peers have applied tick 6 with another result, and their next ping is still to come.
func TestKnownBugDivergedNodeAnswersUntilAPeerAnnouncesItsHash(t *testing.T) {
	history, agreed := new(hashHistory), &statepb.StateHash{TickCount: 5, Hash: []byte("agreed")}
	history.addHashes([]*statepb.StateHash{agreed, {TickCount: 6, Hash: []byte("diverged")}})
	metadata, err := (&statepb.NodeAnnouncement{StateHash: agreed}).MarshalVT()
	require.NoError(t, err)
	status := replica.Status{Name: "self", Members: []replica.MemberStatus{
		{Peer: replica.Peer{Name: "first"}, ID: 2, Metadata: metadata}, {Peer: replica.Peer{Name: "second"}, ID: 3, Metadata: metadata},
	}}
	var violation error
	if len(divergenceDetector{}.findDifferingPeers(status, history)) == 0 {
		violation = errors.New("the node answers from the state of tick 6, which no peer has confirmed")
	}
	knownbug.ExpectFailure(t, "K14", violation)
}
