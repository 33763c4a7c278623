package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/replica/protocol"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// nodeWithPeer applies each proposal at once, and has one peer that announces metadata.
type nodeWithPeer struct {
	Node
	peerRole string
	metadata atomic.Value
}

func (*nodeWithPeer) ProposeAsync(_ []byte, onDone func(any, error)) error {
	onDone(nil, nil)
	return nil
}

func (n *nodeWithPeer) GetStatus() replica.Status {
	metadata, _ := n.metadata.Load().([]byte)
	peer := replica.MemberStatus{Peer: replica.Peer{Name: "peer"}, ID: 2, Role: n.peerRole, Metadata: metadata}
	return replica.Status{Name: "self", CanServe: true, Members: []replica.MemberStatus{peer}}
}

func (*nodeWithPeer) SetMetadata([]byte) {}
func (*nodeWithPeer) SetDiverged(bool)   {}

func TestStartedNodeServesOnlyAfterAVoterHasConfirmedItsState(t *testing.T) {
	for _, testCase := range []struct {
		level                     uint32
		peerRole, peerHash        string
		servesBefore, servesAfter bool
	}{
		{3, protocol.RoleLeader, "own", false, true},
		{3, protocol.RoleFollower, "other", false, false},
		{3, protocol.RoleLearner, "own", true, true},
		{2, protocol.RoleLeader, "own", false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			node, stateMachine := &nodeWithPeer{peerRole: testCase.peerRole}, NewStateMachine()
			require.NoError(t, stateMachine.Load(kv.Memory{}))
			stateMachine.directory.featureLevel.Store(testCase.level)
			stateMachine.hashes.addHashes([]*statepb.StateHash{{TickCount: 5, Hash: []byte("own")}})
			started := New(Config{Node: node, StateMachine: stateMachine})
			go func() { assert.NoError(t, started.Run(t.Context())) }()
			time.Sleep(time.Second)
			require.Equal(t, testCase.servesBefore, started.CanServe(), "%+v", testCase)
			metadata, err := (&statepb.NodeAnnouncement{StateHash: &statepb.StateHash{TickCount: 5, Hash: []byte(testCase.peerHash)}}).MarshalVT()
			require.NoError(t, err)
			node.metadata.Store(metadata)
			time.Sleep(time.Second)
			require.Equal(t, testCase.servesAfter, started.CanServe(), "%+v", testCase)
		})
	}
}
