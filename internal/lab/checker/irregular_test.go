package checker

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
)

func TestCorrectHistoriesWithDeparturesPass(t *testing.T) {
	for name, steps := range map[string]func(*script){
		"a veto takes a delivered delta from the quorum": func(s *script) {
			s.acceptDeltas(0, 1, 2)
			s.status.Members[1].DropReason, s.status.Members[2].DropReason = "vetoed", "vetoed"
			s.openRound()
		},
		"a partner leaves after the end": func(s *script) {
			s.commitPlan()
			s.commitRound(3)
			s.endMix(apiv1.MixState_MIX_STATE_COMPLETE)
			s.recorders[0].ObserveVersion(s.spec.GetNumber(), &apiv1.Version{Receipt: s.versions[3].GetReceipt()})
			checkpoint := s.weights.EncodeCheckpoint()
			checkpoint.Rows = checkpoint.GetRows()[:3]
			s.recorders[0].ObserveCheckpoint(s.spec.GetNumber(), checkpoint)
		},
		"a mix ends and expires while its studios are offline": func(s *script) {
			s.commitRound(0, 1, 2)
			time.Sleep(time.Minute)
			s.recorders[1].ObserveUnknownMix(s.spec.GetNumber(), time.Now(), 60_000)
		},
		"a final status arrives after the mix has expired": func(s *script) {
			time.Sleep(time.Minute)
			s.recorders[1].ObserveUnknownMix(s.spec.GetNumber(), time.Now(), 60_000)
			time.Sleep(time.Minute)
			s.endMix(apiv1.MixState_MIX_STATE_CANCELLED)
		},
		"an ended mix expires": func(s *script) {
			s.endMix(apiv1.MixState_MIX_STATE_CANCELLED)
			time.Sleep(time.Minute)
			s.readStatus(2, s.status)
			advanceClock()
			s.recorders[1].ObserveUnknownMix(s.spec.GetNumber(), time.Now(), 60_000)
		},
		"a read that began before a drop returns after it": func(s *script) {
			before, requestTime := s.copyStatus(), time.Now()
			s.status.Members[3].DropReason = "vetoed"
			s.publishStatus()
			advanceClock()
			s.recorders[2].ObserveMix(s.spec, before, requestTime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.Empty(t, checkHistory(t, recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, steps)).Violations)
		})
	}
}

func TestLossesThatOnlyOtherEvidenceShowsAreReported(t *testing.T) {
	for name, steps := range map[string]func(*script){
		"a partner reads the round without the delta": func(s *script) {
			before := s.copyStatus()
			s.acceptDeltas(1)
			s.readStatus(2, before)
		},
		"a round with the reduced quorum is refused": func(s *script) {
			s.status.Members[3].DropReason = "vetoed"
			s.publishStatus()
			s.acceptDeltas(0, 1)
			s.openRound()
		},
		"a live mix is unknown to one session, and ends later": func(s *script) {
			s.commitRound(0, 1, 2)
			s.recorders[1].ObserveUnknownMix(s.spec.GetNumber(), time.Now(), 60_000)
			s.commitRound(0, 1, 2)
			time.Sleep(time.Minute)
			s.endMix(apiv1.MixState_MIX_STATE_CANCELLED)
		},
		"an ended mix is forgotten within its retention": func(s *script) {
			s.commitRound(0, 1, 2)
			s.endMix(apiv1.MixState_MIX_STATE_CANCELLED)
			advanceClock()
			s.recorders[1].ObserveUnknownMix(s.spec.GetNumber(), time.Now(), 60_000)
		},
		"a live mix is forgotten": func(s *script) {
			s.commitRound(0, 1, 2)
			s.recorders[1].ObserveUnknownMix(s.spec.GetNumber(), time.Now(), 60_000)
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireViolation(t, recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, steps), RuleLostDelta)
		})
	}
}

func TestDroppedMemberThatBecomesActiveAgainIsARegression(t *testing.T) {
	for name, observe := range map[string]func(*script){
		"in the same session": (*script).publishStatus,
		"in a later read":     func(s *script) { s.readStatus(2, s.status) },
		"in a later round of an earlier read": func(s *script) {
			s.status.Round++
			s.recorders[2].ObserveMix(s.spec, s.status, time.Now().Add(-time.Minute))
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireViolation(t, recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
				s.status.Members[3].DropReason = "vetoed"
				s.publishStatus()
				s.status.Members[3].DropReason = ""
				observe(s)
			}), RuleRegression)
		})
	}
}

func TestFinalStatusesThatDisagreeOnAMemberAreAFork(t *testing.T) {
	for name, editStatus := range map[string]func(*apiv1.MixStatus){
		"drop":         func(status *apiv1.MixStatus) { status.Members[1].DropReason = "vetoed" },
		"row count":    func(status *apiv1.MixStatus) { status.Members[1].RowCount = 0 },
		"member count": func(status *apiv1.MixStatus) { status.Members = status.GetMembers()[:3] },
	} {
		t.Run(name, func(t *testing.T) {
			requireViolation(t, recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
				s.commitPlan()
				s.commitRound(3)
				s.endMix(apiv1.MixState_MIX_STATE_COMPLETE)
				editStatus(s.status)
				s.readStatus(2, s.status)
			}), RuleFork)
		})
	}
}

func TestRowThatIsAbsentAfterTheEndNeedsAReportedDeparture(t *testing.T) {
	for name, observe := range map[string]func(s *script, erasedMembers []uint32){
		"version": func(s *script, erasedMembers []uint32) {
			s.recorders[0].ObserveVersion(s.spec.GetNumber(), &apiv1.Version{Receipt: s.versions[3].GetReceipt(), ErasedMembers: erasedMembers})
		},
		"checkpoint": func(s *script, erasedMembers []uint32) {
			checkpoint := s.weights.EncodeCheckpoint()
			checkpoint.Rows, checkpoint.ErasedMembers = checkpoint.GetRows()[:3], erasedMembers
			s.recorders[0].ObserveCheckpoint(s.spec.GetNumber(), checkpoint)
		},
	} {
		t.Run(name, func(t *testing.T) {
			recordAbsence := func(erasedMembers ...uint32) string {
				return recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
					s.featureLevel = 3
					s.startMix(10, apiv1.MaxBudgetBytes)
					averager := s.layout.NewAverager(apiv1.MaxBudgetBytes)
					for range 2 {
						s.acceptDeltas(0, 1, 2)
						version := s.buildVersion(0, 1, 2)
						var err error
						version.Update, version.Receipt.NormLimit, err = averager.AverageRound([][]byte{s.accepted[0], s.accepted[1], s.accepted[2]})
						require.NoError(t, err)
						s.publishVersion(s.hashVersion(version))
					}
					s.commitPlan()
					s.commitRound(3)
					s.endMix(apiv1.MixState_MIX_STATE_COMPLETE)
					observe(s, erasedMembers)
				})
			}
			require.Empty(t, checkHistory(t, recordAbsence(3)).Violations)
			requireViolation(t, recordAbsence(), RuleMissingRow)
			requireViolation(t, recordAbsence(2), RuleMissingRow)
		})
	}
}

func TestSmallUpdatePassesOnlyIfAFinerOneCannotFit(t *testing.T) {
	const trunkSize, budgetBytes = 80_000, 4000
	for updateBudgetBytes, isCorrect := range map[int]bool{budgetBytes: true, apiv1.MaxBudgetBytes: false} {
		result := checkHistory(t, recordHistory(t, trunkSize, uint32(updateBudgetBytes), func(s *script) {
			s.featureLevel = 2
			s.startMix(10, uint32(updateBudgetBytes))
			s.status.Members[2].DropReason, s.status.Members[3].DropReason = "left", "left"
			// Each member sends the signs of 5% of the weights, so all levels of the mean vanish at about the same step.
			var payloads [][]byte
			for index := range 2 {
				trained := s.weights.GetShared()
				for _, position := range s.random.Perm(trunkSize)[:trunkSize/20] {
					trained[position] += 0.01 * float32(2*s.random.IntN(2)-1)
				}
				payload, err := s.layout.EncodeDelta(0, s.weights.GetShared(), trained, budgetBytes)
				require.NoError(s.t, err)
				s.accepted[index], payloads = payload, append(payloads, payload)
				s.sendDelta(index, s.getHeader(), payload, 0)
			}
			version := s.buildVersion(0, 1)
			var err error
			version.Update, version.Receipt.NormLimit, err = s.layout.NewAverager(budgetBytes).AverageRound(payloads)
			require.NoError(s.t, err)
			require.Less(s.t, len(version.GetUpdate()), budgetBytes/16)
			s.publishVersion(s.hashVersion(version))
		}))
		require.Equal(t, isCorrect, len(result.Violations) == 0, "%v", result.Violations)
	}
}

func TestClockThatIsSetBackDoesNotReorderASource(t *testing.T) {
	path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, runValidMix)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	lines, isSetBack := slices.Collect(strings.Lines(string(data))), false
	for index, line := range lines {
		var record history.Record
		require.NoError(t, json.Unmarshal([]byte(line), &record))
		if isSetBack = isSetBack || record.Studio == "studio-1" && record.Version == 2; isSetBack && record.Studio == "studio-1" {
			record.TimeNs -= 2e9
			encoded, err := json.Marshal(record)
			require.NoError(t, err)
			lines[index] = string(encoded) + "\n"
		}
	}
	require.True(t, isSetBack)
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "")), 0o600))
	result, err := Checker{ClockTolerance: time.Minute}.CheckFile(t.Context(), path)
	require.NoError(t, err)
	require.Empty(t, result.Violations)
}

func TestMixThatAListOmitsWithinItsRetentionIsLost(t *testing.T) {
	for name, test := range map[string]struct {
		afterMix, retentionMs uint64
		listedMixes           []uint64
		isLost                bool
	}{
		"the list is empty":           {retentionMs: 60_000, isLost: true},
		"the page has a later mix":    {retentionMs: 60_000, afterMix: 7, listedMixes: []uint64{8, 10}, isLost: true},
		"the page has the mix":        {retentionMs: 60_000, listedMixes: []uint64{9, 10}},
		"the page ends before it":     {retentionMs: 60_000, listedMixes: []uint64{8}},
		"the page begins after it":    {retentionMs: 60_000, afterMix: 9},
		"the mix may have expired":    {retentionMs: 1000},
		"the node names no retention": {},
	} {
		t.Run(name, func(t *testing.T) {
			path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
				runValidMix(s)
				time.Sleep(time.Second)
				s.restartStudio(1)
				s.recorders[1].ObserveMixList(test.afterMix, test.listedMixes, time.Now(), test.retentionMs)
				s.recorders[nonMemberIndex].ObserveMixList(0, nil, time.Now(), 60_000)
			})
			if test.isLost {
				requireViolation(t, path, RuleLostDelta)
			} else {
				require.Empty(t, checkHistory(t, path).Violations)
			}
		})
	}
}
