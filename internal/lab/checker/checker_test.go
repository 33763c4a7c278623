package checker

import (
	"bytes"
	"go/build"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	testTrunkSize = 300
	// largeTrunkSize makes a delta larger than apiv1.MaxInlineBytes.
	largeTrunkSize = 230_000
)

// recordHistory runs steps on a new mix and returns the path of the merged history, in a directory of t.
func recordHistory(t *testing.T, trunkSize, budgetBytes uint32, steps func(*script)) string {
	path := filepath.Join(t.TempDir(), "output")
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t, newTestModel(t, trunkSize), budgetBytes)
		steps(s)
		require.NoError(t, os.Rename(filepath.Dir(s.mergeHistory()), path))
	})
	return filepath.Join(path, "history.jsonl")
}

func checkHistory(t *testing.T, path string) *Result {
	result, err := CheckFile(t.Context(), path)
	require.NoError(t, err)
	return result
}

// runValidMix has every irregularity that the promises allow.
func runValidMix(s *script) {
	s.acceptDeltas(0) // The round is refused.
	s.openRound()
	s.acceptDeltas(0, 1, 2)
	header, payload := s.getHeader(), s.accepted[1]
	s.sendDelta(1, header, s.generateDelta(), apiv1.RefusalCode_REFUSAL_CODE_CONFLICT)
	s.sendDelta(nonMemberIndex, header, payload, apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN)
	s.readStatus(1, s.status)
	slowStatus, slowStart := s.copyStatus(), time.Now()
	s.publishVersion(s.hashVersion(s.buildVersion(0, 1, 2)))
	s.recorders[1].ObserveMix(s.spec, slowStatus, slowStart) // A concurrent read returns late.
	s.sendDelta(1, header, payload, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED)
	s.sendDelta(1, header, payload, 0)
	s.sendDelta(1, &apiv1.DeltaHeader{Mix: header.GetMix(), Round: header.GetRound(), Phase: 1}, payload, 0)
	s.sendDelta(3, header, s.generateDelta(), apiv1.RefusalCode_REFUSAL_CODE_ROUND_CLOSED)
	s.commitPlan()
	s.restartStudio(2) // It has lost its state, and downloads the chain again.
	s.recorders[2].ObserveVersion(s.spec.GetNumber(), s.versions[0])
	s.recorders[2].ObserveDelivery(s.spec.GetNumber(), s.versions[len(s.versions)-1].GetReceipt())
	s.commitRound(3) // catch-up
	s.recorders[0].ObserveCheckpoint(s.spec.GetNumber(), s.weights.EncodeCheckpoint())
	s.endMix(apiv1.MixState_MIX_STATE_COMPLETE)
}

func TestValidHistoryPasses(t *testing.T) {
	// The second budget forces coarser updates.
	for _, budgetBytes := range []uint32{apiv1.MaxBudgetBytes, 80} {
		result := checkHistory(t, recordHistory(t, testTrunkSize, budgetBytes, runValidMix))
		require.Empty(t, result.Violations)
		require.Equal(t, 4, result.RecomputedVersionCount)
		require.Zero(t, result.UnobservedVersionCount)
		require.Equal(t, 11, result.AcceptedUploadCount)
		require.Equal(t, slices.Repeat([]time.Duration{time.Millisecond}, 11), result.AckLatencies)
		require.Len(t, result.AcceptedBytesByStudio, cohortSize)
		require.InDelta(t, 60, result.MaxUploadBytes, 15)
	}
}

func TestDropsAndCancellationPass(t *testing.T) {
	require.Empty(t, checkHistory(t, recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
		s.status.Members[3].DropReason = "withdrew"
		s.commitRound(0, 1) // a majority of the 3 active members
		s.commitPlan()
		s.endMix(apiv1.MixState_MIX_STATE_PARTIAL)
		s.startMix(10, apiv1.MaxBudgetBytes)
		s.acceptDeltas(0, 1, 2)
		s.endMix(apiv1.MixState_MIX_STATE_CANCELLED)
	})).Violations)
}

func TestConcurrentProcessesOfOneStudioAreNotOrdered(t *testing.T) {
	require.Empty(t, checkHistory(t, recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
		path := filepath.Join(s.directory, "clone.jsonl")
		clone, err := history.OpenRecorder(path, "studio-1")
		require.NoError(s.t, err)
		s.commitPlan()
		clone.ObserveDelivery(s.spec.GetNumber(), s.versions[0].GetReceipt())
		s.paths, s.recorders = append(s.paths, path), append(s.recorders, clone)
	})).Violations)
}

// seededFault is a faulty coordinator, and the one rule that must report it.
type seededFault struct {
	rule  Rule
	steps func(*script)
}

// alterVersion returns the steps of a round of members 0 to 2 whose version is changed before it is hashed.
func alterVersion(alter func(*script, *apiv1.Version)) func(*script) {
	return func(s *script) {
		s.acceptDeltas(0, 1, 2)
		version := s.buildVersion(0, 1, 2)
		alter(s, version)
		s.publishVersion(s.hashVersion(version))
	}
}

var seededFaults = map[string]seededFault{
	"acknowledged delta is not in the version": {RuleLostDelta, func(s *script) {
		s.acceptDeltas(3)
		s.commitRound(0, 1, 2)
	}},
	"round with a quorum is refused": {RuleLostDelta, func(s *script) {
		s.acceptDeltas(0, 1, 2)
		s.openRound()
	}},
	"failover forgets an acknowledged delta": {RuleLostDelta, func(s *script) {
		before := s.copyStatus()
		s.acceptDeltas(1)
		s.readStatus(1, before)
	}},
	"late delta is acknowledged": {RuleLostDelta, func(s *script) {
		header := s.getHeader()
		s.commitRound(0, 1, 2)
		s.sendDelta(3, header, s.generateDelta(), 0)
	}},
	"replay is refused after the round closed": {RuleChangedAnswer, func(s *script) {
		s.acceptDeltas(0, 1, 2)
		header, payload := s.getHeader(), s.accepted[0]
		s.publishVersion(s.hashVersion(s.buildVersion(0, 1, 2)))
		s.sendDelta(0, header, payload, apiv1.RefusalCode_REFUSAL_CODE_ROUND_CLOSED)
	}},
	"replay conflicts with itself": {RuleChangedAnswer, func(s *script) {
		s.acceptDeltas(0)
		s.sendDelta(0, s.getHeader(), s.accepted[0], apiv1.RefusalCode_REFUSAL_CODE_CONFLICT)
	}},
	"refused delta is committed": {RuleChangedAnswer, func(s *script) {
		s.acceptDeltas(0, 1)
		s.accepted[2] = s.generateDelta()
		s.sendDelta(2, s.getHeader(), s.accepted[2], apiv1.RefusalCode_REFUSAL_CODE_ROUND_CLOSED)
		s.publishVersion(s.hashVersion(s.buildVersion(0, 1, 2)))
	}},
	"two deltas of one studio are acknowledged": {RuleDuplicateDelta, func(s *script) { s.acceptDeltas(1, 1) }},
	"delta is listed twice": {RuleDuplicateDelta, func(s *script) {
		s.acceptDeltas(0, 1, 2)
		s.publishVersion(s.hashVersion(s.buildVersion(0, 1, 1, 2)))
	}},
	"delta is averaged twice": {RuleWrongWeights, alterVersion(func(s *script, version *apiv1.Version) {
		version.Update = s.averageDeltas(0, 1, 1, 2)
	})},
	"delta is not averaged": {RuleWrongWeights, alterVersion(func(s *script, version *apiv1.Version) {
		version.Update = s.averageDeltas(0, 1, 1)
	})},
	"update is needlessly coarse": {RuleWrongWeights, alterVersion(func(s *script, version *apiv1.Version) {
		version.Update, _ = s.layout.AverageDeltas(0, [][]byte{s.accepted[0], s.accepted[1], s.accepted[2]}, 30)
	})},
	"last sign of the update is flipped": {RuleWrongWeights, alterVersion(func(_ *script, version *apiv1.Version) {
		version.Update[len(version.Update)-1] ^= 1
	})},
	"round number is reused": {RuleBrokenChain, func(s *script) {
		s.commitRound(0, 1, 2)
		receipt := &apiv1.Receipt{Version: 3, Round: 2, Phase: 1}
		s.recorders[0].ObserveVersion(s.spec.GetNumber(), &apiv1.Version{Receipt: receipt})
	}},
	"non-member's delta is acknowledged": {RuleForeignDelta, func(s *script) {
		s.sendDelta(nonMemberIndex, s.getHeader(), s.generateDelta(), 0)
	}},
	"delta of a refused round is committed": {RuleForeignDelta, func(s *script) {
		s.acceptDeltas(0)
		outdated := s.accepted[0]
		s.openRound()
		s.acceptDeltas(1, 2)
		s.accepted[0] = outdated
		s.publishVersion(s.hashVersion(s.buildVersion(0, 1, 2)))
	}},
	"contribution has no member": {RuleForeignDelta, alterVersion(func(_ *script, version *apiv1.Version) {
		version.Receipt.Contributions = append(version.Receipt.Contributions, &apiv1.Contribution{MemberIndex: cohortSize})
	})},
	"hash does not chain": {RuleBrokenChain, func(s *script) {
		s.acceptDeltas(0, 1, 2)
		version := s.hashVersion(s.buildVersion(0, 1, 2))
		version.Receipt.Hash[0]++
		s.publishVersion(version)
	}},
	"rolled-back node commits a version again": {RuleFork, func(s *script) {
		s.acceptDeltas(0, 1, 2, 3)
		other := s.hashVersion(s.buildVersion(0, 1, 2))
		s.publishVersion(s.hashVersion(s.buildVersion(0, 1, 2, 3)))
		s.recorders[1].ObserveVersion(s.spec.GetNumber(), other)
	}},
	"cancelled mix commits": {RuleFork, func(s *script) {
		s.endMix(apiv1.MixState_MIX_STATE_CANCELLED)
		s.commitRound(0, 1, 2)
	}},
	"session goes backwards": {RuleRegression, func(s *script) {
		before := s.copyStatus()
		s.commitRound(0, 1, 2)
		s.recorders[1].ObserveMix(s.spec, before, s.sessionStart)
	}},
	"application gets an older version": {RuleRegression, func(s *script) {
		s.commitPlan()
		s.recorders[1].ObserveDelivery(s.spec.GetNumber(), s.versions[0].GetReceipt())
	}},
	"application gets an older version after a restart": {RuleRegression, func(s *script) {
		s.commitPlan()
		s.restartStudio(1)
		s.recorders[1].ObserveDelivery(s.spec.GetNumber(), s.versions[1].GetReceipt())
	}},
	"read after a restart is stale": {RuleStaleRead, readStaleStatus},
	"commit is below the quorum":    {RuleBelowQuorum, func(s *script) { s.commitRound(0, 1) }},
	"delta at the budget is acknowledged": {RuleOverBudget, func(s *script) {
		s.sendDelta(0, s.getHeader(), make([]byte, apiv1.MaxBudgetBytes), 0)
	}},
	"member receives every row": {RuleDisclosure, func(s *script) {
		s.commitPlan()
		s.recorders[1].ObserveVersion(s.spec.GetNumber(), s.versions[2])
	}},
	"non-member reads the mix": {RuleDisclosure, func(s *script) { s.readStatus(nonMemberIndex, s.status) }},
	"requester lacks a row": {RuleMissingRow, func(s *script) {
		s.commitPlan()
		s.recorders[0].ObserveVersion(s.spec.GetNumber(),
			&apiv1.Version{Receipt: s.versions[2].GetReceipt(), Rows: s.versions[2].GetRows()[1:]})
	}},
	"mix is complete without a row": {RuleMissingRow, func(s *script) {
		s.commitPlan()
		s.status.Members[3].RowCount = 1
		s.endMix(apiv1.MixState_MIX_STATE_COMPLETE)
	}},
	"checkpoint lacks an update": {RuleWrongWeights, func(s *script) {
		s.commitRound(0, 1, 2)
		checkpoint := s.weights.EncodeCheckpoint()
		s.commitRound(0, 1, 2)
		checkpoint.Receipt = s.versions[1].GetReceipt()
		s.recorders[0].ObserveCheckpoint(s.spec.GetNumber(), checkpoint)
	}},
	"checkpoint swaps two rows": {RuleWrongWeights, func(s *script) {
		s.commitPlan()
		checkpoint := s.weights.EncodeCheckpoint()
		checkpoint.Rows[0].MemberIndex, checkpoint.Rows[1].MemberIndex = 1, 0
		s.recorders[0].ObserveCheckpoint(s.spec.GetNumber(), checkpoint)
	}},
}

func readStaleStatus(s *script) {
	before := s.copyStatus()
	s.commitRound(0, 1, 2)
	s.restartStudio(3)
	s.readStatus(3, before)
}

func requireViolation(t *testing.T, path string, rule Rule) {
	violations := checkHistory(t, path).Violations
	require.NotEmpty(t, violations)
	require.Equal(t, rule, violations[0].Rule, "%v", violations)
	require.NotEmpty(t, violations[0].Events)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	lines := strings.Split(string(data), "\n")
	for _, offending := range violations[0].Events {
		require.NotEmpty(t, offending.Record)
		require.True(t, strings.HasPrefix(lines[offending.Line-1], offending.Record), "line %d", offending.Line)
	}
}

func TestEachSeededFaultIsReportedWithItsEvents(t *testing.T) {
	for name, fault := range seededFaults {
		t.Run(name, func(t *testing.T) {
			requireViolation(t, recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, fault.steps), fault.rule)
		})
	}
}

func TestLargeBodyMayNotFollowItsAcknowledgement(t *testing.T) {
	requireViolation(t, recordHistory(t, largeTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
		s.acceptDeltas(0)
		s.sendDelta(0, s.getHeader(), s.accepted[0], 0)
	}), RuleResentBody)

	require.Empty(t, checkHistory(t, recordHistory(t, largeTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
		payload := s.generateDelta()
		s.recorders[0].ObserveUploadStart(s.getHeader(), payload) // A second connection, whose upload is slow.
		s.sendDelta(0, s.getHeader(), payload, 0)
		advanceClock()
		s.recorders[0].ObserveUploadSent(s.getHeader(), model.Digest(payload))
	})).Violations)
}

func TestClockToleranceAllowsOnlySmallerDifferences(t *testing.T) {
	path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, readStaleStatus)
	for tolerance, expectedCount := range map[time.Duration]int{time.Millisecond: 1, time.Second: 0} {
		result, err := Checker{ClockTolerance: tolerance}.CheckFile(t.Context(), path)
		require.NoError(t, err)
		require.Equal(t, expectedCount, result.ViolationCount)
	}
}

func TestDamagedHistoryIsAnError(t *testing.T) {
	path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, runValidMix)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	lines := slices.Collect(bytes.Lines(data))
	firstEnd := slices.IndexFunc(lines, func(line []byte) bool { return bytes.HasPrefix(line, []byte(`{"kind":"end"`)) })
	for expected, damaged := range map[string][]byte{
		"is empty":                 nil,
		"is truncated":             bytes.Join(lines[:10], nil),
		"is not a valid record":    data[:len(data)-5],
		"a line is missing":        bytes.Join(slices.Concat(lines[:5], lines[6:]), nil),
		"missing or repeated":      bytes.Join(slices.Concat(lines[:6], lines[5:]), nil),
		"before its end record":    bytes.Join(lines[firstEnd+1:], nil),
		"this build reads version": bytes.Replace(data, []byte(`"format_version":4`), []byte(`"format_version":5`), 1),
		"lacks a required field":   bytes.Replace(data, []byte(`"receipt"`), []byte(`"other"`), 1),
		"is not its end record":    bytes.Join(lines[:firstEnd+1], nil),
	} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err := CheckFile(t.Context(), path)
		require.ErrorContains(t, err, expected)
	}
}

func TestMissingPayloadFileIsReported(t *testing.T) {
	path := recordHistory(t, 60_000, apiv1.MaxBudgetBytes, func(s *script) { s.commitRound(0, 1, 2) })
	require.Empty(t, checkHistory(t, path).Violations)
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(path), "payloads")))
	requireViolation(t, path, RuleMissingRecord)
}

func TestCheckerDoesNotImportTheModelPackage(t *testing.T) {
	for _, directory := range []string{".", "../../common/history"} {
		imported, err := build.ImportDir(directory, 0)
		require.NoError(t, err)
		require.NotContains(t, imported.Imports, "github.com/sketchmix/sketchmix/internal/model")
	}
}

// BenchmarkCheckSyntheticMix checks one mix of 12 rounds with four deltas of 390,000 bytes each.
func BenchmarkCheckSyntheticMix(b *testing.B) {
	synthetic, err := loadmodel.NewModel(390_000)
	require.NoError(b, err)
	s := newScript(b, synthetic, apiv1.MaxBudgetBytes)
	for range 12 {
		s.commitRound(0, 1, 2, 3)
	}
	path := s.mergeHistory()
	b.SetBytes(48 * 390_000)
	for b.Loop() {
		result, err := CheckFile(b.Context(), path)
		require.NoError(b, err)
		require.Empty(b, result.Violations)
	}
	entries, err := os.ReadDir(filepath.Join(s.directory, "payloads"))
	require.NoError(b, err)
	var diskBytes int64
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(b, err)
		diskBytes += info.Size()
	}
	b.ReportMetric(float64(diskBytes), "disk-bytes")
}
