package events

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSequenceFileOfVersion1StillOpens(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "event-sequence-v1"), []byte("\x00\x00\x00\x00\x00\x10\x00\x05\x1c\xdb\x7b\xc9"), 0o600))
	agent := openTestAgent(t, "a", directory)
	agent.appendProblems(1, "next")
	events := agent.listNewEvents()
	require.Len(t, events, 1)
	require.EqualValues(t, 0x100006, events[0].GetSequence())
}
