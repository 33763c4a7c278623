package styles

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRemovedStyleReturnsTheLinesOfTheOtherSide(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "client", "secret")
		f.writeDefinition("client.txt", "sketches/client")
		f.restartLibrary()
		require.NoError(t, f.DefineStyle(t.Context(), "owner", "next", []string{"photos/client"}))
		f.requireSeeds("next", "secret")
		require.NoError(t, f.RemoveStyle(t.Context(), "owner", "next"))
		f.requireSeeds("client", "secret")
		f.requireSeeds("")
	})
}
