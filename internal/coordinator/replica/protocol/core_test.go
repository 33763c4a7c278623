package protocol

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// These tests pin the rules of one Core. Package clustertest checks their interplay.

type memoryLog struct{ *raft.MemoryStorage }

func (memoryLog) FindTruncationIndex(LogSize) uint64 { return 0 }
func (memoryLog) EvictCache(uint64)                  {}

// restartedNode is member "a", with ID 1, whose log ends at index 2 of term 2.
type restartedNode struct {
	*Core
	log memoryLog
}

func newRestartedNode(t *testing.T, memberNames string) restartedNode {
	return newInformedNode(t, memberNames, Membership{})
}

func newInformedNode(t *testing.T, memberNames string, known Membership) restartedNode {
	membership := Membership{Position: Position{Term: 1, Index: 1}}
	for i, name := range memberNames {
		membership.Members = append(membership.Members, Member{Peer: Peer{Name: string(name)}, ID: uint64(i + 1), IsVoter: true})
	}
	checkpoint, log := Checkpoint{Applied: membership.Position, Membership: membership}, memoryLog{raft.NewMemoryStorage()}
	require.NoError(t, log.ApplySnapshot(buildRaftSnapshot(checkpoint)))
	require.NoError(t, log.Append([]*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(2))}}))
	core := NewCore(Config{
		Name: "a", Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
		KnownMembership: KnownMembership{ClusterID: "test", Membership: known},
	})
	require.NoError(t, core.Start(DiskState{
		Identity: Identity{ClusterID: "test", Name: "a", ID: 1}, Log: log, HardState: HardState{Term: 2},
		Last: Position{Term: 2, Index: 2}, Checkpoint: checkpoint,
	}))
	return restartedNode{Core: core, log: log}
}

// takeMessages completes all log writes and returns what the node sends.
func (n restartedNode) takeMessages() (messages []Message) {
	for {
		effects := n.TakeEffects()
		if messages = append(messages, effects.Messages...); effects.Append == nil {
			return messages
		}
		_ = n.log.Append(effects.Append.Entries)
		n.HandleAppended()
	}
}

func getMemberID(name string) uint64 { return uint64(name[0]-'a') + 1 }

func (n restartedNode) getNonce() uint64 { return n.incarnation + n.recovery.round }

// receiveReport delivers a report of an incarnation that the node knew when the round began.
func (n restartedNode) receiveReport(from string, term uint64, last Position, suspendedIDs ...uint64) {
	n.recovery.incarnations[from] = 0
	n.HandleMessage(Message{From: from, ClusterID: "test", Report: &RecoveryReport{
		Nonce: n.getNonce(), ID: getMemberID(from), Term: term, Last: last, SuspendedIDs: suspendedIDs,
	}})
}

func (n restartedNode) receiveRaft(clusterID string, messageType raftpb.MessageType, term uint64, last Position, commit uint64) {
	n.HandleMessage(Message{From: "b", ClusterID: clusterID, Raft: &raftpb.Message{
		Type: &messageType, From: new(getMemberID("b")), To: new(uint64(1)), Term: &term,
		LogTerm: &last.Term, Index: &last.Index, Commit: &commit,
	}})
}

func (n restartedNode) isVoteGranted(clusterID string, term uint64, last Position) bool {
	n.receiveRaft(clusterID, raftpb.MsgVote, term, last, 0)
	for _, message := range n.takeMessages() {
		if message.Raft.GetType() == raftpb.MsgVoteResp && !message.Raft.GetReject() {
			return true
		}
	}
	return false
}

func (n restartedNode) advanceClock(tickCount uint64) {
	for range tickCount {
		n.Tick()
		n.takeMessages()
	}
}

func TestRestartedNodeVotesOnlyAboveReportedTermAndLog(t *testing.T) {
	node, best := newRestartedNode(t, "abc"), Position{Term: 3, Index: 9}
	node.receiveReport("b", 3, Position{Term: 2, Index: 2})
	node.advanceClock(10 * ticksPerSecond)
	require.False(t, node.isVoteGranted("test", 9, best), "before the last report")
	require.Equal(t, []string{"c"}, node.GetStatus().WaitingFor)

	node.receiveReport("c", 5, best)
	require.False(t, node.isVoteGranted("test", 5, best), "in a reported term")
	require.False(t, node.isVoteGranted("test", 6, Position{Term: 3, Index: 8}), "for a shorter log")
	require.False(t, node.isVoteGranted("other", 6, best), "for another cluster")
	require.True(t, node.isVoteGranted("test", 6, best))
}

func TestSilentPeerIsWaivedOnlyByTheMostCurrentLog(t *testing.T) {
	node, older, newer := newRestartedNode(t, "abcde"), Position{Term: 2, Index: 5}, Position{Term: 2, Index: 6}
	node.receiveReport("b", 4, older, getMemberID("e"))
	node.receiveReport("c", 4, older, getMemberID("e"))
	node.receiveReport("d", 4, newer)
	node.advanceClock(minuteTicks)
	require.False(t, node.isVoteGranted("test", 5, newer), "entry 6 resumes e")
	require.Equal(t, []string{"e"}, node.GetStatus().WaitingFor)

	node.receiveReport("d", 4, newer, getMemberID("e"))
	require.True(t, node.isVoteGranted("test", 5, newer))
}

func TestNewIncarnationOfAReporterRestartsTheRound(t *testing.T) {
	node, last := newRestartedNode(t, "abc"), Position{Term: 2, Index: 2}
	node.receiveReport("b", 2, last)
	report := Message{From: "c", ClusterID: "test", Report: &RecoveryReport{Nonce: node.getNonce(), Incarnation: 7, ID: 3}}
	node.HandleMessage(report)
	node.HandleMessage(report)
	require.Equal(t, []string{"b", "c"}, node.GetStatus().WaitingFor)
}

func TestHeartbeatDoesNotCommitEntriesOfAnotherLeader(t *testing.T) {
	node := newRestartedNode(t, "abc")
	node.receiveReport("b", 3, Position{Term: 3, Index: 9})
	node.receiveReport("c", 3, Position{Term: 3, Index: 9})
	node.receiveRaft("test", raftpb.MsgHeartbeat, 3, Position{}, 2)
	node.takeMessages()
	require.Equal(t, "b", node.GetStatus().LeaderName)
	require.EqualValues(t, 1, node.GetStatus().CommitIndex)
}

func TestSnapshotOfAFormerLeaderIsInstalled(t *testing.T) {
	node := newRestartedNode(t, "abc")
	node.receiveReport("b", 4, Position{Term: 4, Index: 90})
	node.receiveReport("c", 4, Position{Term: 4, Index: 90})
	node.receiveRaft("test", raftpb.MsgHeartbeat, 4, Position{}, 0)
	snapshot := Snapshot{Generation: 2, Checkpoint: Checkpoint{Applied: Position{Term: 3, Index: 50}, Membership: node.membership}}
	offerSnapshot := func(leaderCommitIndex uint64) Effects {
		node.HandleMessage(Message{From: "b", ClusterID: "test", Ping: &Ping{CommitIndex: leaderCommitIndex}})
		node.takeMessages()
		node.HandleSnapshot(Message{From: "c", ClusterID: "test", Raft: &raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: new(getMemberID("c")), To: new(uint64(1)), Term: new(uint64(3)),
		}}, snapshot)
		return node.TakeEffects()
	}
	require.Equal(t, []uint64{2}, offerSnapshot(49).UnusedGenerations, "the leader may lack entry 50")
	require.Equal(t, &snapshot, offerSnapshot(50).Append.Snapshot)
}

func TestFloorDropsWhenItsOnlyHolderIsWiped(t *testing.T) {
	node, last := newRestartedNode(t, "abc"), Position{Term: 2, Index: 2}
	node.receiveReport("b", 2, last)
	node.receiveReport("c", 2, Position{Term: 2, Index: 3})
	require.False(t, node.isVoteGranted("test", 3, last))
	node.HandleMessage(Message{From: "c", Report: &RecoveryReport{Nonce: node.getNonce()}})
	require.True(t, node.isVoteGranted("test", 3, last))
}

func TestLeaderlessNodeCommitsAnnouncedMembership(t *testing.T) {
	node, last := newRestartedNode(t, "abc"), Position{Term: 2, Index: 2}
	node.receiveReport("b", 2, last)
	node.receiveReport("c", 2, last)
	announced := Membership{Position: last, Members: node.membership.Members[:2]}
	node.HandleMessage(Message{From: "b", ClusterID: "test", Membership: &Announcement{Membership: announced}})
	node.advanceClock(2)
	require.EqualValues(t, 2, node.GetStatus().CommitIndex)
}

func TestNodeThatFollowsALeaderDoesNotSuggestTheOverride(t *testing.T) {
	node, output := newRestartedNode(t, "abc"), new(strings.Builder)
	node.config.Logger = slog.New(slog.NewTextHandler(output, nil))
	node.receiveReport("b", 3, Position{Term: 3, Index: 9})
	node.receiveReport("c", 3, Position{Term: 3, Index: 9})
	for range waitingLogTicks {
		node.receiveRaft("test", raftpb.MsgHeartbeat, 3, Position{}, 0)
		node.advanceClock(1)
	}
	require.Contains(t, output.String(), "catching up")
	require.NotContains(t, output.String(), "cluster recover")
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add(EncodeBatch(Batch{Proposer: 1, Sequence: 2, Commands: [][]byte{{}, []byte("command")}}))
	f.Add(append(make([]byte, batchHeaderBytes), 0xff, 0x7f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if batch, err := DecodeBatch(data); err == nil {
			again, err := DecodeBatch(EncodeBatch(batch))
			require.NoError(t, err)
			require.Equal(t, batch, again)
		}
	})
}

// uniformLog has 1,000 entries of one byte each.
type uniformLog struct{ memoryLog }

func (uniformLog) FindTruncationIndex(limit LogSize) uint64 { return 1000 - limit.Bytes }

func TestLogGrowsToTheSizeOfTheStoreOnlyForARunningPeer(t *testing.T) {
	node := newRestartedNode(t, "ab")
	node.Core.log, node.applied.Index, node.config.Retention.Maximum.Bytes = uniformLog{node.log}, 1000, 100
	node.HandleMessage(Message{From: "b", ClusterID: "test", Ping: &Ping{CommitIndex: 5}})
	require.EqualValues(t, 900, node.findNeededIndex(1))
	node.SetStoreBytes(600)
	require.EqualValues(t, 400, node.findNeededIndex(1))
	node.tick += healthTicks
	require.EqualValues(t, 900, node.findNeededIndex(1))
	require.EqualValues(t, 1000, node.findNeededIndex(901))
}

func TestRemovalIsRefusedOnlyIfNewerPingsShowNoHealthyMajority(t *testing.T) {
	for _, doPeersRecover := range []bool{false, true} {
		node := newRestartedNode(t, "abcde")
		node.RemoveMember(&Request{}, "b", 0)
		require.Empty(t, node.effects.Completions)
		for range healthTicks {
			for _, peer := range []string{"c", "d", "e"} {
				node.HandleMessage(Message{From: peer, ClusterID: "test", Ping: &Ping{CanServe: doPeersRecover}})
			}
			node.Tick()
		}
		if doPeersRecover {
			require.Empty(t, node.effects.Completions)
			require.Len(t, node.members.operations, 1)
		} else {
			require.ErrorContains(t, node.effects.Completions[0].Err, "no majority")
		}
	}
}

func TestRepeatedProbeCarriesNoEntries(t *testing.T) {
	node, last := newRestartedNode(t, "ab"), Position{Term: 2, Index: 2}
	node.receiveReport("b", 2, last)
	node.advanceClock(announcementTicks + 1)
	node.receiveRaft("test", raftpb.MsgPreVoteResp, 3, Position{}, node.incarnation)
	node.takeMessages()
	node.receiveRaft("test", raftpb.MsgVoteResp, 3, Position{}, node.incarnation)
	listEntryCounts := func() (counts []int) {
		for _, message := range node.takeMessages() {
			if message.Raft.GetType() == raftpb.MsgApp {
				counts = append(counts, len(message.Raft.GetEntries()))
			}
		}
		return counts
	}
	require.Equal(t, []int{1}, listEntryCounts())
	node.receiveRaft("test", raftpb.MsgHeartbeatResp, 3, Position{}, 0)
	require.Equal(t, []int{0}, listEntryCounts())
	node.receiveRaft("test", raftpb.MsgAppResp, 3, Position{Index: 2}, 0)
	require.Contains(t, listEntryCounts(), 1)
}
