package state_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// newNestedCommands returns the commands with a consent that is as deep as a request can be.
func newNestedCommands() []*statepb.Command {
	sharing := &apiv1.Sharing{}
	for range 4999 {
		sharing = &apiv1.Sharing{IsSharedWithAll: true, Styles: []*apiv1.StyleSharing{{Style: "ink", Sharing: sharing}}}
	}
	enroll := newEnroll("b", "second invitation", "second key")
	enroll.GetEnroll().Sharing = sharing.CloneVT()
	return []*statepb.Command{newSetSharing("a", sharing), enroll}
}

func TestNestedConsentIsEncodedSoThatEveryReleaseDecodesIt(t *testing.T) {
	for _, command := range newNestedCommands() {
		encoded, err := state.EncodeCommand(command)
		require.NoError(t, err)
		require.NoError(t, proto.Unmarshal(encoded, new(statepb.Command)))
		require.Less(t, len(encoded), 100)
	}
}

func TestLogWithANestedConsentReplays(t *testing.T) {
	f := newFixture(t, 1, 1)
	f.requireApplied(newRaiseLevel(2))
	f.requireApplied(newInvite("b", "second invitation"))
	for _, command := range newNestedCommands() {
		encoded, err := command.MarshalVT()
		require.NoError(t, err)
		decoded, err := state.DecodeCommand(encoded)
		require.NoError(t, err)
		f.requireApplied(decoded)
	}
	require.True(t, f.machine.GetStudio("a").Sharing.FindStyle("ink").IsSharedWith("c"))
}

func TestCommandThatDoesNotDecodeIsRefused(t *testing.T) {
	f, command := newFixture(t, 1, 1), newCreate("\xff", "a", "b")
	_, err := state.EncodeCommand(command)
	require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST, apiv1.FindRefusal(err).GetCode())
	encoded, err := command.MarshalVT()
	require.NoError(t, err)
	decoded, err := state.DecodeCommand(encoded)
	require.Error(t, err)
	f.requireRefused(decoded, apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST)
}

func TestEntryHasNoRepeatedMixAndNoUnknownField(t *testing.T) {
	pause, settings := newPause("a", 7, "paused"), new(apiv1.Settings)
	pause.GetPauseMixes().Mixes = slices.Repeat([]uint64{7, 3}, 100_000)
	settings.ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1})
	expectedPause := newPause("a", 3, "paused")
	expectedPause.GetPauseMixes().Mixes = []uint64{3, 7}
	for command, expectedCommand := range map[*statepb.Command]*statepb.Command{
		pause: expectedPause, newSettings(settings): newSettings(new(apiv1.Settings)),
	} {
		encoded, err := state.EncodeCommand(command)
		require.NoError(t, err)
		decoded, err := state.DecodeCommand(encoded)
		require.NoError(t, err)
		require.True(t, proto.Equal(expectedCommand, decoded))
	}
}
