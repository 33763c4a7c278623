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

// runMixAfterFirstList uploads deposits with header for mix 10, lets member 1 replace `all` by list, and then uses the deposits.
func (s *script) runMixAfterFirstList(header *apiv1.DepositHeader, list *apiv1.Sharing, withdrawnStyles []string) {
	var deltas [][]byte
	receipt := &apiv1.Receipt{Round: 1, Version: 1}
	for index := range cohortSize {
		delta := s.generateDelta()
		sent, payload := header.CloneVT(), slices.Concat(delta, []byte("head"))
		sent.Model, sent.DeltaBytes = "test", uint32(len(delta))
		s.sendDelta(index, &apiv1.DeltaHeader{Deposit: sent}, payload, 0)
		s.recorders[index].ObserveGrant(model.Digest(payload), []uint64{10})
		receipt.Contributions = append(receipt.Contributions, &apiv1.Contribution{MemberIndex: uint32(index), Digest: model.Digest(payload)})
		deltas = append(deltas, delta)
	}
	previous := &apiv1.Sharing{IsSharedWithAll: true, Styles: []*apiv1.StyleSharing{{Style: "parent", Sharing: &apiv1.Sharing{IsSharedWithAll: true}}}}
	advanceClock()
	s.recorders[1].ObserveCommit(previous, list, withdrawnStyles, time.Now())
	advanceClock()
	s.usesDeposits, s.headKey = true, []byte("key")
	s.startMix(10, apiv1.MaxBudgetBytes)
	update, err := s.layout.AverageDeltas(0, deltas, apiv1.MaxBudgetBytes)
	require.NoError(s.t, err)
	s.recorders[0].ObserveVersion(10, s.hashVersion(&apiv1.Version{Receipt: receipt, Update: update}))
	s.recorders[0].ObserveDeposit(&apiv1.GetDepositRequest{Mix: 10, MemberIndex: 1}, receipt.GetContributions()[1].GetDigest(), time.Now())
}

func TestFirstListSparesOnlyAGrantedDepositOfAListedCohort(t *testing.T) {
	var cohort []string
	for index := range cohortSize {
		cohort = append(cohort, fmt.Sprint("studio-", index))
	}
	granted, wholeList := &apiv1.DepositHeader{Mix: 9}, &apiv1.Sharing{Studios: cohort}
	for name, test := range map[string]struct {
		header          *apiv1.DepositHeader
		list            *apiv1.Sharing
		withdrawnStyles []string
		isAllowed       bool
	}{
		"granted":               {header: granted, list: wholeList, isAllowed: true},
		"made for the mix":      {header: &apiv1.DepositHeader{Mix: 10}, list: wholeList, isAllowed: true},
		"standing":              {header: &apiv1.DepositHeader{}, list: wholeList},
		"group key":             {header: &apiv1.DepositHeader{Mix: 9, GroupKeyId: 1}, list: wholeList},
		"private parent":        {header: &apiv1.DepositHeader{Mix: 9, ParentStyles: []string{"parent"}}, list: wholeList},
		"without the requester": {header: granted, list: &apiv1.Sharing{Studios: cohort[1:]}},
		"without a partner":     {header: granted, list: &apiv1.Sharing{Studios: cohort[:cohortSize-1]}},
		"private":               {header: granted, list: &apiv1.Sharing{}},
		"approval":              {header: granted, list: &apiv1.Sharing{Studios: cohort, RequiresApproval: true}},
		"terms":                 {header: granted, list: &apiv1.Sharing{Studios: cohort, Terms: &apiv1.Terms{ForbidsExport: true}}},
		"deleted pair":          {header: granted, list: wholeList, withdrawnStyles: []string{""}},
	} {
		t.Run(name, func(t *testing.T) {
			path := recordHistory(t, testTrunkSize, apiv1.MaxBudgetBytes, func(s *script) {
				s.runMixAfterFirstList(test.header, test.list, test.withdrawnStyles)
			})
			if test.isAllowed {
				require.Empty(t, checkHistory(t, path).Violations)
			} else {
				requireViolation(t, path, RuleDisclosure)
			}
		})
	}
}
