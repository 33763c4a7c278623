package styles

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/studio/records/recordstest"
)

func TestStoredDirectoriesOutlastAKill(t *testing.T) {
	t.Parallel()
	for _, stored := range recordstest.OpenFixtures(t) {
		homes, err := directoryTable.ListInWriteOrder(stored)
		require.NoError(t, err)
		require.Len(t, homes, 2)
		identity := HomeIdentity{Own: []byte("third"), Enrollment: homes[0].Home}
		for own, expected := range map[string]bool{string(homes[0].Home): true, "third": false} {
			identity.Own = []byte(own)
			isEvidence, err := (&Config{Records: stored.CopyToMemory(), Identity: identity}).openDirectory()
			require.NoError(t, err)
			require.Equal(t, expected, isEvidence)
		}
	}
}
