package storage

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// ErrCorrupt makes a node set its data aside, so an error wraps it only where damage is detected. Any other error, known or
// not, stops the node and keeps its data.

func newCorruptionError(format string, values ...any) error {
	return fmt.Errorf("%w: %w", ErrCorrupt, fmt.Errorf(format, values...))
}

func isMissingData(err error) bool {
	return errors.Is(err, iofs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, errSegmentRemoved)
}

// markMissingData marks the error of a read whose file, and whose range of bytes, must exist.
func markMissingData(err error) error {
	if isMissingData(err) && !errors.Is(err, ErrCorrupt) {
		return newCorruptionError("%w", err)
	}
	return err
}

// markPebbleCorruption translates Pebble's reports of damage.
func markPebbleCorruption(err error) error {
	if err == nil || errors.Is(err, ErrCorrupt) {
		return err
	}
	isMarkerMissing := errors.Is(err, pebble.ErrDBDoesNotExist) || errors.Is(err, pebble.ErrDBNotPristine)
	// Pebble reports a truncated table only in words.
	if pebble.IsCorruptionError(err) || isMarkerMissing || strings.Contains(err.Error(), "object size mismatch") {
		return newCorruptionError("%w", err)
	}
	return markMissingData(err)
}
