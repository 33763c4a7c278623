package protocol

import (
	"context"
	"fmt"
	"log/slog"
)

// raftLogger adapts slog to raft.Logger. Raft's narration is logged at debug level; the Core logs the events that
// an operator needs, by node name.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) writeLog(level slog.Level, format string, values ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft: "+fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(...any)          {}
func (l raftLogger) Debugf(string, ...any) {}
func (l raftLogger) Info(values ...any)    { l.Infof("%v", values) }
func (l raftLogger) Infof(format string, values ...any) {
	l.writeLog(slog.LevelDebug, format, values...)
}
func (l raftLogger) Warning(values ...any)                 { l.Infof("%v", values) }
func (l raftLogger) Warningf(format string, values ...any) { l.Infof(format, values...) }
func (l raftLogger) Error(values ...any)                   { l.Errorf("%v", values) }
func (l raftLogger) Errorf(format string, values ...any) {
	l.writeLog(slog.LevelError, format, values...)
}
func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l raftLogger) Panic(values ...any)                 { l.Panicf("%v", values) }

// Panicf panics with an error that wraps any error among values, so that the driver can recognize a failed log read.
func (l raftLogger) Panicf(format string, values ...any) {
	for _, value := range values {
		if err, isError := value.(error); isError {
			panic(fmt.Errorf("%s: %w", fmt.Sprintf(format, values...), err))
		}
	}
	panic(fmt.Sprintf(format, values...))
}
