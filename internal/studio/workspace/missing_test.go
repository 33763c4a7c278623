package workspace

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestLostWorkspaceIsMissingAndARemovedOneIsNot(t *testing.T) {
	store, err := Open(t.TempDir(), DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	for _, accountID := range []string{"aa", "bb", "cc"} {
		_, err = store.SaveBlend(accountID, &apiv1.SavedBlend{Mix: 7, Weights: []*apiv1.StudioWeight{{Studio: "b", Weight: 1}}})
		require.NoError(t, err)
	}
	require.NoError(t, store.RemoveWorkspace("aa"))
	require.NoError(t, os.RemoveAll(store.getPath("bb", "")))
	require.Equal(t, []string{store.getPath("bb", "")}, store.ListMissingDirectories())
}
