package protocol

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

func buildSummariesBelowLevel3(names, memberNames string) []LogSummary {
	summaries := buildSummaries(names, Position{2, 20}, memberNames)
	for i := range summaries {
		summaries[i].IsBelowLevel3 = true
	}
	return summaries
}

// A waiver has let b and the suspended c write without a. Release 178d49d stores no record of a waiver, and begins no epoch.
func TestLostMajorityIncludesSuspendedVotersBelowLevel3(t *testing.T) {
	require.Equal(t, []string{"the lost nodes were a majority"}, requirePlan(t, nil, buildSummariesBelowLevel3("a", "abC")...).Risks)
	require.Empty(t, requirePlan(t, nil, buildSummariesBelowLevel3("ac", "abC")...).Risks)

	survivors := append(buildSummariesBelowLevel3("ab", "abcdE"), LogSummary{Name: "c"})
	require.NotEmpty(t, requirePlan(t, nil, survivors...).Risks, "an empty node proves no level")
	survivors[1].IsBelowLevel3 = false
	require.Empty(t, requirePlan(t, nil, survivors...).Risks)
}

// A recovery of 178d49d by a, b and c has let a and b write alone, and has left only its term on c.
func TestTermOfAReleaseRecoveryRevealsASmallerQuorum(t *testing.T) {
	for name, testCase := range map[string]struct {
		names, memberNames            string
		epoch                         uint64
		isLearner, hasLevel3, hasRisk bool
	}{
		"two of six are lost":        {names: "cdef", memberNames: "abcdef", epoch: 1, hasRisk: true},
		"one of six is lost":         {names: "cbdef", memberNames: "abcdef", epoch: 1},
		"two of five are lost":       {names: "cde", memberNames: "abcde", epoch: 1},
		"a learner has the term":     {names: "cbd", memberNames: "abcd", epoch: 1, isLearner: true, hasRisk: true},
		"no recovery":                {names: "cdef", memberNames: "abcdef"},
		"a recovery of this release": {names: "cdef", memberNames: "abcdef", epoch: 1_800_000_000},
		"level 3":                    {names: "cdef", memberNames: "abcdef", epoch: 1, hasLevel3: true},
	} {
		survivors := buildSummariesBelowLevel3(testCase.names, testCase.memberNames)
		survivors[0].Term, survivors[0].IsBelowLevel3 = testCase.epoch*termsPerEpoch+2, !testCase.hasLevel3
		for _, survivor := range survivors {
			survivor.Committed.Members[2].IsVoter = !testCase.isLearner
		}
		require.Equal(t, testCase.hasRisk, len(requirePlan(t, nil, survivors...).Risks) > 0, name)
	}
}

// sliceLog holds entries from index 1, and returns one per call.
type sliceLog struct {
	Log
	entries []*raftpb.Entry
}

func (sliceLog) FirstIndex() (uint64, error) { return 1, nil }

func (l sliceLog) Entries(index, _, _ uint64) ([]*raftpb.Entry, error) {
	return l.entries[index-1 : index], nil
}

func buildSummariesAfterReleaseRecovery(epoch uint64) []LogSummary {
	survivors := buildSummaries("cdef", Position{epoch*termsPerEpoch + 1, 20}, "abcdef")
	for i := range survivors {
		survivors[i].IsBelowLevel3 = true
	}
	return survivors
}

func TestVotersPromotedSinceAReleaseRecoveryCountInItsQuorums(t *testing.T) {
	for name, testCase := range map[string]struct {
		joinedNames                  string
		epoch, commitIndex, termStep uint64
		hasRisk                      bool
	}{
		"two survivors have joined":      {joinedNames: "ef", epoch: 2, commitIndex: 6},
		"one of the two is lost":         {joinedNames: "af", epoch: 2, commitIndex: 6, hasRisk: true},
		"one promotion is not committed": {joinedNames: "ef", epoch: 2, commitIndex: 5, hasRisk: true},
		"they joined before":             {joinedNames: "ef", epoch: 1, commitIndex: 6, hasRisk: true},
		"the leader has changed":         {joinedNames: "ef", epoch: 2, commitIndex: 6, termStep: 1, hasRisk: true},
	} {
		var log sliceLog
		for _, letter := range testCase.joinedNames {
			id := getMemberID(string(letter))
			for _, member := range []Member{{}, {ID: id}, {ID: id, IsVoter: true}} {
				data, err := proto.Marshal(&raftpb.ConfChange{Context: encodeJSON(MemberChange{Member: member})})
				require.NoError(t, err)
				term := testCase.epoch*termsPerEpoch + testCase.termStep*uint64(len(log.entries))
				log.entries = append(log.entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &term, Data: data})
			}
		}
		survivors := buildSummariesAfterReleaseRecovery(2)
		core := Core{log: log, last: survivors[0].Last, hardState: HardState{Commit: testCase.commitIndex}}
		survivors[0].ReleaseLearnerEpochs = core.readReleaseLearnerEpochs()
		require.Equal(t, testCase.hasRisk, len(requirePlan(t, nil, survivors...).Risks) > 0, name)
	}
}

// A recovery of 178d49d has completed, d, e and f have joined again, and every log has since dropped those entries.
func TestCompletedReleaseRecoveryIsNoRiskAfterLogTruncation(t *testing.T) {
	var violation error
	if plan := requirePlan(t, nil, buildSummariesAfterReleaseRecovery(1)...); len(plan.Risks) > 0 {
		violation = fmt.Errorf("a majority with every write has the risks %q", plan.Risks)
	}
	knownbug.ExpectFailure(t, "review10-core/04", violation)
}

// A recovery of 178d49d has listed a, b and c, and has failed on c before it changed its term. Then a and b have written alone.
func TestReleaseRecoveryThatMissedAListedSurvivorIsARisk(t *testing.T) {
	var violation error
	if plan := requirePlan(t, nil, buildSummariesBelowLevel3("cdef", "abcdef")...); len(plan.Risks) == 0 {
		violation = errors.New("the plan has no risk, and loses the writes of a and b")
	}
	knownbug.ExpectFailure(t, "review10-core/07", violation)
}
