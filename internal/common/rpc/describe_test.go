package rpc

import (
	"errors"
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestDescriptionOmitsTheStatusCode(t *testing.T) {
	require.Equal(t, "no answer in time", DescribeError(connect.NewError(connect.CodeDeadlineExceeded, errors.New("Post"))))
	require.Equal(t, "dial: refused", DescribeError(fmt.Errorf("dial: %w", connect.NewError(connect.CodeUnavailable, errors.New("refused")))))
}
