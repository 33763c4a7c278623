package cli

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func listCommands() (commands []*cobra.Command) {
	commands = []*cobra.Command{newRootCommand()}
	for i := 0; i < len(commands); i++ {
		commands = append(commands, commands[i].Commands()...)
	}
	return commands
}

var (
	// exampleCall matches the arguments of one call, up to a comment, a redirection, a pipe or the end of the line.
	exampleCall  = regexp.MustCompile(`(?m)(?:^|\s)sketchmix((?: +(?:"[^"]*"|'[^']*'|[^\s#<>|&;"']+))+)`)
	exampleToken = regexp.MustCompile(`"[^"]*"|'[^']*'|\S+`)
)

func TestEveryCommandHasHelpWithAValidExample(t *testing.T) {
	for _, command := range listCommands() {
		path := command.CommandPath()
		help := testHome{t, t.TempDir()}.requireSuccess(append(strings.Fields(path)[1:], "--help")...)
		require.NotEmpty(t, command.Short, path)
		require.Contains(t, command.Example, path, "%s has no example", path)
		require.Contains(t, help, command.Example)
		require.True(t, command.PersistentPreRunE == nil || !command.HasParent(), "%s hides applySettings", path)

		calls := exampleCall.FindAllStringSubmatch(strings.ReplaceAll(command.Example, "\\\n", ""), -1)
		require.NotEmpty(t, calls, path)
		for _, call := range calls {
			arguments := exampleToken.FindAllString(call[1], -1)
			for i, argument := range arguments {
				arguments[i] = strings.Trim(argument, `"'`)
			}
			called, remaining, err := newRootCommand().Find(arguments)
			require.NoError(t, err, call[0])
			require.NoError(t, called.ParseFlags(remaining), call[0])
			require.NoError(t, called.ValidateArgs(called.Flags().Args()), call[0])
			require.NoError(t, called.ValidateRequiredFlags(), call[0])
			require.False(t, called.HasSubCommands() && called.Flags().NArg() > 0, "unknown subcommand in %s", call[0])
		}
	}
}

// serviceCommands run until they are stopped.
var serviceCommands = []string{"cluster dashboard", "coordinator run", "studio run"}

func TestEveryOneShotCommandHasJSON(t *testing.T) {
	for _, command := range listCommands() {
		name := strings.TrimPrefix(command.CommandPath(), "sketchmix ")
		if !command.HasSubCommands() {
			require.Equal(t, !slices.Contains(serviceCommands, name), command.Flag("json") != nil,
				"command %q must either have --json or be in serviceCommands", name)
		}
	}
}

func TestEveryGroupRefusesAMisspelledSubcommand(t *testing.T) {
	for _, command := range listCommands() {
		if command.HasParent() && command.HasSubCommands() {
			name := command.Commands()[0].Name()
			arguments := append(strings.Fields(command.CommandPath())[1:], name+"x")
			testHome{t, t.TempDir()}.requireFailure("did you mean "+name, arguments...)
		}
	}
}
