package checker

import (
	"bytes"
	"os"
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

func TestStatusOfAnOlderAgentDoesNotShowThatTheRequesterContributes(t *testing.T) {
	recordMix := func(partnerFormatVersion string) string {
		return recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
			s.isRequesterPrivate = true
			s.startMix(10, apiv1.MaxBudgetBytes)
			for range 3 {
				s.commitRound(1, 2, 3)
			}
			final := s.copyStatus()
			final.State, final.Members[0].IsPrivate = apiv1.MixState_MIX_STATE_COMPLETE, false
			s.readStatus(1, final)
			s.restartStudio(1)
			s.endMix(apiv1.MixState_MIX_STATE_COMPLETE)
			content, err := os.ReadFile(s.paths[1])
			require.NoError(t, err)
			content = bytes.Replace(content, []byte(`"format_version":4`), []byte(`"format_version":`+partnerFormatVersion), 1)
			require.NoError(t, os.WriteFile(s.paths[1], content, 0o600))
		})
	}
	require.Empty(t, checkHistory(t, recordMix("3")).Violations)
	require.NotEmpty(t, checkHistory(t, recordMix("4")).Violations)
}
