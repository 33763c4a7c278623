// Package rpc holds what both ends of a Connect call share: the encoding of refusals, and the framing of streams.
package rpc

import (
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// statusCodes maps a refusal to the status that generic clients see. The default is CodeFailedPrecondition.
var statusCodes = map[apiv1.RefusalCode]connect.Code{
	apiv1.RefusalCode_REFUSAL_CODE_INVALID_REQUEST:    connect.CodeInvalidArgument,
	apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN:        connect.CodeNotFound,
	apiv1.RefusalCode_REFUSAL_CODE_MODEL_UNKNOWN:      connect.CodeNotFound,
	apiv1.RefusalCode_REFUSAL_CODE_STUDIO_UNKNOWN:     connect.CodeNotFound,
	apiv1.RefusalCode_REFUSAL_CODE_MIX_ID_USED:        connect.CodeAlreadyExists,
	apiv1.RefusalCode_REFUSAL_CODE_MODEL_EXISTS:       connect.CodeAlreadyExists,
	apiv1.RefusalCode_REFUSAL_CODE_TERMS:              connect.CodePermissionDenied,
	apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED:         connect.CodePermissionDenied,
	apiv1.RefusalCode_REFUSAL_CODE_NOT_PERMITTED:      connect.CodePermissionDenied,
	apiv1.RefusalCode_REFUSAL_CODE_INVITATION_INVALID: connect.CodePermissionDenied,
	apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED:         connect.CodeResourceExhausted,
}

// EncodeRefusal returns a Connect error that carries refusal as its detail.
func EncodeRefusal(refusal *apiv1.Refusal) *connect.Error {
	code, isMapped := statusCodes[refusal.GetCode()]
	if !isMapped {
		code = connect.CodeFailedPrecondition
	}
	return AddDetail(connect.NewError(code, refusal), refusal)
}

// DecodeRefusal returns the refusal that a Connect error carries, or nil.
func DecodeRefusal(err error) *apiv1.Refusal { return FindDetail[*apiv1.Refusal](err) }

// AddDetail attaches message to encoded, and returns encoded.
func AddDetail(encoded *connect.Error, message proto.Message) *connect.Error {
	if detail, err := connect.NewErrorDetail(message); err == nil {
		encoded.AddDetail(detail)
	}
	return encoded
}

// FindDetail returns the first detail of a Connect error that has the type Message, or nil.
func FindDetail[Message proto.Message](err error) (absent Message) {
	encoded, isConnectError := errors.AsType[*connect.Error](err)
	if !isConnectError {
		return absent
	}
	for _, detail := range encoded.Details() {
		value, _ := detail.Value()
		if message, isMatch := value.(Message); isMatch {
			return message
		}
	}
	return absent
}
