package checker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// depositFaults are those of a coordinator in a mix of deposits.
type depositFaults struct {
	omitsDeposit, usesOtherStyle, usesWithdrawn, usesWithdrawnParent, deliversWithdrawn, averagesFewer bool
	isForOtherMix                                                                                      bool
	grantedMix                                                                                         uint64
	// listedCounts are the lengths of the lists that replace one with the whole cohort before the mix.
	listedCounts [2]int
	// wasSharedWithAll makes the first of those lists replace the consent for all.
	wasSharedWithAll bool
	recipientIndex   int
}

// runDepositMix returns the digest of the deposit that it delivers.
func (s *script) runDepositMix(faults depositFaults) []byte {
	var deltas [][]byte
	receipt := &apiv1.Receipt{Round: 1, Version: 1}
	for index := range cohortSize {
		delta := s.generateDelta()
		header, payload := &apiv1.DepositHeader{Model: "test", DeltaBytes: uint32(len(delta))}, slices.Concat(delta, []byte("head"))
		if header.ParentStyles = []string{"parent"}; faults.usesOtherStyle {
			header.Style = "other"
		}
		if faults.isForOtherMix {
			header.Mix = 9
			s.recorders[index].ObserveGrant(model.Digest(payload), []uint64{faults.grantedMix})
		}
		if s.sendDelta(index, &apiv1.DeltaHeader{Deposit: header}, payload, 0); !faults.omitsDeposit || index < cohortSize-1 {
			receipt.Contributions = append(receipt.Contributions, &apiv1.Contribution{MemberIndex: uint32(index), Digest: model.Digest(payload)})
			deltas = append(deltas, delta)
		}
	}
	commitSharingWithAll := func(isWithdrawal bool) {
		advanceClock()
		s.recorders[1].ObserveCommit(&apiv1.Sharing{IsSharedWithAll: true}, &apiv1.Sharing{IsSharedWithAll: !isWithdrawal}, nil, time.Now())
		advanceClock()
	}
	if faults.usesWithdrawnParent {
		advanceClock()
		s.recorders[1].ObserveCommit(&apiv1.Sharing{}, &apiv1.Sharing{}, []string{"parent"}, time.Now())
	}
	commitSharing := func(bool) {}
	if faults.listedCounts[0] == 0 {
		commitSharing = commitSharingWithAll
	}
	var cohort []string
	for index := range cohortSize {
		cohort = append(cohort, fmt.Sprint("studio-", index))
	}
	previous := &apiv1.Sharing{Studios: append([]string{"other"}, cohort...)}
	if faults.wasSharedWithAll {
		previous = &apiv1.Sharing{IsSharedWithAll: true}
	}
	for _, count := range faults.listedCounts {
		if next := (&apiv1.Sharing{Studios: cohort[:count]}); count > 0 {
			advanceClock()
			s.recorders[1].ObserveCommit(previous, next, nil, time.Now())
			previous = next
			advanceClock()
		}
	}
	commitSharing(faults.usesWithdrawn)
	s.usesDeposits, s.headKey = true, []byte("key")
	s.startMix(10, apiv1.MaxBudgetBytes)
	if faults.averagesFewer {
		deltas = deltas[1:]
	}
	update, err := s.layout.AverageDeltas(0, deltas, apiv1.MaxBudgetBytes)
	require.NoError(s.t, err)
	s.recorders[0].ObserveVersion(10, s.hashVersion(&apiv1.Version{Receipt: receipt, Update: update}))
	commitSharing(faults.deliversWithdrawn)
	s.recorders[faults.recipientIndex].ObserveDeposit(
		&apiv1.GetDepositRequest{Mix: 10, MemberIndex: 1}, receipt.GetContributions()[1].GetDigest(), time.Now())
	return receipt.GetContributions()[1].GetDigest()
}

func TestFaultsInAMixOfDepositsAreFound(t *testing.T) {
	for faults, expectedRule := range map[depositFaults]Rule{
		{}: "", {omitsDeposit: true}: RuleBelowQuorum, {usesOtherStyle: true}: RuleForeignDelta, {averagesFewer: true}: RuleWrongWeights,
		{isForOtherMix: true, grantedMix: 10}: "", {isForOtherMix: true, grantedMix: 11}: RuleForeignDelta,
		{listedCounts: [2]int{cohortSize}}: "", {listedCounts: [2]int{1, cohortSize}}: "", {listedCounts: [2]int{cohortSize, 1}}: RuleDisclosure,
		{wasSharedWithAll: true, listedCounts: [2]int{cohortSize}}:                                          RuleDisclosure,
		{wasSharedWithAll: true, listedCounts: [2]int{cohortSize}, isForOtherMix: true, grantedMix: 10}:     "",
		{wasSharedWithAll: true, listedCounts: [2]int{cohortSize - 1}, isForOtherMix: true, grantedMix: 10}: RuleDisclosure,
		{usesWithdrawnParent: true}: RuleDisclosure,
		{usesWithdrawn: true}:       RuleDisclosure, {deliversWithdrawn: true}: RuleDisclosure, {recipientIndex: 2}: RuleDisclosure,
	} {
		path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) { s.runDepositMix(faults) })
		if expectedRule == "" {
			require.Empty(t, checkHistory(t, path).Violations)
		} else {
			requireViolation(t, path, expectedRule)
		}
	}
}

func TestOnlyANamedReplacementMayBeDelivered(t *testing.T) {
	payload := []byte("replacement")
	digest, original := model.Digest(payload), &apiv1.ReplacedDeposit{StyleRevision: 2}
	for name, test := range map[string]struct {
		style     string
		digest    []byte
		replaced  []*apiv1.ReplacedDeposit
		isAllowed bool
	}{
		"latest":         {"", digest, []*apiv1.ReplacedDeposit{original}, true},
		"earlier":        {"", []byte("later"), []*apiv1.ReplacedDeposit{original, {StyleRevision: 2}}, true},
		"none":           {"", nil, nil, false},
		"other digest":   {"", []byte("other"), []*apiv1.ReplacedDeposit{original}, false},
		"other revision": {"", []byte("later"), []*apiv1.ReplacedDeposit{original, {StyleRevision: 3}}, false},
		"other style":    {"other", digest, []*apiv1.ReplacedDeposit{original}, false},
	} {
		t.Run(name, func(t *testing.T) {
			path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
				s.runDepositMix(depositFaults{})
				s.sendDelta(1, &apiv1.DeltaHeader{StyleRevision: 2, Deposit: &apiv1.DepositHeader{Model: "test", Style: test.style}}, payload, 0)
				s.recorders[0].ObserveDeposit(&apiv1.GetDepositRequest{Mix: 10, MemberIndex: 1}, digest, time.Now())
				advanceClock()
				s.status.Version, s.status.HasFinishedRounds = 1, true
				s.status.Members[1].ReplacementDigest, s.status.Members[1].ReplacedDeposits = test.digest, test.replaced
				s.recorders[0].ObserveMix(s.spec, s.status, time.Now())
			})
			if test.isAllowed {
				require.Empty(t, checkHistory(t, path).Violations)
			} else {
				requireViolation(t, path, RuleDisclosure)
			}
		})
	}
}

func TestEachUnnamedDepositNeedsAnOmittedReplacement(t *testing.T) {
	for omittedCount, isAllowed := range []bool{false, false, true} {
		path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
			s.runDepositMix(depositFaults{})
			for _, payload := range [][]byte{[]byte("first"), []byte("second")} {
				s.sendDelta(1, &apiv1.DeltaHeader{StyleRevision: 2, Deposit: &apiv1.DepositHeader{Model: "test"}}, payload, 0)
				for range 2 {
					s.recorders[0].ObserveDeposit(&apiv1.GetDepositRequest{Mix: 10, MemberIndex: 1}, model.Digest(payload), time.Now())
				}
			}
			advanceClock()
			s.status.Version, s.status.HasFinishedRounds, s.status.Members[1].OmittedReplacementCount = 1, true, uint32(omittedCount)
			s.recorders[0].ObserveMix(s.spec, s.status, time.Now())
		})
		if isAllowed {
			require.Empty(t, checkHistory(t, path).Violations)
		} else {
			requireViolation(t, path, RuleDisclosure)
		}
	}
}

func TestOnlyAShorterListThatKeepsTheCohortAllowsADelivery(t *testing.T) {
	for name, test := range map[string]struct {
		keptCount                                    int
		requiresApproval, hasTerms, withdrawsDeposit bool
		isAllowed                                    bool
	}{
		"whole cohort":      {keptCount: cohortSize, isAllowed: true},
		"without a partner": {keptCount: cohortSize - 1},
		"approval":          {keptCount: cohortSize, requiresApproval: true},
		"terms":             {keptCount: cohortSize, hasTerms: true},
		"deleted pair":      {keptCount: cohortSize, withdrawsDeposit: true},
	} {
		t.Run(name, func(t *testing.T) {
			path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
				digest := s.runDepositMix(depositFaults{})
				narrowed := &apiv1.Sharing{RequiresApproval: test.requiresApproval}
				for _, share := range s.spec.GetRequest().GetCohort()[:test.keptCount] {
					narrowed.Studios = append(narrowed.Studios, share.GetStudio())
				}
				if test.hasTerms {
					narrowed.Terms = &apiv1.Terms{ForbidsExport: true}
				}
				var withdrawnStyles []string
				if test.withdrawsDeposit {
					withdrawnStyles = []string{""}
				}
				advanceClock()
				s.recorders[1].ObserveCommit(&apiv1.Sharing{IsSharedWithAll: true}, narrowed, withdrawnStyles, time.Now())
				advanceClock()
				s.recorders[0].ObserveDeposit(&apiv1.GetDepositRequest{Mix: 10, MemberIndex: 1}, digest, time.Now())
			})
			if test.isAllowed {
				require.Empty(t, checkHistory(t, path).Violations)
			} else {
				requireViolation(t, path, RuleDisclosure)
			}
		})
	}
}
