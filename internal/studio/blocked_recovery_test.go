package studio

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func TestLostGeneratorOfARemovedStyleSaysSoUntilThePairsReturn(t *testing.T) {
	_, studios := enrollStudios(t, 1)
	studio := studios[0]
	stylePath, movedPath := filepath.Join(studio.useDefaultAndNamedStyle(), "styles", "anna"), filepath.Join(t.TempDir(), "anna")
	startAgents(studio)
	request := newCreateRequest("coats", "a")
	request.Weights[0].Style = "anna"
	callAgent(studio, studio.api.CreateMix, request)
	studio.requireFinalState("coats", stateComplete)
	studio.stopAgent()
	require.NoError(t, os.RemoveAll(store.GetGeneratorDirectory(store.GetDirectory(studio.config.Home))))
	require.NoError(t, os.Rename(stylePath, movedPath))
	studio.startAgent()
	studio.waitForMix("coats", "names the missing style", func(mix *apiv1.LocalMix) bool {
		return strings.Contains(mix.GetExplanation(), "cannot be trained again without the pairs of a/anna")
	})
	require.NoError(t, os.Rename(movedPath, stylePath))
	studio.waitForMix("coats", "has a generator", func(mix *apiv1.LocalMix) bool { return mix.GetGenerator() != nil })
}
