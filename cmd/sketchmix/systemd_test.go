package main

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// readUnitSettings returns the words of all assignments in a unit of deploy/, by key.
func readUnitSettings(t *testing.T, name string) map[string][]string {
	unit, err := os.ReadFile("../../deploy/" + name)
	require.NoError(t, err)
	settings := map[string][]string{}
	for _, assignment := range regexp.MustCompile(`(?m)^(\w+)=(.*)$`).FindAllStringSubmatch(string(unit), -1) {
		settings[assignment[1]] = append(settings[assignment[1]], strings.Fields(assignment[2])...)
	}
	return settings
}

// The test compares the unit with the guide's commands, and does not run systemd.
func TestStudioUnitWritesOnlyToTheHomeAndStylesDirectory(t *testing.T) {
	guide, err := os.ReadFile("../../docs/deployment.md")
	require.NoError(t, err)
	join := regexp.MustCompile(`runuser -u (\S+) -- sketchmix studio join TOKEN --data (\S+) (?s:.*?)--home /var/lib/(\S+)`).
		FindStringSubmatch(string(guide))
	require.NotNil(t, join, "the guide has no join as the service's user")
	user, stylesDirectory, stateDirectory := join[1], join[2]+"/styles", join[3]
	require.Contains(t, string(guide), "install -d -o "+user+" "+stylesDirectory)
	settings := readUnitSettings(t, "sketchmix-studio.service")
	for key, expected := range map[string]string{
		"User": user, "StateDirectory": stateDirectory, "ReadWritePaths": "-" + stylesDirectory,
		"ProtectSystem": "strict", "ProtectHome": "read-only", "OOMPolicy": "continue",
	} {
		require.Equal(t, []string{expected}, settings[key], key)
	}
}
