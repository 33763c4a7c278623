package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestPrivateRequesterCountsForNoQuorum(t *testing.T) {
	recordRound := func(memberIndices ...int) string {
		return recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
			s.isRequesterPrivate = true
			s.startMix(10, apiv1.MaxBudgetBytes)
			s.acceptDeltas(memberIndices...)
			s.publishVersion(s.hashVersion(s.buildVersion(memberIndices...)))
		})
	}
	require.Empty(t, checkHistory(t, recordRound(1, 2)).Violations)
	requireViolation(t, recordRound(1), RuleBelowQuorum)
	requireViolation(t, recordRound(0, 1, 2), RuleDisclosure)
}
