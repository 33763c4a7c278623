package styles

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// takeOverDuringUpdate stops the agent between the import and the training of an added pair. The first comparison of the successor's
// directory blocks until resumeComparison is called.
func (f *fixture) takeOverDuringUpdate(prepareCopy func(directory string)) (resumeComparison func()) {
	f.restartLibrary()
	f.isPausedKind = func(kind string) bool { return kind == apiv1.TaskPretrain }
	f.writePairs(".", pairCount+1)
	f.advanceToNextScan()
	require.Equal(f.t, pairCount+1, f.ListStyles()[0].PairCount)
	other, resumed := f.copyHome(), make(chan struct{})
	prepareCopy(other.directory)
	f.stopLibrary()
	f.isPausedKind, f.newHashTimer = nil, func() func() bool {
		select {
		case <-resumed:
		case <-f.group.GetContext().Done():
		}
		return func() bool { return false }
	}
	f.takeOver(other)
	return func() { close(resumed) }
}

func TestUpdateWaitsForTheFirstComparison(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		resumeComparison := f.takeOverDuringUpdate(func(string) {})
		result := make(chan error, 1)
		go func() { result <- f.WaitForUpdate(t.Context(), smallModel, "") }()
		synctest.Wait()
		require.Empty(t, result)
		require.Empty(t, f.ListStyles()[0].Problem)
		require.Equal(t, StageImport, f.ExplainUpdate(smallModel, "").Stage)
		resumeComparison()
		require.NoError(t, <-result)
		require.Len(t, f.FindBase(smallModel, "").PairIDs, pairCount+1)
		require.NotContains(t, f.logOutput.String(), "studio style adopt")
	})
}

func TestUpdateFailsOnlyWhileTheCopyDiffers(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.takeOverDuringUpdate(func(directory string) { require.NoError(t, os.RemoveAll(directory)) })()
		require.NoError(t, f.WaitForUpdate(t.Context(), smallModel, ""))
		require.Len(t, f.FindBase(smallModel, "").PairIDs, pairCount)
		require.Contains(t, f.ListStyles()[0].Problem, "studio style adopt")

		f.writePairs(".", pairCount+1)
		require.NoError(t, f.AdoptPairs(t.Context()))
		require.NoError(t, f.WaitForUpdate(t.Context(), smallModel, ""))
		require.Len(t, f.FindBase(smallModel, "").PairIDs, pairCount+1)
	})
}
