package rpc

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestBoundedCodecsDecodeLargeValidRequests(t *testing.T) {
	for _, codec := range []boundedCodec{"proto", "json"} {
		request := &apiv1.DrawRequest{Mix: `\"` + strings.Repeat("{", 300_000) + `\`, Photos: slices.Repeat([][]byte{make([]byte, 1000)}, 1000)}
		encoded, err := codec.Marshal(request)
		require.NoError(t, err)
		decoded := new(apiv1.DrawRequest)
		require.NoError(t, codec.Unmarshal(encoded, decoded))
		require.True(t, proto.Equal(request, decoded))
	}
}

func TestEstimateOfJSONCountsEntriesAfterEscapedCharacters(t *testing.T) {
	require.Equal(t, decodedFieldBytes+len(`\"{\\`)+decodedNumberBytes+DecodedMessageBytes, estimateDecodedJSONBytes([]byte(`["\"{\\",{}]`)))
}

func TestEstimateOfPackedFloatsIsTheirSize(t *testing.T) {
	result := &apiv1.HeadResult{Weights: make([]float32, 1000)}
	encoded, err := proto.Marshal(result)
	require.NoError(t, err)
	require.InDelta(t, len(encoded), EstimateDecodedBytes(encoded, result.ProtoReflect().Descriptor(), 0), decodedFieldBytes)
}
