// Package span logs the steps of a mix with their durations, which scripts/analyze-peak.py reads.
package span

import (
	"log/slog"
	"time"
)

// Log writes a debug record of a step of mix that began at start and ends now. attributes are slog's keys and values.
func Log(logger *slog.Logger, step string, mix uint64, start time.Time, attributes ...any) {
	logger.Debug("span", append([]any{"step", step, "mix", mix, "duration_us", time.Since(start).Microseconds()}, attributes...)...)
}
