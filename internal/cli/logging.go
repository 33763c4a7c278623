package cli

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/common/logwriter"
)

func newLogger(command *cobra.Command) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(command.Flag("log-level").Value.String())) // the flag has validated it
	options := &slog.HandlerOptions{Level: level}
	if command.Flag("log-format").Value.String() == "json" {
		return slog.New(slog.NewJSONHandler(command.ErrOrStderr(), options))
	}
	return slog.New(slog.NewTextHandler(command.ErrOrStderr(), options))
}

// newServiceLogger is newLogger for a process that must keep working when the reader of its standard error stalls or exits.
func newServiceLogger(command *cobra.Command) *slog.Logger {
	if command.ErrOrStderr() != os.Stderr {
		return newLogger(command)
	}
	// Child processes would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	command.Root().SetErr(logwriter.Stderr)
	logger := newLogger(command)
	slog.SetDefault(logger)
	logwriter.Stderr.SetDropReporter(func(lineCount uint64) {
		logger.Error("log lines were dropped, because standard error was not writable", "line_count", lineCount)
	})
	return logger
}
