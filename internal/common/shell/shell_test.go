//go:build unix

package shell

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShellPassesAQuotedArgumentUnchanged(t *testing.T) {
	for _, value := range []string{
		"", "photos/été", "photos/$sale", "$(echo a)", "`echo a`", "Anna's \"coats\"", `a\b`, "9.41\u202fAM", "*", "~", "#1", "a;b", "a\nb", "{a,b}",
	} {
		output, err := exec.CommandContext(t.Context(), "sh", "-c", "printf '[%s]' "+QuoteArgument(value)).Output()
		require.NoError(t, err)
		require.Equal(t, "["+value+"]", string(output))
	}
}
