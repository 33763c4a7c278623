package styles

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/importing"
	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/blobfile"
)

func TestKilledAgentKeepsItsDirectoryHistoryAndFingerprints(t *testing.T) {
	t.Parallel()
	const fixturePairCount = dataset.MinPairCount + 8
	homes, err := filepath.Glob("../../lab/compatibility/upgrade/testdata/home/*")
	require.NoError(t, err)
	require.NotEmpty(t, homes)
	for _, home := range homes {
		encoded, err := blobfile.Read(getDirectoryHistoryPath(home))
		require.NoError(t, err)
		var history directoryHistory
		require.NoError(t, importing.DecodeGob(encoded, &history))
		require.NotEmpty(t, history.Directory)
		require.NotEmpty(t, history.Mounts)
		require.Len(t, history.SeenPairs[pairfiles.DefaultStyle], fixturePairCount)
		require.NotZero(t, history.ImportedSums[pairfiles.DefaultStyle])

		// The fixture's sketches are too small for a signature, so a reader that lost NeedsNoSignature would discard their digests.
		encoded, err = blobfile.Read(getFingerprintPath(home))
		require.NoError(t, err)
		require.InEpsilon(t, len(encoded), len(readFingerprints(home).Encode()), 0.02) // Gob's type IDs vary.
	}
}
