package account

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlaceholderDoesNotUndoARemoval(t *testing.T) {
	source, home := t.TempDir(), t.TempDir()
	_, err := openRegistry(t, source).AddAccount(Account{Name: "anna", IsOwner: true})
	require.NoError(t, err)
	id := openRegistry(t, source).ListAccounts()[1].GetID()
	openRegistry(t, home)
	_, err = RestoreWithoutTokens(source, home, true)
	require.NoError(t, err)
	require.NoError(t, openRegistry(t, home).RemoveAccount("anna", nil, func(string) error { return nil }))
	require.NoError(t, AddMissingAccounts(home, []string{id}))
	_, err = RestoreWithoutTokens(source, home, true)
	require.NoError(t, err)
	registry := openRegistry(t, home)
	require.True(t, registry.IsRemoved(id))
	require.Len(t, registry.ListAccounts(), 2)
	require.False(t, registry.ListAccounts()[1].IsOwner)

	_, err = registry.ResetToken(formatPlaceholderName(id))
	require.NoError(t, err)
	require.False(t, registry.IsRemoved(id), "a restore must return the files of a workspace that is in use again")
}
