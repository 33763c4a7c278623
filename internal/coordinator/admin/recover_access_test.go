package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestRecoveryReadsTheEndedAccessesOfEveryHistory(t *testing.T) {
	newRoster := func(restoreUnixMs int64, eventCount uint64, studio, key string, history *apiv1.StudioHistory) *apiv1.Roster {
		return &apiv1.Roster{
			RestoreUnixMs: restoreUnixMs, AuditEventCount: eventCount, Histories: map[string]*apiv1.StudioHistory{studio: history},
			Studios: []*apiv1.Studio{{Id: studio, KeyFingerprint: []byte(key)}},
		}
	}
	keys := [][]byte{[]byte("first"), []byte("second")}
	superseded := newRoster(0, 5, "readmitted", "", &apiv1.StudioHistory{KeyFingerprints: keys})
	lost := newRoster(0, 9, "replaced", "second", &apiv1.StudioHistory{KeyFingerprints: keys})
	latest := newRoster(100, 12, "removed", "", &apiv1.StudioHistory{RemovalUnixMs: 150})
	require.Equal(t, []*apiv1.EndedAccess{
		{Studio: "removed", RemovalUnixMs: 150, RosterAuditEventCount: 12},
		{Studio: "replaced", KeyFingerprints: keys[:1], RosterAuditEventCount: 9},
	}, listEndedAccesses([]*apiv1.Roster{superseded, lost, latest}))
}
