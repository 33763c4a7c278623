package styles

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestModelThatIgnoresParentsTrainsAStoredChildAgainAlone(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.writePairs("styles/flats", pairCount)
		f.restartLibrary()
		require.Len(t, f.FindBase(smallModel, "flats").Sources, 2)

		f.ignoresParent = true
		for range 2 {
			f.restartLibrary()
			require.Equal(t, "base 1", f.getBaseText(smallModel, ""))
			require.Equal(t, "base 3", f.getBaseText(smallModel, "flats"))
		}
		require.Empty(t, f.listTasks()[2].GetParentBase())
		require.Len(t, f.FindBase(smallModel, "flats").Sources, 1)
	})
}
