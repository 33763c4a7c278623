package rosterdelta

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newRoster(studioCount int) *apiv1.Roster {
	roster := &apiv1.Roster{AuditEventCount: 1}
	for index := range studioCount {
		studioID := fmt.Sprintf("studio-%03d", index)
		roster.Studios = append(roster.Studios, &apiv1.Studio{Id: studioID, KeyFingerprint: []byte(studioID)})
		history := roster.GetOrAddHistory(studioID)
		for holderIndex := range studioCount {
			holder := fmt.Sprintf("studio-%03d", holderIndex)
			history.StyleHolders = append(history.StyleHolders, holder)
			history.HeldStyles = append(history.HeldStyles, &apiv1.HeldStyle{Holder: holder, Mix: 1})
		}
	}
	return roster
}

func TestDeltasYieldTheRosterAndHoldOnlyTheChanges(t *testing.T) {
	t.Parallel()
	var index Index
	bases := []*apiv1.Roster{newRoster(60)}
	index.SetRoster(bases[0])
	for _, change := range []func(*apiv1.Roster){
		func(roster *apiv1.Roster) { roster.AuditEventCount++ },
		func(roster *apiv1.Roster) { roster.Studios[3].KeyFingerprint = nil },
		func(roster *apiv1.Roster) { roster.Studios[3].KeyFingerprint = []byte("studio-003") },
		func(roster *apiv1.Roster) { roster.Studios = append([]*apiv1.Studio{{Id: "a"}}, roster.Studios...) },
		func(roster *apiv1.Roster) { roster.GetOrAddHistory("a").StyleHolders = []string{"b"} },
		func(roster *apiv1.Roster) { roster.GetOrAddHistory("a").StyleHolders = []string{"a", "b"} },
		func(roster *apiv1.Roster) { roster.Histories["studio-007"].RemovedKeyFingerprint = []byte{} },
		func(roster *apiv1.Roster) { roster.Histories["studio-007"].RemovedKeyFingerprint = nil },
		func(roster *apiv1.Roster) { roster.Histories["studio-009"].HeldStyles[5].Mix = 2 },
	} {
		roster := proto.CloneOf(bases[len(bases)-1])
		change(roster)
		bases = append(bases, proto.CloneOf(roster))
		index.SetRoster(roster)
		for _, base := range bases {
			delta := index.BuildResponse(ComputeDigest(base))
			require.Less(t, proto.Size(delta), 200)
			require.True(t, proto.Equal(bases[len(bases)-1], ApplyResponse(base, delta)))
		}
	}
}

func TestBaseOfAnotherHistoryYieldsNoWrongRoster(t *testing.T) {
	t.Parallel()
	var index Index
	lost, recovered := newRoster(3), newRoster(2)
	index.SetRoster(lost)
	index.SetRoster(recovered)
	require.Nil(t, ApplyResponse(lost, index.BuildResponse(ComputeDigest(lost))))
	for _, unknownDigest := range [][]byte{nil, {1}, ComputeDigest(newRoster(1))} {
		require.True(t, proto.Equal(recovered, ApplyResponse(lost, index.BuildResponse(unknownDigest))))
	}
}
