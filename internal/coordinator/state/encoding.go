package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

const (
	// maxCommandDepth bounds the nesting of a new entry. The deepest one, a named style's consent, has 5 levels.
	maxCommandDepth = 16
	// maxLoggedCommandDepth admits the entries of earlier releases, which put a request of any decodable depth into a command.
	maxLoggedCommandDepth = 2 * protowire.DefaultRecursionLimit
)

func newUndecodableRefusal() *apiv1.Refusal {
	return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST,
		"the request has a string with invalid UTF-8, or more than %d levels of messages", maxCommandDepth)
}

// EncodeCommand returns an entry that every release decodes, or a refusal. It removes from command the parts that have no
// effect, and may be arbitrarily deep or long. An upload needs no check: the node has validated its strings.
func EncodeCommand(command *statepb.Command) ([]byte, error) {
	if command.GetUpload() != nil {
		return command.MarshalVT()
	}
	pruneCommand(command)
	encoded, err := command.MarshalVT()
	if err != nil {
		return nil, err
	}
	decoded := new(statepb.Command)
	err = proto.UnmarshalOptions{RecursionLimit: maxCommandDepth, DiscardUnknown: true}.Unmarshal(encoded, decoded)
	if err != nil || decoded.Operation == nil {
		return nil, newUndecodableRefusal()
	}
	return decoded.MarshalVT()
}

func pruneCommand(command *statepb.Command) {
	for _, named := range cmp.Or(command.GetSetSharing().GetSharing(), command.GetEnroll().GetSharing()).GetStyles() {
		if named.GetSharing() != nil {
			named.Sharing.Styles = nil
		}
	}
	if pause := command.GetPauseMixes(); pause != nil {
		pause.Mixes = slices.Compact(slices.Sorted(slices.Values(pause.Mixes)))
	}
	if drop := command.GetDropMembers(); drop != nil {
		drop.Studios = slices.Compact(slices.Sorted(slices.Values(drop.Studios)))
	}
}

// DecodeCommand decodes an entry of the log. An upload aliases data, because Apply keeps no part of it in memory. An error
// depends only on data, and comes with a nil command.
func DecodeCommand(data []byte) (*statepb.Command, error) {
	command := new(statepb.Command)
	err := command.UnmarshalVTUnsafe(data)
	if command.GetUpload() == nil {
		command = new(statepb.Command)
		err = proto.UnmarshalOptions{RecursionLimit: maxLoggedCommandDepth}.Unmarshal(data, command)
	}
	if err != nil {
		return nil, err
	}
	return command, nil
}
