// Package cli defines the sketchmix commands. Each file holds one command or one group of related commands.
package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/common/logwriter"
)

const (
	exitCodeError = 1
	// exitCodeMixFailed means that the command worked, and that the mix that it waited for ended without a generator.
	// The Go runtime uses 2 for a panic.
	exitCodeMixFailed = 3
)

// mixFailure is an error that gives exitCodeMixFailed.
type mixFailure struct{ error }

// Run executes the command that arguments name and returns the process's exit code. It reports the error or the
// signal that ended the command.
func Run(arguments []string) int {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup has not been used
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	defer logwriter.Stderr.Flush()
	root := newRootCommand()
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	if ctx.Err() != nil {
		newLogger(command).Info("exiting", "reason", context.Cause(ctx).Error())
	}
	if err == nil {
		return 0
	}
	if root.Flag("log-format").Value.String() == "json" {
		newLogger(command).Error("exiting", "reason", err.Error())
	} else {
		fmt.Fprintln(root.ErrOrStderr(), "sketchmix:", formatError(err))
	}
	if _, isMixFailure := errors.AsType[mixFailure](err); isMixFailure {
		return exitCodeMixFailed
	}
	return exitCodeError
}

// formatError returns the lines of err, in which no text from a file or a peer acts as a terminal command.
func formatError(err error) string {
	lines := strings.Split(strings.ReplaceAll(err.Error(), "\t", "  "), "\n")
	for index, line := range lines {
		lines[index] = replaceControlCharacters(line)
	}
	return strings.Join(lines, "\n")
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sketchmix",
		Short:         "Train sketch generators across studios while the drawings stay on each studio's machines",
		Example:       "  sketchmix demo",
		Version:       getBuildVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(command *cobra.Command, arguments []string) error {
			if err := errors.Join(applySettings(command), expandPathArguments(command, arguments)); err != nil {
				return err
			}
			return addUsageHint(command, command.ValidateRequiredFlags())
		},
	}
	root.SetFlagErrorFunc(addUsageHint)
	flags := root.PersistentFlags()
	flags.String("home", getDefaultHome(), "`directory` of this process's identity and state")
	flags.String("config", "", "YAML `file` with values of flags (default: config.yaml in the home, if it exists)")
	flags.String("log-format", "text", "`format` of log records: text or json")
	flags.TextVar(new(slog.Level), "log-level", slog.LevelInfo, "lowest `level` that is logged: debug, info, warn or error")
	_ = root.MarkPersistentFlagDirname("home") // cannot fail: the flag exists
	addCommandGroup(root, "For designers", newDrawCommand(), newMixCommand())
	addCommandGroup(root, "For studio owners", newDatasetCommand(), newStudioCommand())
	addCommandGroup(root, "For the consortium's administrator", newAdminCommand(), newClusterCommand(), newCoordinatorCommand())
	limitShutdownTime(root) // The commands below must clean up their child processes, however long that takes.
	addCommandGroup(root, "For evaluating and developing sketchmix",
		// One line per command.
		newAblateCommand(),
		newBenchCommand(),
		newDemoCommand(),
		newFreehandCommand(),
		newLeakageCommand(),
		newScenarioCommand(),
		newSimulateCommand(),
		newVerifyCommand(),
	)
	root.AddCommand(newVersionCommand())
	explainArgumentErrors(root)
	return root
}

// addCommandGroup adds commands, which the help lists under title.
func addCommandGroup(parent *cobra.Command, title string, commands ...*cobra.Command) {
	parent.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
	}
	parent.AddCommand(commands...)
}

// addUsageHint appends the usage line of command to err, unless err is nil.
func addUsageHint(command *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w\nusage: %s; see `%s --help`", err, command.UseLine(), command.CommandPath())
}

func explainArgumentErrors(command *cobra.Command) {
	if validate := command.Args; validate != nil {
		command.Args = func(_ *cobra.Command, arguments []string) error {
			return addUsageHint(command, validate(command, arguments))
		}
	}
	for _, subcommand := range command.Commands() {
		explainArgumentErrors(subcommand)
	}
}

// newGroupCommand returns a command that only holds subcommands. An unknown subcommand is an error.
func newGroupCommand(name, description, example string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:     name,
		Short:   description,
		Example: example,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				return addUsageHint(command, newUnknownCommandError(command, arguments[0]))
			}
			return command.Help()
		},
	}
	group.AddCommand(subcommands...)
	return group
}

func newUnknownCommandError(group *cobra.Command, name string) error {
	group.SuggestionsMinimumDistance = 2
	if suggestions := group.SuggestionsFor(name); len(suggestions) > 0 {
		return fmt.Errorf("unknown command %q; did you mean %s?", name, strings.Join(suggestions, " or "))
	}
	return fmt.Errorf("unknown command %q", name)
}
