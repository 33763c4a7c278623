package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// buildMembership makes a voter of each lowercase name, and a suspended voter of each uppercase one.
func buildMembership(position Position, names string) Membership {
	membership := Membership{Position: position}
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

func requirePlan(t *testing.T, records []RecoveryRecord, survivors ...LogSummary) RecoveryPlan {
	plan, err := BuildRecoveryPlan(survivors, records, time.Time{})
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

	record := RecoveryRecord{Term: 7 * termsPerEpoch, SurvivorIDs: map[string]uint64{"c": 3}}
	plan := requirePlan(t, []RecoveryRecord{record}, survivor, buildSummary("b", Position{2, 20}, "abC"))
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

func TestSoleSurvivorCommitsItsMembershipAlthoughItKnowsOfOneBeyondItsLog(t *testing.T) {
	node := newRestartedNode(t, "abc")
	announced := buildMembership(Position{3, 50}, "abc")
	announced.Members[2].ID = 7
	node.receiveMembership(announced)
	plan := requirePlan(t, nil, node.GetStatus().Log)
	require.Contains(t, plan.Risks, "no survivor has the committed entry 50 of term 3")
	require.ErrorIs(t, node.StartRecovery(plan.Term), ErrPlanNotAccepted)
	require.NoError(t, node.AcceptRecovery(plan))
	require.NoError(t, node.StartRecovery(plan.Term))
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

func TestAcceptedPlanLapsesWithoutEffect(t *testing.T) {
	node, last := newRestartedNode(t, "abc"), Position{2, 2}
	node.receiveReport("b", 2, last)
	node.receiveReport("c", 2, last)
	plan := requirePlan(t, nil, node.GetStatus().Log)
	require.NoError(t, node.AcceptRecovery(plan))
	require.False(t, node.isVoteGranted("test", 3, last))
	node.advanceClock(uint64(AcceptanceDuration / TickInterval))
	require.ErrorIs(t, node.StartRecovery(plan.Term), ErrPlanNotAccepted)
	require.False(t, node.GetStatus().IsLeader)
	require.True(t, node.isVoteGranted("test", 3, last))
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

// buildWaiverRecords returns the record of a plan without a Replacement.
func buildWaiverRecords(t *testing.T, names string, last Position, memberNames string) []RecoveryRecord {
	plan := requirePlan(t, nil, buildSummaries(names, last, memberNames)...)
	require.Nil(t, plan.Replacement)
	return []RecoveryRecord{plan.BuildRecord(time.Time{})}
}

func TestMajorityHasEveryWriteAfterAnInterruptedWaiver(t *testing.T) {
	for _, testCase := range []struct{ memberNames, firstNames, secondNames string }{{"abc", "ab", "ac"}, {"abcde", "abcd", "cde"}} {
		records := buildWaiverRecords(t, testCase.firstNames, Position{2, 20}, testCase.memberNames)
		plan := requirePlan(t, records, buildSummaries(testCase.secondNames, Position{3, 90}, testCase.memberNames)...)
		require.Empty(t, plan.Risks)
		require.Nil(t, plan.Replacement)
		require.Greater(t, getEpoch(plan.Term), getEpoch(records[0].Term))
	}
}

func TestSurvivorWithANewRaftIDIsNoRiskAfterAWaiver(t *testing.T) {
	records := buildWaiverRecords(t, "ab", Position{2, 20}, "abc")
	for _, term := range []uint64{3, records[0].Term + 1} {
		survivors := buildSummaries("ab", Position{term, 90}, "abc")
		survivors[1].ID, survivors[0].Committed.Members[1].ID, survivors[1].Committed.Members[1].ID = 7, 7, 7
		require.Empty(t, requirePlan(t, records, survivors...).Risks)
	}
}

func TestWaiverMayHaveCountedALostSuspendedVoter(t *testing.T) {
	for _, names := range []string{"bc", "ab"} { // With "ab", c returns during the waiver of b.
		records := buildWaiverRecords(t, names, Position{2, 20}, "abC")
		require.NotEmpty(t, requirePlan(t, records, buildSummary("a", Position{2, 20}, "abC")).Risks, names)
	}

	records, survivor := buildWaiverRecords(t, "bc", Position{2, 20}, "abC"), buildSummary("a", Position{2, 20}, "abC")
	survivor.Last = Position{records[0].Term + 1, 21}
	require.NotEmpty(t, requirePlan(t, records, survivor).Risks, "the waiver outlasts the first entry of its epoch")
	survivor = buildSummary("a", Position{records[0].Term + 1, 90}, "abC")
	require.NotEmpty(t, requirePlan(t, records, survivor).Risks, "the waiver outlasts the first membership of its epoch")
}

func TestLostMajorityIncludesSuspendedVotersAfterAnyWaiver(t *testing.T) {
	records := buildWaiverRecords(t, "abc", Position{2, 20}, "abCdE")
	position := Position{records[0].Term + 1, 21}
	for name, update := range map[string]func(*LogSummary){
		"term":       func(*LogSummary) {},
		"entry":      func(summary *LogSummary) { summary.Last = position },
		"membership": func(summary *LogSummary) { summary.Last, summary.Committed.Position = position, position },
	} {
		survivors := buildSummaries("bd", Position{2, 20}, "abCdE")
		survivors[0].Term = position.Term
		update(&survivors[0])
		require.Contains(t, requirePlan(t, records, survivors...).Risks, "the lost nodes were a majority", name)
		require.Contains(t, requirePlan(t, nil, survivors...).Risks, "the lost nodes were a majority", "%s, in another home", name)
	}
}

func TestReplacementThatNeverStartedCountsNoSuspendedVoter(t *testing.T) {
	survivor := buildSummary("a", Position{2, 20}, "abC")
	first := requirePlan(t, nil, survivor)
	require.Empty(t, requirePlan(t, []RecoveryRecord{first.BuildRecord(time.Time{})}, survivor).Risks)
}

// buildSurvivors returns the summaries of this node and of the named peers, which have the same log.
func (n restartedNode) buildSurvivors(peerNames string) []LogSummary {
	survivors := []LogSummary{n.GetStatus().Log}
	for _, name := range peerNames {
		peer := survivors[0]
		peer.Name, peer.ID = string(name), getMemberID(string(name))
		survivors = append(survivors, peer)
	}
	return survivors
}

func TestWaiverCountsNoMissingVoterAndCoversNoLaterSuspension(t *testing.T) {
	node := newRestartedNode(t, "abcde")
	node.applyMembership(buildMembership(Position{2, 2}, "abCdE"))
	plan := requirePlan(t, nil, node.buildSurvivors("bc")...)
	require.NoError(t, node.AcceptRecovery(plan))
	require.NoError(t, node.StartRecovery(plan.Term))
	require.True(t, node.isCounted(getMemberID("c")))
	require.False(t, node.isCounted(getMemberID("e")), "e is missing")

	// No tick passes, as in a pause, while the others resume c and then suspend b and c.
	node.applyMembership(buildMembership(Position{plan.Term + 1, 19}, "aBCde"))
	require.True(t, node.isOverridden())
	require.False(t, node.isCounted(getMemberID("b")))
	require.False(t, node.isCounted(getMemberID("c")))

	require.NoError(t, node.StartRecovery(plan.Term))
	require.True(t, node.isCounted(getMemberID("c")), "a running command renews the waiver")
}

func TestNodeAcceptsOnePlanPerEpoch(t *testing.T) {
	node := newRestartedNode(t, "abc")
	buildPlan := func(nanoseconds int64, peerNames string) RecoveryPlan {
		plan, err := BuildRecoveryPlan(node.buildSurvivors(peerNames), nil, time.Unix(100, nanoseconds))
		require.NoError(t, err)
		return plan
	}
	first, concurrent := buildPlan(1, "b"), buildPlan(2, "c")
	require.Equal(t, first.Term, concurrent.Term)
	require.NoError(t, node.AcceptRecovery(first))
	require.ErrorContains(t, node.AcceptRecovery(concurrent), "another recovery plan")
	require.NoError(t, node.AcceptRecovery(first))
	node.advanceClock(uint64(AcceptanceDuration / TickInterval))
	require.ErrorContains(t, node.AcceptRecovery(concurrent), "another recovery plan", "the start of first may be delayed")

	repeated := buildPlan(3, "c")
	require.NoError(t, node.AcceptRecovery(repeated))
	require.ErrorContains(t, node.AcceptRecovery(concurrent), "another recovery plan")
	require.ErrorIs(t, node.StartRecovery(first.Term), ErrPlanNotAccepted)
	require.NoError(t, node.StartRecovery(repeated.Term))
}

func TestWaiverRevealsAnEpochThatTheSurvivorsLack(t *testing.T) {
	records := buildWaiverRecords(t, "cd", Position{5*termsPerEpoch + 1, 40}, "cde")
	require.NotEmpty(t, requirePlan(t, records, buildSummaries("ab", Position{2, 20}, "abc")...).Risks)
}

func TestAcceptedWaiverOfAnotherHomeCountsLostSuspendedVoters(t *testing.T) {
	for peerNames, isWaiver := range map[string]bool{"bde": true, "b": false} {
		node := newRestartedNode(t, "abcde")
		node.applyMembership(buildMembership(Position{2, 2}, "abcDE"))
		require.NoError(t, node.AcceptRecovery(requirePlan(t, nil, node.buildSurvivors(peerNames)...)))
		for range 2 { // The acceptance of a Replacement keeps the evidence.
			plan := requirePlan(t, nil, node.buildSurvivors("c")...)
			require.Equal(t, isWaiver, len(plan.Risks) > 0, peerNames)
			require.NoError(t, node.AcceptRecovery(plan))
		}
	}
}

func TestWaiverOfAnotherClusterCountsNoSuspendedVoter(t *testing.T) {
	records, survivor := buildWaiverRecords(t, "bc", Position{2, 20}, "abC"), buildSummary("a", Position{2, 20}, "abC")
	require.NotEmpty(t, requirePlan(t, records, survivor).Risks)
	records[0].ClusterID = "another"
	require.Empty(t, requirePlan(t, records, survivor).Risks)
}

func TestResumptionMustBeAppliedForEverySurvivor(t *testing.T) {
	plan := requirePlan(t, nil, buildSummaries("abde", Position{2, 20}, "abcDE")...)
	position := Position{plan.Term + 1, 30}
	require.False(t, plan.AreSurvivorsActiveOn(buildSummary("a", position, "abcdE")))
	require.False(t, plan.AreSurvivorsActiveOn(buildSummary("d", Position{2, 5}, "abcde")), "d predates its suspension")
	summary := buildSummary("a", position, "abCde")
	summary.Applied = Position{position.Term, 29}
	require.False(t, plan.AreSurvivorsActiveOn(summary))
	summary.Applied = position
	require.True(t, plan.AreSurvivorsActiveOn(summary))
	summary.Committed.Members[4].Stage = StageResuming
	require.False(t, plan.AreSurvivorsActiveOn(summary))
}
