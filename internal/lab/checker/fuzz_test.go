package checker

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// FuzzCheckFile replaces one line of a valid history. The checker must give a verdict or an error, and never panic.
func FuzzCheckFile(f *testing.F) {
	s := newScript(f, newTestModel(f, 8), apiv1.MaxBudgetBytes)
	runValidMix(s)
	valid, err := os.ReadFile(s.mergeHistory())
	require.NoError(f, err)
	lines := bytes.Split(bytes.TrimSpace(valid), []byte("\n"))
	for index := 0; index < len(lines); index += 5 {
		f.Add(uint(index), lines[index])
	}
	f.Fuzz(func(t *testing.T, index uint, line []byte) {
		changed, path := slices.Clone(lines), filepath.Join(t.TempDir(), "history.jsonl")
		changed[index%uint(len(lines))] = line
		require.NoError(t, os.WriteFile(path, append(bytes.Join(changed, []byte("\n")), '\n'), 0o600))
		result, err := CheckFile(t.Context(), path)
		if slices.EqualFunc(changed, lines, bytes.Equal) {
			require.NoError(t, err)
			require.Empty(t, result.Violations)
		}
	})
}
