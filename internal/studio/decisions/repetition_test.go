package decisions

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// reportWithdrawnStyles connects the home, and returns the styles whose deposits its next report ends.
func (l *Log) reportWithdrawnStyles(t *testing.T) []string {
	withdrawn := l.GetPolicy().BuildReport().GetWithdrawnStyles()
	require.NoError(t, l.connectSession())
	require.True(t, l.GetPolicy().IsConfirmed())
	return withdrawn
}

func TestRepeatedRestrictionEndsNoDeposit(t *testing.T) {
	t.Parallel()
	ctx := context.Background()
	setSharing := func(sharing *apiv1.Sharing) func(*Log) error {
		return func(home *Log) error {
			return home.SetSharing(ctx, SharingCommand{Sharing: sharing, OnlyRestricts: true})
		}
	}
	for name, restrict := range map[string]func(*Log) error{
		"offline use of a style":    func(home *Log) error { return home.SetOfflineUse(ctx, "owner", new(""), false) },
		"offline use of all styles": func(home *Log) error { return home.SetOfflineUse(ctx, "owner", nil, false) },
		"unshared requests":         func(home *Log) error { return home.SetForbidsPrivateRequests(ctx, "owner", true) },
		"hold":                      func(home *Log) error { return home.Restrict(policy.BuildHold(true)) },
		"approval":                  setSharing(&apiv1.Sharing{Studios: []string{"a"}, RequiresApproval: true}),
		"terms":                     setSharing(&apiv1.Sharing{Studios: []string{"a"}, Terms: &apiv1.Terms{ForbidsExport: true}}),
		"private":                   setSharing(&apiv1.Sharing{}),
	} {
		coordinator, home := startSharingHome(t)
		require.NoError(t, restrict(home))
		home.reportWithdrawnStyles(t)
		expected := home.GetPolicy().Point.GetSharing()
		for _, repeating := range []*Log{coordinator.openLog(home.copyRecords()), home} { // The first is as without an agent.
			require.NoError(t, restrict(repeating))
			require.Empty(t, repeating.GetPolicy().BuildReport().GetWithdrawnStyles(), name)
			require.Equal(t, expected.String(), repeating.GetPolicy().BuildReport().GetSharing().String(), name)
		}
	}
}

func TestForbiddingOfflineUseEndsDepositsUnlessThatIsCommitted(t *testing.T) {
	t.Parallel()
	ctx := context.Background()
	for _, style := range []*string{nil, new("")} {
		coordinator, home := startSharingHome(t)
		forbid := func(home *Log) { require.NoError(t, home.SetOfflineUse(ctx, "owner", style, false)) }
		forbid(home)
		forbid(home)
		require.Equal(t, []string{""}, home.reportWithdrawnStyles(t), "the first is not committed yet")

		forbid(home)
		home.holdPair('x')
		require.Equal(t, []string{""}, home.reportWithdrawnStyles(t), "another record of the report withdraws the style")

		stale := coordinator.openLog(home.copyRecords())
		require.NoError(t, home.SetOfflineUse(ctx, "owner", style, true))
		forbid(stale)
		coordinator.deposits = [][]string{{"x"}}
		require.NoError(t, stale.connectSession())
		require.Empty(t, coordinator.deposits, "the home lacks the allowance")

		forbid(home)
		require.Equal(t, []string{""}, home.reportWithdrawnStyles(t), "the home has the allowance")
	}
}
