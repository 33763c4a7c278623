package workspace

import (
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/knownbug"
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

func TestLaterChangeDoesNotHideALostWorkspace(t *testing.T) {
	store, err := Open(t.TempDir(), DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	saveTwoBlends := func() {
		for number := range uint64(2) {
			_, err := store.SaveBlend("aa", &apiv1.SavedBlend{Mix: number + 1, Weights: []*apiv1.StudioWeight{{Studio: "b", Weight: 1}}})
			require.NoError(t, err)
		}
	}
	saveTwoBlends()
	require.Empty(t, store.ListMissingDirectories())
	require.NoError(t, os.RemoveAll(store.getPath("aa", "")))
	saveTwoBlends()
	require.Equal(t, []string{"the earlier content of " + store.getPath("aa", "")}, store.ListMissingDirectories())
	require.NoError(t, store.RemoveWorkspace("aa"))
	require.Empty(t, store.ListMissingDirectories())
}

func TestKnownBugEmptiedWorkspaceIsNotReportedAsLost(t *testing.T) {
	store, err := Open(t.TempDir(), DefaultQuotaBytes, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	_, err = store.SaveBlend("aa", &apiv1.SavedBlend{Mix: 1, Weights: []*apiv1.StudioWeight{{Studio: "b", Weight: 1}}})
	require.NoError(t, err)
	require.NoError(t, os.Remove(store.getPath("aa", indexFile)))
	var violation error
	if len(store.ListMissingDirectories()) == 0 {
		violation = errors.New("the store does not report the loss of the workspace's only file")
	}
	knownbug.ExpectFailure(t, "review12/02", violation)
}
