package state_test

import (
	"errors"
	"fmt"
	"testing"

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
