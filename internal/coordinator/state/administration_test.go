package state_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

func TestConcurrentRevocationListsConflict(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(2))
	newList := func(sequence uint64, signed string) *statepb.Command {
		list := &statepb.RevocationList{Sequence: sequence, SignedList: []byte(signed)}
		return &statepb.Command{Operation: &statepb.Command_SetRevocationList{SetRevocationList: list}}
	}
	f.requireApplied(newList(1, "first"))
	f.requireApplied(newList(1, "first"))
	f.requireRefused(newList(1, "second"), apiv1.RefusalCode_REFUSAL_CODE_CONFLICT)
	f.requireApplied(newList(2, "second"))
}

func TestInvitationThatRacesWithAJoinIsRefused(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(2))
	command := newInvite("a", "late")
	command.GetInvite().ReplacesKey = new(false)
	f.requireRefused(command, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST)
}

func TestRestoreIgnoresARosterThatIsOlderThanTheBackup(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.createMix("a", "b")
	roster, err := proto.Marshal(&apiv1.Roster{Studios: []*apiv1.Studio{{Id: "b", IsRemoved: true}}, AuditEventCount: 1})
	require.NoError(t, err)
	epoch := &statepb.StartEpoch{UnixMs: 1, Roster: roster, RestoreCount: 1}
	for range 2 {
		f.requireApplied(&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: epoch}})
	}
	require.EqualValues(t, 60_001, f.createMix("a", "b"))
}

func TestReplacedClusterNeverReachesTheNumbersOfARestoredOne(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(2))
	backup := maps.Clone(f.store)
	globals := new(statepb.Globals)
	require.NoError(t, proto.Unmarshal(f.store["g"], globals))
	globals.LastMixNumber = 49_998
	var err error
	f.store["g"], err = proto.Marshal(globals)
	require.NoError(t, err)
	f.reloadMachine()
	require.EqualValues(t, 49_999, f.createMix("a", "b"))
	require.EqualValues(t, 5_000_000, f.createMix("a", "b"))
	newerBackup := f.store

	f.store = backup
	f.reloadMachine()
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: &statepb.StartEpoch{RestoreCount: 1}}})
	require.EqualValues(t, 60_001, f.createMix("a", "b"))

	roster, err := f.machine.GetRoster(f.store)
	require.NoError(t, err)
	epoch := &statepb.StartEpoch{RestoreCount: 2}
	epoch.Roster, err = proto.Marshal(roster)
	require.NoError(t, err)
	f.store = newerBackup
	f.reloadMachine()
	f.requireApplied(&statepb.Command{Operation: &statepb.Command_StartEpoch{StartEpoch: epoch}})
	require.EqualValues(t, 5_110_001, f.createMix("a", "b"))
}
