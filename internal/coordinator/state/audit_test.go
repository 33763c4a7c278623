package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestEachChangeOfTheConsortiumHasOneAuditEvent(t *testing.T) {
	f := newFixture(t, 1, 1)
	earlierCount := uint64(1 + 2*len(studioIDs))
	for _, command := range []*statepb.Command{
		newInvite("new", "invitation"), newEnroll("new", "invitation", "key"),
		{Studio: "a", Operation: &statepb.Command_RevokeStudio{RevokeStudio: &statepb.RevokeStudio{}}}, newRemove("a"),
		{Studio: "b", Operation: &statepb.Command_RemoveStudio{RemoveStudio: &statepb.RemoveStudio{IsRequestedByStudio: true}}},
		newSettings(&apiv1.Settings{OfflineTimeoutMs: 5000, AbsenceTimeoutMs: 60_000}),
		{Operation: &statepb.Command_StartEpoch{StartEpoch: &statepb.StartEpoch{UnixMs: 7}}},
	} {
		f.requireApplied(command)
		f.requireApplied(command)
		f.reloadMachine()
	}
	f.requireRefused(newRemove("unknown"), apiv1.RefusalCode_REFUSAL_CODE_STUDIO_UNKNOWN)
	events, err := f.machine.ListAuditEvents(f.store, earlierCount, 100)
	require.NoError(t, err)
	var lines []string
	for _, event := range events {
		lines = append(lines,
			fmt.Sprintf("%s|%s|%s", strings.TrimPrefix(event.Action.String(), "AUDIT_ACTION_"), event.Subject, event.KeyFingerprint))
	}
	require.Equal(t,
		[]string{"INVITE|new|", "JOIN|new|key", "REVOKE|a|", "REMOVE|a|", "LEAVE|b|", "UPDATE_SETTINGS||", "RESTORE||"}, lines)
	require.EqualExportedValues(t, &apiv1.Settings{AbsenceTimeoutMs: 60_000}, events[5].Settings)
}
