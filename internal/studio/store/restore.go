package store

// This file holds what a restore or a join needs of a store that is not open.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Lock locks the store in directory against agents and restores.
func Lock(directory string) (io.Closer, error) {
	store := &Store{fileSystem: vfs.Default, directory: directory}
	err := store.lockDirectory()
	return store.lock, err
}

// CheckUnlocked fails if a process uses the store in directory, whether or not that process responds. It creates no directory.
func CheckUnlocked(directory string) error {
	if _, err := os.Stat(filepath.Dir(directory)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	lock, err := Lock(directory)
	if err != nil {
		return err
	}
	return lock.Close()
}

// CheckRestoreTarget reports whether directory has a later state of the closed store in sourceDirectory, which a restore keeps. It
// fails if there is any other database, or a directory that the next start would rebuild the database from, or would delete.
func CheckRestoreTarget(sourceDirectory, directory string) (isKept bool, err error) {
	for _, path := range []string{directory + sourceSuffix, directory + removedSuffix, directory} {
		if _, err := os.Stat(path); err != nil {
			continue
		}
		if path == directory && isLaterState(sourceDirectory, directory) {
			return true, nil
		}
		return false, fmt.Errorf("%s exists and may hold generators and a ledger, but lacks records of the backup; restore into "+
			"another --home, or move that directory out of %s", path, filepath.Dir(directory))
	}
	return false, nil
}

// isLaterState reports whether the intact store in directory has the owner, every mix and the newest ledger entry of the one in
// sourceDirectory. A store that was filled again from the coordinator has the mixes, but neither their names nor that entry.
func isLaterState(sourceDirectory, directory string) bool {
	closed := &Store{fileSystem: vfs.Default, logger: slog.New(slog.DiscardHandler)}
	archived, _, archivedErr := closed.readRawRecords(sourceDirectory)
	existing, isIntact, err := closed.readRawRecords(directory)
	version, _ := binary.Uvarint(existing[string(prefixFormat)].value)
	if archivedErr != nil || err != nil || !isIntact || version < 2 || version > FormatVersion ||
		!bytes.Equal(archived[string(prefixOwner)].value, existing[string(prefixOwner)].value) {
		return false
	}
	newestLedgerKey, hasMix := "", false
	for key := range archived {
		switch key[0] {
		case prefixLedger:
			newestLedgerKey = max(newestLedgerKey, key)
		case prefixMix:
			if hasMix = true; existing[key].value == nil {
				return false
			}
		}
	}
	return existing[newestLedgerKey].value != nil || (newestLedgerKey == "" && !hasMix)
}
