package account

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlaceholderIsRestoredAfterItsNameWasAddedAgain(t *testing.T) {
	source := t.TempDir()
	_, err := openRegistry(t, source).AddAccount(Account{Name: "anna", IsOwner: true})
	require.NoError(t, err)
	id := openRegistry(t, source).ListAccounts()[1].GetID()
	for isSuccessorRemoved, expected := range map[bool]Account{
		false: {Name: "anna-restored-" + id[:6]}, true: {Name: "anna", PredecessorMixes: []string{"coats"}},
	} {
		home := t.TempDir()
		openRegistry(t, home)
		require.NoError(t, AddMissingAccounts(home, []string{id}))
		_, err = openRegistry(t, home).AddAccount(Account{Name: "anna"})
		require.NoError(t, err)
		if isSuccessorRemoved {
			require.NoError(t, openRegistry(t, home).RemoveAccount("anna", []string{"coats"}, func(string) error { return nil }))
		}
		for range 2 {
			_, err = RestoreWithoutTokens(source, home, true)
			require.NoError(t, err)
			restored := openRegistry(t, home).ListAccounts()[1]
			require.Equal(t, expected.Name, restored.Name)
			require.Equal(t, expected.PredecessorMixes, restored.PredecessorMixes)
			require.True(t, restored.IsOwner)
		}
	}
}
