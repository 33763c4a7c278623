package protocol

import (
	"errors"
	"fmt"
	"slices"
)

// maxMemberCount leaves room to replace two nodes of five by adding before removing.
const maxMemberCount = 7

// errUndecided is returned by a plan that must be called again later.
var errUndecided = errors.New("the operation waits for pings")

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
// quorum until it has joined and caught up.
func (c *Core) AddMember(request *Request, peer Peer) {
	c.startOperation(request, func() (*Message, error) {
		membership := c.latestMembership
		member, isMember := membership.FindByName(peer.Name)
		switch {
		case peer.Name == "" || peer.PeerAddress == "":
			return nil, fmt.Errorf("a member needs a name and a peer address, got name %q and peer address %q", peer.Name, peer.PeerAddress)
		case member.IsLeaving:
			return nil, fmt.Errorf("%q is being removed; add it once that has finished", peer.Name)
		case member.Peer == peer:
			return nil, nil
		case !isMember && len(membership.Members) >= maxMemberCount:
			return nil, fmt.Errorf("the cluster has the maximum of %d members; remove one before adding %q", maxMemberCount, peer.Name)
		}
		member.Peer = peer
		return &Message{Change: &MemberChange{BaseIndex: membership.Position.Index, Member: member}}, nil
	})
}

// RemoveMember removes the named member, unless the remaining voters would lack a healthy majority.
func (c *Core) RemoveMember(request *Request, name string) {
	err, decisionTick := c.checkRemoval(name), c.tick+healthTicks
	c.startOperation(request, func() (*Message, error) {
		member, isMember := c.latestMembership.FindByName(name)
		// A peer's last ping can date from an election that has ended, so a refusal waits for newer ones.
		if err != nil && isMember && c.tick < decisionTick {
			if err = c.checkRemoval(name); err != nil {
				return nil, errUndecided
			}
		}
		if err != nil || !isMember {
			return nil, err
		}
		if member.IsVoter && len(c.latestMembership.buildConfState().GetVoters()) == 1 {
			return nil, fmt.Errorf("%q has become the only voter and cannot be removed", name)
		}
		return &Message{Change: &MemberChange{
			BaseIndex: c.latestMembership.Position.Index, Member: Member{Peer: member.Peer, IsLeaving: true}, IsRemoval: member.IsLeaving,
		}}, nil
	})
}

func (c *Core) checkRemoval(name string) error {
	if _, isMember := c.latestMembership.FindByName(name); !isMember {
		return fmt.Errorf("%q is not a member of the cluster", name)
	}
	voterCount, healthyCount := 0, 0
	for _, member := range c.latestMembership.Members {
		if member.IsVoter && member.Name != name {
			voterCount++
			if c.isHealthy(member.Name) {
				healthyCount++
			}
		}
	}
	if healthyCount <= voterCount/2 {
		return fmt.Errorf("removing %q would leave %d healthy of %d voters, which is no majority; start or add a node first",
			name, healthyCount, voterCount)
	}
	return nil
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
