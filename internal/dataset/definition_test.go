package dataset

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncatedDefinitionReleasesNoPrivatePair(t *testing.T) {
	directory := writeMarkedPairs(t, map[string]uint8{"%s/anna/a.png": 1})
	writeFile(t, directory, "styles/anna.txt", nil)
	_, err := Scan(t.Context(), directory)
	require.ErrorContains(t, err, `"styles/anna.txt": it lists no path`)
}
