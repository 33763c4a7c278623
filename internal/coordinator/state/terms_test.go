package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func (f *fixture) setTerms(studio string, terms *apiv1.Terms) {
	f.commitDecisions(studio, &commitRequest{IsWidening: true, Sharing: &apiv1.Sharing{IsSharedWithAll: true, Terms: terms}})
}

func (f *fixture) newEnforcingMix(cohort ...string) *statepb.Command {
	create := f.newDepositMix(cohort...)
	create.GetCreateMix().EnforcesTerms = true
	return create
}

func TestTermsDecideWhoMayRequestWhichBlend(t *testing.T) {
	f := newDepositFixture(t)
	f.setTerms("b", &apiv1.Terms{MaxSharePercent: 40})
	f.requireRefused(f.newDepositMix("a", "b", "c"), apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED)
	f.requireRefused(f.newEnforcingMix("a", "b"), apiv1.RefusalCode_REFUSAL_CODE_TERMS)
	create := f.newEnforcingMix("a", "b", "c")
	spec := f.requireApplied(create).Mix.Spec
	require.Equal(t, "no export, at most 40% of a sketch", spec.GetTerms(1).Describe())
	require.Nil(t, spec.GetTerms(2))
	require.Equal(t, spec.Number, f.requireApplied(create).Mix.Spec.Number)
	require.Empty(t, f.requireApplied(f.newDepositMix("b", "c")).Mix.Spec.MemberTerms, "terms do not bind their owner")
}

func TestOnlyStricterTermsDropAPartnerFromALiveMix(t *testing.T) {
	f := newDepositFixture(t)
	f.setTerms("b", &apiv1.Terms{MaxSharePercent: 40})
	mix := f.requireApplied(f.newEnforcingMix("a", "b", "c")).Mix.Spec.Number
	f.setTerms("b", &apiv1.Terms{MaxSharePercent: 60})
	require.True(t, f.getMix(mix).Status.Members[1].IsActive())
	f.setTerms("b", &apiv1.Terms{MaxSharePercent: 60, EndsWithWithdrawal: true})
	require.False(t, f.getMix(mix).Status.Members[1].IsActive())
}

func TestShaperWithTermsMustBeInTheReusingMix(t *testing.T) {
	f := newDepositFixture(t)
	earlier := f.createDepositMix("a", "b", "c")
	f.requireApplied(f.newComplete(earlier))
	f.setTerms("c", &apiv1.Terms{ForbidsExport: true})
	f.storeDeposit("c", 4)
	require.Equal(t, []uint64{earlier}, f.listEndedOrigins("a", earlier))
	origin := f.requireApplied(f.newEnforcingMix("a", "b", "c")).Mix.Spec.Number
	f.requireApplied(f.newComplete(origin))
	require.False(t, f.requestReuse(f.createDepositMix("a", "b"), origin))
	require.True(t, f.requestReuse(f.requireApplied(f.newEnforcingMix("a", "b", "c")).Mix.Spec.Number, origin))
}

func TestTermsAreDroppedBelowLevel4(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newSetSharing("b", &apiv1.Sharing{IsSharedWithAll: true, Terms: &apiv1.Terms{MaxSharePercent: 500}}))
	require.Nil(t, f.machine.GetStudio("b").Sharing.Terms)
}
