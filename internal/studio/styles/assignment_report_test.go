package styles

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuggestedReleaseIsQuotedForTheShell(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		f.renamePair("client", "$sale")
		f.advanceToNextScan()
		require.Contains(t, f.ListStyles()[0].Holds[0].Reason, "`sketchmix studio style release 'photos/$sale'`")
	})
}

func TestUnmatchedLineOfAnInvalidDefinitionNamesItsFile(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		f.writeDefinition("read me.txt", "Notes on our styles")
		f.writeDirectory(".", "", "next")
		f.advanceToNextScan()
		require.Contains(t, f.ListStyles()[0].Holds[0].Reason, `"styles/read me.txt"`)
	})
}

func TestNoSuggestedReleaseCoversOtherHeldPairs(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		f.renamePair("client", "confidential")
		f.advanceToNextScan()
		f.takeEvents()
		f.removeFiles("photos/confidential/secret-1.png")
		f.advanceToNextScan()
		f.renameFile("sketches/confidential/secret-1.png", "sketches/stray.png")
		f.rewriteFile("photos/000000.png", "photos/stray.png", func(content []byte) []byte { return content })
		f.advanceToNextScan()
		events := strings.Join(f.takeEvents(), "\n")
		require.Contains(t, events, "pairs_held photos: 1 pair is")
		require.NotContains(t, events, "style release photos`")
	})
}
