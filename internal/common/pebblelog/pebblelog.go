// Package pebblelog adapts slog to Pebble.
package pebblelog

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/sketchmix/sketchmix/internal/common/logwriter"
)

// Logger implements pebble.Logger.
type Logger struct{ logger *slog.Logger }

// New returns a Logger that writes to logger.
func New(logger *slog.Logger) Logger { return Logger{logger} }

// Infof logs at debug level.
func (l Logger) Infof(format string, values ...any) {
	l.logger.Debug("pebble: " + fmt.Sprintf(format, values...))
}

// Errorf logs at error level.
func (l Logger) Errorf(format string, values ...any) {
	l.logger.Error("pebble: " + fmt.Sprintf(format, values...))
}

// Fatalf ends the process, because Pebble cannot continue, as when it cannot write its manifest. After a panic, which an
// HTTP server recovers from, every later write would block.
func (l Logger) Fatalf(format string, values ...any) {
	l.Errorf(format, values...)
	logwriter.Stderr.Flush()
	os.Exit(1)
}
