package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func TestVersionOfAMixThatAWithdrawalHasFailedIsRefused(t *testing.T) {
	f := newDepositFixture(t)
	mix := f.createDepositMix("a", "b")
	f.commitDecisions("b", &commitRequest{Sharing: &apiv1.Sharing{}})
	require.Equal(t, apiv1.MixState_MIX_STATE_FAILED, f.getMix(mix).Status.State)
	_, err := f.machine.GetVersion(f.store, "a", mix, 1)
	require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED, apiv1.FindRefusal(err).GetCode())
	_, err = f.machine.GetCheckpoint(f.store, "a", mix)
	require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED, apiv1.FindRefusal(err).GetCode())
}

func TestVersionOfAMixThatContinuesLacksAnEndedDeposit(t *testing.T) {
	f := newDepositFixture(t)
	mix := f.createDepositMix("a", "b", "c")
	f.commitDecisions("c", &commitRequest{Sharing: &apiv1.Sharing{}})
	var violation error
	if average := f.readWeights("a", mix).GetShared()[0]; average > 2.75 {
		violation = fmt.Errorf("the average is %v, expected 2.5 without the delta of c", average)
	}
	knownbug.ExpectFailure(t, "withdrawn-average", violation)
}

func TestLooserTermsEndADepositThatAStricterParentHasShaped(t *testing.T) {
	strict := &apiv1.Terms{MaxSharePercent: 60}
	for name, parentTerms := range map[string]*apiv1.Terms{"only the style": strict, "the parent too": nil} {
		t.Run(name, func(t *testing.T) {
			f := newDepositFixture(t)
			setTerms := func(own, parent *apiv1.Terms) {
				styles := []*apiv1.StyleSharing{{Style: "parent", Sharing: &apiv1.Sharing{IsSharedWithAll: true, Terms: parent}}}
				f.commitDecisions("b", &commitRequest{IsWidening: true, Sharing: &apiv1.Sharing{IsSharedWithAll: true, Terms: own, Styles: styles}})
			}
			setTerms(strict, strict)
			deposit, late := f.newDeposit("b", 5, 0), f.newDeposit("b", 6, 0)
			deposit.GetUpload().Header.Deposit.ParentStyles, late.GetUpload().Header.Deposit.ParentStyles = []string{"parent"}, []string{"parent"}
			f.requireApplied(deposit)
			f.requireApplied(newDepositKeys(deposit, "a"))
			setTerms(nil, parentTerms)
			require.Equal(t, parentTerms == nil, f.getMix(f.createDepositMix("a", "b")).Status.Version == 1)
			require.Equal(t, parentTerms == nil, f.applyCommand(late).Refusal == nil, "an upload that began before the change")
		})
	}
}
