package protocol

import (
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Peer names a node and its two addresses.
type Peer struct{ Name, PeerAddress, ClientAddress string }

// Member is a node of the cluster.
type Member struct {
	Peer
	// ID is the Raft ID of the node's current data directory, or 0 if the node was admitted and has not joined.
	ID      uint64
	IsVoter bool
	// IsLeaving marks the first of two steps of a removal, with ID 0. The second step commits only once a majority has
	// stored that the first did, so no node can wait for the recovery report of a node that was told to stop.
	IsLeaving bool  `json:",omitempty"`
	Stage     Stage `json:",omitempty"`
}

// String describes the member for the node's log.
func (m Member) String() string {
	role := RoleLearner
	switch {
	case m.IsLeaving:
		return m.Name + ":leaving"
	case m.ID == 0:
		return m.Name + ":not-joined"
	case m.IsVoter:
		role = "voter"
	}
	return m.Name + ":" + [stageCount]string{"", "suspending-", "suspended-", "resuming-"}[m.Stage%stageCount] + role
}

// Membership is a committed list of members. It is immutable.
type Membership struct {
	// Position is that of the entry that established this list. Its index identifies the list.
	Position Position
	Members  []Member
	// Version is a protocol version that every member with a Raft ID supports. It is 0 for version 1.
	Version uint32 `json:",omitempty"`
	// PromotionCount is that of the Generation. It stays 0 below protocol version 3.
	PromotionCount uint64 `json:",omitempty"`
}

// KnownMembership is a committed membership of a cluster.
type KnownMembership struct {
	ClusterID  string     `json:"cluster_id"`
	Membership Membership `json:"membership"`
}

// MemberChange sets or removes one member, so it adds or removes at most one voter. Only a RecoveryPlan sets all.
type MemberChange struct {
	// BaseIndex is the index of the membership to change. On any other membership the change has no effect,
	// which makes duplicated and delayed requests harmless.
	BaseIndex uint64
	Member    Member
	IsRemoval bool
	// Version, if higher, replaces Membership.Version.
	Version uint32 `json:",omitempty"`
	// RequestedAfter is, in a request to join, a position that the log had reached before the request was made.
	RequestedAfter Position `json:",omitzero"`
	// Members, if set, replaces the members of any membership.
	Members []Member `json:",omitempty"`
	// Command, if set with Members, is applied by the state machine at the same index, so before any command of a later term.
	// It is not stored verbatim in the log, so the state machine must not pass it to kv.Batch.InsertFromCommand.
	Command []byte `json:",omitempty"`
}

// FindByName returns the named member.
func (m Membership) FindByName(name string) (Member, bool) {
	return m.findMember(func(member Member) bool { return member.Name == name })
}

// FindByID returns the member with a nonzero Raft ID.
func (m Membership) FindByID(id uint64) (Member, bool) {
	return m.findMember(func(member Member) bool { return id != 0 && member.ID == id })
}

func (m Membership) findMember(isMatch func(Member) bool) (Member, bool) {
	if i := slices.IndexFunc(m.Members, isMatch); i >= 0 {
		return m.Members[i], true
	}
	return Member{}, false
}

// DecodeMemberChange returns the change that a configuration entry carries.
func DecodeMemberChange(entry *raftpb.Entry) (change MemberChange, err error) {
	var carrier raftpb.ConfChange
	if err = proto.Unmarshal(entry.GetData(), &carrier); err == nil {
		err = json.Unmarshal(carrier.GetContext(), &change)
	}
	if err != nil {
		return change, fmt.Errorf("decode the member change at index %d: %w", entry.GetIndex(), err)
	}
	return change, nil
}

// ApplyEntry returns the membership after a committed configuration entry.
func (m Membership) ApplyEntry(entry *raftpb.Entry) (Membership, error) {
	change, err := DecodeMemberChange(entry)
	if err != nil {
		return m, err
	}
	next, isEffective := m.applyChange(change)
	if !isEffective {
		return m, nil
	}
	next.Position = GetPosition(entry)
	return next, nil
}

// applyChange reports false for a change of another membership, and for one during or after which no quorum would count.
func (m Membership) applyChange(change MemberChange) (next Membership, isEffective bool) {
	if len(change.Members) > 0 {
		return Membership{Members: change.Members, Version: max(m.Version, change.Version)}, true
	}
	members := slices.Clone(m.Members)
	switch i := slices.IndexFunc(members, func(member Member) bool { return member.Name == change.Member.Name }); {
	case i >= 0 && change.IsRemoval:
		members = slices.Delete(members, i, i+1)
	case i >= 0:
		members[i] = change.Member
	case !change.IsRemoval:
		members = append(members, change.Member)
	}
	next = Membership{Members: members, Version: max(m.Version, change.Version), PromotionCount: m.PromotionCount}
	if m.Version >= generationVersion && next.countVoters() > m.countVoters() {
		next.PromotionCount++
	}
	isActive := func(member Member) bool { return member.Stage == StageActive }
	canCommit := m.countVoters() <= 2 || m.hasMajority(func(member Member) bool {
		_, isKept := next.FindByID(member.ID)
		return isKept && isActive(member)
	})
	return next, change.BaseIndex == m.Position.Index && canCommit && next.hasMajority(isActive)
}

func (m Membership) countVoters() int { return len(m.buildConfState().GetVoters()) }

func (m Membership) countJoinedMembers() int {
	state := m.buildConfState()
	return len(state.GetVoters()) + len(state.GetLearners())
}

// hasMajority reports whether isMatch holds for more than half of the voters.
func (m Membership) hasMajority(isMatch func(Member) bool) bool {
	balance := 0
	for _, member := range m.Members {
		if member.IsVoter && isMatch(member) {
			balance++
		} else if member.IsVoter {
			balance--
		}
	}
	return balance > 0
}

func (m Membership) buildConfState() *raftpb.ConfState {
	state := raftpb.EnsureConfState(nil)
	for _, member := range m.Members {
		if member.IsVoter {
			state.Voters = append(state.Voters, member.ID)
		} else if member.ID != 0 {
			state.Learners = append(state.Learners, member.ID)
		}
	}
	return state
}

// encodeJSON encodes a value whose type cannot fail to encode.
func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return data
}
