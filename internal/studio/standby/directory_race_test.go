package standby

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConcurrentCallersAgreeOnANewDirectoryID(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	identifyConcurrently := func() uint64 {
		directoryIDs := make([]uint64, 16)
		var callers sync.WaitGroup
		for index := range directoryIDs {
			callers.Go(func() {
				var err error
				directoryIDs[index], err = identifyDirectory(home)
				assert.NoError(t, err)
			})
		}
		callers.Wait()
		stored, err := identifyDirectory(home)
		require.NoError(t, err)
		for _, directoryID := range directoryIDs {
			require.Equal(t, stored, directoryID)
		}
		return stored
	}
	identifyConcurrently()
	require.NoError(t, os.WriteFile(getStampPath(home), nil, 0o600))
	require.NoError(t, os.Chtimes(getStampPath(home), time.Unix(1, 0), time.Unix(1, 0)))
	identifyConcurrently()
}
