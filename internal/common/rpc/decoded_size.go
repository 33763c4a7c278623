package rpc

// This file estimates the memory of a request before it is decoded.

import (
	"bytes"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// DecodedMessageBytes and decodedFieldBytes are the memory of a nested message and of any other field, without their contents.
	DecodedMessageBytes, decodedFieldBytes = 128, 32
	// MaxDecodingFactor is the ratio of decoded to encoded size for a list of empty messages, each of which has 2 bytes.
	MaxDecodingFactor = DecodedMessageBytes / 2
	// packedDecodingFactor is that ratio for a list of small integers.
	packedDecodingFactor = 8
	// maxEstimatedDepth exceeds the nesting of every valid request.
	maxEstimatedDepth = 16
	// decodedNumberBytes is the memory of an entry in a list of floats.
	decodedNumberBytes = 4
	// maxExpansionBytes is what a boundedCodec allows beyond twice the encoded size. It holds 260,000 nested messages.
	maxExpansionBytes = 32 << 20
)

// unexpandedKinds take as much memory as their encoding.
var unexpandedKinds = []protoreflect.Kind{protoreflect.BytesKind, protoreflect.StringKind, protoreflect.FloatKind}

// EstimateDecodedBytes returns about the memory that decoding a binary message takes. It allocates nothing. Without a descriptor, and for
// any part that is malformed or nested too deeply, it assumes MaxDecodingFactor.
func EstimateDecodedBytes(encoded []byte, descriptor protoreflect.MessageDescriptor, depth int) (sizeBytes int) {
	for len(encoded) > 0 && descriptor != nil && depth < maxEstimatedDepth {
		number, wireType, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 || wireType == protowire.StartGroupType {
			break
		}
		valueBytes := protowire.ConsumeFieldValue(number, wireType, encoded[tagBytes:])
		if valueBytes < 0 {
			break
		}
		switch field := descriptor.Fields().ByNumber(number); {
		case wireType != protowire.BytesType || field == nil || slices.Contains(unexpandedKinds, field.Kind()):
			sizeBytes += decodedFieldBytes + valueBytes
		case field.Message() != nil:
			contents, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			sizeBytes += DecodedMessageBytes + EstimateDecodedBytes(contents, field.Message(), depth+1)
		default:
			sizeBytes += decodedFieldBytes + packedDecodingFactor*valueBytes
		}
		encoded = encoded[tagBytes+valueBytes:]
	}
	return sizeBytes + MaxDecodingFactor*len(encoded)
}

// estimateDecodedJSONBytes is EstimateDecodedBytes for JSON.
func estimateDecodedJSONBytes(encoded []byte) (sizeBytes int) {
	for index := 0; index < len(encoded); index++ {
		switch encoded[index] {
		case '{':
			sizeBytes += DecodedMessageBytes
		case ',':
			sizeBytes += decodedNumberBytes
		case '"':
			length := measureJSONString(encoded[index+1:])
			sizeBytes, index = sizeBytes+decodedFieldBytes+length, index+length+1
		}
	}
	return sizeBytes
}

// measureJSONString returns the index of the first quote of text that is not escaped, or the length of text.
func measureJSONString(text []byte) int {
	for end := 0; ; end++ {
		offset := bytes.IndexByte(text[end:], '"')
		if offset < 0 {
			return len(text)
		}
		end += offset
		if backslashCount := end - len(bytes.TrimRight(text[:end], `\`)); backslashCount%2 == 0 {
			return end
		}
	}
}

// WithBoundedDecoding makes a handler refuse a request that would take far more memory than its encoding, as a list of empty entries does.
func WithBoundedDecoding() connect.HandlerOption {
	return connect.WithHandlerOptions(connect.WithCodec(boundedCodec("proto")), connect.WithCodec(boundedCodec("json")),
		connect.WithCodec(boundedCodec("json; charset=utf-8")))
}

// boundedCodec replaces the Connect library's codec of that name.
type boundedCodec string

func (c boundedCodec) Name() string { return string(c) }

func (c boundedCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (c boundedCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	if c == "proto" {
		return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
	}
	return protojson.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (c boundedCodec) Unmarshal(encoded []byte, target any) error {
	message, unmarshal, decodedBytes := target.(proto.Message), proto.Unmarshal, 0
	if c == "proto" {
		decodedBytes = EstimateDecodedBytes(encoded, message.ProtoReflect().Descriptor(), 0)
	} else {
		decodedBytes, unmarshal = estimateDecodedJSONBytes(encoded), protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal
	}
	if limitBytes := 2*len(encoded) + maxExpansionBytes; decodedBytes > limitBytes {
		return fmt.Errorf("the request is malformed or has too many entries: its %d bytes would take %d in memory, expected at most %d",
			len(encoded), decodedBytes, limitBytes)
	}
	return unmarshal(encoded, message)
}
