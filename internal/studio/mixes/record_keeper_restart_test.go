package mixes

import (
	"errors"
	"testing"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// A cut-off agent shows the mixes that have ended before its last replication, whose time is zero if it has had none since its start.
func TestKnownBugRestartedAgentAssumesThatEachStoredEndIsReplicated(t *testing.T) {
	restarted := newRecordKeeper(&Config{HasStandby: func() bool { return true }})
	stored := &apiv1.Mix{Spec: &apiv1.MixSpec{Number: 1}, Status: &apiv1.MixStatus{State: apiv1.MixState_MIX_STATE_CANCELLED}}
	var violation error
	if restarted.HasEndedBefore(stored, time.Time{}) {
		violation = errors.New("an end counts as replicated without any record of a replication")
	}
	knownbug.ExpectFailure(t, "unreplicated-end", violation)
}
