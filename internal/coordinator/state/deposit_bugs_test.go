package state_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// A requester of release 2f407166 sends no replacement_count.
func TestKnownBugOldRequesterLosesAPartnerBetweenTwoDeposits(t *testing.T) {
	f := newDepositFixture(t)
	mix := f.createDepositMix("a", "b", "c")
	f.commitDecisions("c", &commitRequest{WithdrawnStyles: []string{""}})
	f.applyCommand(f.newComplete(mix))
	var violation error
	if member := f.getStatus(mix).Members[2]; !member.IsActive() {
		violation = fmt.Errorf("a partner that still shares its style was dropped: %s", member.DropReason)
	}
	knownbug.ExpectFailure(t, "old-requester", violation)
}

// A partner of release 2f407166 does not set confirms_refreshes.
func TestKnownBugRefreshWaitsWhileAnOldPartnerAddsPairs(t *testing.T) {
	f := newDepositFixture(t)
	publishRevision := func(revision uint64) {
		profile := &apiv1.StudioProfile{Styles: []*apiv1.StyleProfile{{Revision: revision}}}
		f.requireApplied(&statepb.Command{Studio: "b", Operation: &statepb.Command_SetProfile{SetProfile: profile}})
	}
	publishRevision(4)
	refresh := f.createRefresh()
	publishRevision(5)
	publishRevision(6)
	f.storeDeposit("b", 5)
	var violation error
	if f.getStatus(refresh).Members[1].DepositNeed == needsRevision {
		violation = errors.New("the refresh refuses a deposit of a revision that was published after its request")
	}
	knownbug.ExpectFailure(t, "old-partner", violation)
}

// A requester drops a partner whose deposit is refused and will not be replaced.
func TestKnownBugSeventeenthWithdrawnDepositIsNotReplaced(t *testing.T) {
	const maxReplacementCount = 16
	f := newDepositFixture(t)
	mix := f.createDepositMix("a", "b", "c")
	replaceDeposit := func(revision int) *apiv1.Refusal {
		f.commitDecisions("b", &commitRequest{WithdrawnStyles: []string{""}})
		f.storeDeposit("b", float32(revision))
		f.applyCommand(newDelivery("a", mix, 1)) // Its refusal starts the replacement.
		return f.applyCommand(newDelivery("a", mix, 1)).Refusal
	}
	for index := range maxReplacementCount {
		require.Nil(t, replaceDeposit(10+index))
	}
	var violation error
	if refusal := replaceDeposit(10 + maxReplacementCount); refusal != nil {
		violation = fmt.Errorf("the mix does not get the partner's current deposit: %w", refusal)
	}
	knownbug.ExpectFailure(t, "replacement-limit", violation)
}
