package history

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeLinesKeepsOrderAndLocationsAcrossBatches(t *testing.T) {
	const lineCount = 100
	var text strings.Builder
	for sequence := 1; sequence <= lineCount; sequence++ {
		fmt.Fprintf(&text, "{\"sequence\": %d}%s\r\n", sequence, strings.Repeat(" ", batchBytes/70))
	}
	visitedCount := 0
	err := DecodeLines(t.Context(), strings.NewReader(text.String()+"{"), func(envelope *Envelope, location Location) error {
		visitedCount++
		require.EqualValues(t, visitedCount, envelope.Sequence)
		require.EqualValues(t, visitedCount, location.Number)
		require.Equal(t, fmt.Sprintf("{\"sequence\": %d}", visitedCount),
			strings.TrimSpace(text.String()[location.Offset:][:location.SizeBytes]))
		return nil
	})
	require.ErrorContains(t, err, "line 101 is not a valid record")
	require.Equal(t, lineCount, visitedCount)
}
