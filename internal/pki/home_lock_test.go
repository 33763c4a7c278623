package pki

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// openAdminCommands returns commandCount credentials of one new home, as that many processes have them.
func openAdminCommands(t *testing.T, admin *Credentials, commandCount int) (home string, commands []*Credentials) {
	home = t.TempDir()
	require.NoError(t, admin.Save(home, Profile{}))
	for range commandCount {
		credentials, err := OpenCredentials(home)
		require.NoError(t, err)
		commands = append(commands, credentials)
	}
	return home, commands
}

func TestConcurrentCommandsKeepEachUpdateOfTheProfile(t *testing.T) {
	_, commands := openAdminCommands(t, newFixture(t).admin, 16)
	var expected []string
	var group sync.WaitGroup
	for index, credentials := range commands {
		subject := FormatSubject(RoleAdmin, fmt.Sprint("name-", index))
		expected = append(expected, subject)
		group.Go(func() {
			assert.NoError(t, credentials.UpdateProfile(func(profile *Profile) { profile.IssuedSubjects = append(profile.IssuedSubjects, subject) }))
		})
	}
	group.Wait()
	require.ElementsMatch(t, expected, commands[0].GetProfile().IssuedSubjects)
}

func TestSlowerCommandKeepsTheNewerStoredRevocationList(t *testing.T) {
	f := newFixture(t)
	home, commands := openAdminCommands(t, f.admin, 2)
	older := signRevocations(t, f.authority, RevocationList{}, RoleMonitor, "a")
	newer := signRevocations(t, f.authority, older, RoleMonitor, "b")
	require.NoError(t, commands[0].InstallRevocationList(newer.Signed))
	require.NoError(t, commands[1].InstallRevocationList(older.Signed))
	stored, err := OpenCredentials(home)
	require.NoError(t, err)
	require.Equal(t, newer.Entries, stored.GetRevocationList().Entries)
}
