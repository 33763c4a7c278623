package server_test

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
	"github.com/sketchmix/sketchmix/internal/coordinator/server"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// GetStatus hides a slow disk or network from a server on the real clock. No such test injects either, so it comes from a loaded
// host, and it would end the calls that a test has sent to a specific node. On the simulated clock it hides nothing.
func (n *testNode) GetStatus() replica.Status {
	status := n.Node.GetStatus()
	if !n.isSimulated && (status.Degradation == protocol.DegradedDisk || status.Degradation == protocol.DegradedNetwork) {
		status.IsDraining = false
	}
	return status
}

// delayedFollower applies each proposal after proposalDelay nanoseconds.
type delayedFollower struct {
	server.Node
	proposalDelay atomic.Int64
	isKeepingUp   atomic.Bool
	isDraining    atomic.Bool
}

func (n *delayedFollower) ProposeAsync(_ []byte, onDone func(any, error)) error {
	time.AfterFunc(time.Duration(n.proposalDelay.Load()), func() { onDone(nil, nil) })
	return nil
}

func (n *delayedFollower) GetStatus() (status replica.Status) {
	status.CanServe, status.IsKeepingUp, status.IsDraining = true, n.isKeepingUp.Load(), n.isDraining.Load()
	return status
}

func (*delayedFollower) SetMetadata([]byte) {}
func (*delayedFollower) SetDiverged(bool)   {}

func startDelayedFollower(t *testing.T) (*delayedFollower, *server.Server) {
	node, stateMachine := new(delayedFollower), server.NewStateMachine()
	store := kv.Memory{}
	machine, err := state.Load(store)
	require.NoError(t, err)
	raise := &statepb.Command_RaiseLevel{RaiseLevel: &statepb.RaiseLevel{Level: 3}}
	_, _, err = machine.Apply(store, []*statepb.Command{{Operation: raise}})
	require.NoError(t, err)
	require.NoError(t, stateMachine.Load(store))
	started := server.New(server.Config{Node: node, StateMachine: stateMachine})
	node.proposalDelay.Store(int64(time.Millisecond))
	go func() { assert.NoError(t, started.Run(t.Context())) }()
	time.Sleep(1500 * time.Millisecond)
	require.True(t, started.CanServe())
	return node, started
}

func TestNodeServesOnlyWhileItIsNotDraining(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, started := startDelayedFollower(t)
		for _, isDraining := range []bool{true, false} {
			node.isDraining.Store(isDraining)
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, !isDraining, started.CanServe())
		}
	})
}

func TestLaggingNodeResumesOnlyIfPromptOrPeersAreAsSlow(t *testing.T) {
	for name, endLag := range map[string]func(*delayedFollower){
		"prompt proposals":   func(node *delayedFollower) { node.proposalDelay.Store(int64(time.Millisecond)) },
		"equally slow peers": func(node *delayedFollower) { node.isKeepingUp.Store(true) },
	} {
		synctest.Test(t, func(t *testing.T) {
			node, lagging := startDelayedFollower(t)
			node.proposalDelay.Store(int64(2 * slowApplyDelay))
			time.Sleep(3 * time.Second)
			for range 100 {
				require.False(t, lagging.CanServe())
				time.Sleep(100 * time.Millisecond)
			}
			endLag(node)
			time.Sleep(time.Second)
			require.True(t, lagging.CanServe(), name)
		})
	}
}
