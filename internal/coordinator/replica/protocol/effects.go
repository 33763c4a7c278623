package protocol

import (
	"cmp"
	"errors"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
)

// Errors that end a request or a Core.
var (
	// ErrOutcomeUnknown reports that a request timed out. A proposal may or may not be applied.
	ErrOutcomeUnknown = errors.New("the request did not reach a majority of nodes in time and its outcome is unknown; repeat it")
	// ErrMembershipChanged reports that a member change was requested for a membership that is no longer current.
	ErrMembershipChanged = errors.New("the membership has changed since the request was made; repeat it")
	// ErrRemoved reports that an operator removed this node from the cluster.
	ErrRemoved = errors.New(
		"this node was removed from the cluster; to use it again, add it and start it with an empty data directory")
	// ErrSuperseded reports that the cluster knows this node under a newer Raft ID than the one on its disk.
	ErrSuperseded = errors.New("the data directory belongs to a Raft ID that the cluster has replaced")
	// ErrForked reports that this node has committed entries that the cluster's history does not contain.
	ErrForked = errors.New("the data directory continues an old copy, and its later entries are not the cluster's")
)

// Identity binds a data directory to a cluster and a Raft ID.
type Identity struct {
	ClusterID string
	Name      string
	ID        uint64
	// JoinTerm and JoinIndex are the position of a membership that includes ID. Older ones say nothing about this node.
	// JoinTerm is 0 in a directory of format version 3 or less.
	JoinTerm  uint64 `json:",omitempty"`
	JoinIndex uint64
}

func (i Identity) isJoinedAfter(position Position) bool {
	return cmp.Or(cmp.Compare(getEpoch(i.JoinTerm), getEpoch(position.Term)), cmp.Compare(i.JoinIndex, position.Index)) > 0
}

// HardState is the Raft state that accompanies every log write.
type HardState struct{ Term, Vote, Commit uint64 }

// Checkpoint describes the contents of a state store.
type Checkpoint struct {
	Applied    Position
	Membership Membership
	// PurgeIndex is at least the index of the last command that asked to purge deleted values, or 0.
	PurgeIndex uint64 `json:",omitempty"`
}

// Snapshot is a complete state store that was received from the leader.
type Snapshot struct {
	Checkpoint
	// Generation names the store within the data directory.
	Generation uint64
}

// Log gives read access to the durable log. Errors follow raft.Storage.
type Log interface {
	Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error)
	Term(index uint64) (uint64, error)
	FirstIndex() (uint64, error)
	LastIndex() (uint64, error)
	// FindTruncationIndex returns the lowest index after which the log is within limit.
	FindTruncationIndex(limit LogSize) uint64
	// EvictCache drops the in-memory copies of the entries up to index.
	EvictCache(index uint64)
}

// LogSize is an amount of log. It is reached when either field is.
type LogSize struct{ Bytes, Entries uint64 }

// DiskState is what a node finds in its data directory.
type DiskState struct {
	Identity   Identity
	Log        Log
	HardState  HardState
	Last       Position
	Checkpoint Checkpoint
	// PurgedIndex is the Checkpoint.PurgeIndex of the last completed purge.
	PurgedIndex uint64
	Seal        Seal
}

// AppendTask is one atomic, durable write to the log, performed in field order.
type AppendTask struct {
	// ShouldStartPurge starts a new segment, and has the older ones deleted instead of reused.
	ShouldStartPurge bool
	// Snapshot, if set, replaces the log and becomes the current store.
	Snapshot *Snapshot
	// Entries each replace the entry at their index and all later ones.
	Entries   []*raftpb.Entry
	HardState HardState
	Seal      Seal
	// TruncateIndex is the last index that the log may drop.
	TruncateIndex uint64
}

// ApplyTask advances the state machine: first to Snapshot, if set, then through Entries.
type ApplyTask struct {
	Snapshot *Snapshot
	Entries  []*raftpb.Entry
}

// AppliedBatch holds the state machine's results for one Batch.
type AppliedBatch struct {
	Proposer, Sequence uint64
	Results            []any
}

// ApplyResult is the outcome of an ApplyTask.
type ApplyResult struct {
	Applied Position
	Batches []AppliedBatch
	// Memberships lists each membership that the entries established, in order.
	Memberships []Membership
	// PurgeIndex is that of the store's Checkpoint.
	PurgeIndex uint64
}

// Request is a proposal, a read or an administrative operation that waits for its completion.
type Request struct {
	// Command is the payload of a proposal.
	Command []byte
	// OnDone is for the driver to call with the Completion. The Core never calls it.
	OnDone func(result any, err error)
	// IsCancelled may be set from any goroutine. The Core then stops repeating the request and soon completes it.
	IsCancelled atomic.Bool

	deadlineTick uint64
	isDone       bool
}

// Completion ends a Request. Each Request gets exactly one.
type Completion struct {
	Request *Request
	Result  any
	Err     error
}

// Effects is the work that the driver must perform for the Core.
type Effects struct {
	Messages []Message
	// SnapshotMessages are each sent together with a copy of the store, and answered with HandleSnapshotSent.
	SnapshotMessages []Message
	// Append is answered with HandleAppended. At most one is outstanding.
	Append *AppendTask
	// Apply is answered with HandleApplied. At most one is outstanding.
	Apply *ApplyTask
	// ShouldFlush asks to make the store durable, and is answered with HandleFlushed. At most one is outstanding.
	ShouldFlush bool
	// PurgeIndex, if nonzero, asks to purge deleted values, and is answered with HandlePurged. At most one is outstanding.
	PurgeIndex uint64
	// UnusedGenerations are received snapshots to delete.
	UnusedGenerations []uint64
	Completions       []Completion
	// Admission asks to create a data directory with this identity and to call Start with it before any other input.
	Admission *Identity
	// IsStatusChanged reports a change of leader, membership or recovery state.
	IsStatusChanged bool
	// Err, if set, is ErrRemoved, ErrSuperseded or ErrForked, and ends this Core.
	Err error
}
