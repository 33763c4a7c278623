package rpc

import (
	"context"
	"errors"
	"strings"

	"connectrpc.com/connect"
)

// DescribeError returns the text of a call's error for a user, without the name of its status code.
func DescribeError(err error) string {
	failure, isConnectError := errors.AsType[*connect.Error](err)
	switch {
	case errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded:
		return "no answer in time"
	case isConnectError && failure.Message() != "":
		return strings.Replace(err.Error(), failure.Error(), failure.Message(), 1)
	}
	return err.Error()
}
