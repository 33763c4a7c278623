package account

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/coordinatortest"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

func createHome(t *testing.T) string {
	return coordinatortest.StartCluster(t, 1).EnrollStudio("a").Home
}

func openRegistry(t *testing.T, home string, store *records.Store) *Registry {
	registry, err := Open(store, NewProcessTokens(home))
	require.NoError(t, err)
	return registry
}

func mergeRecords(t *testing.T, stores ...*records.Store) *records.Store {
	merged := records.NewInMemory()
	require.NoError(t, merged.Update(func(batch *records.Batch) error {
		for _, store := range stores {
			batch.Merge(store.ListRecords()...)
		}
		return nil
	}))
	return merged
}

func addAccount(t *testing.T, registry *Registry, name string) string {
	token, err := registry.AddAccount(&apiv1.Account{Name: name, Role: apiv1.AccountRole_ACCOUNT_ROLE_OWNER})
	require.NoError(t, err)
	return token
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
	home := createHome(t)
	registry := openRegistry(t, home, records.NewInMemory())
	token, err := registry.AddAccount(&apiv1.Account{Name: "maria"})
	require.NoError(t, err)
	transient, closed := openSession(t, registry, token, false), openSession(t, registry, token, true)
	kept, ofPublished := openSession(t, registry, token, true), openSession(t, registry, registry.GetPublishedToken(), true)
	require.Equal(t, transient, openSession(t, registry, transient, true))
	require.NoError(t, registry.CloseSession(closed))
	require.False(t, isValid(registry, closed))
	require.Error(t, registry.CloseSession(token))

	registry = openRegistry(t, home, registry.records)
	for candidate, expected := range map[string]bool{token: true, kept: true, closed: false, transient: false, ofPublished: false} {
		require.Equal(t, expected, isValid(registry, candidate))
	}
}

func TestReplacedTokenEndsItsSessionsAndKeepsTheID(t *testing.T) {
	home := createHome(t)
	registry := openRegistry(t, home, records.NewInMemory())
	token, err := registry.AddAccount(&apiv1.Account{Name: "maria"})
	require.NoError(t, err)
	ownerToken, err := agentclient.ReadOwnerToken(home)
	require.NoError(t, err)
	ended := []string{token, openSession(t, registry, token, true), ownerToken, openSession(t, registry, ownerToken, true)}
	expectedID := registry.ListAccounts()[1].GetID()
	newToken, err := registry.ResetToken("Maria")
	require.NoError(t, err)
	require.NoError(t, os.Remove(agentclient.GetOwnerTokenPath(home)))

	registry = openRegistry(t, home, registry.records)
	for _, candidate := range ended {
		require.False(t, isValid(registry, candidate))
	}
	maria, err := registry.Authenticate(newToken)
	require.NoError(t, err)
	require.Equal(t, expectedID, maria.GetID())
}

func TestClosingASessionEndsTheSessionsThatItOpened(t *testing.T) {
	registry := openRegistry(t, createHome(t), records.NewInMemory())
	token, err := registry.AddAccount(&apiv1.Account{Name: "maria"})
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

func TestMergeKeepsTheLaterChanges(t *testing.T) {
	home := createHome(t)
	registry := openRegistry(t, home, records.NewInMemory())
	kept, reset, removed := addAccount(t, registry, "kept"), addAccount(t, registry, "reset"), addAccount(t, registry, "removed")
	closed := openSession(t, registry, kept, true)
	image := mergeRecords(t, registry.records)
	replacement, resetErr := registry.ResetToken("reset")
	_, removalErr := registry.RemoveAccount("removed")
	_, styleErr := registry.SetDefaultStyle("kept", "flats")
	require.NoError(t, errors.Join(resetErr, removalErr, styleErr, registry.CloseSession(closed)))
	successor := addAccount(t, registry, "removed")

	merged := openRegistry(t, home, mergeRecords(t, registry.records, image))
	for token, expected := range map[string]bool{kept: true, replacement: true, successor: true, reset: false, removed: false, closed: false} {
		require.Equal(t, expected, isValid(merged, token))
	}
	require.Equal(t, registry.ListAccounts(), merged.ListAccounts())
}

func TestMergeAfterAJoinEndsTokensAndRenamesDuplicates(t *testing.T) {
	lost, home := openRegistry(t, createHome(t), records.NewInMemory()), createHome(t)
	joined := openRegistry(t, home, records.NewInMemory())
	keptToken, endedToken := addAccount(t, joined, "maria"), addAccount(t, lost, "Maria")
	merged := openRegistry(t, home, mergeRecords(t, joined.records, lost.records))
	require.False(t, isValid(merged, endedToken))
	holder, err := merged.Authenticate(keptToken)
	require.NoError(t, err)
	require.Equal(t, "maria", holder.Name)
	require.False(t, holder.HasRequested(&apiv1.MixRequest{Designer: "maria"}))
	require.Regexp(t, "^Maria-restored-", merged.ListAccounts()[2].Name)
}

func TestPlaceholderRegainsItsRoleUnlessItHasAToken(t *testing.T) {
	home := createHome(t)
	original := openRegistry(t, home, records.NewInMemory())
	addAccount(t, original, "kenji")
	id := original.ListAccounts()[1].ID
	for _, isTokenIssued := range []bool{false, true} {
		registry := openRegistry(t, home, records.NewInMemory())
		require.NoError(t, registry.AddMissingAccounts([]string{id}))
		if isTokenIssued {
			_, err := registry.ResetToken(FormatPlaceholderName(id))
			require.NoError(t, err)
		}
		restored := openRegistry(t, home, mergeRecords(t, registry.records, original.records)).ListAccounts()[1]
		require.Equal(t, "kenji", restored.Name)
		require.Equal(t, !isTokenIssued, restored.IsOwner)
	}
}

const composedName, decomposedName = "Ren\u00e9e", "Rene\u0301e"

func TestNameMatchesInEitherUnicodeForm(t *testing.T) {
	registry := openRegistry(t, createHome(t), records.NewInMemory())
	addAccount(t, registry, decomposedName)
	_, err := registry.AddAccount(&apiv1.Account{Name: composedName})
	require.ErrorContains(t, err, "exists")
	_, err = registry.RemoveAccount(composedName)
	require.NoError(t, err)
}

func TestStoredNamesThatDifferInUnicodeFormStayDistinct(t *testing.T) {
	home := createHome(t)
	first, second := openRegistry(t, home, records.NewInMemory()), openRegistry(t, home, records.NewInMemory())
	composedToken, decomposedToken := addAccount(t, first, composedName), addAccount(t, second, decomposedName)
	for _, name := range []string{composedName, decomposedName} {
		registry := openRegistry(t, home, mergeRecords(t, first.records, second.records))
		_, err := registry.RemoveAccount(strings.ToUpper(name))
		require.NoError(t, err)
		require.Equal(t, name != composedName, isValid(registry, composedToken))
		require.Equal(t, name != decomposedName, isValid(registry, decomposedToken))
	}
}

func TestTransientSessionEndsWithItsParentInAnotherProcess(t *testing.T) {
	home, store := createHome(t), records.NewInMemory()
	agent, standbyProcess := openRegistry(t, home, store), NewProcessTokens(home)
	parent := openSession(t, agent, addAccount(t, agent, "maria"), true)
	replica, err := OpenReplica(store, standbyProcess)
	require.NoError(t, err)
	derived := openSession(t, replica, parent, false)
	require.True(t, isValid(replica, derived))
	require.NoError(t, agent.CloseSession(parent))
	successor, err := Open(store, standbyProcess)
	require.NoError(t, err)
	require.False(t, isValid(successor, derived))
}
