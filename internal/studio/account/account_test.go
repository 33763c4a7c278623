package account

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func openRegistry(t *testing.T, home string) *Registry {
	require.NoError(t, os.MkdirAll(pki.GetIdentityDirectory(home), 0o700))
	registry, err := Open(home)
	require.NoError(t, err)
	return registry
}

func openSession(t *testing.T, registry *Registry, token string, isDurable bool) string {
	session, err := registry.OpenSession(token, isDurable)
	require.NoError(t, err)
	return session
}

func isValid(registry *Registry, token string) bool {
	_, err := registry.Authenticate(token)
	return err == nil
}

func TestOnlyDurableSessionsSurviveARestartUntilTheyAreClosed(t *testing.T) {
	home := t.TempDir()
	registry := openRegistry(t, home)
	token, err := registry.AddAccount(Account{Name: "maria"})
	require.NoError(t, err)
	transient, closed := openSession(t, registry, token, false), openSession(t, registry, token, true)
	kept, ofPublished := openSession(t, registry, token, true), openSession(t, registry, registry.GetPublishedToken(), true)
	require.Equal(t, transient, openSession(t, registry, transient, true))
	require.NoError(t, registry.CloseSession(closed))
	require.False(t, isValid(registry, closed))
	require.Error(t, registry.CloseSession(token))

	registry = openRegistry(t, home)
	for candidate, expected := range map[string]bool{token: true, kept: true, closed: false, transient: false, ofPublished: false} {
		require.Equal(t, expected, isValid(registry, candidate))
	}
}

func TestReplacedTokenEndsItsSessionsAndKeepsTheID(t *testing.T) {
	home := t.TempDir()
	registry := openRegistry(t, home)
	token, err := registry.AddAccount(Account{Name: "maria"})
	require.NoError(t, err)
	ownerToken, err := agentclient.ReadOwnerToken(home)
	require.NoError(t, err)
	ended := []string{token, openSession(t, registry, token, true), ownerToken, openSession(t, registry, ownerToken, true)}
	expectedID := registry.ListAccounts()[1].GetID()
	newToken, err := registry.ResetToken("Maria")
	require.NoError(t, err)
	require.NoError(t, os.Remove(agentclient.GetOwnerTokenPath(home)))

	registry = openRegistry(t, home)
	for _, candidate := range ended {
		require.False(t, isValid(registry, candidate))
	}
	maria, err := registry.Authenticate(newToken)
	require.NoError(t, err)
	require.Equal(t, expectedID, maria.GetID())
}

func TestClosingASessionEndsTheSessionsThatItOpened(t *testing.T) {
	registry := openRegistry(t, t.TempDir())
	token, err := registry.AddAccount(Account{Name: "maria"})
	require.NoError(t, err)
	closed, kept := openSession(t, registry, token, true), openSession(t, registry, token, true)
	for range maxSessionCount {
		openSession(t, registry, closed, false)
	}
	expected := map[string]bool{closed: false, kept: true}
	for parent, isKept := range map[string]bool{closed: false, kept: true, token: true} {
		expected[openSession(t, registry, parent, false)] = isKept
	}
	require.NoError(t, registry.CloseSession(closed))
	for candidate, isKept := range expected {
		require.Equal(t, isKept, isValid(registry, candidate))
	}
}

func TestRestoreKeepsTheMixesOfARemovedAccountFromItsSuccessor(t *testing.T) {
	sourceHome, home := t.TempDir(), t.TempDir()
	source := openRegistry(t, sourceHome)
	_, err := source.AddAccount(Account{Name: "maria"})
	require.NoError(t, err)
	require.NoError(t, source.RemoveAccount("maria", []string{"coats"}, func(string) error { return nil }))
	openRegistry(t, home)
	_, err = RestoreWithoutTokens(sourceHome, home, false)
	require.NoError(t, err)
	registry := openRegistry(t, home)
	_, err = registry.AddAccount(Account{Name: "maria"})
	require.NoError(t, err)
	require.Equal(t, []string{"coats"}, registry.ListAccounts()[1].PredecessorMixes)
}

func TestPlaceholderRegainsTheOwnerRoleUnlessItsTokenWasIssued(t *testing.T) {
	source := t.TempDir()
	_, err := openRegistry(t, source).AddAccount(Account{Name: "kenji", IsOwner: true})
	require.NoError(t, err)
	id := openRegistry(t, source).ListAccounts()[1].GetID()
	for _, isTokenIssued := range []bool{false, true} {
		home := t.TempDir()
		openRegistry(t, home)
		require.NoError(t, AddMissingAccounts(home, []string{id}))
		require.NoError(t, EndTokens(home))
		if isTokenIssued {
			_, err = openRegistry(t, home).ResetToken(formatPlaceholderName(id))
			require.NoError(t, err)
		}
		_, err = RestoreWithoutTokens(source, home, true)
		require.NoError(t, err)
		restored := openRegistry(t, home).ListAccounts()[1]
		require.Equal(t, "kenji", restored.Name)
		require.Equal(t, !isTokenIssued, restored.IsOwner)
	}
}
