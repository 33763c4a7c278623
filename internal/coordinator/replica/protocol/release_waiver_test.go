package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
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
