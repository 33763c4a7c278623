package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

// parseSettings returns the command that arguments name, with the flag values that it would run with.
func parseSettings(t *testing.T, config string, arguments ...string) (*cobra.Command, error) {
	home := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(home, "config.yaml"), []byte(config), 0o600))
	t.Setenv("SKETCHMIX_HOME", home)
	command, flags, err := newRootCommand().Find(arguments)
	require.NoError(t, err)
	require.NoError(t, command.ParseFlags(flags))
	return command, applySettings(command)
}

func TestFlagsOverrideTheEnvironmentWhichOverridesTheFile(t *testing.T) {
	const config = "\ufefflog-level: error\r\nlog-format: json\r\ncluster add:\r\n  log-level: warn\r\n  node: [a=x, b=y]\r\n" +
		"  output: file\r\n  proxy: file\r\n  timeout: 1s\r\nadmin audit:\r\n  format: csv\r\n"
	t.Setenv("SKETCHMIX_OUTPUT", "environment")
	t.Setenv("SKETCHMIX_PROXY", "environment")
	command, err := parseSettings(t, config, "cluster", "add", "--output", "flag")
	require.NoError(t, err)
	for name, expected := range map[string]string{"output": "flag", "proxy": "environment", "timeout": "1s", "node": "[a=x,b=y]",
		"log-level": "WARN", "log-format": "json"} {
		require.Equal(t, expected, command.Flag(name).Value.String(), name)
	}
	require.NoError(t, command.ValidateRequiredFlags())
}

func TestFileConfiguresACommandThatHasSubcommands(t *testing.T) {
	const config = "---\nstudio worker:\n  slots: 3\n---\n"
	command, err := parseSettings(t, config, "studio", "worker")
	require.NoError(t, err)
	require.Equal(t, "3", command.Flag("slots").Value.String())
	_, err = parseSettings(t, config, "studio", "worker", "list")
	require.NoError(t, err)
}

func TestInvalidSettingsNameTheirSource(t *testing.T) {
	for config, expected := range map[string]string{
		"verbosity: debug":                       `line 1: key "verbosity"`,
		"cluster:\n  status: {}":                 `key "cluster" is neither`,
		"cluster status:\n  wiat: 1s":            "line 2: `sketchmix cluster status` has no flag --wiat",
		"cluster status:\n  wait: forever":       `line 2: invalid argument "forever"`,
		"log-level: warn\n---\nlog-format: json": "several documents",
		"log-format: xml":                        `--log-format is "xml"`,
	} {
		_, err := parseSettings(t, config, "cluster", "status")
		require.ErrorContains(t, err, expected)
	}
	_, err := parseSettings(t, "", "version", "--config", filepath.Join(t.TempDir(), "missing.yaml"))
	require.ErrorIs(t, err, os.ErrNotExist)
	t.Setenv("SKETCHMIX_WAIT", "forever")
	_, err = parseSettings(t, "", "cluster", "status")
	require.ErrorContains(t, err, "SKETCHMIX_WAIT")
}

func TestDayDuration(t *testing.T) {
	for text, expected := range map[string]string{"7d": "7d", "48h": "2d", "1.5d": "36h0m0s", "90s": "1m30s", "0s": "", "5": "",
		"-1d": "", "1h1d": "", "99999d": ""} {
		var duration dayDuration
		if err := duration.Set(text); expected == "" {
			require.Error(t, err, text)
		} else {
			require.Equal(t, expected, duration.String())
		}
	}
}

func TestFlagOverridesAConfiguredOneThatItExcludes(t *testing.T) {
	command, err := parseSettings(t, "admin audit:\n  format: csv\n", "admin", "audit", "--json")
	require.NoError(t, err)
	require.NoError(t, command.ValidateFlagGroups())
	require.Equal(t, "jsonl", command.Flag("format").Value.String())
}

func TestConfiguredListKeepsItsItemsAndIsNoShellCommand(t *testing.T) {
	command, err := parseSettings(t, "studio sides:\n  release: [coats, dresses]", "studio", "sides")
	require.NoError(t, err)
	paths, err := command.Flags().GetStringArray("release")
	require.NoError(t, err)
	require.Equal(t, []string{"coats", "dresses"}, paths)
	_, err = parseSettings(t, "studio run:\n  hook: [notify, --urgent]", "studio", "run")
	require.ErrorContains(t, err, "--hook is a list of 2 items, expected one shell command")
}
