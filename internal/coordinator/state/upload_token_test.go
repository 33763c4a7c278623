package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestOnlyARestrictionOutdatesAnUpload(t *testing.T) {
	all := &apiv1.Sharing{IsSharedWithAll: true}
	for name, test := range map[string]struct {
		request    *commitRequest
		isOutdated bool
	}{
		"added pairs": {&commitRequest{IsWidening: true, Digests: &apiv1.DecisionDigests{Styles: []*apiv1.StyleDigest{{Pairs: []byte("new")}}}}, false},
		"shared style": {&commitRequest{
			IsWidening: true, Sharing: &apiv1.Sharing{IsSharedWithAll: true, Styles: []*apiv1.StyleSharing{{Style: "ink", Sharing: all}}},
		}, false},
		"revoked token":  {&commitRequest{Digests: &apiv1.DecisionDigests{Tokens: []byte("new")}}, false},
		"deleted pair":   {&commitRequest{WithdrawnStyles: []string{""}}, true},
		"shorter list":   {&commitRequest{Sharing: &apiv1.Sharing{Studios: []string{"a"}}}, true},
		"replaced list":  {&commitRequest{IsWidening: true, Sharing: &apiv1.Sharing{Studios: []string{"a"}}}, true},
		"pause":          {&commitRequest{Digests: &apiv1.DecisionDigests{IsPaused: true}}, true},
		"no offline use": {&commitRequest{Digests: &apiv1.DecisionDigests{OnlineOnlyStyles: []string{""}}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDepositFixture(t)
			mix := f.requireApplied(newCreate("live", "a", "b")).Mix.Spec.Number
			deposit, delta, future := f.newDeposit("b", 5, 0), f.newUpload("b", mix, 1), f.newDeposit("b", 6, 0)
			delta.GetUpload().Header.CommitPoint = f.getCommitPoint("b").Token
			f.commitDecisions("b", test.request)
			f.commitDecisions("b", &commitRequest{IsWidening: true, Digests: &apiv1.DecisionDigests{}})
			future.GetUpload().Header.CommitPoint = f.getCommitPoint("b").Token + 2
			f.requireRefused(future, commitPointOutdated)
			if test.isOutdated {
				f.requireRefused(deposit, commitPointOutdated)
				f.requireRefused(delta, commitPointOutdated)
				return
			}
			f.requireApplied(deposit)
			f.requireApplied(newDepositKeys(deposit, "a"))
			require.True(t, f.requireApplied(delta).IsNewDelta)
		})
	}
}
