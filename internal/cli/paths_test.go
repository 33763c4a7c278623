package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTildeIsExpandedInFlagsVariablesConfigurationAndArguments(t *testing.T) {
	userHome := t.TempDir()
	t.Setenv("HOME", userHome)
	t.Setenv("USERPROFILE", userHome)
	t.Chdir(t.TempDir())

	testHome{t, "~/flag"}.requireFailure(filepath.Join(userHome, "flag"), "mix", "list")
	testHome{t, "~no-such-user/studio"}.requireFailure("cannot expand ~no-such-user", "mix", "list")
	testHome{t, "."}.requireFailure(filepath.Join(userHome, "history.jsonl"), "verify", "~/history.jsonl")
	testHome{t, "."}.requireFailure(" ~draft.jsonl", "verify", "~draft.jsonl")

	listMixes := func() error {
		root := newRootCommand()
		root.SetArgs([]string{"mix", "list"})
		return root.ExecuteContext(t.Context())
	}
	require.NoError(t, os.WriteFile(filepath.Join(userHome, "config.yaml"), []byte("home: ~/configured\n"), 0o600))
	t.Setenv("SKETCHMIX_CONFIG", "~/config.yaml")
	require.ErrorContains(t, listMixes(), filepath.Join(userHome, "configured"))
	t.Setenv("SKETCHMIX_HOME", "~/variable")
	require.ErrorContains(t, listMixes(), filepath.Join(userHome, "variable"))
	require.NoDirExists(t, "~")
}
