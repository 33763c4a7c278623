//go:build unix

package pki

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A file that a command under sudo creates can be unreadable for the home's owner.
func TestHomeLockCreatesNoFile(t *testing.T) {
	home, commands := openAdminCommands(t, newFixture(t).admin, 1)
	listPaths := func() []string {
		homePaths, _ := filepath.Glob(filepath.Join(home, "*"))
		identityPaths, _ := filepath.Glob(filepath.Join(GetIdentityDirectory(home), "*"))
		return slices.Concat(homePaths, identityPaths)
	}
	expected := listPaths()
	require.NotEmpty(t, expected)
	require.NoError(t, commands[0].UpdateProfile(func(*Profile) {}))
	require.Equal(t, expected, listPaths())
}
