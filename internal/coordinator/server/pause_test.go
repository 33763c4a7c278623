package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// recordingLeader records its proposals, and never completes an asynchronous one.
type recordingLeader struct {
	Node
	commands []*statepb.Command
}

func (*recordingLeader) GetStatus() replica.Status { return replica.Status{IsLeader: true, Term: 1} }

func (n *recordingLeader) ProposeAsync(encoded []byte, _ func(any, error)) error {
	command, err := state.DecodeCommand(encoded)
	n.commands = append(n.commands, command)
	return err
}

func (n *recordingLeader) Propose(_ context.Context, encoded []byte) (any, error) {
	return state.Result{}, n.ProposeAsync(encoded, nil)
}

func TestFirstCommandAfterAPauseFollowsANewTick(t *testing.T) {
	node := new(recordingLeader)
	server := New(Config{Node: node, StateMachine: NewStateMachine()})
	server.directory.featureLevel.Store(3)
	server.proposeTickAfterPause()
	server.lastActiveUnixMs -= 8000
	node.commands = nil
	_, err := server.Propose(t.Context(), &statepb.Command{Operation: &statepb.Command_Invite{Invite: &statepb.Invite{}}})
	require.NoError(t, err)
	require.Len(t, node.commands, 2)
	require.NotNil(t, node.commands[0].GetTick())
}
