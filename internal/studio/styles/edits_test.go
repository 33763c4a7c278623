package styles

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// replaceFiles gives the files of one side of the pairs "secret" in subdirectory other content, and the extension.
func (f *fixture) replaceFiles(side, subdirectory, extension string) {
	f.writePairs("edited", smallPairCount)
	for index := range smallPairCount {
		stem := fmt.Sprintf("%s/%s/secret-%d", side, subdirectory, index)
		f.removeFiles(stem + ".png")
		f.renameFile(fmt.Sprintf("edited/%s/%06d.png", side, index), stem+extension)
	}
}

func TestHeldPairWhosePhotoIsConvertedStaysHeld(t *testing.T) {
	t.Parallel()
	for _, extension := range []string{".jpg", ".PNG"} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			f.startWithClient()
			f.renamePair("client", "client-2026")
			f.writeDirectory(".", "client", "next")
			f.requireSeeds("", "public")
			f.replaceFiles("photos", "client-2026", extension)
			f.requireSeeds("", "public")
		})
	}
}

func TestPairThatIsEditedInTwoDefinitionsStaysPrivate(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startWithClient()
		f.writeDirectory(".", "client", "next")
		f.writeDefinition("copy.txt", "photos/client")
		f.advanceToNextScan()
		f.replaceFiles("sketches", "client", ".png")
		f.advanceToNextScan()
		for index := range smallPairCount {
			f.renamePair(fmt.Sprintf("client/secret-%d.png", index), fmt.Sprintf("main/secret-%d.png", index))
		}
		f.requireSeeds("", "public")
		require.Len(t, f.ListStyles()[0].Holds, smallPairCount)
	})
}

func TestSharedStyleRegainsThePairsThatAnotherDefinitionListedToo(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.startWithClient()
		f.shareStyles("client")
		f.writeDefinition("copy.txt", "photos/client", "photos/main")
		f.requireSeeds("client")
		f.writeDefinition("copy.txt", "photos/main")
		f.requireSeeds("client", "secret")
	})
}

func TestCheckImportedSeesPairsThatWereAddedDuringAPause(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		require.NoError(t, f.CheckImported(t.Context(), ""))
		f.setPaused(true)
		f.writeDirectory(".", "added", "secret")
		require.ErrorContains(t, f.CheckImported(t.Context(), ""), "not been imported")
		f.setPaused(false)
		f.advanceToNextScan()
		require.NoError(t, f.CheckImported(t.Context(), ""))
	})
}

func TestNewPairsOfTwoDefinitionsStayOutOfTheDefaultStyle(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writeDirectory(".", "main", "public")
		f.writeDirectory(".", "client", "secret")
		f.writeDefinition("anna.txt", "client")
		f.writeDefinition("copy.txt", "client")
		f.shareStyles()
		f.restartLibrary()
		f.renamePair("client", "client-2026")
		f.requireSeeds("", "public")
		f.writeDefinition("anna.txt", "client-2026")
		f.advanceToNextScan()
		require.NoError(t, f.ReleasePairs(t.Context(), "owner", []string{"client-2026"}))
		f.requireSeeds("anna", "secret")
	})
}

func TestWaitForUpdateCoversPairsThatNoScanHasSeen(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		previous := f.getBaseText(smallModel, "")
		f.writeDirectory(".", "added", "added")
		require.NoError(t, f.WaitForUpdate(t.Context(), smallModel, ""))
		require.NotEqual(t, previous, f.getBaseText(smallModel, ""))
	})
}

func TestWaitForUpdateCoversAStoredBaseThatIsNotLoaded(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.restartLibrary()
		_, err := f.WaitForBase(t.Context(), largeModel, "")
		require.NoError(t, err)
		f.writeDirectory(".", "added", "added")
		f.restartLibrary()
		f.setPretrainHook(func(context.Context, func(*apiv1.PretrainProgress)) error {
			time.Sleep(time.Minute)
			return nil
		})
		require.NoError(t, f.WaitForUpdate(t.Context(), largeModel, ""))
		base, err := f.WaitForBase(t.Context(), largeModel, "")
		require.NoError(t, err)
		require.Equal(t, f.GetRevision(""), base.GetRevision())
		require.NoError(t, f.WaitForUpdate(t.Context(), "external", ""))
		require.NoError(t, f.WaitForUpdate(t.Context(), largeModel, "absent"))
	})
}

func TestPrivateSketchWithAnotherPhotoFileIsHeld(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.startWithClient()
		f.writeDirectory(".", "main", "secret")
		f.replaceFiles("photos", "main", ".png")
		f.requireSeeds("", "public")
	})
}
