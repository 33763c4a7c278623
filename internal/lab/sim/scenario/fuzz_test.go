package scenario

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseScenario(f *testing.F) {
	small, err := os.ReadFile("../../../../scenarios/small.json")
	require.NoError(f, err)
	f.Add(small)
	f.Fuzz(func(t *testing.T, content []byte) {
		formatScenario := func(parsed *Scenario) []byte {
			var written bytes.Buffer
			require.NoError(t, parsed.WriteJSON(&written))
			return written.Bytes()
		}
		if first, err := parseScenario(content); err == nil {
			second, err := parseScenario(formatScenario(first))
			require.NoError(t, err)
			require.Equal(t, formatScenario(first), formatScenario(second))
		}
	})
}
