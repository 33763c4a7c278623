package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFinalErrorKeepsItsLinesButNoTerminalCommand(t *testing.T) {
	err := errors.Join(errors.New("the label \x1b[31mred\r"), errors.New("\tsecond \u009b2J"))
	require.Equal(t, "the label \ufffd[31mred\ufffd\n  second \ufffd2J", formatError(err))
}
