package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
)

func estimateMessage(t *testing.T, message proto.Message) int {
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return rpc.EstimateDecodedBytes(encoded, message.ProtoReflect().Descriptor(), 0)
}

func TestLargestValidRequestsFitIntoTheGuaranteedMemory(t *testing.T) {
	const bufferBytes = 2 * apiv1.MaxRequestBytes
	sharing := new(apiv1.Sharing)
	for sharing.SizeVT() < apiv1.MaxSharingBytes {
		sharing.Styles = append(sharing.Styles,
			&apiv1.StyleSharing{Style: "s", Sharing: &apiv1.Sharing{Studios: slices.Repeat([]string{"a"}, apiv1.MaxSharingLength)}})
	}
	known := slices.Repeat([]*apiv1.VersionReference{{Mix: 1 << 20, Version: 1}}, apiv1.MaxKnownMixCount)
	for _, message := range []proto.Message{
		&apiv1.CommitDecisionsRequest{Sharing: sharing},
		&apiv1.SessionRequest{Hello: &apiv1.Hello{KnownMixes: known}},
		&apiv1.UploadDeltaRequest{Chunk: make([]byte, apiv1.MaxRequestBytes)},
	} {
		require.Less(t, bufferBytes+estimateMessage(t, message), guaranteedMessageBytes, "%T", message)
	}
}

func TestEstimateCountsEmptyEntriesAndMalformedBytes(t *testing.T) {
	const entryCount = 1000
	request := &apiv1.SessionRequest{Uploads: slices.Repeat([]*apiv1.Upload{{}}, entryCount)}
	require.Equal(t, entryCount*rpc.DecodedMessageBytes, estimateMessage(t, request))
	require.Equal(t, entryCount*rpc.MaxDecodingFactor, rpc.EstimateDecodedBytes(make([]byte, entryCount), request.ProtoReflect().Descriptor(), 0))
	require.Nil(t, findRequestDescriptor("/sketchmix.v1.CoordinatorService/Absent"))
	require.EqualValues(t, "SetProfileRequest", findRequestDescriptor("/sketchmix.v1.CoordinatorService/SetProfile").Name())
}
