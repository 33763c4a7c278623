package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// maxMemberCount leaves room to replace two nodes of five by adding before removing.
const maxMemberCount = 7

// removalDelayTicks is how long a removal waits for a degraded or lagging voter. It outlasts a single degradation.
const removalDelayTicks = 2 * minHoldTicks

// errUndecided is returned by a plan that must be called again later.
var errUndecided = errors.New("the operation waits for other nodes")

// operation is an administrative request that is repeated until its goal holds.
type operation struct {
	request *Request
	// plan returns the message that asks the leader for the next step, or nil if the goal holds.
	plan func() (*Message, error)
}

func (c *Core) startOperation(request *Request, plan func() (*Message, error)) {
	request.deadlineTick = c.tick + requestTimeoutTicks
	c.members.operations = append(c.members.operations, operation{request: request, plan: plan})
	if c.raft != nil {
		c.advanceOperations(true)
	}
}

func (c *Core) advanceOperations(shouldSend bool) {
	c.members.operations = slices.DeleteFunc(c.members.operations, func(operation operation) bool {
		message, err := operation.plan()
		switch {
		case errors.Is(err, errUndecided):
			return false
		case message == nil:
			c.completeRequest(operation.request, nil, err)
		case !shouldSend || !c.canSendRequests():
		case c.isLeader():
			message.ClusterID = c.identity.ClusterID
			c.HandleMessage(*message)
		default:
			message.To = c.getLeaderName()
			c.sendMessage(*message)
		}
		return message == nil
	})
}

// AddMember admits peer, or changes the addresses of the member of that name. An admitted node counts toward no
// quorum until it has joined and caught up. baseIndex is the index of the membership that the caller means to change, or
// 0 for the latest one. A request that was delayed, as on a paused node, therefore cannot undo a later one.
func (c *Core) AddMember(request *Request, peer Peer, baseIndex uint64) {
	baseIndex = cmp.Or(baseIndex, c.latestMembership.Position.Index)
	c.startOperation(request, func() (*Message, error) {
		membership := c.latestMembership
		member, isMember := membership.FindByName(peer.Name)
		switch {
		case peer.Name == "" || peer.PeerAddress == "":
			return nil, fmt.Errorf("a member needs a name and a peer address, got %q and %q", peer.Name, peer.PeerAddress)
		case member.IsLeaving:
			return nil, fmt.Errorf("%q is being removed; add it once that has finished", peer.Name)
		case member.Peer == peer:
			return nil, nil
		case membership.Position.Index != baseIndex:
			return nil, ErrMembershipChanged
		case !isMember && len(membership.Members) >= maxMemberCount:
			return nil, fmt.Errorf("the cluster has the maximum of %d members; remove one before adding %q", maxMemberCount, peer.Name)
		}
		member.Peer = peer
		return &Message{Change: &MemberChange{BaseIndex: baseIndex, Member: member}}, nil
	})
}

// RemoveMember removes the named member, unless the remaining voters would lack a healthy majority. The leader repeats
// that check. An absent member is no error, because a hedged call can arrive twice. baseIndex is as for AddMember.
func (c *Core) RemoveMember(request *Request, name string, baseIndex uint64) {
	baseIndex = cmp.Or(baseIndex, c.latestMembership.Position.Index)
	decisionTick, isRequested := c.tick+healthTicks, false
	isHealthy := func(other Member) bool { return c.isHealthy(other.Name) }
	isKeepingUp := func(other Member) bool {
		return c.isKeepingUpWithout(name, other.Name, c.getLastPing(other.Name).CommitIndex)
	}
	c.startOperation(request, func() (*Message, error) {
		member, isMember := c.latestMembership.FindByName(name)
		switch {
		case !isMember:
			return nil, nil
		case member.IsLeaving:
			return nil, errUndecided // The leader takes the second step.
		case c.latestMembership.Position.Index != baseIndex:
			return nil, ErrMembershipChanged
		case canRemoveMember(c.latestMembership, name, isKeepingUp):
			decisionTick, isRequested = c.tick+healthTicks, true
			return &Message{Change: &MemberChange{BaseIndex: baseIndex, Member: Member{Peer: member.Peer, IsLeaving: true}}}, nil
		case c.tick < decisionTick:
			// A peer's last ping can date from an election that has ended, so a refusal waits for newer ones.
			return nil, errUndecided
		case c.tick < decisionTick+removalDelayTicks && canRemoveMember(c.latestMembership, name, isHealthy):
			return nil, errUndecided
		case isRequested:
			return nil, ErrOutcomeUnknown // The leader may have accepted the request.
		}
		return nil, fmt.Errorf("without %q, no majority of the %d voters is healthy and has caught up; "+
			"first repair or remove the nodes that are down or degraded", name, c.latestMembership.countVoters())
	})
}

// TransferLeadership makes the named voter the leader. With an empty name, the leader transfers leadership to its
// most current healthy follower, and any other node does nothing.
func (c *Core) TransferLeadership(request *Request, name string) {
	var err error
	if name == "" && c.isLeader() {
		if name = c.selectSuccessor(); name == "" {
			err = errors.New("no healthy follower can take over leadership")
		}
	} else if member, _ := c.latestMembership.FindByName(name); name != "" && (!member.IsVoter || !c.isHealthy(name)) {
		err = fmt.Errorf("%q is not a healthy voter and cannot become the leader", name)
	}
	c.startOperation(request, func() (*Message, error) {
		if err != nil || name == "" || c.getLeaderName() == name {
			return nil, err
		}
		return &Message{TransferTo: name}, nil
	})
}
