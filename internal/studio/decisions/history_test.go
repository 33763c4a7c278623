package decisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func (l *Log) listSummaries() (summaries []string) {
	for _, decision := range l.GetPolicy().ListDecisions(nil).GetDecisions() {
		summaries = append(summaries, decision.GetSummary())
	}
	return summaries
}

func TestHistoryHasOneRowForEachChangeOfTheSharing(t *testing.T) {
	t.Parallel()
	var consents []*apiv1.Sharing
	for _, terms := range []*apiv1.Terms{nil, {}, {ForbidsExport: true}, {MaxSharePercent: 20}} {
		for _, requiresApproval := range []bool{false, true} {
			for _, studios := range [][]string{nil, {"a"}, {"b"}, {"a", "c"}} {
				consents = append(consents, &apiv1.Sharing{Studios: studios, RequiresApproval: requiresApproval, Terms: terms})
			}
			consents = append(consents, &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: requiresApproval, Terms: terms})
		}
	}
	for _, first := range consents {
		_, home := startSharingHome(t)
		for _, second := range consents {
			for _, stated := range []*apiv1.Sharing{first, second} {
				previous, expected := policy.ComputeTag(home.GetPolicy().Sharing, ""), home.listSummaries()
				require.NoError(t, home.setStyleSharing(t, "", stated))
				home.requireConfirmation(t)
				if sharing := home.GetPolicy().Sharing; policy.ComputeTag(sharing, "") != previous {
					expected = append(expected, describeSharing("", policy.ExtractStyle(sharing, "")))
				}
				require.Equal(t, expected, home.listSummaries())
			}
		}
	}
}

func TestHistoryNamesTheChangeOfWhichOnlyTheRestrictionApplies(t *testing.T) {
	t.Parallel()
	coordinator, home := startSharingHome(t)
	coordinator.delaysRequest = func(request *apiv1.CommitDecisionsRequest) bool { return request.GetSharing().IsSharedWith("b") }
	require.Error(t, home.shareWith("b"))
	require.Contains(t, home.listSummaries(), "set the sharing of the default style to none, as the first step of a change to b")
}

func TestHistoryListsAnOfflineNarrowingOfAMissedWidening(t *testing.T) {
	t.Parallel()
	coordinator, complete := startSharingHome(t)
	require.NoError(t, complete.shareWith())
	stopped := coordinator.openLog(complete.copyRecords())
	require.NoError(t, complete.shareWith("a"))
	require.NoError(t, stopped.shareWith())
	stopped.requireConfirmation(t)
	listed := coordinator.openLog(append(complete.copyRecords(), stopped.copyRecords()...)).GetPolicy().ListDecisions(nil).GetDecisions()
	require.Equal(t, "set the sharing of the default style to none", listed[len(listed)-1].GetSummary())
}
