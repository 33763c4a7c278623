package server

import (
	"path"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// decodedMessageBytes and decodedFieldBytes are the memory of a nested message and of any other field, without their contents.
	decodedMessageBytes, decodedFieldBytes = 128, 32
	// maxDecodingFactor is the ratio of decoded to encoded size for a list of empty messages, each of which has 2 bytes.
	maxDecodingFactor = decodedMessageBytes / 2
	// packedDecodingFactor is that ratio for a list of small integers.
	packedDecodingFactor = 8
	// maxEstimatedDepth exceeds the nesting of every valid request.
	maxEstimatedDepth = 16
)

// findRequestDescriptor returns nil if CoordinatorService has no such procedure.
func findRequestDescriptor(procedure string) protoreflect.MessageDescriptor {
	methods := apiv1.File_api_v1_coordinator_proto.Services().ByName("CoordinatorService").Methods()
	if method := methods.ByName(protoreflect.Name(path.Base(procedure))); method != nil {
		return method.Input()
	}
	return nil
}

// estimateDecodedBytes returns about the memory that decoding a binary message takes. It allocates nothing. Without a descriptor, and for
// any part that is malformed or nested too deeply, it assumes maxDecodingFactor.
func estimateDecodedBytes(encoded []byte, descriptor protoreflect.MessageDescriptor, depth int) (sizeBytes int) {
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
		case wireType != protowire.BytesType || field == nil || field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind:
			sizeBytes += decodedFieldBytes + valueBytes
		case field.Message() != nil:
			contents, _ := protowire.ConsumeBytes(encoded[tagBytes:])
			sizeBytes += decodedMessageBytes + estimateDecodedBytes(contents, field.Message(), depth+1)
		default:
			sizeBytes += decodedFieldBytes + packedDecodingFactor*valueBytes
		}
		encoded = encoded[tagBytes+valueBytes:]
	}
	return sizeBytes + maxDecodingFactor*len(encoded)
}
