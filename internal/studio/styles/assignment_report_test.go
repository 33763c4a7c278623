package styles

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuggestedReleaseIsQuotedForTheShell(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		f.renamePair("client", "$sale")
		f.advanceToNextScan()
		require.Contains(t, f.ListStyles()[0].Holds[0].Reason, "`sketchmix studio style release 'photos/$sale'`")
	})
}

func TestUnmatchedLineOfAnInvalidDefinitionNamesItsFile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		f.writeDefinition("read me.txt", "Notes on our styles")
		f.writeDirectory(".", "", "next")
		f.advanceToNextScan()
		require.Contains(t, f.ListStyles()[0].Holds[0].Reason, `"styles/read me.txt"`)
	})
}
