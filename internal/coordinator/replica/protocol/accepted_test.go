package protocol

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

// The first plan belongs to another home, and its Source is a.
func TestAcceptedReplacementIsARiskOnlyIfItsQuorumIsLost(t *testing.T) {
	for name, testCase := range map[string]struct {
		memberNames, firstNames, secondNames string
		hasRisk, hasReplacement              bool
	}{
		"two of three voters are lost": {"abcdef", "cba", "cdef", true, true},
		"only the source is lost":      {"abcdef", "cba", "bcdef", false, true},
		"one of two voters is lost":    {"abcde", "ba", "bcd", false, true},
		"the source has not started":   {"abcdef", "cba", "acde", false, false},
	} {
		first := requirePlan(t, nil, buildSummaries(testCase.firstNames, Position{2, 20}, testCase.memberNames)...)
		survivors := buildSummaries(testCase.secondNames, Position{2, 20}, testCase.memberNames)
		for i, survivor := range survivors {
			accepted, isNeeded := first.BuildAcceptedReplacement(survivor.Name)
			if _, hasAccepted := first.findSurvivor(survivor.Name); hasAccepted && isNeeded {
				survivors[i].AcceptedReplacements = []AcceptedReplacement{accepted}
			}
		}
		second := requirePlan(t, nil, survivors...)
		require.Equal(t, testCase.hasRisk, len(second.Risks) > 0, name)
		require.Equal(t, testCase.hasReplacement, slices.Contains(second.RetiredNames, "a"), name)
		require.Equal(t, testCase.hasReplacement, second.Replacement != nil, name)
		require.Greater(t, getEpoch(second.Term), getEpoch(first.Term), name)

		survivors[len(survivors)-1].Last = Position{second.Term + 1, 22}
		require.Nil(t, requirePlan(t, nil, survivors...).Replacement, "%s, and a later recovery has superseded the plan", name)
	}
}

func TestOnlyASourceThatServesWithoutTheReplacementResolvesIt(t *testing.T) {
	for name, update := range map[string]func(restartedNode, *Message){
		"resolved":           func(restartedNode, *Message) {},
		"another sender":     func(_ restartedNode, message *Message) { message.From = "c" },
		"not serving":        func(_ restartedNode, message *Message) { message.Ping.CanServe = false },
		"not yet applied":    func(_ restartedNode, message *Message) { message.Ping.CommitIndex = 3 },
		"another membership": func(_ restartedNode, message *Message) { message.Ping.MembershipIndex = 3 },
		"another Raft ID": func(node restartedNode, message *Message) {
			readmitted := buildMembership(Position{2, 3}, "abcde")
			readmitted.Members[1].ID = 7
			node.receiveMembership(readmitted)
			message.Ping.MembershipTerm, message.Ping.MembershipIndex = 2, 3
		},
		"started": func(node restartedNode, message *Message) {
			node.receiveMembership(buildMembership(Position{node.override.plan.Term, 3}, "ab"))
			message.Ping.MembershipTerm, message.Ping.MembershipIndex = node.override.plan.Term, 3
		},
	} {
		node := newRestartedNode(t, "abcde")
		survivors := node.buildSurvivors("b")
		plan := requirePlan(t, nil, survivors...)
		require.Equal(t, "b", plan.Source.Name)
		require.NoError(t, node.AcceptRecovery(plan))
		require.NoError(t, node.AcceptRecovery(plan))
		require.Len(t, node.GetStatus().Log.AcceptedReplacements, 1)
		message := Message{From: "b", ClusterID: "test", Ping: &Ping{CanServe: true, CommitIndex: 4, MembershipTerm: 1, MembershipIndex: 1}}
		update(node, &message)
		node.HandleMessage(message)
		require.Equal(t, name == "resolved", len(node.GetStatus().Log.AcceptedReplacements) == 0, name)
		require.Equal(t, name == "resolved", slices.Contains(node.TakeEffects().ResolvedReplacementTerms, plan.Term), name)
	}
}

func TestRenewedWaiverCountsNoSurvivorThatWasActiveInThePlan(t *testing.T) {
	node := newRestartedNode(t, "abcde")
	node.applyMembership(buildMembership(Position{2, 2}, "abCde"))
	plan := requirePlan(t, nil, node.buildSurvivors("bcd")...)
	require.True(t, plan.CountsInactiveSurvivor())
	require.False(t, new(requirePlan(t, nil, node.buildSurvivors("bd")...)).CountsInactiveSurvivor())
	require.NoError(t, node.AcceptRecovery(plan))
	require.NoError(t, node.StartRecovery(plan.Term))

	node.applied = Position{plan.Term + 1, 19}
	node.applyMembership(buildMembership(node.applied, "aBCde"))
	require.NoError(t, node.StartRecovery(plan.Term))
	require.True(t, node.isCounted(getMemberID("c")))
	require.False(t, node.isCounted(getMemberID("b")))
}

func TestMixNumberBoundCountsEachAcceptedRollbackOnce(t *testing.T) {
	first := requirePlan(t, nil, buildSummaries("cba", Position{2, 20}, "abcdefg")...)
	first.MixNumberBound = MixNumberBound{LastMixNumber: 5_010_001, RollbackCount: 1}
	accepted, _ := first.BuildAcceptedReplacement("b")
	computeBound := func(names string, records ...RecoveryRecord) MixNumberBound {
		survivors := buildSummaries(names, Position{2, 20}, "abcdefg")
		for i := range 2 {
			survivors[i].AcceptedReplacements = []AcceptedReplacement{accepted}
		}
		return new(requirePlan(t, records, survivors...)).ComputeMixNumberBound(records)
	}
	require.Equal(t, MixNumberBound{LastMixNumber: 5_010_001, RollbackCount: 2}, computeBound("bc"))
	require.Equal(t, MixNumberBound{RollbackCount: 1}, computeBound("bc", first.BuildRecord(time.Time{})), "the same home")
	require.Zero(t, computeBound("bca"), "Source has not started")
}

func TestDamagedRecordIsARiskUntilALogReachesItsTerm(t *testing.T) {
	survivors := buildSummaries("abc", Position{2, 20}, "abcde")
	survivors[0].AcceptedReplacements = []AcceptedReplacement{{Term: 7 * termsPerEpoch, IsDamaged: true}}
	plan := requirePlan(t, nil, survivors...)
	require.Len(t, plan.Risks, 1)
	require.Equal(t, []string{"d", "e"}, plan.RetiredNames)
	require.EqualValues(t, 8, getEpoch(plan.Term))

	survivors[1].Last = Position{7*termsPerEpoch + 1, 22}
	require.Empty(t, requirePlan(t, nil, survivors...).Risks)
}

func TestDamagedRecordOfAPlanWhoseSourceSurvivesIsNoRisk(t *testing.T) {
	unstarted := requirePlan(t, nil, buildSummaries("ab", Position{2, 20}, "abcde")...)
	accepted, isNeeded := unstarted.BuildAcceptedReplacement("a")
	require.True(t, isNeeded)
	survivors := buildSummaries("abcd", Position{2, 20}, "abcde")
	survivors[0].AcceptedReplacements = []AcceptedReplacement{accepted}
	require.Empty(t, requirePlan(t, nil, survivors...).Risks)

	survivors[0].AcceptedReplacements = []AcceptedReplacement{{Term: accepted.Term, IsDamaged: true}}
	var violation error
	if risks := requirePlan(t, nil, survivors...).Risks; len(risks) > 0 {
		violation = fmt.Errorf("four of five nodes with every write have the risks %q", risks)
	}
	knownbug.ExpectFailure(t, "review11-core/03", violation)
}

// Source b has another Raft ID than in the plan. It may have committed entries of the plan with e before it lost its disk.
func TestAcceptedReplacementIsNotResolvedWhileAMemberIsDown(t *testing.T) {
	node := newRestartedNode(t, "abcde")
	node.recovery.phase, node.leaderID, node.hardState.Commit = phaseRecovered, getMemberID("c"), node.last.Index
	node.acceptedReplacements = []AcceptedReplacement{
		{Term: 7 * termsPerEpoch, Index: node.hardState.Commit - 1, SourceName: "b", VoterIDs: map[string]uint64{"a": 1, "b": 9, "e": 5}},
	}
	receivePings := func(names string) {
		for _, name := range names {
			ping := node.buildPing()
			require.True(t, ping.CanServe)
			node.HandleMessage(Message{From: string(name), ClusterID: "test", Ping: &ping})
		}
	}
	receivePings("bcd")
	require.Len(t, node.GetStatus().Log.AcceptedReplacements, 1, "e has sent no ping")
	node.tick += healthTicks
	receivePings("e")
	node.tick += healthTicks
	receivePings("bcd")
	require.Len(t, node.GetStatus().Log.AcceptedReplacements, 1, "the ping of e has expired")
	receivePings("e")
	require.Empty(t, node.GetStatus().Log.AcceptedReplacements)
}
