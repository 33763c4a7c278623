package store

// This file holds what a restore or a join needs of a store that is not open.

import (
	"cmp"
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
	store := &database{fileSystem: vfs.Default, directory: directory}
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

// CheckOwner fails unless directory is absent or has a store of owner. It also fails for a directory that Open would rebuild the
// database from, or would delete. homeOwner is FormatOwner of the home's credentials, or empty if it has none.
func CheckOwner(directory, owner, homeOwner string) error {
	for _, path := range []string{directory + sourceSuffix, directory + removedSuffix} {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s exists and may hold generators and a ledger; start the agent once if it has left that "+
				"directory, and otherwise move it out of %s", path, filepath.Dir(directory))
		}
	}
	// A rebuild would give owner to a damaged database of any studio. Without an owner record, the credentials decide, as in Open.
	records, isIntact, err := (&database{fileSystem: vfs.Default}).readRawRecords(directory)
	if actual := cmp.Or(string(records[string(prefixOwner)].value), homeOwner); err == nil && actual != owner && (len(records) > 0 || !isIntact) {
		return fmt.Errorf("the backup is of %s, but %s belongs to %s; restore into another --home, and if the authority "+
			"has been replaced, join there with --new-authority", owner, directory, cmp.Or(actual, "an unknown studio"))
	}
	return err
}

// OpenLocked is Open for a caller that holds the Lock of directory, which Close does not release.
func OpenLocked(directory, owner string) (*Store, error) {
	store := newStore(vfs.Default, directory, owner, slog.New(slog.DiscardHandler))
	store.lock = io.NopCloser(nil)
	return store.openParts()
}
