package migrate

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/decisions"
	"github.com/sketchmix/sketchmix/internal/studio/mixes"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
	"github.com/sketchmix/sketchmix/internal/studio/store"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

func TestApprovalIsImportedOnlyWithEvidence(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		member               *apiv1.MemberStatus
		disclosure           apiv1.Disclosure
		hasEvent, isApproved bool
		pinnedKey, otherKey  string
	}{
		"answered request":               {hasEvent: true, pinnedKey: "key", otherKey: "key", isApproved: true},
		"delivered delta":                {member: &apiv1.MemberStatus{ContributionCount: 1}, disclosure: apiv1.Disclosure_DISCLOSURE_DELTAS, isApproved: true},
		"open request":                   {member: &apiv1.MemberStatus{NeedsApproval: true}, hasEvent: true},
		"paused for an approval":         {member: &apiv1.MemberStatus{PauseReason: mixes.ReasonNotApproved}, hasEvent: true},
		"mix from before the consent":    {},
		"delta that only a node reports": {member: &apiv1.MemberStatus{ContributionCount: 1}},
		"event of a changed key":         {hasEvent: true, pinnedKey: "earlier"},
		"key that was pinned since":      {hasEvent: true, pinnedKey: "key", otherKey: "earlier"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			database, err := store.Open(vfs.Default, store.GetDirectory(t.TempDir()), store.JoinOwner("b", "1"), slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			defer database.Close()
			putMix := func(number uint64, key string) *apiv1.MixSpec {
				spec := &apiv1.MixSpec{Number: number, GenesisHash: []byte{byte(number)}, Request: &apiv1.MixRequest{
					HeadKey: []byte(key), Cohort: []*apiv1.Share{{Studio: "a"}, {Studio: "b"}},
				}}
				status := &apiv1.MixStatus{Members: []*apiv1.MemberStatus{{}, test.member}}
				require.NoError(t, database.PutMix(&storepb.MixRecord{Mix: &apiv1.Mix{Spec: spec, Status: status}, Disclosure: test.disclosure}))
				return spec
			}
			putMix(1, test.otherKey)
			spec, tables := putMix(2, "key"), records.NewInMemory()
			if test.hasEvent {
				require.NoError(t, database.PutEvent(&storepb.Event{Event: &apiv1.StudioEvent{Sequence: 1, Kind: mixes.EventApprovalRequested, Mix: 2}}))
			}
			require.NoError(t, tables.Update(func(batch *records.Batch) error {
				return putDecision(batch, &policypb.Record{
					Kind: policypb.Kind_KIND_BASELINE, Pins: []*policypb.KeyPin{{Studio: "a", Key: []byte(test.pinnedKey)}},
					Sharing: []*apiv1.StyleSharing{{Sharing: &apiv1.Sharing{IsSharedWithAll: true, RequiresApproval: true}}},
				})
			}))
			require.NoError(t, ImportApprovals(tables, database))
			later := putMix(3, "key")
			require.NoError(t, ImportApprovals(tables, database))
			log, err := decisions.Open(decisions.Config{Studio: "b", Store: tables})
			require.NoError(t, err)
			require.Equal(t, !test.isApproved, log.GetPolicy().DecideMix(spec).IsApprovalPending)
			require.True(t, log.GetPolicy().DecideMix(later).IsApprovalPending)
		})
	}
}
