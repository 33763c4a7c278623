package studio

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusalOfAMissingDefaultStyleNamesTheRemedies(t *testing.T) {
	_, studios := enrollStudios(t, 2)
	studio := studios[0]
	directory := studio.useDefaultAndNamedStyle()
	startAgents(studios...)
	studio.createMix("coats", "b")
	studio.requireFinalState("coats", stateComplete)
	studio.stopAgent()
	for _, side := range []string{"photos", "sketches"} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, side)))
	}
	studio.startAgent()
	require.Regexp(t, "--style.*studio share none", getCallError(studio, studio.api.PlanMix, newCreateRequest("new", "b")))
}
