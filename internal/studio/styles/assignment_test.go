package styles

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfPrivatePairsDoesNotEnterTheStyleThatTheyEmptied(t *testing.T) {
	t.Parallel()
	for _, isDefinition := range []bool{true, false} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.writeDirectory(".", "work/client", "secret")
			f.writeDirectory("styles/closed", "main", "closed")
			f.writeDefinition("work.txt", "work")
			f.shareStyles("work")
			f.restartLibrary()
			if isDefinition {
				require.NoError(t, f.DefineStyle(t.Context(), "owner", "client", []string{"work/client"}))
			} else {
				for _, side := range []string{"photos", "sketches"} {
					f.renameFile(side+"/work/client", "styles/closed/"+side+"/client")
				}
				f.advanceToNextScan()
				require.NoError(t, f.ReleasePairs(t.Context(), "owner", []string{"styles/closed/photos/client"}))
			}
			f.requireSeeds("work")
			f.writeDirectory(".", "work/copy", "secret")
			f.requireSeeds("work")
		})
	}
}

func TestUnassignedPairsStayOutOfTheStyleOfTheUnmatchedLine(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.writeDirectory(".", "work/main", "public")
		f.writeDirectory(".", "work/client/released", "released")
		f.writeDirectory(".", "work/client/current", "secret")
		f.writeDefinition("client.txt", "work/client")
		f.writeDefinition("work.txt", "work", "work/client/released")
		f.shareStyles("work")
		f.restartLibrary()
		f.removeFiles("photos/work/client/released")
		f.removeFiles("sketches/work/client/released")
		f.writeDirectory(".", "work/client/later", "later")
		f.requireSeeds("client", "later", "secret")
		f.renamePair("work/client", "work/client-2026")
		f.requireSeeds("work", "public")
		f.writeDirectory(".", "work/client/next", "next")
		f.requireSeeds("work", "public")
	})
}

func TestNestedStyleRegainsItsPairsIfTheOuterLineIsCorrectedFirst(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.writeDirectory(".", "2026/internal", "secret")
		f.writeDirectory(".", "2026/public", "public")
		f.writeDefinition("archive.txt", "2026")
		f.writeDefinition("public.txt", "2026/public")
		f.shareStyles("public")
		f.restartLibrary()
		f.renamePair("2026", "season-2026")
		f.requireSeeds("public")
		f.writeDefinition("archive.txt", "season-2026")
		f.requireSeeds("archive", "secret")
		f.writeDefinition("public.txt", "season-2026/public")
		f.requireSeeds("public", "public")
	})
}

func TestCorrectedLineRegainsOnlyThePairsThatHaveNotMovedAgain(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		for _, seed := range []string{"spring", "summer", "withdrawn"} {
			f.writeDirectory(".", "work/"+seed, seed)
		}
		f.writeDirectory(".", "work-2026/own", "secret")
		f.writeDefinition("work.txt", "work")
		f.shareStyles("work")
		f.restartLibrary()
		f.renamePair("work/withdrawn", "withdrawn")
		for _, seed := range []string{"spring", "summer"} {
			f.renamePair("work/"+seed, "work-2026/"+seed)
			f.advanceToNextScan()
		}
		f.renamePair("withdrawn", "work-2026/withdrawn")
		f.writeDefinition("work.txt", "work-2026")
		f.requireSeeds("work", "summer") // The others were moved to a private style while the line matched.
	})
}

func TestUnassignedPairsOfAReplacedDirectoryAreHeld(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "work/main", "public")
		f.writeDirectory(".", "work/client/released", "released")
		f.writeDirectory(".", "work/client/current", "secret")
		f.writeDefinition("client.txt", "work/client")
		f.writeDefinition("work.txt", "work", "work/client/released")
		f.shareStyles("work")
		f.restartLibrary()
		f.removeFiles("photos/work/client/released")
		f.removeFiles("sketches/work/client/released")
		f.writeDirectory(".", "work/client/later", "later")
		f.requireSeeds("client", "later", "secret")
		f.stopLibrary()
		f.renamePair("work/client", "work/client-2026")
		f.writeDirectory(".", "work/client/next", "next")
		f.writeDirectory(".", "work/client/released", "released")
		f.restartLibrary()
		f.requireSeeds("work", "public", "released")
		require.NoError(t, f.ReleasePairs(t.Context(), "owner", []string{"photos/work/client-2026/later"}))
		f.requireSeeds("work", "later", "public", "released")
	})
}
