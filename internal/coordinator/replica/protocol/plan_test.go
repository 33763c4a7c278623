package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// buildMembership makes a voter of each lowercase name, and a suspended voter of each uppercase one.
func buildMembership(position Position, names string) Membership {
	membership := Membership{Position: position, Version: Version}
	for _, letter := range names {
		name := string(letter | 0x20)
		member := Member{Peer: Peer{Name: name}, ID: getMemberID(name), IsVoter: true}
		if letter < 'a' {
			member.Stage = StageSuspended
		}
		membership.Members = append(membership.Members, member)
	}
	return membership
}

func buildSummary(name string, last Position, memberNames string) LogSummary {
	return LogSummary{Name: name, ID: getMemberID(name), Term: last.Term, Last: last, Committed: buildMembership(last, memberNames)}
}

func requirePlan(t *testing.T, homeSeals []Seal, survivors ...LogSummary) RecoveryPlan {
	plan, err := BuildRecoveryPlan(survivors, map[string][]Seal{survivors[0].ClusterID: homeSeals}, time.Time{})
	require.NoError(t, err)
	return plan
}

func TestMostCurrentLogIsTheSourceByTermAndThenIndex(t *testing.T) {
	outdated, current := buildSummary("a", Position{3, 900}, "abc"), buildSummary("d", Position{termsPerEpoch, 40}, "cd")
	plan := requirePlan(t, nil, outdated, current)
	require.Equal(t, "d", plan.Source.Name)
	require.Equal(t, []string{"c"}, plan.RetiredNames)
	require.Empty(t, plan.Risks)
	require.EqualValues(t, 2*termsPerEpoch, plan.Term)
}

func TestLearnerWithTheMostCurrentLogBecomesAVoter(t *testing.T) {
	learner := buildSummary("d", Position{2, 90}, "Abcd")
	learner.Committed.Members[3].IsVoter = false
	plan := requirePlan(t, nil, buildSummary("a", Position{2, 20}, "abc"), learner)
	require.Equal(t, Member{Peer: Peer{Name: "d"}, ID: 4, IsVoter: true}, plan.Replacement.Members[3])
	require.Equal(t, Member{Peer: Peer{Name: "a"}, ID: 1, IsVoter: true}, plan.Replacement.Members[0])
}

func TestSuspendedVoterCountsAsLostIfItMayHaveVoted(t *testing.T) {
	survivor := buildSummary("a", Position{2, 20}, "abC")
	require.Empty(t, requirePlan(t, nil, survivor).Risks)

	seal := Seal{Generation: Generation{Epoch: 7}, VoterSets: []map[string]uint64{{"c": 3}}}
	plan := requirePlan(t, []Seal{seal}, survivor, buildSummary("b", Position{2, 20}, "abC"))
	require.Len(t, plan.Risks, 1)
	require.Equal(t, []string{"c"}, plan.RetiredNames)
	require.EqualValues(t, 8*termsPerEpoch+rollbackTermOffset, plan.Term)

	survivor.Pending = []Membership{buildMembership(Position{2, 21}, "abc")}
	survivor.Pending[0].Members[2].Stage = StageResuming
	require.Equal(t, []string{"the lost nodes were a majority"}, requirePlan(t, nil, survivor).Risks)
}

func (n restartedNode) receiveMembership(membership Membership) {
	n.HandleMessage(Message{From: "b", ClusterID: "test", Membership: &Announcement{Membership: membership}})
}

func TestSoleSurvivorCommitsItsMembershipDespiteALaterOne(t *testing.T) {
	node := newRestartedNode(t, "abc")
	announced := buildMembership(Position{3, 50}, "abc")
	announced.Members[2].ID = 7
	node.receiveMembership(announced)
	plan := requirePlan(t, nil, node.GetStatus().Log)
	require.Contains(t, plan.Risks, "no survivor has the committed entry 50 of term 3")
	require.ErrorIs(t, node.StartRecovery(plan), ErrNotSealed)
	node.requireSeal(t, plan)
	require.NoError(t, node.StartRecovery(plan))
	write := node.TakeEffects().Append
	require.Equal(t, HardState{Term: plan.Term, Commit: 3}, write.HardState)
	require.NoError(t, node.log.Append(write.Entries))
	node.HandleAppended()
	next, err := node.membership.ApplyEntry(write.Entries[0])
	require.NoError(t, err)
	node.HandleApplied(ApplyResult{Applied: Position{2, 2}})
	require.Equal(t, write.Entries, node.TakeEffects().Apply.Entries)
	node.HandleApplied(ApplyResult{Applied: next.Position, Memberships: []Membership{next}})
	node.advanceClock(ticksPerSecond)
	require.True(t, node.GetStatus().IsLeader)
}

func TestNodeThatJoinedLateHeedsTheMembershipOfALaterRecovery(t *testing.T) {
	node := newRestartedNode(t, "abc")
	node.identity.JoinTerm, node.identity.JoinIndex = 2, 500
	retired := buildMembership(Position{2, 40}, "abc")
	retired.Members[0].ID = 0
	node.receiveMembership(retired)
	require.NoError(t, node.TakeEffects().Err)
	retired.Position.Term = termsPerEpoch
	node.receiveMembership(retired)
	require.ErrorIs(t, node.TakeEffects().Err, ErrSuperseded)
}

func TestRemovalCountsNoDegradedOrLaggingVoter(t *testing.T) {
	for name, ping := range map[string]Ping{
		"degraded": {CanServe: true, CommitIndex: 1, Degradation: DegradedNetwork},
		"lagging":  {CanServe: true},
		"healthy":  {CanServe: true, CommitIndex: 1},
	} {
		node := newRestartedNode(t, "abc")
		node.recovery.phase = phaseRecovered
		runTicks := func(count uint64) {
			for range count {
				node.receiveRaft("test", raftpb.MsgHeartbeat, 2, Position{}, 0)
				node.HandleMessage(Message{From: "c", ClusterID: "test", Ping: &ping})
				node.Tick()
			}
		}
		runTicks(ticksPerSecond)
		node.RemoveMember(&Request{}, "b", 0)
		runTicks(healthTicks + removalDelayTicks + 1)
		isRequested := slices.ContainsFunc(node.effects.Messages, func(message Message) bool { return message.Change != nil })
		if require.Equal(t, name == "healthy", isRequested, name); !isRequested {
			require.ErrorContains(t, node.effects.Completions[0].Err, "no majority", name)
		}
	}
}

func TestMetadataOfAnEarlierRaftIDIsForgotten(t *testing.T) {
	node := newRestartedNode(t, "abc")
	node.HandleMessage(Message{From: "b", ClusterID: "test", Ping: &Ping{Metadata: []byte("hash")}})
	require.NotNil(t, node.GetStatus().Members[1].Metadata)
	readmitted := buildMembership(Position{2, 2}, "abc")
	readmitted.Members[1].ID = 7
	node.receiveMembership(readmitted)
	require.Nil(t, node.GetStatus().Members[1].Metadata)
}

func TestOldCopyOfAReplacedRaftIDIsKeptUntilAPeerAnswers(t *testing.T) {
	known := buildMembership(Position{3, 50}, "abc")
	known.Members[0].ID = 7
	node := newInformedNode(t, "a", known)
	require.NoError(t, node.TakeEffects().Err)
	node.advanceClock(10 * ticksPerSecond)
	require.False(t, node.GetStatus().IsLeader)
	require.EqualValues(t, 1, requirePlan(t, nil, node.GetStatus().Log).Replacement.Members[0].ID)
	node.receiveMembership(known)
	require.ErrorIs(t, node.TakeEffects().Err, ErrSuperseded)
}

func buildSummaries(names string, last Position, memberNames string) (summaries []LogSummary) {
	for _, name := range names {
		summaries = append(summaries, buildSummary(string(name), last, memberNames))
	}
	return summaries
}

func TestEveryRecoveryRetiresTheMissingNodes(t *testing.T) {
	plan := requirePlan(t, nil, buildSummaries("ac", Position{2, 20}, "abC")...)
	require.Empty(t, plan.Risks)
	require.Equal(t, []string{"b"}, plan.RetiredNames)
	require.Equal(t, StageActive, plan.Replacement.Members[2].Stage)
	require.Equal(t, Seal{Generation: Generation{Epoch: 1}, VoterSets: []map[string]uint64{{"a": 1, "c": 3}}}, plan.Seal)
}

func TestUnfinishedSealIsARiskIfMostVotersAreLost(t *testing.T) {
	first := requirePlan(t, nil, buildSummaries("abc", Position{2, 20}, "abcde")...)
	for names, hasRisk := range map[string]bool{"abc": false, "abcde": false, "abd": false, "ade": true} {
		survivors := buildSummaries(names, Position{2, 20}, "abcde")
		require.Equal(t, hasRisk, len(requirePlan(t, []Seal{first.Seal}, survivors...).Risks) > 0, "%s, by the home's seal", names)
		survivors[0].Seal = first.Seal
		second := requirePlan(t, nil, survivors...)
		require.Equal(t, hasRisk, len(second.Risks) > 0, "%s, by a survivor's seal", names)
		require.Subset(t, second.Seal.VoterSets, first.Seal.VoterSets)
		require.Greater(t, second.Seal.Epoch, first.Seal.Epoch)

		survivors[0] = buildSummary("a", Position{first.Term, 21}, "abc")
		expected := map[string][]string{"ade": {"the lost nodes were a majority"}}[names] // b and c are two of its three voters.
		require.Equal(t, expected, requirePlan(t, []Seal{first.Seal}, survivors...).Risks, "%s, once a log has reached the seal", names)
	}
}

func TestSealOfAnotherClusterIsNoRisk(t *testing.T) {
	homeSeals := map[string][]Seal{"another": {{Generation: Generation{Epoch: 7}, VoterSets: []map[string]uint64{{"c": 3}}}}}
	plan, err := BuildRecoveryPlan(buildSummaries("ab", Position{2, 20}, "abc"), homeSeals, time.Time{})
	require.NoError(t, err)
	require.Empty(t, plan.Risks)
}

func TestSealsAccumulateTheBoundOnMixNumbers(t *testing.T) {
	first := requirePlan(t, nil, buildSummary("a", Position{2, 20}, "abc"))
	first.Seal.LastMixNumber = 1234
	second := requirePlan(t, []Seal{first.Seal}, buildSummary("b", Position{2, 20}, "abc"))
	third := requirePlan(t, []Seal{first.Seal, second.Seal}, buildSummary("c", Position{2, 20}, "abc"))
	require.EqualValues(t, 1234, third.Seal.LastMixNumber)
	require.EqualValues(t, 3, third.Seal.RollbackCount)
}

func TestClocksBehindTheLastEpochChooseDifferentEpochs(t *testing.T) {
	survivors := buildSummaries("a", Position{500 * termsPerEpoch, 20}, "abc")
	var epochs []uint64
	for _, now := range []time.Time{time.Unix(100, 1), time.Unix(100, 2), time.Unix(900, 3)} {
		plan, err := BuildRecoveryPlan(survivors, nil, now)
		require.NoError(t, err)
		epochs = append(epochs, plan.Seal.Epoch)
	}
	require.Equal(t, []uint64{502, 503, 900}, epochs)
}

func TestLapsedSealCountsUntilAllMembersAreUpgraded(t *testing.T) {
	for name, seal := range map[string]Seal{
		"none":        {},
		"waiver":      BuildLapsedSeal(0),
		"replacement": BuildLapsedSeal(7*termsPerEpoch, map[string]uint64{"b": 2}),
	} {
		survivor := buildSummary("a", Position{2, 20}, "abC")
		survivor.Seal = seal
		require.False(t, survivor.IsFenced(), name)
		require.Empty(t, requirePlan(t, nil, survivor).Risks, name)
		survivor.Committed.Version = 2
		require.Equal(t, seal.IsLapsed, len(requirePlan(t, nil, survivor).Risks) > 0, name)
	}
}

func TestKnownBugMajorityBelowLevel3GetsAFalseWarning(t *testing.T) {
	survivors := buildSummaries("ab", Position{2, 20}, "abc")
	survivors[0].IsBelowLevel3, survivors[1].IsBelowLevel3 = true, true
	var violation error
	if risks := requirePlan(t, nil, survivors...).Risks; len(risks) > 0 {
		violation = fmt.Errorf("a majority with every write has the risks %q", risks)
	}
	knownbug.ExpectFailure(t, "review10-core/04", violation)
}

func TestRecoveryBelowLevel3AlwaysWarns(t *testing.T) {
	survivors := buildSummaries("ab", Position{2, 20}, "abc")
	survivors[0].IsBelowLevel3 = true
	require.Empty(t, requirePlan(t, nil, survivors...).Risks)
	survivors[1].IsBelowLevel3 = true
	require.Len(t, requirePlan(t, nil, survivors...).Risks, 1)
}
