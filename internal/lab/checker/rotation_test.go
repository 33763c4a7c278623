package checker

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// rotateHistories gives these studios new files, and new sessions to all.
func (s *script) rotateHistories(memberIndices ...int) {
	advanceClock()
	for _, i := range memberIndices {
		require.NoError(s.t, os.Remove(s.paths[i]))
		s.restartStudio(i)
		s.recorders[i].ObserveModel(newTestModel(s.t, testTrunkSize))
	}
	advanceClock()
	s.sessionStart = time.Now()
	s.publishStatus()
}

// recordRotatedHistory is recordHistory for a mix that was created after the first files were opened.
func recordRotatedHistory(t *testing.T, steps func(*script)) string {
	return recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
		advanceClock()
		s.startMix(10, apiv1.MaxBudgetBytes)
		steps(s)
	})
}

func TestMixThatPredatesAHistoryFilePasses(t *testing.T) {
	for name, steps := range map[string]func(*script){
		"it had ended": func(s *script) {
			runValidMix(s)
			s.rotateHistories(0, 1, 2, 3, nonMemberIndex)
		},
		"it continues": func(s *script) {
			s.commitRound(0, 1, 2)
			s.acceptDeltas(0, 1, 2)
			s.rotateHistories(0, 1, 2, 3)
			s.recorders[0].ObserveVersion(s.spec.GetNumber(), s.versions[0])
			s.publishVersion(s.hashVersion(s.buildVersion(0, 1, 2)))
			s.commitRound(0, 1, 2, 3)
			s.endMix(apiv1.MixState_MIX_STATE_COMPLETE)
		},
		"a stored version is delivered": func(s *script) {
			s.commitRound(0, 1, 2)
			s.rotateHistories(0, 1, 2, 3)
			s.recorders[0].ObserveDelivery(s.spec.GetNumber(), s.versions[0].GetReceipt())
		},
		"one studio starts a new file and repeats its upload": func(s *script) {
			s.commitRound(0, 1, 2)
			header, payload := s.getHeader(), s.generateDelta()
			s.sendDelta(1, header, payload, 0)
			s.accepted[1] = payload
			s.acceptDeltas(0, 2)
			s.publishVersion(s.hashVersion(s.buildVersion(0, 1, 2)))
			s.rotateHistories(1)
			s.sendDelta(1, header, payload, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			result := checkHistory(t, recordRotatedHistory(t, steps))
			require.Empty(t, result.Violations)
			require.Equal(t, 1, result.PartlyRecordedMixCount)
		})
	}
}

func TestNewHistoryFileExcusesOnlyWhatMayPrecedeIt(t *testing.T) {
	commitUnsentDelta := func(s *script) {
		s.acceptDeltas(0, 2)
		s.accepted[1] = s.generateDelta()
		s.publishVersion(s.hashVersion(s.buildVersion(0, 1, 2)))
	}
	for name, test := range map[string]struct {
		steps    func(*script)
		expected Rule
	}{
		"a delta of a later version": {func(s *script) {
			s.rotateHistories(0, 1, 2, 3)
			s.commitRound(0, 1, 2)
			commitUnsentDelta(s)
		}, RuleForeignDelta},
		"a delta of another studio": {func(s *script) {
			s.rotateHistories(0)
			commitUnsentDelta(s)
		}, RuleForeignDelta},
		"a delta of a later mix": {func(s *script) {
			s.rotateHistories(0, 1, 2, 3)
			s.startMix(11, apiv1.MaxBudgetBytes)
			commitUnsentDelta(s)
		}, RuleForeignDelta},
		"a delivery of a later version": {func(s *script) {
			s.rotateHistories(0, 1, 2, 3)
			s.recorders[0].ObserveDelivery(s.spec.GetNumber(), &apiv1.Receipt{Version: 1, Hash: []byte("hash")})
		}, RuleFork},
		"a later final version": {func(s *script) {
			s.rotateHistories(0, 1, 2, 3)
			s.status.Version = 3
			s.endMix(apiv1.MixState_MIX_STATE_COMPLETE)
		}, RuleMissingRecord},
	} {
		t.Run(name, func(t *testing.T) { requireViolation(t, recordRotatedHistory(t, test.steps), test.expected) })
	}
}
