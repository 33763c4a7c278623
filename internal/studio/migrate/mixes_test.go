package migrate

import (
	"errors"
	"log/slog"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
)

func TestEndLogsBecomeFacts(t *testing.T) {
	for fixture, expected := range map[string][]mixes.MigratedFacts{
		"88e3997/rejoined": {{State: apiv1.MixState_MIX_STATE_CANCELLED}},
		// The drops have no disclosure, so each mix also yields facts under a seed that no mix has.
		"88e3997/removed": {
			{State: apiv1.MixState_MIX_STATE_FAILED, DroppedMembers: 1 << 1}, {DroppedMembers: 1 << 1},
			{State: apiv1.MixState_MIX_STATE_FAILED, DroppedMembers: 2}, {State: apiv1.MixState_MIX_STATE_FAILED, DroppedMembers: 1},
		},
		"88e3997/partial": {{
			State: apiv1.MixState_MIX_STATE_PARTIAL, Disclosure: apiv1.Disclosure_DISCLOSURE_DELTAS, DroppedMembers: 1 << 2, Version: 3,
			ContributionCounts: map[int]uint32{0: 3, 1: 3},
		}},
	} {
		home := t.TempDir()
		require.NoError(t, os.CopyFS(home, os.DirFS("../../lab/compatibility/upgrade/testdata/identity/"+fixture)))
		tables, err := OpenHome(home, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		facts, err := mixes.MigratedFactTable.List(tables)
		require.NoError(t, errors.Join(err, tables.Close()))
		require.ElementsMatch(t, expected, slices.Collect(maps.Values(facts)), fixture)
	}
}
